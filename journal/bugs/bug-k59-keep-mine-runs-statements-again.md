# K59: KeepMine ran statements again on other rows

Status: fixed

**Found by:** A model tester of the device's replica and outbox, and a model tester who used the product as an application would.

**How it showed.** After KeepMine, an INSERT ... SELECT lost its rows or gave their rowids to others, a DELETE of 1,500 rows or
through a view deleted a row that had never matched, a 5 MiB photo vanished, `last_insert_rowid()` became 0, and columns were
swapped after a migration.

**Cause.** A statement that deviates is replaced by one statement per recorded change. But a recording had no values for inserts
with an allocated rowid, no changes of views, and none above 1,000 rows or 4 MiB. An empty list meant both "none" and "unknown",
and such a statement ran again unchecked.

**Fix.**
- A recording lists all changes, also those of views, triggers and virtual tables, and says per statement whether its lists are
  complete. A large parameter is stored once, and the change has its abbreviation.
- The verification requires the recorded changes, as the choice has edited them. A statement without a list must change the same
  rows, by its samples or its digest. Otherwise the call fails with `InvalidArgument`.
- `Statement::origin` gives a resolved statement the seed, the counters and the rowids of the device's run. The rows of a trigger
  are matched by their values, so a shown rowid goes to the same row or to none.
- An INSERT that fills a new table before a DROP still runs again, because a migration must copy the current rows.

**Regressions of the first version,** which an independent check found:
- After an ignored insert or an upsert, a later statement that looked the row up was pinned to the rowid that no row received.
  Such a statement now runs again, and a resolution that would still store that rowid is refused.
- An insert of `max(number) + 1` was pinned to a number that the other device had taken, and so was refused after each
  resolution. The call now fails at once and advises force. Committing another number would misfile the rows that name it.
- Inserts that 0.2.0 had recorded could not be pinned. Their values now come from the samples.

**A changed listing.** For a recomputed value, `theirs` was what the SQL would compute now, which no one had committed and no
choice stores. It is now the row's current value, as documented, and so NULL for a new row. The source row is not listed.

**Rejected.** Positions in the rowid reservation cannot reproduce the ids once a statement is split and its triggers insert
different numbers of rows into different tables.

**Cost.** A queued write stores up to 5,000 rows or 4 MiB of its own changes, and as much of its triggers'. The wire and outbox
formats change. A write that 0.2.0 recorded lacks these lists, so more of its resolutions are refused; it can be forced. A view
that now matches other rows is resolved by writing its base tables, which needs permission for them.

**Tests.** The cases `conflicts/keep_mine_*`, `conflicts/resolution_changes_last_insert_rowid` and
`conflicts/conflict_after_column_reordering_has_wrong_values`, `crates/cli/tests/client/conflicts/results.rs`, and the simulation's `resolutions` workload.
