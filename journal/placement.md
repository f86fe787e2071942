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
- **Greedy counts instead of rendezvous hashing.** At 24 replicas per node, hashing gives a standard deviation of about 5
  (calculated), and the fullest node sets the throughput. Greedy moves keep counts within 1 (property test). Going from 47 to 48
  nodes with 384 shards moves 24 replicas, the minimum. A hash only breaks ties, so that a node's shards have many partners.
- **Leaders are balanced along augmenting paths**, since a single transfer between the busiest and the idlest node may not exist.
- **A node is dead after 30 s.** A dead voter makes the next restart halt a shard, so the timeout is short. A wrong guess costs
  one checkpoint load per shard; no page moves.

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
Balance ignores load, so the leader of a hot volume gets as many other shards as any node. It also ignores zones.
