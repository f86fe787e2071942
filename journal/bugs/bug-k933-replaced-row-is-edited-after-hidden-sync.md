# K933: after a hidden sync, a write edits the row that has replaced the one it read

Status: fixed, up to the limits below

**Found by** an independent test of the fix of K767. Release 0.4.0 has the fault too.

**How it shows.** Another device deletes job 2, and inserts another job 2 with the same status. After a hidden sync, an UPDATE of that status commits on the new job. So do the insert of a
child, and an `INSERT ... SELECT` of a changed value. Each gets `Conflict` without that sync.

**Cause.** The seen view compares only changed values, and only for writes that can update or delete. The servers check a row's identity from the write's own snapshot on.

**Fix.** The write's row basis is the seen snapshot (`SeenSnapshot::set_row_basis`). Its origins are the own commits since then that may have inserted into the tables which it uses,
so a row that the device has replaced itself stays editable. The protocol is unchanged.

**Rejected.**

- Comparing whole rows on the device. Another device's edit of any other column would conflict.
- Naming every own commit. A batch that reads once would upload up to 2,048 ids with each write.

**Limits.** A basis names at most 64 commits, and then starts at the latest omitted one. `INSERT ... SELECT` still copies the current value, which overwrites nothing.

**Test.** `writes/k933_replaced_row_is_edited_after_hidden_sync`.
