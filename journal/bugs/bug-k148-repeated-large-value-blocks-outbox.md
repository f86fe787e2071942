# K148: a repeated large value blocks the outbox

Status: fixed

## Found by
A model tester of other reports' leads.

## Symptom
100 queued writes with one 8 MiB value never commit.

## Cause
A batch was not bounded by the staged values that the node loads for it.

## Fix
A batch, and the writes in flight, are bounded at 32 MiB of values.

## Cost
More exchanges for large values.

## Tests
In `testing/cases/`: `outbox/repeated_large_value_blocks_outbox`.
