# K289: rowids decrease within one `script` write

Status: no wrong answer: see "Proof". The SQL checker permits exactly this order.

Found by a model developer, with the simulation's `sql` workload (seed 7149 of commit 2f19502). About 1 in 1,000 seeds
has a write whose later row has the lower rowid.

**Cause.** A statement inserts a row only on the server, and takes a surplus id above the one that a later statement has
shown.

**Why no fix exists.** Let three statements insert into one table, and let the device show the rowids a and b for the first
and the third. W17 makes both final. The server decides how many rows the second one inserts, and W3 requires it to insert
them. Only b - a - 1 integers lie between a and b, so for any layout of ids some source table has too many rows. Gaps between
statements would move that limit, and use up the 8 ids of a block, so that a replica's ids would run ahead of its clock.

**The checker.** Its serial run gave rows with equal tags their committed rowids in ascending order. It now knows each write's
reservation from its requests. Each statement takes the next reserved ids, and then the next surplus ids. A substitute has the
position of the reserved id that it replaces. All ids of a `checked` write, and all that the device has shown, count as reserved.
One such order must reproduce the snapshot exactly. The order of rows with different tags is not checked, as before.

A first version guessed an id's kind from its offset. A model reviewer found that it accepted more: a surplus id before a lower
one of the same statement, or before a surplus id of an earlier block.

**Tests.** `rowids/k289_surplus_rowid_exceeds_later_one` asserts the stated order. `surplus_rows_sort_after_the_shown_rows_of_their_write` shows the order.
`surplus_rowid_precedes_only_the_reserved_ones_of_later_statements` and `substitute_rowid_has_the_position_of_its_reserved_one` show the checker's rule.

**Proof that it is no wrong answer.** The commit has the rows that plain SQLite inserts, and each shown row has its shown rowid. Only the id of a row that the
device never showed is in question. W17 orders the ids that a replica assigns. The server assigns this one, and `docs/reference/write-modes.md` states that it is
above the shown ones. A query with `ORDER BY rowid` returns the true order of the committed ids. By the count above, any other order needs
a shown id to change or a valid write to be refused. A sequential table gives the order of the inserts.
