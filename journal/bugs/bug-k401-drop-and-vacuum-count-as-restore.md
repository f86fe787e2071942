# K401: DROP TABLE with VACUUM counts as a restore

Status: fixed

Found by a model tester of the fix of K13. One `strict` write with both statements erased the reassignments, so a queued edit reached an equal new row.

**Cause.** The history took any commit that lists no rowids and removes a table for a restore.

**Fix.** Such a write lists the table's name, also after its VACUUM. Only a restore lists none.

**Test.** `rowids/reassignment_beside_unknown_commit`.
