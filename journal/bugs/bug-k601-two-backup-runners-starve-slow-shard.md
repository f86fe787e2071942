# K601: with two `backup run` processes, a slow shard is never backed up

Status: fixed

**Found by** an independent test of backups, on release 0.4.0. The lag was 8 s with one process, and equalled the run's duration with two.

**Cause.** A process whose point was refused dropped its captures and started again at once. Its first point, with the slow shard's old state, restarted the other.

**Fix.** After a refusal, a continuous process stands by while another adds points of its cluster (`standby.rs`). It takes over after two intervals without one.
That timeout doubles with each refusal at which the target's oldest shard has not advanced. Meanwhile it reports the target's lag, and restores its `--retention`.

**Rejected.** Keeping the captures across a refusal. Only the order of a listing and a capture proves that a point is not older than the one before it.

**Cost.** If the active process dies, the next point comes after up to 3 intervals in place of 1.5. A `--once` beside a service delays that service's next point by up to one interval.

**Tests.** `recovery/two_backup_runners_starve_slow_shard`, `takeover_follows_the_last_point_and_is_delayed_while_the_lag_grows`.
