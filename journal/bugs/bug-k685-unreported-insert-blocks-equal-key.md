# K685: an unreported refusal of an insert blocks the writes that state its key

Status: fixed for a write whose read token shows the committed row; open for other writes (`outbox/k685_unreported_insert_blocks_edit_without_token`)

**Found by** reading the code, while K535 was fixed.

**How it showed.** A device's insert of part A7 is refused, because another device has inserted A7. Until the refusal is reported, each edit of the committed A7 is blocked. The same holds for a UNIQUE value, and for an integer that equals the rowid of a refused `strict` insert.

**Cause.** The SQL does not show whether the application means its own row or the committed one.

**Fix.** A key does not count if the write's read token has returned a row with that primary key, and with another value than the refused insert stored. The server verifies
the token, so the application has seen the committed row.

**Rejected.** Letting every write pass edits the row of another device (K296, and `rowids/trigger_rowid_of_refused_insert_names_other_row`). Without a token, the same SQL follows a read of
either row, so the device cannot tell them apart.

**Test.** `outbox/k685_unreported_insert_blocks_equal_key`.
