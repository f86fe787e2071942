# K47: another `shard_count` is accepted

Status: fixed

**Found by** a model tester of replication and placement, and one of the operator's tools. Volumes vanished or existed
twice, and a backup exited 0 without them.

**Cause.** Routing and listings took the count from the configuration, and nothing compared it with the cluster.

**Fix.** A node exits if its stored or received topology has another count. Peers refuse requests with another count,
which covers an empty disk and the bootstrap. A shard refuses to serve if its own state has another count.

**Cost.** None.

**Tests.** `replication/other_shard_count_splits_volumes`, `replication/changed_shard_count_hides_volumes_from_backup`,
`only_nodes_of_one_cluster_accept_each_other`.
