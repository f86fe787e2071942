# K631: six reports make a one-row write of the same token fail after 20 s

Status: fixed

**Found by** an independent test of the node's limits, at release 0.4.0.

**Cause.** Each report wasted 10 ms inline, which counted against the token's device. The device's next script skipped its inline
attempt, and waited behind the reports for a worker.

**Fix.** A script that has skipped its attempt, and has no worker after 100 ms, makes one late attempt. That has a second allowance
of the device, and shares the allowance of the SQL text. Writes, recordings, queries and prefetches all do so.

**Rejected.** Waiting until the device's debt is repaid: six concurrent attempts owe up to 9 s, of which 2 s are tolerated.

**Cost.** A device can waste twice as much inline time as before, about 2% of a core. A long script loses its position in the queue once.

**Test.** `remote/short_write_waits_behind_reports`.
