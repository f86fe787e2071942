# K408: an interactive transaction that overtakes an upload fails

Status: fixed

Found by a model tester of the fix of K166. A `strict` transaction that began during a background upload was refused if the device went offline before its commit,
or if any other device committed during the upload (W1, C12).

**Cause.** `4e7ec530` ran the transaction on a snapshot without the upload, and could not always move it to a later one.

**Fix.** That commit is reverted.

**Test.** `outbox/overtaking_transaction_fails`.
