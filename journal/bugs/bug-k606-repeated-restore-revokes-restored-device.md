# K606: repeating `backup restore` undoes a later `device restore`

Status: fixed

## Found by
An independent, model-run test of the backup.

## Symptom
The operator restored a device, and repeated the restore to replace its credentials. The device was revoked again.

## Cause
Each run stored the backup's revocations with a new sequence.

## Fix
The command asks each shard for its stage, and stores the revocations only while no shard has adopted a volume or finished. By K608, they
are stored before that.

## Rejected
Storing them only for devices without a record: a repetition with a wrong source would revoke the devices of that backup in a serving
cluster.

## Cost
One more request in a restore.

## Tests
`recovery/repeated_restore_revokes_restored_device`.
