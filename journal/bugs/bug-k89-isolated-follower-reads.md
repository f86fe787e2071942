# K89: a partitioned node serves pages to a revoked device

Status: fixed

**Found by** a model tester who checked client histories. The reads continued for the whole partition.

**Cause.** A follower served any snapshot that it had, however long it had been cut off.

**Fix.** A follower serves a read only within 500 ms of a message from its leader. Otherwise it forwards the read.

**Cost.** Reads at a known snapshot wait during an election, and fail while a shard has no leader.

**Tests.** `security/isolated_node_serves_pages_to_a_revoked_device`.
