# K492: INSERT ... SELECT with an index lookup crashes the process

Status: fixed

**Found by** an independent test of the device's core.

**Symptom.** `INSERT ... SELECT ... WHERE EXISTS (...)` ended the application with SIGSEGV, within 205 runs. On a server it ended the SQL
worker, and a valid write got `LimitExceeded`. Without a crash, arbitrary memory became part of the new row's identity.

**Cause.** `insert_source.c` called `sqlite3BtreePayloadFetch` on an index cursor whose cell was not parsed. An equality seek does not parse
it, and a join that reads no column of the index never does. `current_rows.c` had the same call.

**Fix.** Both call `lazypageHasOverflowPage` first, which parses the cell. The other calls of that function in the patches already did.
SQLite asserts this rule, but no test had such a plan.

`lazypage_recover_from_miss` also read the instruction before a trigger's program after an interrupt at that trigger's start.
AddressSanitizer reported that. It now returns before that read.

**Cost.** None measurable: a queued one-row write takes 285,000 instructions before and after.

**Tests.** `writes/insert_select_with_exists_crashes`. `insert_from_every_plan_confirms_its_shown_rows` inserts from 704 generated
queries, and `.ci/checks/sqlite-assertions` runs it with SQLite's assertions.
