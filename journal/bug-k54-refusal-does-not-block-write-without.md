# K54: a refusal does not block a write without a local run

Status: partly fixed. A browser limits only the instructions, so an endless query on growing values may still hang it. That has no test.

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

**Regression.** The device ran an endless script without a limit, and hung. A write that has never run on the device now gets 400 million
instructions there, 10 s of CPU time except in a browser, and four times the server's limits on files. Beyond them it keeps no keys, so an overlap blocks it, and a read treats
its tables as unreadable. Tests: `device/endless_script_behind_refusal_hangs_device`, `device/endless_path_query_behind_refusal_hangs_device`.
