# K539: a migration of an unused column refuses every queued INSERT

Status: fixed. After the drop of a column whose default is not NULL, the INSERT still needs "mine" (`writes/k539_dropped_default_refuses_insert`)

**Found by** an independent test that used release 0.4.0 as a field-service company would.

**How it showed.** After DROP COLUMN or RENAME COLUMN, each queued INSERT of that table was refused, and "mine" failed with "no column named legacy". After ADD COLUMN, an INSERT
without a column list was refused.

**Cause.** An insert's digest covers all columns of the device's schema, and a missing column had a hash of its own. The resolution inserted all recorded columns.

**Fix.** For an insert, a missing column is compared with the new column in its position if that has its default (K926), or else counts as NULL. The resolution leaves out a missing column that the statement
did not assign. A recorded INSERT with too few values gets a list of the table's first columns, and its digest decides.

**Rejected.** Uploading the defaults of each inserted table would also cover a dropped default, and would add bytes to every queued INSERT.

**Limit.** Nodes of release 0.4.0 refuse these writes as before. A `script` write without a column list fails after ADD COLUMN, as in SQLite.

**Tests.** `writes/migration_of_unused_column_refuses_insert` and `writes/k539_insert_after_column_migration`.
