# K780: the promise check takes a write with `retry` for a `checked` one

Status: fixed, in the checker

## Found by
CI, in seed 2 of `.ci/checks/promises`. That history was not kept. A workload with three times as many retries gave the same violation
once among 39 refused retries.

## Symptom
`UnfoundedRefusal`: "no later write of the replica assigns its cells".

## Cause
The refused write set the balances of accounts 4 and 12, as `checked` with `retry`. An online call with `retry` stores its write in `script` mode,
and this one stayed in the outbox after its call had failed. The device later sent a `script` write of two other balances without a run of its own.
The replica does not know the rows of such a write, so it counts as assigning that column, and the server would not compare the older write's values.
The refusal follows [superseded-assignments.md](../decisions/superseded-assignments.md).

The checker took the mode from the call, and so applied the rule for `checked` writes, which needs a common cell.
A forced write that fails again, and that a restarted device retries, is a `script` write too.

## Fix
`can_be_script` in `testing/promises/retry_checker.py` applies the rule for `script` writes to those two cases. The stress test already takes the mode from the outbox.

## Test
The self-test accepts both cases. It requires the violation for their near misses: a call with `retry` that was queued offline, and a force by another replica.
