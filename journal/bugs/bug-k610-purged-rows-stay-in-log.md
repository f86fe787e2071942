# K610: a purged volume's rows stay in every node's write-ahead log

Status: fixed

**Found by** an independent test of backups and purges, in 3 of 3 runs.

**Symptom.** 45 s after a purge the stores were clean, and all three `log/*.wal` files had the row.

**Cause.** A checkpoint dropped entries only in memory. A segment ended after 32 MiB, which a quiet node never writes.

**Fix.** While a segment holds dropped entries, the next one starts 20 s after it. That copies the entries of idle groups. A busy group leaves the old segments with its next
checkpoint, or is copied after four segments. The case's row was gone about 20 s after the purge.

**Rejected.** An erasure that the purge command requests: a replica that installs a snapshot never applies that command, and a removed replica has none.
Copying all groups: on a busy node, that is hundreds of megabytes every 20 s.

**Cost.** A node with writes creates a segment every 20 s, which takes two more fsyncs. An idle one creates none.

**Tests.** `security/purged_rows_stay_in_node_log`, `dropped_entries_leave_the_disk_of_an_idle_log`.
