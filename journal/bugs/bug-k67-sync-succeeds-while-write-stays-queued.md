# K67: a sync succeeds while a write stays queued

Status: fixed

## Found by
A model tester of the storage layer.

## Symptom
`sync` succeeds with an empty report while a write stays queued.

## Cause
After three failures the sync moved without the write, and dropped its error.

## Fix
The replica still moves, and the sync returns that error.

## Cost
None.

## Tests
In `testing/cases/`: `outbox/sync_succeeds_without_uploading_the_outbox`.
