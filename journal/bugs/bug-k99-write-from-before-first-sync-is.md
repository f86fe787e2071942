# K99: a write from before the first sync is applied twice

Status: fixed

## Found by
A model tester of histories under load and faults.

## Symptom
A write that was queued before the first sync is applied twice after a restore of the device or the servers.

## Cause
Its retry was dated to the current snapshot, and it was sent without a volume id.

## Fix
A retry is dated to the replica's first snapshot. A replica learns the volume's id before it sends a write.

## Cost
One round trip before such a write. A replica that release 0.2.0 synced has no first LSN.

## Tests
In `testing/cases/`: `outbox/retry_from_an_old_backup_is_applied_twice`,
`outbox/unsynced_write_is_applied_twice_after_restore`.
