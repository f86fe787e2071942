# K685: an unreported refusal of an insert blocks the writes that state its key

Status: open

**Found by** reading the code, while K535 was fixed.

**How it showed.** A device's insert of part A7 is refused, because another device has inserted A7. Until the refusal is reported, each edit of the committed A7 is blocked. The same holds for a UNIQUE value, and for an integer that equals the rowid of a refused `strict` insert.

**Cause.** The SQL does not show whether the application means its own row or the committed one.

**Rejected.** Letting the write pass edits the row of another device (K296, and `rowids/trigger_rowid_of_refused_insert_names_other_row`).

**Undone.** Commit `79307d6d` let a write pass if its read token had returned that key with other values. A result does not say which table a column comes from, which caused K927.
Not tried: marking each token with the writes that its view included.

**Test.** `outbox/k685_unreported_insert_blocks_equal_key`.
