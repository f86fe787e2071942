# K827: an edit does not protect a row that it reads back with its write

Status: partly fixed

**Found by** an independent test of the clients.

**How it showed.** A form was loaded by `edit.execute("UPDATE ...; SELECT ...")`, or in a transaction by `WHERE id = last_insert_rowid()`. Its next save overwrote another device's change.

**Cause.** A script that writes returned no read token. The token of a transaction ran each query with the counters of the transaction's start, and so stated "no row".

**Fix.** After an edit's script, the replica runs its last query again, and returns that token. If the rows differ from those that the script has returned, the token always conflicts.
A transaction's token uses the counters that each query has recorded.

**Limits.** These are not protected: the rows of RETURNING, a last query that uses a `bind` name or lacks pages offline, the counter of a placeholder, and a script that another save of the edit overlaps.

**Cost.** Such a script waits for one more read, which can wait for the sync in its reply.

**Case.** `browser/k827_edit_ignores_reads_of_its_writes`.

**Why RETURNING stays unprotected.** A token is a query and a digest, so one would have to be derived from the clause. That was examined, and not built:

- RETURNING omits the changes of AFTER triggers. The derived query would differ from the returned rows, and every later save of that edit would conflict.
- An outcome has neither the keys of the changed rows nor the values of `bind` names. Unless the clause lists the key, the query would scan the table.
- `RETURNING counter` of an increment would make each later save conflict with other devices' increments. The reference says that these rows are no read.

`browser/k827_edit_ignores_returning_rows` is expected to fail.
