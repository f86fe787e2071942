# K264: a read of a refused rowid does not block the write that is based on it

Status: fixed

**Found by.** A model tester of applications.

**How it showed.** Before the refusal of its insert was reported, a transaction selected the children of that rowid and deleted them
by their keys. They belonged to another device's row.

**Cause.** The queries of the read token were not searched for the rowid.

**Fix.** They are now, also for rows that a write has shown and not committed.

**Cost.** A query that has the same number by chance blocks the write until the refusal is reported.

**Tests.** `rowids/read_of_refused_rowid_does_not_block_write`.
