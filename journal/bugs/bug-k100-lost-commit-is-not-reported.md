# K100: a lost commit is not reported

Status: fixed

## Found by
A model tester of histories under load and faults.

## Symptom
After a rollback of the servers, a device is not told of its lost commit, or reads a mix of two histories.

## Cause
The newest snapshot that the device had seen was only in memory, and was sent only with writes.

## Fix
It is stored, also from a sync that is cut off, and every exchange is checked against it.

## Cost
None. The record is durable with the next fsync, not at once.

## Tests
In `testing/cases/`: `outbox/lost_acknowledged_commit_is_not_reported`, `sync/cut_sync_of_a_lost_commit_mixes_two_histories`.
