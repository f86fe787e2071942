# K479: nodes refuse their own stores after a start on an earlier cluster's disk

Status: fixed

**Found by** one failure of `storage/store_of_earlier_cluster_halts_cluster` in CI. Its logs show that the old disk started 0.8 s after the
new cluster's bootstrap, and that the nodes began to refuse all three stores in that run, not after the restart.

**Cause.** A store without a set id joins any set ([K273](bug-k273-store-of-other-cluster.md)). A node proposed the id in a loop of 100 ms after
it had found the claim, and the stores saved it with the next gossip, up to 625 ms later. The cluster acknowledged commits before that. The
old store's gossip reached stores 1 and 2 first, so they adopted the earlier set's id.

**Effect.** The halt was permanent, and the captured stores accepted the earlier set's membership and repair. So they could hold two clusters'
objects. The nodes refused those stores, so they read and deleted nothing there. Release 0.3.0 has the same interval.

**Fix.**

- A node commits the set id and has the stores save it before it votes for a claim. No volume exists before the claim.
- A store saves an adopted id before it accepts a put, and before it saves a membership.
- A node's client adopts the id of the first store that answers, until the node has read its topology. It kept that store's membership, in which the
  current stores may be removed. It now discards that view when the id changes.

**Rejected.** Sending the cluster id with the first put is earlier still. But two clusters that start at once on the same empty stores could each
get some of them, and neither would run. At most one cluster ever votes for a claim.

**Remains.** A directory that no release since 0.3.0 has used has no id, and joins any set with the same keys.

**Tests.** `storage/k479_new_stores_join_earlier_set` failed 3 of 3 runs before the fix: no store had an id at the first acknowledgement, and one run
then halted. `crates/store/tests/store/set_identity.rs` covers the other two changes.
