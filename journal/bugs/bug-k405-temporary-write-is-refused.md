# K405: after BEGIN IMMEDIATE, a write of a temporary table counts as the volume's

Status: fixed. The VFS now reports page accesses: [extension-page-accesses.md](../decisions/extension-page-accesses.md).

Found by a model tester of the fix of K383, which caused it. A transaction that wrote only a temporary FTS5 table, or a temporary table with a trigger, was refused as stale or read-only.

**Cause.** In doubt, a change without an event counts as the volume's. The statements that FTS5 runs during COMMIT made the trace seem incomplete, and a temporary trigger can write any database.

**Fix.** Only the statements before COMMIT decide. The refusal after a trigger stays, because it prevents a dropped COMMIT.

**Tests.** `extension/immediate_commit_is_dropped`. `extension/k405_temporary_trigger_counts_as_write` shows what remains.
