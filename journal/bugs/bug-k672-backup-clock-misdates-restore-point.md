# K672: `backup restore --at` includes a later commit if the backup's clock is behind

Status: fixed

**Found by** an independent test of the operator's tools, on release 0.4.0.

**How it shows.** The clock of the machine that runs `backup run` is behind that of the nodes. The operator takes the time of a wrong DELETE from
`volume log`, and restores with `--at` just before it. The command exits with 0, and the restored volume has the DELETE. An earlier point has the row,
but a second restore needs a new cluster. The case uses an offset of 10 minutes. By reading, any offset opens an interval of its own length.

**Promise.** BK3, which has no limit: a point has no commit from after its listed time. guarantees.md names the backup's clock only for the expiry.

**Cause.** `Runner::add_point` sets `created_at_ms` from the backup's clock alone. Commits are dated by their leader's clock.

**Fix.** A point's time is at least that of the last command in each of its states. Refusing a large difference between the clocks was rejected,
because it would stop the backup.

**Case.** `recovery/backup_clock_misdates_restore_point`.
