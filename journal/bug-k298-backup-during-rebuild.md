# K298: backup during rebuild

Status: open

Found by a model tester of the operator's tools. A backup before or during `cluster rebuild` succeeds without all volumes.


**Promise.** O16 (`back-up-volumes` exports each volume, writes `SHA256SUMS` last, and exits nonzero if one fails), B5. The symptom is that of K47.

**Trigger.** The documented rebuild, while the regular backup of deployment.md keeps running.
- Between step 2 (`--bootstrap`) and step 3: exit 0, `SHA256SUMS`, 0 of 8 volumes. The nodes are ready, and `volume list` exits 0 and is empty.
- While `cluster rebuild` verifies one shard's objects (it reads every byte, so this is long): exit 0, `SHA256SUMS`, 5 of 8 volumes.

Nothing tells that backup from a complete one. No live data is lost; the loss comes if it is restored as the newest backup, or replaces
older ones in a rotation.

**Cause.** `run_shard_part` in node/src/operations/cluster.rs answers `ListVolumes` from the shard's state, even if the shard has no
generation because another cluster owns the storage, or has earlier generations that it has not adopted. `create_volume` has the first check.

**Suggested fix.** Fail `ListVolumes`, or flag it so that the script fails, while the storage has another owner, or the shard has checkpoints
below `oldest_owned`. A rebuild that has ended with a failure leaves the second state too: there the backup should export the rest and exit nonzero.

**Script.** `k298_backup_before_rebuild_omits_volumes.py` beside this file (for testing/cases/operator; `BACKUP_SCRIPT` overrides
`deploy/back-up-volumes`). Controls: the backups before the loss and after the rebuild have all 8 volumes.

Its test, and any candidate fix, are in the patches of `unmerged/`.
