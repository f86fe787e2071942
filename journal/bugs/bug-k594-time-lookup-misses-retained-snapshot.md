# K594: `--at` cannot find a snapshot that is retained for longer than outcomes

Status: fixed

**Found by** an independent test of backups, on release 0.4.0.

**Cause.** A snapshot's time is only in its outcome record. The deadline of that ignored the cluster's periods, and a later `set-retention`.

**Fix.** Compaction and the log use a second, derived floor: the lower of the record floor and the oldest periodic snapshot. No stored state changes.

**Rejected.** Lowering the record floor itself. Release 0.4.0 may have dropped the records below it, and a retry that finds none would be applied twice.
A time in the commit record would cost less space, but needs a new layer format.

**Cost.** With a retention above `outcome_retention`, all outcome records and key lists stay that long. A record that release 0.4.0 has dropped is not recovered.

**Test.** `storage/time_lookup_misses_retained_snapshot`.
