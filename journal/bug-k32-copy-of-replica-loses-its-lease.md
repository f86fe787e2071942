# K32: a copy of a replica loses its lease

Status: open

## Found by
A model tester of the known issues.

## Symptom
A copy of a replica gets `SnapshotExpired`, or releases the original's lease.

## Cause
A copy has no lease until its first sync.

## Fix
Not attempted.

## Tests
In `testing/cases/`: `known/k32_copied_replica_loses_lease`.
