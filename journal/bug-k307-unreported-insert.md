# K307: unreported insert

Status: open

Found by a model tester of the clients. After an offline INSERT ... RETURNING fails unseen in `sqlite3_reset`, a write with its id can reach another row.


- Promise: P7.4, W14 (siblings: K55, K208). Offline, after a lazypage_submit or with a full-text trigger. The first also reproduces with a single-row insert and get() in better-sqlite3 (browser/probe5.mjs), which throws nothing.
- Cause: crates/client/src/sql/recovery.rs store_without_run sets is_reported = true ('No read has shown it'), and the entry has no footprint. For bindings/sqlite/src/unreported.rs keep_failed_write, RETURNING has shown the rowid and the application has seen no error.

Its test, and any candidate fix, are in the patches of `unmerged/`.
