# Showing an offline edit without its pages

## Problem
A device pins `SELECT * FROM job WHERE technician_id = 7` and edits one of those rows offline. SQLite
also updates `job_by_status`, whose leaves the query never read. In 0.1.0 that miss ended the local
run. The write was queued, and reads returned the old row. A technician who logged 2 hours and then
3 more stored 3.

A write can need seven kinds of page that its screen's query does not read:

| Page | Needed for |
| --- | --- |
| index leaves, and the path to them | the old and the new entry of each changed index |
| the table leaf of a new key | an insert: the right edge, or any leaf for a UUID or an explicit id |
| siblings | a split or a merge |
| freelist trunks and pointer maps | allocating and freeing pages |
| unique indexes, parent and child tables | constraint checks |
| tables of triggers, cascades and FTS5 | further writes |
| the row's table leaf, unique index entries and overflow pages | finding and reading the row itself |

## Options
1. **Pin the writes too**, as 0.1.0 asks. The leaf of a new entry depends on the new value, so no
   dry run covers it. Rejected.
2. **Pin whole indexes, right edges and the freelist.** An index on a 20 GB volume does not fit, and
   right edges and freelist trunks change with every commit, so each wake would download them. It
   does nothing for UUID keys. Rejected without a measurement.
3. **Keep changed rows in a side table, and merge them through views.** It changes query plans, and
   triggers, FTS5 and constraints would each need a second implementation. Rejected.
4. **Skip the maintenance of a missing page, and keep a set of poisoned page numbers.** This was the
   starting idea. It has three holes. An entry in an interior index page cannot be deleted without
   its predecessor, and a descending scan would still return it. A skipped row is not shown, so an
   insert with a UUID key breaks the pinned query that finds it through an index. The set lives
   outside the pages, so it does not roll back with a statement or a savepoint.
5. **Write "unknown" into the b-tree.** Chosen.

## Design
The patch is `crates/script/sqlite-patches/partial*`. It acts only after a miss, so a device with all
pages builds a valid database. It is enabled only for `checked` and `script` writes, whose pages are
never uploaded.

- The pointer to a missing page is replaced by a reserved page number. A cursor that follows it gets
  `NotResident`. The mark is in the parent page, so it rolls back, spills and is stored like any change.
- A row whose leaf is missing gets a leaf of its own, between two dividers for exactly its rowid.
  An index entry becomes a divider between two unknown children. A lookup of exactly that key finds
  it; a range scan across it fails.
- An interior index entry without its predecessor is dropped, and its two children become one unknown child.
- A balance uses the siblings that are resident. A leaf that becomes empty is unlinked.
- A missing freelist is detached, and the file grows. Auto-vacuum is switched off in the view.
- A UNIQUE or foreign key lookup that can only cause an error is assumed to pass. The server runs
  it, and refuses the write if it fails. For `OR IGNORE`, `OR REPLACE` and upserts, see below.
- A trigger, foreign key action or virtual table that misses is skipped. Every b-tree that it could
  write becomes unknown. The expectations for those tables are recorded later, with all pages.
- A write that cannot even find its rows makes the b-trees of its whole program unknown.

Only the last kind of page in the table above cannot be done without. A pin therefore also keeps,
for each row that it reads, the table leaf behind a covering index, the entries in unique indexes
(`WHERE uuid = ?` is how applications edit), and overflow pages. That is limited to 256 pages plus
as many as the query reads. It also keeps the right edge of each b-tree that the query opens.

## Upserts
The lookup of an upsert decides which rows it leaves, so at first it was never assumed. An upsert with a new UUID then made its
table unreadable until the device was online. Without the page, no design can show the right rows in both cases.

| Option | A new key | An existing key outside the cache |
| --- | --- | --- |
| Never assume | The pinned screens fail | They fail too, and the write commits |
| Always assume a new key | Shows at once | `Conflict`, also for a table that no screen reads |
| Assume it when a read first needs the table | Shows at once | `Conflict` only after a read. A read would have to change the outbox durably. Not built. |
| Assume it if a pin names the table | Shows at once | `Conflict` only for a pinned table. Chosen. |

It applies to a queued `checked` write, whose expectation makes the server verify the insert. An online write lets the server
run the lookup, and a `script` write has no expectation.

**That assumption was removed.** In 2 of 2,520 simulation seeds a read showed two rows with one primary key: the table leaf of the existing
row was on the device, and its index leaf was not. The same can happen in the first run, for a resident row that no pin covers. It also turned
a legal update into a conflict. Such an upsert again makes its tables unreadable, which costs availability and never a right answer.

## Wrong guesses
- The first plan always took the reduced path: no siblings and no freelist. It was simpler, but
  `PRAGMA integrity_check` then failed on a device with all pages and one queued write.
- FTS5 was to be handled by running the transaction again without its virtual tables. An interactive
  transaction has already shown its rowids by then. The skip is therefore inside the statement.
- With a leaf for each new row, right edges seemed unnecessary. The write does not need them, but
  the pinned query does: a join looks for the notes of a new job at the end of `note_by_job`.
- A replay first dropped the write's expectations, so that it would show until it was refused. The
  stress test then read a counter of 16 beside an increment numbered 19: a state that can never
  commit. A replay now verifies them, and a write that fails makes its tables unknown.
- A run that skipped a trigger first dropped all its expectations, since the recording on the same
  snapshot would repeat it. A review showed that it need not: an earlier write can be discarded in
  between, and a skipped `random()` shifts later values. The recording now verifies the other tables.
- A partial view was first refused to the extension, whose host SQLite lacks the patch. One offline
  edit then made every plain SELECT fail. It now gets the view with one more page, which cannot be
  read, in place of each unknown one.
- A miss inside `sqlite3_blob_reopen` rolled the transaction back before it could be skipped. Only seed
  1,406 showed it, after an R*Tree had been added to the test.
- The first test schema declared `job_id` without a type. The join could not use its index, the pin
  held the whole table, and only 289 pages were missing. The test now asserts how many are.

## Evidence
`crates/script/tests/partial_writes.rs` runs random writes on 512-byte pages with 0% to 99% of the
unpinned pages resident, and compares random queries with a complete copy.
3,000 seeds ran 428,054 writes on the device, of which 17,487 left pages unknown, 53,951 assumed a
check and 110,843 skipped a trigger, a cascade or a virtual table. All 1,853,643 queries that were
answered returned the rows of the complete copy. Eight seeds of an earlier version of the patch ran
under Valgrind without an error.
