# K856: a leader whose puts alone fail keeps its shards

Status: fixed

**Found by** reading, during the design of the [handover](../decisions/leader-handover.md), and confirmed with an S3 mock.

**How it showed.** Object storage answered one node's puts with 403, and served its gets. That node kept its shards, and could not flush them.
Commits continued until `max_backlog_bytes`, and were then refused, although the two other nodes could flush. Nothing was lost.

**Promise.** P5.2: a shard serves with two of its three nodes.

**Cause.** A node's `Health` came from a probe that only reads. A failed flush did not change it.

**Fix.** While a leader has a lasting fault of a put, it asks that shard's other voters once a second to put `owners/put-probe`. If one succeeds, it tries itself.
After three rounds in a row in which only its own put fails, it is `Failed`, until that put succeeds. The request needs cluster version 5.

| Rejected | Why |
| --- | --- |
| A failed flush makes the node `Failed` | Followers store nothing, so they look healthy when all nodes' puts fail, as with a full bucket. The shard would move from node to node |
| Every probe also puts | 57,600 puts a day for each node |

**Cost.** None without a fault. With a backlog limit of 4 MiB, 16 commits of 1 MiB took 11 s across the handover. Puts that hang or are retried take 20 s for each round: with 503 replies, the handover took 74 s.

**Not covered.** A policy that denies `layers/` and allows `owners/`. That S3 checks a permission before `If-None-Match` was not tested against AWS.

**Test.** `replication/leader_with_denied_puts_keeps_shard`.
