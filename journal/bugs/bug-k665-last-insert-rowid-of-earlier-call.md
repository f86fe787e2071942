# K665: `last_insert_rowid()` is 0 in the JavaScript call after an insert, and that 0 is committed

Status: fixed

**Found by.** An independent test of the Node.js package, at release 0.4.0.

**How it shows.** One `execute` inserts a job. The next runs `INSERT INTO note VALUES (last_insert_rowid())`, and commits a note of
job 0, in all three modes. A query returns 0 for `last_insert_rowid()` and `changes()`. A foreign key would refuse the note.

**Promise.** The documents say that these counters travel with a write (W16), and do not say that they restart with each call.
A connection and the extension keep them, and refuse a script for which they are unknown.

**Cause.** `Dispatcher::run_request` in `crates/api/src/calls.rs` builds new settings for each call, with counters of 0. Python's
`Replica.execute` commits 0 too, and by reading so do Rust and the mobile bindings.

**Fix.** Concurrent calls share a handle, so no earlier value is the right one. A call that reads `last_insert_rowid()` or `changes()` before its own
first write gets `Unsupported`. So does a transaction that reads `last_insert_rowid()` before its first insert.

The client makes that check for every handle whose counters nobody has set, so it also holds in Rust, Python, the mobile bindings and the command line.

**Tests.** `browser/last_insert_rowid_of_earlier_call_is_zero`, and `counters_of_an_earlier_call_are_refused`.
