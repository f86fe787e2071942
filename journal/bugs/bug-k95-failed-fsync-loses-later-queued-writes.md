# K95: a failed fsync loses later queued writes

Status: fixed

## Found by
A model tester of system assumptions and the Rust API.

## Symptom
One failed fsync, a reopening and a reboot lose later queued writes.

## Cause
The failed checkpoint stayed readable, and the next process appended to it.

## Fix
A failed checkpoint is truncated.

## Cost
None.

## Tests
In `testing/cases/`: `outbox/reopening_after_failed_fsync_loses_queued_writes`.
