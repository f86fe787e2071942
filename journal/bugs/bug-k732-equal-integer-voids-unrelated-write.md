# K732: An equal integer in a UNIQUE column refuses unrelated writes for good

Status: fixed

**Found by** an independent test of the fix of K522. It is a regression: the case passes with release 0.4.0.

**How it shows.** An insert of invoice number 5 is refused. A queued `UPDATE job SET hours = 5` of another table is blocked. After "theirs" or a discard, it is
refused as naming "a row that was never inserted", although invoice 5 exists. "mine" and a retry fail, so only an unchecked force can store it.
With `UNIQUE(route, position)`, a stop at position 2 does the same to `SET hours = 2`.

**Promise.** Unrelated writes commit as usual. A refused write never costs other work.

**Cause.** `add_unique_keys` writes a key for the bare value, also for a small integer. `void_rowids_of` then takes each dependent that states it for a
reference to the missing row.

**Fix.** An integer voids a dependent only if it is an allocated rowid, or the whole primary key of a row. An equal number still blocks a write, and the resolution releases it.

**Cost.** After a discard, a child that refers to a UNIQUE number without a foreign key can be retried.

**Case.** `outbox/k732_equal_integer_voids_unrelated_write`.
