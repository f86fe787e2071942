# K499: a rebuild that keeps every rowid refuses queued edits if it has a join or a trigger

Status: fixed

**Found by** an independent test of the patched SQLite.

**Symptom.** A migration converted a column and kept all ids. Its table still counted as rewritten, so each queued edit conflicted.

**Cause.** The recorder chose the first cursor that had the first row's rowid, which is often 1 in both tables of a join. With a trigger or
RETURNING, SQLite buffers the SELECT, so no cursor stood on the row at its insert.

**Fix.** The recorder keeps all matching b-trees, and intersects them at each row. For a buffered SELECT, `current_rows.c` does that
while the buffer is filled, in a mask of the first 64 cursors. It needs the SELECT to supply the rowid.

**Cost.** One instruction of SQLite for each buffered row. It searches the cursors only while one still matches.

**Tests.** `rowids/rebuild_with_join_or_trigger_refuses_edit`, and `rebuild_keeps_only_the_rows_that_it_copies_with_their_rowids`.
