# SQLite's assertions on the patches

## Problem
No build had `SQLITE_DEBUG`. With it, 2 of the runner's 129 tests aborted in `fts5CheckTransactionState`. A partial write called `xRollback` to drop a skipped table's
buffers, and SQLite then called that table's other methods outside a transaction.

## Options
| Option | Verdict |
| --- | --- |
| Call `xRollbackTo` instead | There need not be a savepoint, and R*Tree lacks the method. |
| Remove the table from the connection's transaction | SQLite is iterating over that array in a savepoint or commit, and the running statement calls `xUpdate` again. |
| `xRollback`, `xBegin` and `xSavepoint` | Chosen. It is the order in which a table joins a transaction. A failed `xSync` or `xSavepoint` is then repeated. |

`.ci/checks/sqlite-assertions` runs all tests of the runner, with no assertion disabled. `skipped_virtual_table_stays_in_its_transaction_and_savepoints` generates savepoints
around FTS4, FTS5 and R*Tree writes. The check has since found a read past a cursor's columns (`assumed-keys.md`).

The first attempt set `CFLAGS`. That also builds the tests' second SQLite with assertions. Five functions of a debug build are global without a prefix, so one copy
called the other's, and every partial-write test aborted. A variable of `build.rs` now selects the private copy alone.

## The version
The patches use private fields, and a Rust application does not inherit `Cargo.lock`. The manifest now requires exactly `libsqlite3-sys` 0.41.0.
The patch program also refuses any source but 3.55.0, which covers the browser's. A copy of the amalgamation in the repository would do the same, with over 250,000 lines.

## Sanitizers
With `LAZYPAGE_SQLITE_SANITIZE=1`, the same check also compiles the private SQLite with AddressSanitizer and UndefinedBehaviorSanitizer, and without
its lookaside allocator. It is several times slower, so it runs before a release and not in CI. An independent test had found a read before a trigger's program that way (K492).
