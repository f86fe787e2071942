# K3: peers do not check their cluster

Status: fixed

**Found by** the developers of release 0.2.0, and reproduced by a model tester of the known bugs. A bootstrap beside an
old cluster, or one disk from before a rebuild, destroyed shards.

**Cause.** Clusters may share keys and addresses, and no message named its cluster. Old votes, logs and topologies were
taken for newer ones.

**Fix.** Each Raft, placement and forwarded request ends with the sender, the target, the shard count and the cluster id
(`PeerGuard`). The id is drawn only once the metadata group serves, so each bootstrap also draws a random id, and the
topology accepts one for each initial node. A node refuses a request unless everything that both sides know is equal.
The write-ahead log stores the cluster id too, in case the topology file is lost. A newly bootstrapped node that is
refused exits.

**What failed.** At first a refused node only logged. Its machine's store then copied the old cluster's objects, and the
new cluster found its storage owned, with nothing to tell the operator why.

**Cost.** About 45 bytes per request. Formats: peer ALPN 3, write-ahead log 2, topology 3.

**Tests.** `recovery/k03_bootstrap_beside_old_cluster`, `recovery/disk_from_before_rebuild_halts_cluster`,
`recovery/disk_from_before_a_rebuild_destroys_the_shard`, and the tests of `peer_guard.rs`.
