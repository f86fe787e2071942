# K273: a store's disk from another cluster halts this one

Status: fixed

**Found by** reading K3's fix, and by a model tester of faults. The other cluster's owner record fenced every node, and its
membership removed stores.

**Cause.** Stores were identified only by name and keys.

**Fix.** A set of stores has an id, which its first owner chooses and the topology keeps. Every message carries it, a store
without one adopts it, and another is refused. A rebuild keeps it.

**Cost.** 17 bytes per message. A directory that no release since 0.3.0 has used has no id, and is accepted.

**Tests.** `storage/store_disk_of_other_cluster_fences_cluster`, `storage/store_of_earlier_cluster_halts_cluster`.
