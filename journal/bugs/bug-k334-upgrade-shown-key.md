# K334: after an upgrade, a shown key commits on another row

Status: fixed

**Found by** a model tester of the operator's tools.

**How it showed.** An earlier release queued a `script` INSERT ... SELECT, and showed the key of a new row. Another device changed the
selected rows. After the upgrade, an UPDATE of that key committed on another row.

**Cause.** Those releases did not list the rows that a run had shown (K63), and the missing list was read as an empty one.

**Fix.** Opening marks such a write's rows as unknown, which blocks every dependent write. The device runs it once more before it is sent
or read, and that run's rows replace the mark. The mark stays if the run fails, or if the write selects its rows and the replica has
left the snapshot that it was made on.

**Cost.** If an earlier server has committed the write and the reply was lost, its outcome lists no rows. An unsent write that names one of
them is then blocked.

**Not covered.** A write whose outcome the earlier release has already received. Nothing stored says what it showed.

**Test.** `upgrade/upgrade_shown_key_reaches_other_row`.
