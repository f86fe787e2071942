# K415: a temporary virtual table causes a false conflict

Status: fixed. Only the accessed key ranges count as read: [extension-read-ranges.md](../decisions/extension-read-ranges.md)

Found by a model tester of the fix of K393. An offline COMMIT that used a temporary FTS5 or R*Tree table conflicted with a commit to an unrelated table.

**Cause.** By reading: that fix takes the table's blob handle for the application's, because it looks for virtual tables only in the volume. It is kept, since K393 committed wrong data.

**Test.** `extension/k415_temporary_virtual_table_conflicts` is expected to fail.
