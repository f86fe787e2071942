# K383: the extension acknowledges and drops a stale COMMIT after BEGIN IMMEDIATE

Status: partly fixed. It remains beside another file that is written or in WAL mode, if the trace is missing or the statement's target is a view or another database. No attempt was made on that.

Found by a model tester of the clients. After a `lazypage_prefetch`, an assignment of the current value in a WITHOUT ROWID table committed, and nothing was sent.

**Cause.** Such a change has no page and no event. It counted as another database's whenever one may have changed, and BEGIN IMMEDIATE changes an empty `temp`.

**Fix.** If several databases are locked, the trace looks up that of each write's table. If that does not decide it, the change counts as the volume's.
The exception is beside another durable file, where this would refuse every BEGIN IMMEDIATE that writes only that file.

**Cost.** That lookup. In doubt, a transaction that writes only a temporary database commits an empty `strict` write, which can be refused.

**Tests.** `extension/immediate_commit_is_dropped`. `known/k383_attached_file_and_own_trace` shows what remains.
