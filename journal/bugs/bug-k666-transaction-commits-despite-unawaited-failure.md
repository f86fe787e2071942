# K666: a JavaScript transaction commits although a statement that it waited for has failed

Status: fixed

**Found by.** An independent test of the browser package, at release 0.4.0.

**How it shows.** A callback starts two inserts with `forEach`, and returns. The second violates a CHECK constraint. `transaction`
resolves, and the first row is committed. The only sign is an unhandled rejection, which a browser merely logs.

**Promise.** BR5: the statements commit together. `js/transaction.js` supports statements that the callback does not await.

**Cause.** `Attempt.commit` in `bindings/browser/js/transaction.js` waits for the outstanding statements, and then commits. It
treats each failure as one that the callback has handled.

**Fix.** If a statement fails after the callback has returned, the transaction rolls back and throws that error.

**Remains.** A failure that arrives while the callback still runs counts as handled, since the callback can catch it.

**Case.** `browser/transaction_commits_despite_unawaited_failure`.
