# K248: a repeated write changes its token's successor

Status: partly fixed. The change has no test, and a repetition before the sync was not traced.

## Found by
A model developer, with the simulation's `single-writer` workload (seeds 43 and 20).

## Symptom
A committed write with a supplied id and a read token was repeated. The token then expected the result of applying it twice.

## Cause
The repetition's local run stored a successor of its own.

## Fix
A write whose id already has a successor stores none.

## Cost
None.

## Tests
None.
