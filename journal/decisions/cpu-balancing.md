# Balancing leaders by CPU time

## Problem
At [full size](../results/full-size-0.4/full-size.md), leaders changed 17 to 32 times in 210 s without a fault, and the busiest shard itself moved.
The [first balancer](placement.md#leadership-follows-load) counted commands. A collapsed volume commits little and still needs half a server, so its shard
looked like an ordinary one. And a saturated server shows only about 80% utilization, so its neighbours at 70% never looked much idler.

## The measure
Each poll of a request, and each slice of a sequencer's own task, is charged the CPU time of its thread. An inline worker reports its CPU time with its result.
A pool worker is charged the time until its reply. A shard's *cost* is 1.5 times its sum, as a share of the node's processors: in the full-size profile,
request threads and workers had 17 of 31 busy cores, and a part of the rest does not move with a leader. The symbols of this accounting had under 1% of a leader's samples.

Wall-clock time per poll would need no system call, but on a saturated server request threads wait for a core longer than they run. It was not built.

## The policy
- **A heavy shard gets a reserve.** A node's *pressure* is its utilization, plus the cost of its busiest shard above 0.15. As other shards leave, a starved shard
  takes their time, so its reserve grows and the rest follow. Such a node acts at a pressure of 0.85, before requests wait.
- **The busiest shard stays.** The others go to the follower that ends lowest. If none has room, a follower passes one of its own shards on, over up to three moves.
- **Evidence instead of a fixed delay.** The imbalance is integrated over the overload. A gap of 0.35 moves leaders after 1.5 s, and one of 0.07 after 7 s.
- **A heavy shard stays where a failover has put it.** Its return cost a p99 of 7.9 s [after a partition](zone-failure.md#the-real-causes).
  That broke a promise, so it [returns again](../bugs/bug-k897-busy-leadership-never-returns.md). The table below predates this.
- **A leader that devices have learned stays.** After 2 minutes under load, a moved shard stays for 25 hours, so the next daily peak moves nothing. After a shorter
  burst most devices still know the default leader, and the shard returns. The two durations are reasoned, not measured. A new controller forgets them.

## Results in a model
`crates/placement/tests/fleet_balancing.rs`: six servers in three zones that saturate at 80%, with noise, cold caches after a move, and costs that are measured
wrongly by up to 25%. Each cell is the median and the worst of 20 seeds: the changes of leader, and the seconds of 210 in which the hot shard got less than it needs.
The first column gives the utilization from ordinary shards, and the hot shard's further demand. For the first balancer, command rates followed the served load.

| Load | By commands: changes; seconds | **Chosen** | Without the reserve | Without chains |
| --- | --- | --- | --- | --- |
| 0.40; 0.3 | 0, 3; 10, 49 | 4, 7; 0.5, 2 | 0, 2; 7, 21 | As chosen |
| 0.45; 0.5 | 8, 9; 74, 135 | 7, 8; 23, 60 | 7, 9; 54, 70 | As chosen |
| 0.55; 0.4 | 4, 5; 117, 171 | 11, 14; 9, 17 | 7, 9; 69, 196 | 10, 12; 10, 17 |
| 0.62; 0.4 | 2, 5; 210, 210 | 12, 14; 16, 37 | 5, 8; 206, 210 | 9, 11; 23, 54 |
| 0.72; none | 0, 1; 2, 62 | The same | The same | The same |
| 0.45; 0.4; a neighbour's host withholds 35% | 7, 11; 44, 70 | 13, 15; 4, 7 | 7, 10; 37, 74 | 12, 13; 4, 8 |
| The same on the hot shard's own node | 10, 12; 70, 122 | 21, 23; 54, 64 | | |
| 0.3; 0.3; the 60 s after its zone is lost (16 changes are forced) | 20, 21; 10, 17 | 24, 28; 6, 8 | 22, 23; 14, 24 | As chosen |
| The 120 s after that zone's return | 21, 27; 6, 8 | 15, 15; 0, 0 | 15, 15; 0, 0.5 | As chosen |

The first balancer moved the hot shard in some seeds of three of the four constant loads that have one, and in most returns of a zone. The new one moves it only
in the loss of its zone, and from a host that withholds CPU time. **The model does not reproduce the 17 to 32 changes of the first balancer**, so it is calmer than
the real servers. It also shows that the new policy makes more moves than the old one there: it clears the hot shard's node, and the neighbours then pass load on.

## What failed
- **A higher pressure for saturated nodes**, by a fifth of their shards' cost, was meant to stand for their unserved demand. Near saturation it oscillated: the receiver
  saturated and the source recovered. With no hot shard at 0.72, a median of 31 leaders changed in 210 s, at worst 63, and up to 170 in the next 600 s. Without it, at most one did.
- **Never moving the busiest shard** starved it for all 210 s on a host that withholds 35%, which was worse than the first balancer. No neighbour has room for it before
  giving up its own shards. Nodes now report steal time, and a difference of 0.2 that lasts 12 to 20 s moves the shard, at most once in 5 minutes.

## At full size: too many moves
One run of commit `f066b68f`, in which the hosts withheld 10 of the 48 cores. The largest database's shard stayed, and had its node alone after 21 s.
But **about 60 leaders moved during the load, and about 130 in the setup**, whose bursts pass from node to node. 724 of 7,140 requests a second were forwarded
because of an outdated leader, which is 10% against the target of 5%. Other causes had 3 a second, apart from the standbys' hedges.

The model had lacked an overload that keeps changing its node. With one that does so every 8 s, 54 to 76 leaders moved in 240 s. Now recent moves slow the
integration of an imbalance: one move per node in the last 2 minutes makes it seven times slower. That leaves 14 to 23 moves. The table above predates this change,
which removes up to two moves from its medians, and raises the overload on a host that withholds CPU time from 54, 64 s to 61, 91 s.

A node with a heavy shard is exempt. Exempting only pressures above 1 left a starved shard beside five others after 10 s.

## Not done
- Every shard leaves a disk that is slow for a few seconds, whatever the damping. That appears to have caused three bursts of 8 moves in that setup.
  That build had also lost the confirmation time of 1.4 s for a slow disk, which is restored.
- Another process that takes CPU time is no steal time. A heavy shard leaves such a node only for one that has room at once.
- A shard's cost is assumed equal on all processors. A slower receiver corrects that by its own moves.
- When the cluster as a whole lacks CPU time, a starved shard may stay below 0.15, and gets no reserve.
- Replicas never move for load, so a shard can only go to its two followers.
