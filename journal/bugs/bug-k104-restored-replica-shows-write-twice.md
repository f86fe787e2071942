# K104: a restored replica shows a write twice

Status: fixed

## Found by
A model tester of the replica and outbox.

## Symptom
A restored replica shows a committed write twice.

## Cause
An early sync waited only for the entries that this copy had sent.

## Fix
It looks up every unsent entry that was stored when the replica was opened.

## Cost
One round trip per such entry before an early sync.

## Tests
In `testing/cases/`: `outbox/restored_replica_shows_committed_write_twice`.
