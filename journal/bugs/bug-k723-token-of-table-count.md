# K723: the token of `SELECT count(*) FROM table` has no rows

Status: open

**Found by** an independent test of the fix of K495, in every run. It is a remainder of that bug.

**How it shows.** A device counts 3 tickets. Another replaces one. `DELETE FROM ticket`, based on the token, deletes the new ticket too.
With `count(customer)` or a WHERE clause, it gets `Conflict`.

**Promise.** W10, and write-modes.md: the check "holds for every query plan, and for the rows that an aggregate has read".

**Cause.** SQLite compiles this query to `OP_Count`, without the loop in which `lazypage_code_source_rows` reports rows.

**Proposed fix.** Report the table's whole rowid range at `OP_Count`, if `lazypage_is_source_table` holds.

**Case.** `rowids/token_of_table_count_omits_its_rows`.
