# K311: a row that a constraint rejects is not checked

Status: fixed

Found by a model tester of the clients, in the extension. An offline COMMIT skipped a row, or a statement of it failed, and another device removed the cause. The conflict had no rows, so the recovery committed without that row.

**Cause.** Only an INSERT that supplied every column of a key had a collision query. Defaults, generated keys, UPDATE, DELETE, foreign keys, CHECK, the table's `ON CONFLICT IGNORE` and a clause that a trigger inherits had none.

**Fix.** `constraints.rs` turns those constraints into queries, unless the base shows that the statement matched no row, or that a compared collision explains it.

**Cost.** More reads are listed, and always if a scanned table is large or not resident. SQLite does not tell a failure from an empty match, so after an earlier write of its table, the latter can count as a failure (K350).

**Tests.** `extension/skipped_row_is_not_checked`.
