# K1024: a replaced collation makes the extension refuse a script that uses its own DDL

Status: fixed

**Found by** an independent test of the fix of K510.

**How it showed.** With any replaced built-in collation, `CREATE TABLE note(text); INSERT INTO note VALUES (1)` failed with "no such table". No release has it.

**Cause.** The check compiled each statement on the schema from before the script, and returned that error.

**Fix.** It skips such a statement, since each run checks `replaced_builtins` (K1023). A `strict` run does not, so that script is refused if it or the schema mentions a replaced name.

**Test.** `extension/replaced_collation_refuses_migration_script`.
