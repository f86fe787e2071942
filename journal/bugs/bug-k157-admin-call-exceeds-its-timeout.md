# K157: an admin call exceeds its timeout

Status: fixed

## Found by
A model tester of the known issues.

## Symptom
Admin commands overrun their timeout while a shard has no leader.

## Cause
Hedged attempts kept starting after the timeout.

## Fix
None starts once an attempt has failed after it.

## Cost
None.

## Tests
In `testing/cases/`: `transport/admin_call_exceeds_timeout`.
