# K685: an unreported refusal of an insert blocks the writes that state its key

Status: open

**Found by** reading the code, while K535 was fixed.

**How it showed.** A device's insert of part A7 is refused, because another device has inserted A7. Until the refusal is reported, each edit of the committed A7 is blocked. The same holds for a UNIQUE value, and for an integer that equals the rowid of a refused `strict` insert.

**Cause.** The SQL does not show whether the application means its own row or the committed one.

**Rejected.** Letting the write pass edits the row of another device (K296, and `rowids/trigger_rowid_of_refused_insert_names_other_row`). Not tried: accepting a write whose read token has returned that row from the committed snapshot.

**Test.** `outbox/k685_unreported_insert_blocks_equal_key`.
