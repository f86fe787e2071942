# K1010: `backup run --once` never exits beside a continuous backup

Status: fixed

**Found by** an independent test of the backup.

**How it showed.** On a link where one round takes longer than the other process's interval, `--once` still ran after 60 points of that process. BK2 says that it exits once the target has every commit from before its start.

**Cause.** It exited only after a point of its own. Each of its claims was refused, since the other process had added a point meanwhile.

**Fix.** After a refusal, it reads the new points (`coverage.rs`). The first point that was claimed after its start is the baseline. It exits once the time of each shard has advanced twice since then:
the first capture may have begun before the baseline, but the second has not. A discontinuous point or one of another cluster starts the count again.

**Rejected.** Comparing the points' times with the start, which depends on the clocks of two machines.

**Cost.** It waits for three points of the other process, and leaves the expiry to that process.

**Tests.** `recovery/single_round_starves_beside_continuous_backup`, `point_covers_the_start_after_two_advances_of_each_shard_since_the_baseline`.
