# K597: a backup after a failed restore makes an empty point the newest

Status: fixed

## Found by
An independent, model-run test of the backup.

## Symptom
`backup restore` failed after storing its hold. The new cluster's `backup run` then added a point with no volume, and the next default
restore used it.

## Cause
The hold alone let a cluster continue the target. A shard refused a capture only once it had staged its restore. The runner also kept the
old cluster's newest state for a slow shard.

## Fix
Until a cluster has added its first point to another cluster's target, each capture must show that its shard has restored the held state, by
that state's digest. No state of the other cluster is kept.

## Rejected
Accepting any finished restore: the cluster may have been restored from another backup after the failure.

## Cost
The first point of a restored cluster waits for all shards, and stores whole states.

## Tests
`recovery/backup_before_restore_omits_volumes`, `partial_restore_has_stored_its_revocations_and_refuses_a_rebuild`.
