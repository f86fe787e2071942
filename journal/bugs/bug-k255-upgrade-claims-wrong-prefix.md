# K255: two mistyped prefixes at the upgrade fence the cluster

Status: fixed

**Found by** a model tester of upgrades. After the correction, every node stayed fenced.

**Cause.** A leader was assumed to have loaded its checkpoint, but may have its state from a peer (K20).

**Fix.** It claims storage without an owner only if that has a checkpoint of its shard, or if the shard has none.

**Tests.** `upgrade/upgrade_with_two_wrong_prefixes_fences_cluster`.
