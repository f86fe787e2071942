# K54: a refusal does not block a write without a local run

Status: fixed

## Found by
A model tester of the replica and outbox.

## Symptom
A refused write does not block a dependent that had no local run, which then deletes or overwrites committed rows.

## Cause
Requirements came only from the keys of local runs, and were never derived again.

## Fix
A guard in the exchange leaves an overlapping write undecided after a refusal. The device defers that refusal, runs both writes,
and blocks only the real dependents. If it cannot run them, an overlap blocks.

## Cost
Page fetches and a round trip after such a refusal. Before the first sync, a refusal blocks all later writes.

## Attempts that failed
Blocking on every overlap was rejected: one failed guard would refuse all pipelined updates of other rows.

## Tests
In `testing/cases/`: `device/refused_write_does_not_block_script_without_local_run`,
`siblings/write_is_recorded_without_refused_strict_predecessor`.

**Regression.** `endless_scripts_do_not_hold_up_another_volume` hung: the device ran the script that the server had refused for
its CPU time. After `LimitExceeded`, the writes that may depend on it are now blocked without a run. An endless script behind
another kind of refusal still hangs the device, and has no test. That test's 199 later scripts no longer run on the server,
so it needs independent scripts to keep its volume busy again.
