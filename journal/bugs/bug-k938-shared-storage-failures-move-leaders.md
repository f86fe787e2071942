# K938: random failures of a shared object storage move leaders

Status: fixed. It was a regression of the [handover](../decisions/leader-handover.md), and in no release.

**Found by** an independent test of the handover.

**How it shows.** One S3 server delays 30% of all requests by 10 s. With 24 shards, two runs of 60 s had 115 and 83 changes of leader, and 0.4.0 had none. Writes paused for at most 1 s.

**Cause.** Two late probes in a row failed a leader, and two timely ones made a follower healthy. The node got its idle shards back after its next timely probe.

**Fix.** An outage that starts within 60 s of the previous one fails a node only after 10 s, as on a saturated node.
The same fault then caused 23 changes of leader in its first minute in one run, and none in two minutes in another.

**Rejected.** A follower that is `Degraded` for 30 s after a late probe could not replace a leader whose disk stalls meanwhile.

**Cost.** Within a minute of a late probe, a handover for object storage takes about 13 s instead of 4 s. A node's first outage can still move its shards once, since nothing yet shows that others share it.
A leader whose disk stalls for 4 s of every 6 still hands over and gets its shards back each time (8 handovers in 40 s).

**Tests.** `replication/recurring_storage_failures_move_leaders`, `outage_is_recurring_only_soon_after_another`.
