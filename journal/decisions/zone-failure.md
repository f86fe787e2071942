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

**Its effect is not measured.** The one attempt ran on a loaded machine, where the simulator itself lagged by 4 s. Run `benchmarks/zone_failure.py` on an idle one.
If the peak remains, look next at the wake limiter: a new process starts it from a rate near zero, and a refused device retries the same node for up to 9 s.

## Not done
- A hedged first flight is refused if the dead leader had already committed its lease. The call then goes to a third node, and loses 0.9 s. It could repeat the request on the same connection.
- The browser client ignores `Route`, so it learns no successor.
- No run used separate machines.
