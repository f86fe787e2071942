# K356: a backup's retry commits twice after a restore

Status: fixed

Found by a model tester of the fix of K321. A write that was queued at LSN 11 is backed up, and the volume is restored from an export. The device
retries it, and that outcome expires. The backup's retry then commits too (P7.5). The same happened if the volume was created again, and,
as a reader suspected, to a refused write from before the first sync.

**Cause.** Such a write has no LSN in the volume's history. `derive_retry_reference` estimates one, which can be above the LSN of another
copy's retry, and so above the record floor.

**Fix.** Each request for such a retry also has the time of the first queueing, which no attempt precedes. If the device's or the node's
clock makes it nearly as old as the outcome records, the node dates it to LSN 1. It is then `unknown` if any record has expired.

**Cost.** The field `Exchange::retry_ages`. Such a write needs a force after 38 days instead of 45. An extension COMMIT of an earlier
release has no time, and counts as old. One of the two clocks must be wrong by less than 7 days.

**Tests.** `outbox/retry_of_backup_commits_twice`, `old_retry_is_dated_to_the_first_commit`.
