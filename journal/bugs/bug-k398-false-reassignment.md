# K398: a rebuild or an undo counts as a reassignment

Status: fixed: [row-identity.md](../decisions/row-identity.md). The edit conflicts, and `mine` applies it. The rest of this file describes release 0.3.0

Found by a model tester of the fix of K13, which caused it. After any VACUUM or commit of the extension, a table rebuild with one commit for each statement refused
a queued edit, and `mine` failed. So did a reuse that the extension undid.

**Cause.** A commit that lists no rowids counts as a delete of all assigned ones. The history of a name outlived the rename of its table, so the copy into the new table reassigned them.

**Fix.** A rename drops the history of the old name too.

**Remaining.** The extension's commit lists no insert, so the server cannot tell the undo from a commit that left an equal new row in place. That fix of K13 stays, since its bug changed a wrong row.

**Tests.** `rowids/unknown_commit_causes_false_reassignment`. `extension/k398_extension_undoes_reassignment` shows what remains.
