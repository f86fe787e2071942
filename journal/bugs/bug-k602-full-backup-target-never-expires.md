# K602: a full target never expires, so the backup stops for good

Status: fixed

**Found by** an independent test of backups, on release 0.4.0.

**Cause.** Three steps needed space before an expiry: the new point, the marker of a claim that was already stored, and the marker of a shorter `--retention`.

**Fix.** A failed round is followed by an expiry, and is repeated at once if a point has expired. That expiry obeys a `--retention` which could not be stored.
A claim without a marker no longer stops the expiry: it counts as a further root, and keeps its blobs and objects.

**Limit.** The cluster must answer, since only its identity shows that the target is the right one.

**Tests.** `recovery/full_backup_target_never_expires`, `claim_without_marker_keeps_its_blobs_and_does_not_block_the_expiry`.
