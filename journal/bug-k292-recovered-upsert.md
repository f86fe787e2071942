# K292: recovered upsert

Status: open

Found by a model tester of the clients. A recovered offline upsert of the extension can overwrite a row that no longer has its conflict key.


- Promise: P8.1, P9.1, C33. The conflict has no rows, so the manual's automatic recovery commits it.
- Cause: bindings/sqlite/src/write_statement.rs parse_insert adds only the upsert's WHERE to read_names, and queries.rs builds a collision query only if a row was skipped. The conflict target (or every unique key, without a target) is therefore not among the updated row's read columns.

Its test, and any candidate fix, are in the patches of `unmerged/`.
