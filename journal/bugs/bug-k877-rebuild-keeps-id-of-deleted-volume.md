# K877: a rebuild from a copy keeps the id of a volume that was undeleted after the copy

Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After the rebuild and another undelete, the volume had its old id with other commits under the same LSNs. A feed reader kept a lost commit, and skipped a real one.

**Cause.** A deleted volume kept its id, since an undelete first stores a checkpoint. A copy of object storage may lack that checkpoint.

**Fix.** A deleted volume gets a new id too, with its old one as a predecessor, as in a restore. Devices without a lost commit continue.

**Test.** `recovery/rebuild_from_copy_keeps_id_of_undeleted_volume`.
