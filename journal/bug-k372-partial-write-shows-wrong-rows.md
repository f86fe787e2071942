# K372: two wrong offline reads after a write that lacks pages

Status: partly fixed. A view or trigger that reads `sqlite_sequence` still gets its older row. No attempt was made at that

**Found by** a model tester of the core.

**How it showed.** After `INSERT OR IGNORE` of an existing full-text document whose page was missing, reads showed the ignored text. After a
skipped trigger that inserts into an AUTOINCREMENT table, `sqlite_sequence` showed its older row (L1, L4).

**Cause.** The virtual table's own INSERT assumed its key to be free, as if a duplicate would fail the write. SQLite updates `sqlite_sequence`
outside the trigger's program, so that table was not among the skipped ones.

**Fix.** Under `OR IGNORE`, that miss skips the virtual table. After a skipped write, a statement that names `sqlite_sequence` fails with
`NotResident`. Making the table itself unknown would hide every later insert into an AUTOINCREMENT table (L3).

**Cost.** Such a statement also fails offline if the skipped write has no AUTOINCREMENT table. After an `INSERT OR IGNORE` without the content page, every offline
MATCH on that table gets `NotResident`.

**Test.** `writes/partial_write_shows_wrong_rows`. `known/k372_view_reads_older_sequence` is expected to fail.
