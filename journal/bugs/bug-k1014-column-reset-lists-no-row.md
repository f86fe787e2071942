# K1014: the feed lists no row for a commit that drops a column and adds it again

Status: fixed

**Found by** an independent test of the connectors. It is what the fix of K574 had left.

**How it showed.** One commit dropped a table's last column, and added it again with the same definition. The commit was complete and listed nothing, so a copy kept the old values.

**Cause.** With equal schemas, the node compared only the rows of the commit's key list. That list omits the rows that DROP COLUMN rewrites.

**Fix.** The key list is used only if the schema cookie is equal too. Otherwise the trees are compared, as after any other DDL.

**Cost.** A commit whose DDL leaves the schema unchanged has the cost of other DDL in the feed.

**Test.** `feed/column_reset_lists_no_row`.
