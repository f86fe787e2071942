# K609: a purged volume's rows stay in the backup without a time limit

Status: fixed

**Found by** an independent test of backups, on release 0.4.0. The rows were in the target after 20 later points with `--retention 0s`.

**Cause.** A captured state has unflushed pages. It stayed the base of later deltas until those had cost as much, which a quiet shard never reaches.

**Fix.** A state is stored whole if its last purged volume differs from that of the base. A runner decodes the base that it loads, so it also replaces
one that an earlier release has kept beyond a purge.

**Cost.** One whole state of the shard for each round with a purge.

**Test.** `security/purged_rows_stay_in_backup_state`.
