# K819: the token of `count(*)` conflicts with a row that it has not counted

Status: open

**Found by** an independent test of the fix of K723, in every mode, online and offline.

**How it shows.** A device counts a table. Another device inserts a row, and deletes it. A write that is based on the token gets `Conflict`, although the count and every counted row
are unchanged. With `count(value)`, it commits. Tables with short-lived rows, such as queues, are affected. No data is lost.

**Cause.** `OP_Count` reports the whole rowid range, which includes rowids that had no row at the read.

**Rejected by reading.** Ignoring a rowid whose last delete follows its last insert. A commit with more than 65,536 ranges lists a superset of its deletes, and the index does not keep
that precision. A replaced row inside such a superset would then pass, which turns a false conflict into a missed one. An exact fix must look the rowid up in the head's b-tree, or
index the precision.

**Case.** `rowids/k819_count_token_conflicts_with_transient_row`.
