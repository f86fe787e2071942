# K856: a leader whose puts alone fail keeps its shards

Status: open

**Found by** reading, during the design of the [handover](../decisions/leader-handover.md), and confirmed with an S3 mock.

**How it shows.** Object storage answers one node's puts with 403, and serves its gets. That node keeps its shards, and cannot flush them.
Commits continue until `max_backlog_bytes`, and are then refused, although the two other nodes could flush. With a limit of 4 MiB,
three commits of 1 MiB passed, and the fourth failed after its timeout of 30 s. Nothing is lost. Stopping the node moves its shards.

**Promise.** P5.2: a shard serves with two of its three nodes.

**Cause.** A node's `Health` comes from a probe that only reads. A failed flush does not change it.

**Options.** None has been tried in code.

| Option | Difficulty |
| --- | --- |
| A failed flush makes the node `Failed` | Followers store nothing, so they look healthy when all nodes' puts fail, as with a full bucket. The shard would move from node to node. A node without shards would never learn of its recovery |
| Every probe also puts | 57,600 puts a day for each node, and as many versions in a versioned bucket |
| After a failed flush, the leader asks its followers for a probe with a put, and repeats its own | The likeliest fix. It needs a new field in the peer messages, and a key for the probe |

**Test.** `replication/leader_with_denied_puts_keeps_shard`, expected to fail.
