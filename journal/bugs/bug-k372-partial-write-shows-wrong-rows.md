# K372: two wrong offline reads after a write that lacks pages

Status: fixed

**Found by** a model tester of the core.

**How it showed.** After `INSERT OR IGNORE` of an existing full-text document whose page was missing, reads showed the ignored text. After a
skipped trigger that inserts into an AUTOINCREMENT table, `sqlite_sequence` showed its older row (L1, L4).

**Cause.** The virtual table's own INSERT assumed its key to be free, as if a duplicate would fail the write. SQLite updates `sqlite_sequence`
outside the trigger's program, so that table was not among the skipped ones.

**Fix.** Under `OR IGNORE`, that miss skips the virtual table. After a skipped write, a statement that names `sqlite_sequence` fails with
`NotResident`. Making the table itself unknown would hide every later insert into an AUTOINCREMENT table (L3).

**Cost.** Such a statement also fails offline if the skipped write has no AUTOINCREMENT table. After an `INSERT OR IGNORE` without the content page, every offline
MATCH on that table gets `NotResident`.

**Test.** `reads/partial_write_shows_wrong_rows`. `rowids/k372_view_reads_older_sequence`.

## The rest of the class
The search for the name missed views and triggers. The same search for `dbstat` and `auto_vacuum` refused columns with those names (K406).

| Option | Verdict |
| --- | --- |
| The tables that the authorizer reports | It omits a table whose only used columns are those of a NATURAL JOIN, and the content table of FTS5. The extension's host has no such check. |
| Make the b-tree of `sqlite_sequence` unknown | Chosen. Every reader fails at the page, whatever its SQL. |

The second option had been rejected because it would hide later inserts. That was wrong: SQLite's own read and update of a counter can be skipped, since
an assigned rowid does not depend on it. Only SQLite's own rule for a rowid then fails. The b-tree becomes unknown only if the skipped
program has `OP_MemMax`, so other skipped triggers no longer affect it.

The authorizer now refuses page inspections. It sees each run of a pragma, and a patch reports each scan of a `dbstat` table.

**Tests.** `no_query_reads_an_outdated_autoincrement_counter`, `only_page_inspections_fail_on_unknown_pages_whatever_their_names`.
