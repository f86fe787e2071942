# K480: a node with a wrong clock deletes the sync records of its machine

Status: fixed

**Found by** the promise check, with seed 6104. A killed process waited 60 s for a dead voter, although its machine had kept running.

**Cause.** At its start, a node deletes the [sync records](../decisions/sync-record.md) that are older than 24 hours. It compared their modification
times with its own clock. Some fault cases start a node whose clock is days ahead, and they ran on the same machine. That one did so before
this failure is inferred: every record on the machine had been created within minutes. A running node keeps writing to its deleted file. No data was at risk: without a record, a recovery waits for all voters.

**Fix.** The age is measured from the modification time of the node's own record. A start without a matching record is now logged.

**Tests.** `age_of_a_record_does_not_depend_on_the_process_clock`. The promise check reports `MissingSyncRecord`.
