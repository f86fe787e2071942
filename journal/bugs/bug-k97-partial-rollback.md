# K97: a ROLLBACK on the server commits half of a transaction

Status: fixed

Found by a model tester of `checked` and `script` writes. An acknowledged commit lacked every statement before a caught
error.

**Cause.** Only the result code of a caught failure was compared, and a later SAVEPOINT began a new transaction.

**Fix.** After a caught failure the runner checks that SQLite's transaction is open, and that the statement kept or
undid its changes as on the device.

**Cost.** None known.

**Tests.** `writes/rolled_back_statements_commit_partly`, `writes/on_conflict_rollback_commits_partly`,
`caught_failure_must_undo_the_same_changes_on_the_server`.
