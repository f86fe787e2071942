# K604: one damaged restore point makes the earlier ones unusable

Status: fixed

**Found by** an independent test of backups, on release 0.4.0. One flipped bit failed `backup restore --at`, `backup status`, `backup run` and the expiry.

**Cause.** Each reader of the points failed at the first damaged record.

**Fix.** Each skips it, and makes the worst assumption about its content.

- A restore revokes the devices of the newest intact point, and those of every list that was stored after it. A device that was restored in between stays revoked.
- A runner after a damaged newest point stores whole states, in a discontinuous point.
- The expiry keeps the record and its possible blobs until it would have expired. It may have been discontinuous, so its successor is a root. No object is deleted while the
  oldest or the newest point is damaged. A marker whose record is lost counts the same.
- A damaged hold no longer fails `backup status` and `backup release`.

**A mistake on the way.** With a retention of 0, the first version expired the last intact point behind a damaged one. The generated test found it.

**Rejected.** Deleting a damaged record. If it was discontinuous, the next sweep would delete objects of its successors.

**Tests.** `recovery/damaged_point_blocks_restore_of_earlier_points`, `recovery/k604_backup_continues_after_damaged_point`,
`damaged_points_keep_their_blobs_until_they_expire_and_their_successors_are_roots`.
