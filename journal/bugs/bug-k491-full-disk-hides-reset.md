# K491: on a full disk, no sync reports a reset

Status: fixed

An independent test with disk errors found it. The sync after `VolumeRecreated` failed with `Io`, and no later report had `was_reset`.

**Cause.** Emptying the cache failed after the reset was durable. The error skipped the flag of the report, the abort of running calls, and the removal of
tickets and staging state. The flag was only in memory, so a reopening lost it too.

**Fix.** The cache is emptied in memory, which cannot fail. If its checkpoint fails, the next record writes one, and an opening discards an index of another
identity. The flag is stored in the same journal record as the reset.

**Cost.** The journal has a new field and a new change. Release 0.4.0 cannot open a replica whose journal has either.

**Test.** `sync/full_disk_hides_reset`.
