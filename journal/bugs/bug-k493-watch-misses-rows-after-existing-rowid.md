# K493: a watch of `WHERE id > last_id` never reports new rows

Status: fixed

**Found by** an independent test of the JavaScript clients.

**Symptom.** A watch of a rowid range kept its old rows if the bound was an existing rowid at the edge of a leaf.

**Cause.** The read trace took each seek that found its rowid for a point lookup, which depends on no gap. A range seek uses the same
function. Its next step left the leaf, and only the new position was traced.

**Fix.** Each `sqlite3BtreeNext` and `sqlite3BtreePrevious` reports the gap that it passes, before it moves.

**Rejected.** A range seek could report both gaps beside its row. Then `id >= 100 LIMIT 1` would sync for a new row 99.

**Cost.** One more call for each row that a watch scans. Other reads have one more branch for each row.

**Tests.** `reads/watch_misses_rows_after_existing_rowid`. `trace_has_a_changed_part_whenever_the_result_changes` compares 704 generated
queries with 40 generated commits. Its bounds are existing rowids, most of them at the edge of a leaf.
