# K599: a restore point refers to an object whose name was never synced

Status: fixed

## Found by
An independent, model-run test of disk faults.

## Symptom
A runner was killed between a link and the fsync of its directory. The next one added a point that needed the object, and a power loss
dropped the name.

## Cause
A visible file counted as durable. The expiry also did not sync `points/` between deleting points and deleting their objects.

## Fix
Before a point is stored, the directories of its changed shards and of its states are synced, with their ancestors. The expiry syncs
`points/` before it deletes a point, and again before it deletes a blob or an object. A repeated restore syncs its hold, and a new target's
parent is synced.

## Rejected
Syncing at the runner's start and after `AlreadyExists`: it needs two mechanisms, and misses a directory that a concurrent runner has
created.

## Cost
One fsync for each changed shard, and five more, in each round of a directory backup.

## Tests
`recovery/restore_point_needs_unsynced_object`.
