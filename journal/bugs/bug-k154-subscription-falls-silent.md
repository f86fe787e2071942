# K154: a subscription falls silent

Status: fixed

## Found by
A model tester of the node's front end.

## Symptom
A subscription falls silent after its volume is re-created or rolled back.

## Cause
It compared only LSNs.

## Fix
If the first head of a stream is older or differs, a sync checks the history.

## Cost
One sync after a reconnection to a node that lags.

## Tests
In `testing/cases/`: `transport/subscription_silent_after_recreation`, `transport/subscription_is_silent_after_rollback`.
