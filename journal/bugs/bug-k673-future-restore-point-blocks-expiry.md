# K673: one restore point from the future stops the expiry, and hides the lag

Status: fixed

**Found by** an independent test of the operator's tools, on release 0.4.0. An earlier test had suspected the first effect.

**How it shows.** One round of `backup run` has a clock that is 30 days ahead, and the clock is then corrected.

- No point expires afterwards, so purged data stays and the target grows until that date. With a retention of 1 s, all 7 points remained; the control kept 2.
- While that point is the newest, `backup status` reports `lag_s` 0, although the backup lacks a commit from 2 s ago. So a stopped backup looks current.

**Promise.** BK2: the newest point has every commit that is older than the lag. BK4 and BK13: points and purged data are kept for `--retention`.
The expiry follows the clock of `backup run`, but that clock is right again.

**Cause.** `select_expired` counts the old points with `take_while`, and so stops before the future point. `compute_lag_s` saturates a negative difference to 0.

**Fix.** Each round compares the backup's clock with a node's, and uses the earlier one for the lag and the expiry. So a clock that is ahead also deletes no
retained point. A point from the future expires with its successor. The lowest time of all successors was rejected as a point's age, because one round on a
clock that is behind would then expire every earlier point. It costs one request for each round.

**Case.** `recovery/future_restore_point_blocks_expiry`.
