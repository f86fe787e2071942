# K151: a damaged value fails every sync

Status: fixed

## Found by
A model tester of the replica and outbox.

## Symptom
One damaged value fails every sync.

## Cause
The replay returned the error of loading the script.

## Fix
It cancels that write with `Corrupt`.

## Cost
None.

## Tests
In `testing/cases/`: `sync/damaged_value_fails_every_sync`.
