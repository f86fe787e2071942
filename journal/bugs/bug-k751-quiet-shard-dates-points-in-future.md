# K751: one idle shard gives every restore point the same future time

Status: fixed

**Found by** an independent test of the fix of K672.

**How it shows.** The nodes' clock is a day ahead while a cluster starts, and is then corrected. One shard has no volume. All later points have one time, a day ahead.
None expires, and `backup restore --at 0s` finds no point. Release 0.4.0 passes the case.
By reading, a shard with a pending deadline recovers within 10 minutes, and the hourly thinning later treats all such points as one hour.

**Promise.** BK3, BK4 and BK13.

**Cause.** `Runner::add_point` raises `created_at_ms` to `last_command_time_ms` of every shard. A shard without a deadline logs no tick, so that time stays.
The command need not be a commit, and one leader's clock suffices.

**Proposed fix.** Use the times of commits, not of commands, and only of those that the previous point lacks. Fix it together with K755.

**Case.** `recovery/k751_quiet_shard_dates_points_in_future`.

**Fix.** A point is dated no earlier than each volume's last commit and each shard's last command. A time over an hour after both the backup's clock and a node's is ignored, as in the order of commit times.
Comparing with the previous point's commits was not built, since it needs their times in the backup. Before `finish-upgrade`, only the last command counts.
