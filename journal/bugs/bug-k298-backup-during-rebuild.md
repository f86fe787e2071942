# K298: a backup before or during a rebuild lacks volumes

Status: fixed

Found by a model tester of the operator's tools. Between `--bootstrap` and `cluster rebuild`, `back-up-volumes` exited 0
with `SHA256SUMS` and 0 of 8 volumes. While the rebuild verified one shard, it had 5 of 8 (O16, B5).

**Cause.** A shard answered `ListVolumes` from its state, even if it had not adopted the lost cluster's volumes.

**Fix.** `volume list` fails while another cluster owns the storage, or an earlier checkpoint has a volume that the
shard has not adopted. The shard's generation shows whether it found the storage empty, or has finished a rebuild. Such a
shard reads no object, so the list still works in a storage outage.

**Cost.** After a rebuild that left a volume behind, it fails until that is repeated, if need be with `--allow-damaged`.

**Limit.** Volumes whose checkpoint is lost do not count. The rebuild reports that loss, and nothing could end the refusal.
`volume list --deleted`, which no backup reads, still lists only what can be undeleted now.

**Test.** `recovery/backup_before_rebuild_omits_volumes`.
