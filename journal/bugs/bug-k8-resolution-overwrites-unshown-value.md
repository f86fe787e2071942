# K8: A resolved write overwrote a value that was not shown

Status: fixed

**Found by:** The seeded simulation, `--workload sql --seed 701821` at release 0.2.0.

**How it showed.** Two queued deletes each fired a trigger that increments a counter. Their conflict showed the counter at 2, and
KeepMine recorded them as 2 to 3 and 3 to 4. Another device then made it 3, so the first was refused and blocked the second.
The application discarded the first and retried the second, which committed on the other device's 3.

**Cause.** The second write's expectation was the first one's result. No local run and no listing had shown it, and it stayed valid
after that write was gone.

**Fix.** A resolved write lists the cells whose old values it has from an earlier write of the same resolution. If such a
predecessor is discarded or forced, the write can no longer be retried. Its conflict lists those cells, and it can be resolved.

**Cost.** `retry_write` fails with `InvalidArgument` in that state.

**Test.** `resolved_write_never_takes_another_devices_value_for_that_of_its_discarded_predecessor`, on real processes. The seed
itself no longer gives the same run, because the formats have changed.
