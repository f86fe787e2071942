# K42: a `submit` token reads erased rows

Status: fixed

Found by a model tester of the node's front end. A new device ran SQL on a snapshot from before its first sync.

**Cause.** A snapshot's hash counted as proof that the device holds it, but `FindOutcome` and `Subscribe` give hashes to
any token.

**Fix.** Every recording passes `check_may_read`. So does `Changes` with an explicit end.

**Cost.** A write that was queued without its pages is refused with `SnapshotExpired` if the device's name has changed
since its last sync. It can be forced.

To the servers, a renamed device is a new one that asks to run SQL on a snapshot from before its first sync, which is what this fix refuses. A lease id
could prove that it holds the snapshot, but leases belong to device names, and a revocation must end them. That was not tried.

**Tests.** `security/submit_token_reads_history`. `outbox/k42_renamed_device_cannot_record_write` shows the cost.
