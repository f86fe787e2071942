# K269: an integer equal to the rowid of a trigger's row prevents a resolution

Status: fixed

**Found by.** A model tester of upgrades.

**How it showed.** A stale `strict` write stored the quantity 40, and its trigger inserted the audit row 40. After `mine` or a force, it
was refused again.

**Cause.** Any equal integer counted as naming the row.

**Fix.** The rowid of a trigger's row counts only for a write that mentions its table, also as part of a name such as
`audit_id`, or has a foreign key to it.

**Cost.** An integer that equals the rowid of a statement's own insert cannot be told from an undeclared reference. If another
row has taken that rowid, the write must still be made anew.

**Tests.** `conflicts/stale_write_with_trigger_cannot_be_resolved`.
