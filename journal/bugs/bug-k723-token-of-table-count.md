# K723: the token of `SELECT count(*) FROM table` has no rows

Status: fixed

**Found by** an independent test of the fix of K495, in every run. It is a remainder of that bug.

**How it showed.** A device counts 3 tickets. Another replaces one. `DELETE FROM ticket`, based on the token, deletes the new ticket too.
With `count(customer)` or a WHERE clause, it gets `Conflict`.

**Promise.** W10, and write-modes.md: the check "holds for every query plan, and for the rows that an aggregate has read".

**Cause.** SQLite compiles this query to `OP_Count`, without the loop in which `lazypage_code_source_rows` reports rows.

**Fix.** `OP_Count` reports every rowid of its table, unless the count is 0.

**Rejected.** Counting in a loop, which visits each row instead of each page. Reporting the lowest and the highest rowid, which needs pages of the table although an index is counted.

**Cost.** The token also covers rows that were inserted after the count (K819).

**Test.** `rowids/token_of_table_count_omits_its_rows`.
