# K605: after a restore, a new device's snapshot is unreadable and its write is refused

Status: fixed

**Found by** an independent test of backups, on release 0.4.0.

**Cause.** The backup lacks the record of a `read` or `submit` device whose first sync followed the point. Without one, it could read only the current head.

**Fix.** Every replica first names the volume with its old id. If such a device has no record, and the restore's lease remains, it is then registered at the restored head.
`volume info` also shows the old id. So that request registers a device at the current head first, and a device that is new since the restore gains nothing by the id.

**Rejected.** Letting every device without a record read the restored head, which may have rows that were deleted since. Comparing the token's issue time with the
restore: devices renew their tokens.

**Limits.** A device that asks for `volume info` before its first call on the replica is not resumed. A new device that learns the old id elsewhere, as from a fork's
description, can read from the restored head on while that lease lasts.

**Tests.** `recovery/restore_refuses_write_of_new_device`.
