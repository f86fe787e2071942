# K730: After a retry, "mine" overwrites the device's newer commit

Status: fixed

**Found by** an independent test of the fix of K526. Release 0.4.0 has the fault too.

**How it shows.** An edit is refused. The device queues a newer value for the cell, or has committed one and queues any other write. It then calls
`retry_write`. The retry is refused again, and "mine" stores the older value.

**Promise.** Only a force lets a device's older assignment replace its newer one.

**Cause.** A queued retry is live. `store_assignments` then sees no failed entry, so a commit clears the stored cells and does not add its own.

**Fix.** An undecided retry counts as failed in `store_assignments` and `may_supersede_failed_write`. The commit "Count only the writes that can
supersede a failed one" had made that change before the report arrived, and the case passes with it.

**Cost.** The assignments stay stored until the retry has its outcome.

**Case.** `conflicts/k730_retry_forgets_newer_assignment`.
