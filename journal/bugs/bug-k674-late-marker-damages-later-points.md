# K674: after a late marker, the expiry deletes the objects of every remaining restore point

Status: fixed

**Found by** an independent test of the operator's tools, on release 0.4.0. An earlier test had suspected it.

**How it shows.** Two backups share a target. The marker of point N is delayed, and arrives just before that of the other backup's point N+1. That backup's
copy of a shard is slow, so N+1 and its successors keep the shard's state of point N-1. Once N is the oldest point, the expiry deletes the objects of that state.
When N has expired too, no point is left that restores the volume: `backup restore` recovers 0 volumes and exits with 1.

The case uses a retention of 4 s. With the default, by reading, the points from N+1 to the end of the slow copy are damaged 7 days later, shortly before they expire.
The newest point is affected only if the copy outlasts the retention.

**Promise.** BK1: a restore works with two `backup run` at once. BK4: retained points are kept.

**Cause.** It is that of K598. N+1 continues N-1, so `is_discontinuous` was computed against N-1. The expiry assumes that each point continues the one
before it, and takes the watermark of N as proof for all later points.

**Fix.** That of K598: a point that skips a claim and keeps a loaded state is discontinuous, so the expiry reads it as a root.
A new field with the continued sequence was rejected, because a runner of 0.4.0 would refuse such a point.

**Case.** `recovery/late_marker_damages_later_points`.
