# K496: new rows of an INSERT ... SELECT count as copies

Status: fixed

**Found by** an independent test of the patched SQLite.

**Symptom.** One transaction emptied a checklist and filled it from a template. An edit of yesterday's item then completed today's.

**Cause.** SQLite assigned the ids 1, 2 and 3, which the template's rows had too. The recorder replaced the origin `Assigned` by `Copied`,
so the key list had the rows as rewritten, and only their values were compared. A table that was dropped and created again had the same fault.

**Fix.** An entry keeps its origin, and has its source tables in another field. An assigned rowid is thus always a new row, unless the same
commit completes a rebuild from that row's own table. A new hidden rowid replaces a deleted row too.

**An attempt that failed.** The report proposed that no chosen rowid in an existing table is a copy. That refused the edits across a rebuild
with one commit for each statement (`rowids/unknown_commit_causes_false_reassignment`). So a hidden rowid is still listed as a copy,
which matters only if no row with it was deleted.

**Cost.** A rebuild in several commits that lets SQLite choose an INTEGER PRIMARY KEY now replaces its rows, even if the numbers are equal.

**Tests.** `rowids/assigned_rowid_counts_as_copied`, and `assigned_rowid_of_another_table_is_a_new_row`.
