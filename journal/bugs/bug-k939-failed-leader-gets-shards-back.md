# K939: during an upgrade, a failed node gets its shards back without end

Status: fixed. It was a regression of the [handover](../decisions/leader-handover.md), and in no release.

**Found by** an independent test of the handover.

**How it shows.** Nodes 1 and 2 are upgraded, node 3 runs 0.4.0, and node 1 cannot reach S3. With 12 shards, 30 s had 27 handovers and 81 changes of leader.

**Cause.** Node 1 hands over to node 2, which offers the shard to node 3 if that ranks higher. Node 3 reads no health, and offers it to node 1, which accepted.

**Fix.** A replica that has handed over declines offers until its node's failure ends. A stopping leader therefore tries failed voters last.
The case had 38 handovers before, and 5 after.

**Rejected.** If every failed node declined, no stopping node could pass on its shards during a shared outage.

**Test.** `upgrade/failed_leader_gets_shards_back_from_earlier_release`.
