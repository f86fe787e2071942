# K930: a pooled connection keeps the schema of a failed script

Status: fixed

**Found by** an independent test of the fix of K767, whose second run exposed it.

**How it showed.** After a hidden sync and an own schema change, `CREATE TABLE added(a); INSERT ...` got `Conflict` with "table added already exists". Of 24 variants, the 8 that failed
all had an FTS5 table whose pages were missing, and a statement after the CREATE.

**Cause.** Inferred from those variants. The first run fails on a missing page in the virtual table's constructor, where SQLite defers the reset of its schema. The view of the second run
is then presented with the cookie that the rolled-back CREATE had used.

**Fix.** A connection on which a script with DDL has failed is not reused. The next transaction may have to open one, and parse the schema.

**Test.** `writes/k930_migration_conflicts_after_hidden_sync`.
