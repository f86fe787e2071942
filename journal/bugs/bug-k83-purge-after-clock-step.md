# K83: after a clock step, `--purge` destroys another volume

Status: fixed

**Found by** a model tester of the operator's tools. Two deleted volumes had one name.

**Cause.** Deleted volumes were sorted by wall clock, because the shard clock does not survive a rebuild.

**Fix.** They are sorted by shard clock. A rebuild gives adopted deletions the lowest clock values that keep their
order. Those that release 0.2.0 adopted are recognized by its stored report.

**Cost.** None.

**Tests.** `storage/purge_after_a_clock_step_destroys_another_volume`.
