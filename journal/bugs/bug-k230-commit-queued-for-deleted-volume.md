# K230: a COMMIT that fails with `VolumeNotFound` commits after `undelete`

Status: fixed

## Found by
A model tester of the operator's tools.

## Symptom
The manual named only `Unavailable` as still queued, so a repetition inserted twice.

## Cause
That of K76.

## Fix
Every error that leaves a write in the outbox has `is_queued`.

## Cost
None.

## Tests
`extension/failed_commit_is_applied_after_undelete`.
