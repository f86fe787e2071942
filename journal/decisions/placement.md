# Placement of replicas and leaders

## Problem
Nodes must be added, drained and replaced under load with no operator, and a wake must never depend on the metadata group.

## Decisions
- **The topology states intent; each group's leader acts on it.** The alternative, a controller that drives every step by RPC,
  needs its own record of unfinished moves. Here any leader can continue from the membership that it finds, and a stale
  topology costs only time. A node removes a replica only on a topology that the controller has just confirmed.
- **Heartbeats instead of learners.** Making every node a learner of the metadata group would distribute the topology for
  free, but a wiped node would have to recover that group before it knew its shards. Any node answers a heartbeat with its
  stored copy, so shards start while the metadata group is down.
- **A command is a whole topology.** The planner then runs on the leader only, and can change between versions without
  replicas diverging.
- **Shards lie on a ring**; see the next section.
- **A node is dead after 30 s.** A dead voter makes the next restart halt a shard, so the timeout is short. A wrong guess costs
  one checkpoint load per shard; no page moves.

## Which nodes share a shard
The first planner balanced counts greedily, broke ties by a hash so that a node's shards had many partners, and balanced leaders along
augmenting paths. Many partners were meant to spread the load of a failure. That was the wrong thing to optimize: on 24 four-core
machines, a commit cost 8.4 ms of CPU against 5.3 ms on three. Each node had 23 peers, so no two Raft messages shared a packet: 13 TCP packets
per commit against 2.2, and 0.9 cores per almost idle node. The earlier guess, that uneven machines caused the poor scaling, was the smaller part.

| Layout | Raft peers | Verdict |
| --- | --- | --- |
| Rendezvous hashing | All | A standard deviation of about 5 at 24 replicas per node (calculated) |
| Greedy counts | Up to 48 | Counts within 1 and the fewest moves, but the cost above |
| Disjoint triples | 2 | Needs a multiple of three machines, and load cannot leave a triple |
| **A ring, with the leader in the middle** | 2 | Chosen. Load can move along the ring |

With the ring, 24 machines spent 5.47 ms per commit at 10,160 commits/s with a p99 `wake_to_first_ack` of 1.21 s, and sent 6.1 packets per commit
between servers (script mode, one run). That build also had the load balancer, the second round of `raft-cpu.md` and other changes, so the ring's own
share is not isolated.

The ring's costs: a failure raises the leaderships of two neighbours by half, as in a cluster of three; replica counts differ by up to 3;
and a change moves more replicas (from 47 to 48 nodes, 37 instead of 24). A dead node's replicas are replaced first, and its
shards drift to their new positions afterwards. Two dead machines now share a shard only if they are at most two positions apart.

### Second reading of the loosened planner tests
`4da56da` loosened two tests for the ring. Both had to change, and both were looser than the ring needs; `493f0c5` tightens them. The planner
passed 3,000 random cases of the new assertions unchanged.

| Before the ring | `4da56da` | Now |
| --- | --- | --- |
| Replica counts differ by at most 1 | By at most 3, and a node has at most two peers | Each shard is on exactly its leader and that node's two neighbours. With n nodes and r = shards mod n, counts differ by at most min(3, r, n - r, n - 3). A change reassigns exactly the fewest leaders |
| A 48th node creates 24 replicas | At most 48 | Exactly 37, which was derived before the test was run |

A ring could keep the counts within 1, by spacing the r leaders with an extra shard evenly. That would reassign more than the fewest leaders.

## Leadership follows load
[Balancing by CPU time](cpu-balancing.md) has since replaced the measure and the rules of this section.

Machines differ in speed by a factor of two, and shards in rate. A transfer moves no data, so only leaders move for load. They are an override
(`temporary_leader`) of the ring, which therefore never undoes them. A node reports the busy time of its processors, whoever uses them, and
each shard's command rate. Their ratio predicts the effect of a move on that machine.

`crates/placement/tests/load_balancer.rs` is a model: speeds of 1 to 2, rates of 1 to 3, a mean utilization of 0.75, noise of ±0.1 per
sample, and a follower cost that differs from the balancer's assumption. Ten seeds each:

| Nodes | Highest demand at first | After 10 s | After 7 min | Moves in the last 5 min |
| --- | --- | --- | --- | --- |
| 3 | 0.64 to 0.98 | 0.59 to 0.89 | 0.59 to 0.88 | 0 to 1 |
| 6 | 0.74 to 1.07 | 0.69 to 0.95 | 0.65 to 0.90 | 0 to 3 |
| 24 | 1.02 to 1.19 | 0.84 to 1.00 | 0.81 to 0.95 | 0 to 7 |

| Rule against oscillation | Result on three nodes |
| --- | --- |
| One threshold, a difference of 0.12 | Up to 7 late moves: noise moved shards back and forth |
| A larger margin for a shard that has moved | Up to 11 moves while settling: *other* shards moved the opposite way |
| **A margin of 0.16, instead of 0.06, for a target that has given up a shard** | The table above |

A move must also stay useful for 1.4 s, and its nodes then rest for 4 s. A shard that is more than half of its node's load never moves: a
saturated node's measurement understates it, so it would look affordable on every other node in turn.

In that run on 24 machines, nodes led 2 to 14 shards and used 2.1 to 2.6 cores; the earlier build had ranged from 1.8 to 3.2. No run compares it
with `balance_load = false`. There were 79 moves in two minutes, most of them caused by the bursts of the set-up. Moves are not free: devices keep their old routing hint for one wake,
and 0.2 requests per commit were forwarded.

## Replacements stopped shards
With one of four machines destroyed at 3,000 commits/s, shards resumed after 1.7 to 1.96 s. But 30 s later, 24 replica moves and the stores'
repair began together, disks stalled, and six shards stopped for 3.7 to 8.9 s. The logs show leadership lost in the middle of membership changes.
A transfer needs two fsyncs of votes, and the group has no leader meanwhile. Now a node takes part in four moves at a time; and leadership returns
to a preferred leader only outside a joint change, and only if both nodes' pending writes become durable within 300 ms.

The same test then gave gaps of 1.41 to 1.61 s at the failure, and none above 0.23 s during the repair (four 8-core machines, script mode, one run,
with the stores' repair changed in the same period). Three copies of every shard existed again after 42 s.

## A node without a replica did not notice a failover
It forwarded to the last leader, and a machine without power refuses nothing, so each request waited for the 3 s idle
timeout (found by reading). After 100 ms of silence it now asks the shard's replicas, at most once per 100 ms.

## A rolling restart sometimes stalled a shard for half a second
In 28 of 120 simulated runs. An append that the previous process had accepted was never answered, so replication to the restarted
node waited for its timeout, and a leadership transfer to it failed. Each batch's reply now identifies the process, and a change
fails the pending requests: 0 of 200 runs.

## Measured
Real processes, strict one-page commits from 8 clients, 4 shards, on a busy 32-core machine, one run each
(`crates/cli/tests/end_to_end/topology.rs`). No call failed.

| Scenario | Longest call |
| --- | --- |
| Rolling restart of 3 nodes | 0.10 s |
| Add 2 nodes, remove 1, drain 1, kill those 2 | 0.63 s |
| Pause 1 of 4 nodes until it is replaced, then wipe another | 1.36 s |

## Not done
Replicas never move for load, so a run of slow neighbours stays busier than the rest. Load is measured in commands, so a shard that only
serves reads at old snapshots looks idle. [Zones](zones.md) came later.

## Leader balancing ended reservations

`reserved_migration_commits_at_its_first_attempt_beside_other_writers` failed once on an overloaded machine, with `StaleSnapshot`, about
a second after its cluster had started. That is when a shard's first leader hands over to the preferred node, and only the leader knows
a reservation. Leader changes were not logged, so this cause is inferred; they are logged now. A test that restarts the preferred node
during a reserved write reproduced the transfer. An administrator's reservation now postpones balancing for its duration. A device's does
not: a contended volume always has one, and losing it costs one retry. The client and SQL tests also wait for the preferred leaders
before they start, since some count exchanges.

## Repair at peak, slow disks and quotas
On six machines at peak, the p99 rose to 6 to 9 s from the moment when a dead node's replicas began to move. That cause is inferred from the timing, and the
stores' repair starts then too. These three changes are tested on the simulated clock or by unit test, and **not measured on machines**.

- **Moves are paced.** A node above 40% utilization starts one move every 4 s instead of four at once. Pausing repair while a node is busy was rejected, since
  the survivors of a failure at peak stay busy. The interval shrinks so that a node's replicas move within 2 minutes. Test:
  `busy_nodes_repair_one_shard_at_a_time_and_finish`.
- **A slow disk loses its leaderships.** Heartbeats carry the mean duration of an fsync, including the one in progress. A leader's own fsync is not needed for a commit, so
  this matters for its cache reads, and when a follower fails. The rule is relative, so a cluster whose disks are all slow moves nothing. A transfer used to need the leader's
  fsync within 300 ms, which kept leaderships on exactly the slow disks. It now allows 1.5 s there. With fsyncs of up to 0.9 s, all four leaderships left within 10 s.
- **A CPU quota counts.** A container with half its quota looked half idle in `/proc/stat`. Only the parsing is tested.

## A failure at peak: the trace
`morning.toml`, `checked`, scale 1 at 45% of its rate, three 4-core VMs, before first flights. One machine was partitioned away at second 23. The p99 went from 1.7 s to
5.6 s, was about 4.6 s for 8 s, and stayed near 3.3 s to the end, although the survivors had idle CPU from 16 s after the failure.

- Every device of the dead node first waited for it. That is the lasting 1.6 s.
- All of them then tried the same next endpoint. Its datagrams rose fourfold and it used 3.5 cores, while the other survivor used 1.8.
- That survivor also won six of the seven elections. The load balancer then moved ten leaders away from it, which removed none of its connections, so it forwarded over 40% of its requests.

Repair did not occur, since three machines leave nowhere to move a replica.

Each shard now has a *standby*: the second in the order that `rank_leaders` gives. A leader offers leadership to every voter above it, so the standby leads within
half a second of an election. The routing hints name it, and a device's hedge goes there. A graceful stop hands over to it too.

The test of this found a second fault. A new controller counted a node's silence from zero, so a dead node was usable again for 30 s: its leaderships were assigned back to
it, and the repair paused. Declaring a node dead itself moves the metadata group's leader, if that node had led it. A node without a default leadership now stays dead until it is heard.

## Leaders move only from a saturated node
A routing hint can be hours old, and a device wakes once in a morning. So after a move, each device of that shard still connects to the old leader, which keeps the cost
of QUIC and adds a forward. In `morning.toml` the balancer reacted to the set-up, whose compaction kept a node above 60% while requests waited under 10 ms. One run then
began with 8, 2 and 14 leaders, and forwarded a quarter of its requests. The next forwarded 40%, with hints from that time.

Higher thresholds (80% and a margin of 0.12) were tried in the model only. They left demands of up to 1.0 unbalanced, and compaction would still have reached them.
A move now also needs a queue: the node limits wakes, or its queueing delay is above 30 ms for 30% of the time.

With 8 leaders on each node, 15% of the requests were still forwarded. A hedge that won through a forwarding node erased the hint to the slow leader, and stored the forwarder instead.

## Repair on four machines
`morning.toml` at scale 1 with its wakes repeated every 60 s, `checked`, four 4-core VMs, one run, before the fix of that hint. One machine's node and store were killed at second 20.
All wakes completed, and the p99 of the 200 s was 1.77 s.

| Seconds | State | p99 of each second, s |
| --- | --- | --- |
| 5 to 18 | Healthy | 1.4 to 1.6 |
| 19 | The failure | 6.7 |
| 20 to 49 | Devices wait for the dead node | 1.7 to 2.0 |
| 50 to 79 | Replicas move; from 65, objects are copied too | 1.7 to 2.1 |
| 87 to 200 | The copying continues; devices have learned the new leaders | 1.5 to 1.9 |

So repair added about 0.1 s, or 6%. Shards had three replicas again 99 s after the kill. The last of 13 GB of objects was copied after 290 s, and the stores confirmed it after 340 s.
The limit there is `repair_bytes_per_second`, so more data per machine takes longer than five minutes.

## Failure at peak on three machines
`morning.toml`, scale 1, `checked`, the bad link, three 4-core VMs, one run per row, none with a violation. The two sets of VMs differ in speed.

| VMs | Build | Fault at second 20 | Wakes complete | p99, s |
| --- | --- | --- | --- | --- |
| Faster | Release candidate | None | 100% | 1.49; 1.57 |
| Faster | Release candidate | One machine's node and store killed | 100% | 1.94 |
| Slower | Before the balancer's and the hint's fixes | None | 100% | 2.03 |
| Slower | The same | One machine's processes paused | 97.0% | infinite |
| Slower | The same | Real-time loops on two cores of one machine | 65.9% | infinite |
| Slower | Before the hint's fix | None | 99.9% | 3.46 |
| Slower | The same | Killed | 82.6% | infinite |

On the faster VMs, the p99 of each second was 1.8 to 1.9 s from 2 s after the kill, against 1.4 to 1.5 s before it. The survivors used 2.3 to 3.1 cores, and refused no wake.
On the slower ones, two machines were saturated at 2,200 to 2,800 commits/s, so admission refused the rest. Surviving a failure needs that headroom, whatever the routing.

Real-time loops also starve the kernel's threads, so that row is harsher than a loss of half the CPU. The node lost all its leaderships and still received its devices.

**Not measured:** a real partition, a slow disk, half of the CPU by affinity, and a rolling restart. The partition and the restart were scheduled by the clock, and fell into the set-up of their runs.

The set-up can still saturate a node. Leaders then move, and the morning that follows forwards 25 to 35% of its requests. Naming the default leader in the hints, instead of the current one, was not tried.
