# K755: `backup restore --at` includes a later commit after the nodes' clock has moved back

Status: fixed

**Found by** an independent test of the fix of K672 and K673.

**How it shows.** After a wrong DELETE, the nodes' clock moves 10 minutes back, and another commit is backed up. The backup's clock is right.
`--at` just before the DELETE's time in `volume log` restores the volume with the DELETE, and exits with 0. Release 0.4.0 passes the case.

**Promise.** BK3, and backup.md: "A point is never dated before one of its commits."

**Cause.** `created_at_ms` starts from the earlier of two clocks, and is raised only to each shard's last command. `header.time.wall_ms` can decrease.
The trigger needs that clock on the leader of each shard with a later command, and on the node that answers `Identify`.

**Proposed fix.** Raise a point's time to the volumes' `last_commit_time_ms`, and to the previous point's time unless that is in the future. Fix it together with K751.

**Case.** `recovery/k755_node_clock_backdates_restore_point`.

**Fix.** A point is dated no earlier than each volume's last commit and each shard's last command. A time over an hour after both the backup's clock and a node's is ignored, as in the order of commit times.
Comparing with the previous point's commits was not built, since it needs their times in the backup. Before `finish-upgrade`, only the last command counts.
