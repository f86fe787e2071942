# K677: beside a second backup, `backup run --once` reports an intact backup as corrupt

Status: fixed

**Found by** an independent test of the operator's tools, on release 0.4.0. It first showed in a run with random S3 delays and a retention of 8 s.

**How it shows.** `backup run --once` has added its point, and its expiry is about to read the oldest point. Another backup expires that point meanwhile.
The command exits with 1 and `Corrupt: states/... of the backup is missing or damaged`. `backup status --verify` passes, and nothing is lost.
By reading, a continuous backup only logs the error and counts it.

**Promise.** BK1 and the manual: two backups can run at once. BK2: `--once` exits when the target has every commit from before its start.

**Cause.** `Expiry::delete_expired` reads the states of the oldest, the discontinuous and the held points, and `read_blob` reports an absent blob as `Corrupt`.
Unlike `backup status --verify`, it does not check whether the point still exists.

**Fix.** After a failed read, the expiry lists the points or reads the hold again. If that root is gone, it deletes no object and reports no error.
A runner whose newest point expires while it loads it starts again in the same way.

**Case.** `recovery/concurrent_expiry_reports_corrupt_backup`.
