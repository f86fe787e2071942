# K383: the extension acknowledges and drops a stale COMMIT after BEGIN IMMEDIATE

Status: fixed. The VFS now reports page accesses: [extension-page-accesses.md](../decisions/extension-page-accesses.md).

Found by a model tester of the clients. After a `lazypage_prefetch`, an assignment of the current value in a WITHOUT ROWID table committed, and nothing was sent.

**Cause.** Such a change has no page and no event. It counted as another database's whenever one may have changed, and BEGIN IMMEDIATE changes an empty `temp`.

**Fix.** If several databases are locked, the trace looks up that of each write's table. If that does not decide it, the change counts as the volume's.
Beside another durable file, this would refuse every BEGIN IMMEDIATE that writes only that file. There the change is the volume's if a statement
whose target is a table or view of the volume has changed a row. Without the trace, the profile callback reports those statements.

**Cost.** That lookup. In doubt, a transaction that writes only a temporary database commits an empty `strict` write, which can be refused.
Without the trace, BEGIN IMMEDIATE beside a file replaces a callback of the deprecated `sqlite3_trace` or `sqlite3_profile`,
and a write of the volume counts also if it was rolled back to a savepoint.

**Failed attempt.** Count every undecided change as the volume's. The remaining case passed, but four ordinary transactions of
`extension/immediate_commit_is_dropped` that write only the attached file were refused.

**Tests.** `extension/immediate_commit_is_dropped`. `extension/k383_attached_file_and_own_trace` shows what remains.
