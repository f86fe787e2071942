# K98: a restored replica commits a resolved write twice

Status: fixed

## Found by
A model tester of the replica and outbox.

## Symptom
A restored replica commits a resolved write with a supplied id twice.

## Cause
A supplied id that had committed with another digest counted as refused, and so could be retried.

## Fix
The entry becomes `Unknown`, unless its own call is still waiting. Forcing it keeps its id. At first that derived a new one, which
applied the write twice.

## Cost
None.

## Tests
In `testing/cases/`: `conflicts/restored_replica_commits_resolved_write_twice`, `conflicts/force_after_other_resolution_applies_twice`.
