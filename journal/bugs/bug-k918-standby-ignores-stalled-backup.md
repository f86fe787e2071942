# K918: a standby never replaces a backup process whose uploads stall

Status: fixed

**Found by** an independent test of the fix of K601, which had caused it.

**How it showed.** The active process's puts of objects stalled, and its records passed. The lag was 51 s after 50 s, with an interval of 2 s.

**Cause.** Each new point renewed the standby's deadline, also one with a shard's old state.

**Fix.** The standby also takes over after eight intervals in which the oldest shard has not advanced. That timeout doubles with each takeover that added a point and brought no
progress, so a slow shard still completes. It halves again with each prompt advance.

**Rejected.** One doubling count for both timeouts. While a shard has no leader, the processes take turns, and the takeover from a dead one would be delayed by hours.

**Cost.** Such a stall still adds about eight intervals to the lag. If a shard's copy takes longer than that, the first takeovers interrupt it.

**Tests.** `recovery/standby_ignores_stalled_backup`, `stall_timeout_doubles_and_delays_no_takeover_from_a_dead_process`.
