# K308: inexact parameters hide a write or a search

Status: fixed

Found by a model tester of the clients, in better-sqlite3, whose trace truncates a text to 32 bytes and binds each number as a REAL. The conflict had no rows, so the manual's recovery lost a deleted and reinserted WITHOUT ROWID row, or committed on a changed search of a contentless FTS table. The fixer found the same loss with `ON CONFLICT REPLACE` in the table, and with two keys that share their first 32 bytes.

**Cause.** Without a replay, only a REPLACE or an assignment counted as a possible write of the current values. The replay could also restore a truncated key to another row's. The fallback scan of a contentless table returns only NULLs.

**Fix.** `hidden_writes.rs` compares the rows that SQLite counted with those that the pages show. If they differ, each statement without exact events makes its columns count as read in all rows. The scan of a virtual table includes its shadow tables.

**Cost.** More reads are listed, and always if such a table is large or not resident.

**Tests.** `test_inexact_parameters.py` of the extension, in better-sqlite3.
