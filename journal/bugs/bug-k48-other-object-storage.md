# K48: a wrong prefix gives another cluster's rows or loses commits

Status: fixed

**Found by** a model tester of the operator's tools. A node loaded another cluster's checkpoint, or flushed into an
empty prefix, or a sweep deleted objects that were restored after the bootstrap.

**Cause.** Each node claimed any storage without an owner by itself. Checkpoints were loaded by name, without a check of
the owner. All first owners had generation 0, so their names collided.

**Fix.** The topology holds the name of a claim object (`ownership/claims.rs`). A node loads no checkpoint and names no
object until it has found that claim, and is fenced if it is missing. A cluster with a claim is fenced by any other
owner. The first generation is derived from the cluster id, so restored objects are not taken for garbage; a rebuild
adopts them if their generation is lower, and otherwise fails.

**Rejected.** Letting the first claim win: the one node with a wrong prefix could bind the cluster to it. A majority
votes instead.

**Cost.** One get at each start. The first generation needs a majority of the metadata group. Each stored object id is
about 8 bytes longer in a new cluster.

**Tests.** `storage/changed_prefix_serves_another_clusters_rows`,
`storage/node_with_other_prefix_loses_flushed_commits`,
`recovery/rebuild_sweeps_objects_restored_after_the_bootstrap`.

**A regression of this fix,** found by a model tester of the change: every node claimed empty storage, so one start with
a mistyped prefix at the upgrade bound the cluster to it. Now only a shard's leader, which has loaded its checkpoint,
creates an owner record. Test: `upgrade/upgrade_with_wrong_prefix_fences_cluster`.
