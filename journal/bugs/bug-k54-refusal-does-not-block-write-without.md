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
In `testing/cases/`: `outbox/refused_write_does_not_block_script_without_local_run`,
`outbox/write_is_recorded_without_refused_strict_predecessor`.

**Regression.** The device ran an endless script without a limit, and hung. A write that has never run on the device now gets 400 million
instructions there, 10 s of CPU time, and four times the server's limits on files. Beyond them it keeps no keys, so an overlap blocks it, and a read treats
its tables as unreadable. Tests: `outbox/endless_script_behind_refusal_hangs_device`, `outbox/endless_path_query_behind_refusal_hangs_device`.

A browser has no CPU clock, and at first had no time limit. It now uses the elapsed time, as Windows does. A gap between two samples counts as
at most 1 s, because the tab may have been suspended. The time of page reads is not counted on any system: they can wait for the network, which
would cancel a valid `checked` write. That costs two clock readings for each page of such a run. Test: `browser/browser_endless_script_behind_refusal_hangs`.
