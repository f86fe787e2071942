# K360: a failed upsert by rowid is not checked

Status: fixed

Found by a model tester of the fix of K353. In a table without an INTEGER PRIMARY KEY, the recovery did not list the row whose CHECK had failed.

**Cause.** The key `rowid` was always taken for a repetition of that column.

**Fix.** It is skipped only if the table has such a column.

**Test.** `extension/failed_upsert_by_rowid`.
