# K269: an integer equal to the rowid of a trigger's row prevents a resolution

Status: fixed for queued `strict` writes, which have final rowids ([row-identity.md](../decisions/row-identity.md)). After an online write's lost reply, an equal integer still prevents the resolution

**Found by.** A model tester of upgrades.

**How it showed.** A stale `strict` write stored the quantity 40, and its trigger inserted the audit row 40. After `mine` or a force, it
was refused again.

**Cause.** Any equal integer counted as naming the row.

**Fix.** Within one write, the rowid of a trigger's row counts only if that write can have read its table.

**Failed attempt.** The same rule for later writes let a note with `activity_id = 40` commit on another device's row of `activities`,
as a model checker showed. The application can read the rowid between two writes, so such an integer cannot be told from a reference.

**Tests.** `conflicts/stale_write_with_trigger_cannot_be_resolved`, `rowids/trigger_rowid_of_refused_insert_names_other_row`.
`conflicts/k269_integer_of_later_write_prevents_resolution` is expected to fail.
