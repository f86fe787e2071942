# K96: a damaged header empties the outbox

Status: fixed

## Found by
A model tester of the replica and outbox.

## Symptom
A damaged header of a small state file empties the outbox silently.

## Cause
A short file without a header was taken for a torn first checkpoint.

## Fix
It is `Corrupt` if it has a valid record.

## Cost
None.

## Tests
In `testing/cases/`: `outbox/damaged_state_header_empties_outbox`.
