# K933: after a hidden sync, a write edits the row that has replaced the one it read

Status: open

**Found by** an independent test of the fix of K767. Release 0.4.0 has the fault too.

**How it shows.** Another device deletes job 2, and inserts another job 2 with the same status. After a hidden sync, an UPDATE of that status commits on the new job. So do the insert of a
child, and an `INSERT ... SELECT` of a changed value. Each gets `Conflict` without that sync.

**Cause.** The seen view compares only changed values, and only for writes that can update or delete. The servers check a row's identity from the write's own snapshot on.

**Not tried.** Sending the seen snapshot as the basis of the identity check.

**Test.** `writes/k933_replaced_row_is_edited_after_hidden_sync` fails.
