# K247: a `checked` INSERT of a large zeroblob crashes each leader

Status: fixed

Found by a model tester of conflicts. `INSERT ... zeroblob(500000)` ended one leader after another with SIGSEGV.

**Cause.** `sqlite3_preupdate_new` expands the blob inside the record that is about to be inserted. An inline run refuses
so large a block, SQLite releases the record, and the insert copies from it anyway.

**Fix.** The insert fails if the hook has released its record. The script then runs in a worker.

**Cost.** None known.

**Tests.** `sandbox/checked_zeroblob_crashes_nodes`. `crates/script/tests/runner/allocation_failures.rs` also runs a write
that uses the hooks under rising memory limits, until it succeeds.
