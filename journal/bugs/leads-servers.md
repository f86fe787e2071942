# Leads about servers, storage and the operator's tools

Model testers listed these without time to run them, or they were found by reading earlier fixes. Each test below was run
on the code before its fix.

## Reproduced and fixed

| Lead | How it showed | Cause and fix | Test |
| --- | --- | --- | --- |
| An outdated copy of the cluster's own bucket | One node was ready on the copy and wrote only there. The cluster then did not restart | A copy has the claim too. Changed storage settings now need evidence (`locations.rs`). A changed route to the same bucket costs 6 s | `recovery/node_uses_outdated_copy_of_bucket` |
| Stores have no cluster id | See K273 | | |
| A disk of 0.1.0 has no cluster id | Both healthy nodes of the rebuilt cluster exited | A node that has once stored the id is refused without it. So is the cluster's own disk from before the upgrade. One that returned *at* the upgrade halted the cluster, also after its removal. Now only a cluster that had no id at its upgrade admits such a disk | `upgrade/disk_of_first_release_joins_rebuilt_cluster` |
| Forcing one backup twice reuses an era; a rebuild picks a checkpoint from before a force | The rebuild exited 0 without the second force's volume | A forced shard halts if its era has a checkpoint, and a force without an election yields to a peer's | `recovery/backup_forced_twice_reuses_era`, `second_force_of_one_disk_adopts_the_log_of_the_first` |
| Management calls send no volume id | A retry changed the re-created volume | The call first reads the id, in one more round trip | `retry_does_not_change_a_successor_of_its_volume` |
| `has_all_slots` is set for imports | See K283 | | |
| A rebuild forgets `purge_watermark` | Purged bytes stayed in a shared object | The rebuild adopts it | `a_rebuild_completes_the_purge_of_a_shared_object` |
| A failed checkpoint restarts the interval | See K244 | | |
| A file with a corrupt header is never deleted | A purged volume's file stayed | Stores keep tombstones by file name too, which halves their number. Without one the file stays, as it may be the last copy | `storage/purged_object_with_corrupt_header_remains` |
| `cluster rebuild --data-dir` cannot be repeated | It exited 1 after its own dry run | It bootstraps only if a node is stopped | `recovery/local_rebuild_follows_dry_run` |

## Run without a fault

- 32 kills of a node within 0.5 s of a start at which it needed a newer snapshot. Its subscriber saw all 8 commits.
- A store that is wiped while it runs was refilled in 1.6 s (one small volume).
- `changes --until` before a `read` token's first sync gives `SnapshotExpired`.
- `lease revoke` expired its snapshot, and not the next one.

## Not run

| Lead | Why |
| --- | --- |
| A frozen machine resumes; a one-node cluster grows; a forked topology after a force; a false fence after 1,024 changes; a late put of a revocation; one wrong prefix; `cluster init` replaces roots; a partitioned follower; a write before the first sync; `require-user-version` for a waiting write; a silent subscription | Now K46, K45, K84, K125, K85, K48, K210, K89, K99, K50 and K154, each with its case |
| The exchange of first-flight keys has no cluster id | It only adds keys, among holders of one `peer.pem`, who may read them anyway (A12). No stored data or answer depends on them |
| K3 with equal terms; K7 with many leases; K21 at 256 MiB | Those fixes do not depend on terms or sizes |
| Slow peer links, a slow node's promotion, a blocked `reconcile_replicas`, a voter's death within a move, the scan of a torn frame, descriptor exhaustion, the fixed 60 s timeout, R12's limits | Only availability |
| Power loss on a real file system; suspension with a stopped clock | They need virtual machines |
