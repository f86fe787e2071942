# K636: a leader that cannot read `token-keys.toml`, or reach object storage, keeps its shards

Status: fixed

**Found by** an independent test of replication, in 2 of 2 runs.

**Symptom.** The node refused direct and forwarded requests, so its shards were unavailable through every node. A node that alone lacked object storage led on too.

**Cause.** A node declined leadership only when it was fenced.

**Fix.** The node reports both faults as its `Health`, and [hands over](../decisions/leader-handover.md) to a voter that does not share them.

**Tests.** `security/leader_without_token_keys_keeps_shard`, `replication/leader_without_object_storage_keeps_shard`, `crates/consensus/tests/handover.rs`.
