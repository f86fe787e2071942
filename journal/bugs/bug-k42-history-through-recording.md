# K42: a `submit` token reads erased rows

Status: fixed

Found by a model tester of the node's front end. A new device ran SQL on a snapshot from before its first sync.

**Cause.** A snapshot's hash counted as proof that the device holds it, but `FindOutcome` and `Subscribe` give hashes to
any token.

**Fix.** Every recording passes `check_may_read`. So does `Changes` with an explicit end.

**Cost.** A write that was queued without its pages is refused with `SnapshotExpired` if the device's name has changed
since its last sync. It can be forced.

**Tests.** `security/submit_token_reads_history`.
