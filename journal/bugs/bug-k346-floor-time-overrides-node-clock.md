# K346: the time of an old commit overrides a correct node clock

Status: fixed

Found by a model tester, in an attempt at [K266](bug-k266-node-clock-decides-age.md). A write from before the first sync
committed while the nodes' clocks were far behind. After its outcome had expired and those clocks were corrected, the
device was restored with its clock, and the write was applied again (B2).

**Cause.** The attempt dated the write by the commit at the record floor, whose time was wrong.

**Fix.** It is reverted.

**Cost.** While the nodes' clocks are over 7 days ahead, a new write of that kind ends as `unknown` again.

**Test.** `outbox/floor_commit_time_overrides_node_clock`.
