# K289: rowids decrease within one `script` write

Status: no fix exists. The SQL checker permits exactly this order.

Found by a model developer, with the simulation's `sql` workload (seed 7149 of commit 2f19502). About 1 in 1,000 seeds
has a write whose later row has the lower rowid.

**Cause.** A statement inserts a row only on the server, and takes a surplus id above the one that a later statement has
shown.

**Why no fix exists.** Let three statements insert into one table, and let the device show the rowids a and b for the first
and the third. W17 makes both final. The server decides how many rows the second one inserts, and W3 requires it to insert
them. Only b - a - 1 integers lie between a and b, so for any layout of ids some source table has too many rows. Gaps between
statements would move that limit, and use up the 8 ids of a block, so that a replica's ids would run ahead of its clock.

**The checker.** Its serial run gave rows with equal tags their committed rowids in ascending order. It now also tries the
orders in which a surplus or substitute id precedes lower ones, if the write is not `checked` and the device has not shown that
id. One order must still reproduce the snapshot exactly.

**Tests.** `known/k289_surplus_rowid_exceeds_later_one` is expected to fail. `surplus_rows_sort_after_the_shown_rows_of_their_write` shows the order, and
`only_a_rowid_that_the_server_assigned_may_precede_a_lower_one` the checker's rule.
