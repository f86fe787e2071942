# K400: a shown rowid moves with the bare column of an aggregate

Status: fixed

Found by a model tester of the fix of K358. A queued `script` write inserts `SELECT name, min(due) ...`, another device changes which row that selects, and an edit by the shown rowid
commits on the other row.

**Cause.** The loop of an aggregate ends before its row is output, so that row seemed to have no source.

**Fix.** SQLite marks an aggregate with a bare column, and its row is identified by its values. The single row of other aggregates, or of scalar subqueries, still counts as the same row whatever its values.

**Cost.** If such a row has other values on the server, a write that names it is refused.

**Tests.** `rowids/shown_key_of_aggregate_source_moves`, `row_of_a_select_is_identified_by_its_source_or_its_values`.
