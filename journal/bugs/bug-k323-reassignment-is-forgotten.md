# K323: a later rollback or REPLACE erases a reassignment

Status: fixed. What remains belongs to K13: a new row with an explicit id, and a restore that removes a row whose rowid no listed commit has assigned

## Found by
A model tester of the core.

## Symptom
A queued edit committed on an equal new row to which SQLite had assigned its rowid, if the reusing transaction rolled back a later
savepoint, or a later commit saved the new row with REPLACE. In one run, a restore rewound `sqlite_sequence`, so that AUTOINCREMENT reused a rowid.

## Cause
Any rollback or failed statement dropped all assignments of its commit. The history removed each later insert from its assignments,
although the original row was still gone.

## Fix
The runner saves the assignments at the start of each statement, savepoint and transaction, and a rollback restores those. An insert erases an
assignment only if its commit has not deleted that rowid too.

A first attempt let no insert erase one. A device's own queued insert of a free rowid then made its next write conflict. So if one commit deletes
the new row and another inserts an equal one under an explicit id, only values decide.

A restore counts as a delete of every assigned rowid, so a later assignment of one is listed. It drops the earlier reassignments, since it can bring their rows back.

## Cost
If a commit inserts a reassigned rowid and deletes rows around it, an edit of that row that was queued before the reassignment conflicts.

## Tests
`reassignment_is_forgotten_only_by_its_own_rollback`, `rowids/reassignment_is_forgotten`, and `rowids/reassignment_beside_unknown_commit`.
