# A leader that cannot serve hands over

## Problem
Raft replaces a leader only when its messages stop. Four faults left them flowing: a stalled disk (K633), an inbound firewall (K635), an unreadable
`token-keys.toml` (K636), and object storage that only this node cannot reach. The opposite error is as costly: [needless moves](cpu-balancing.md#at-full-size-too-many-moves)
forward the requests of every sleeping device, and a move does not help in an outage that all nodes share.

## Options
| Option | Verdict |
| --- | --- |
| Decline leadership while the node is not ready | In an outage of object storage, nodes notice it seconds apart. Each shard would run to the last node that notices, and again at the end |
| Step down after a stall of 3 s | One slow disk array under three virtual machines would end all reads, and an election needs fsyncs |
| Let the controller move the leaders | The failed node may lead the metadata group, and a stalled one cannot make an offer |
| **The leader compares itself with each follower** | Chosen |

Each acknowledgement carries the follower's `Health`, and whether its last batch to the leader failed. A leader has *failed* if its node says so, if its disk has stalled
for 0.8 s, or if a quorum of its followers cannot reach it. It transfers to a voter that was healthy for all of its last 2.5 s of failure. The last two causes
also need a quorum without the leader, which could not vote. The transfer has no offer, since that needs the leader's disk and a request to it.

The 2.5 s must exceed the time by which two nodes' views of a shared fault differ:

| Fault | Noticed within | Handover, by these constants |
| --- | --- | --- |
| Stalled disk | 2 s, the idle log's sync | 3.3 s after the first fsync that hangs |
| Object storage | 1.5 s, the probe's interval | 3 to 4.5 s |
| Token keys | 1 s, the reload | 2.5 to 3.5 s. The node refuses requests only after 10 s |
| Inbound firewall | 1 s, an empty batch from a follower that has sent no other | 2.5 to 4.7 s |

The probe's interval was 2 s after the end of the previous probe, which could wait for 5 s. Nodes then noticed the end of an outage up to 7 s apart. Probes now
overlap. The shorter interval costs 0.17 gets a second for each node.

A saturated node may delay its own probe, so it counts as failed only after 10 s without object storage. Until then it is `Degraded`: it neither gives nor takes.
The same holds for an outage within a minute of the previous one ([K938](../bugs/bug-k938-shared-storage-failures-move-leaders.md)).
At a load average of 120, a first outage moved the shard after 3.1, 3.6 and 5.5 s. The case takes 14 s, since it follows a shared outage.
Leaders offer nothing to a failed node, the load balancer omits it, and a busy shard waits 4 to 14 s after its recovery.

Followers store nothing, so a leader whose puts alone fail [asks them for a probe](../bugs/bug-k856-leader-with-denied-puts.md).
With `lazypage store`, a node that reaches stores in only one failure domain counts as failed too.

**A wrong guess.** A leader first failed after a stall of 0.5 s. With fsyncs of up to 3 s on all three disks, a follower that had finished early looked healthy,
and `slow_disks_cause_no_election` failed.

## Not covered
- A blocked device port. Devices then reach the shard through the other nodes.
- A firewall that keeps established connections, until the connection of the Raft messages ends.
- A follower of 0.4.0 reports no health, and is no target.
- No run at full size has counted handovers under overload.
