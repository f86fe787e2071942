# A zone fails at peak

## Problem
With one of three zones down, the p99 of a wake must stay within 3 s. Elections were not the problem: they ended 0.9 to 1.0 s after the failure.
But on an almost idle cluster, the p99 of each second stayed between 2.3 and 3.6 s for the whole outage, against 1.1 s before it.

## Limit
A sleeping device cannot know that its leader is gone, and nothing earlier than a round trip can tell it ([dead-nodes](dead-nodes.md)). So a third of all
wakes lose 0.45 s on the bad link. From a healthy p99 of 1.3 s, the limit is near 1.75 s.

## Causes
They were found by logging each attempt of every call above 1.3 s.

| Cause | Change |
| --- | --- |
| A warm device knew no successor, since only `hints` named one. Its hedge went to a random node: one in five was dead too, and three in five forwarded | The leader names its standby at the end of a connection's first reply. It is a hash of 4 bytes, sent beside `Done` |
| The hedge waits 9/8 of the remembered round trip, which was one handshake's. After a lost datagram that is 600 to 900 ms, so the hedge came after 1 s | The value is limited to 6/5 of the connection's shortest round trip |
| A reply in progress is never hedged, and its silent connection took over 5 s to fail | A call that is answered elsewhere closes the connection that stayed silent |
| The other follower won 3 of 8 and 5 of 8 elections, and transferred leadership to the standby 0.5 s later | The standby takes the shortest election timeout. The range is unchanged |

The wrong guess was that the successor alone would suffice. `national.toml` at scale 0.01, six nodes, a machine with a load above 100, one run each:

| Build | Fault | p99 of each second during the outage, s |
| --- | --- | --- |
| Before | Killed | 1.4 to 3.6, mostly above 2.3 |
| The successor | Paused | 1.8 to 3.3, and 1.6 to 3.3 in a second run |
| All four, on the largest volume at scale 0.07 | Killed | 1.6 to 2.1 |

The last three changes were not measured apart. A shorter election timeout was rejected: it would help only the wakes of one second, and
makes a paused leader lose its term sooner.

## At half load
`benchmarks/zone_failure.py` on an idle 32-core machine, one run each. The servers used 4.2 ms per commit, so the six machines were about a third busy before
the fault, and the busiest volume's leader more than half. A run at scale 0.11 did not finish within its time limit, so it has no figures.

| Fault | Gap, s | Complete | p99, s | p99 of each second: at the failure | During the outage | At the return |
| --- | --- | --- | --- | --- | --- | --- |
| Killed | 0.72 | 99.98% | 1.91 | 2.9 | 1.7 to 2.0 | 2.9, 2.5, **9.4, 6.7**, then 1.5 |
| Paused | 0.82 | 99.92% | 2.15 | 2.7 | 1.7 to 2.4 | 2.8, 2.6, **infinite twice**, and 9.6 once more 11 s later |

The paused run's host was short of CPU.

## The return
The slow wakes were mostly those of the largest volume. A returning node got all its leaderships back within a second, while it was still loading checkpoints,
its store was repairing, and its caches were empty. The peak did not appear in two local runs without a limit on cores, so saturation of that node is inferred.

A standby takes the same load without a peak, and it differs in having followed the log. So a busy shard now waits a random 4 to 14 s after the
node's first reply. An idle shard still returns at once, and a stopping node still hands over to any voter.

That delay was landed without a measurement, and it often did not apply.

## The real causes
Cold caches were not the main cause. At scale 0.02, six 1-core nodes showed no peak. So a second workload gave the largest volume 220 commits/s,
near the capacity of its 2-core node, with 30 ms of storage latency. A new leader of that volume made 100 to 350 gets in its first two seconds,
and hardly any later. Each *transfer*, however, failed 40 to 60 requests and left a backlog. The nodes' logs showed far more transfers than needed.

| Cause | Change |
| --- | --- |
| All shards of a dead node had the same standby. Their ids are six apart, and the rotation divided the id by three. The survivors led 8, 8, 4 and 4 shards | It divides by the number of nodes. They lead 6 each |
| After `dead_node_timeout`, the planner evened that out, which moved the busiest shard a second time | Nothing is left to even out. While a zone is down, the planner also prefers the standby to a position on the ring |
| At the return, the preferred leader was still a learner, so the shard first went to the standby. That new leader had not seen the absence, and passed the shard on 0.5 s later. **The delay never applied** | A busy shard waits for a learner too, and a warm-up starts at the promotion |
| A returning node got other shards than it had led, so sleeping devices went to the wrong node | Among equal choices, the planner returns a node's initial shards |
| One node of the zone reported first, and got its peer's replicas. They moved back during the next 23 s | A returned node waits up to `dead_node_timeout` for the dead nodes of its zone |

One run each, with the first four changes together. A sixth of the wakes are those of the largest volume, and a second has 40 wakes, so its p99 is its maximum.

| | Before | After |
| --- | --- | --- |
| Changes of leader, of which the busiest shard's | 21; 4 | 16; 2 |
| The busiest shard returns after, s | 0.7 | 10.3 |
| Slowest wake from the dead timeout until the return, s | 4.7 | 3.2 |
| Slowest wake after the return, s | 3.8 | 2.4 |
| Slowest wake earlier in the outage, s | 3.9 | 4.4 |

The last row is the busiest volume at its capacity, which these changes do not affect.

Six 4-core servers at scale 0.3 confirmed the first three causes before the changes, and showed the fifth. Two survivors used 2.5 to 3.0 cores, and the others 1.6 to 1.8.
That run's latencies are invalid, since a load generator lost most of its CPU time to its host. The fifth change has only a test on simulated time.

With all five changes, the same servers ran scale 0.25 once ([results](../results/national-0.4.md)). The survivors got four shards each, no replica moved, and the planner moved one shard at the dead timeout in two outages.

| p99 of the first acknowledgement in 3 s, in s | Customers | The largest database |
| --- | --- | --- |
| Last 12 s of the power loss | 2.1 to 2.7 | 5.5 to 8.5 |
| The 15 s in which the leaderships returned | 1.7 to 1.8 | 6.0, falling to 2.0 |
| The first 6 s after the partition healed | 5.6 and 3.1 | 7.5 and 4.3 |
| The next 15 s | 1.7 | 2.9, 6.6, **7.9**, 4.9, 3.7 |

So the peak is gone after a power loss, and **not after a partition**. Two things remain there:

- Seven of the 16 shards returned within 3 s of the healing. They probably counted as idle for one check of 0.5 s, and a longer window would prevent that.
- The largest database's new leader made about 1,100 gets a second for 5 s, and deferred up to 109 requests a second. So at this size, cold caches do matter.
  The leader should report its hot pages when a voter returns, and more than 1,024 for a busy volume.

At scale 1, the servers were overloaded before any fault. The balancer had then moved many leaders, so their standbys no longer alternated.

The changes have two costs. While its preferred leader is a learner, a busy shard stays on its current leader even if the standby is available again. And if
only a part of a zone returns, its repair starts 30 s later.

## Not done
- A hedged first flight is refused if the dead leader had already committed its lease. The call then goes to a third node, and loses 0.9 s. It could repeat the request on the same connection.
- The browser client ignores `Route`, so it learns no successor.
- The standbys alternate exactly only for the shards of a new cluster. After nodes are added, a node's shards have other ids.
