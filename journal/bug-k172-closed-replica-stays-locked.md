# K172: a closed replica stays locked

Status: open

## Found by
A model tester of field use.

## Symptom
A closed replica stays locked until another thread's call times out.

## Cause
Another thread's call holds the replica until its timeout.

## Fix
Not attempted.

## Tests
In `testing/cases/`: `field/closed_replica_stays_locked_during_sync`.
