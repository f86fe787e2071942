# K412: an undone rename erases a table's reassignments

Status: fixed by key lists: [row-identity.md](../decisions/row-identity.md). The rest of this file describes release 0.3.0

Found by a model tester of the fix of K398, which caused the part with a rollback. A write renamed a table and rolled that back. A queued edit then
reached an equal new row that had its row's rowid.

**Cause.** The commit still listed the table as replaced, so the server dropped its history.

**Fix.** The rollback of a statement, savepoint or transaction also undoes the replacements that it lists, for DROP TABLE and CREATE TABLE too.

**Remaining.** The history belongs to a name, and does not follow a rename. That was so before the fix of K398 too.

**Tests.** `rowids/undone_rename_forgets_reassignment`. `rowids/unknown_commit_causes_false_reassignment` checks that a rollback keeps an earlier rename.
`rowids/k412_table_is_renamed_back` shows what remains.
