# K968: `commit` replaces `lastrowid` by another row's id

Status: fixed

**Found by** an independent test of the connectors.

**How it showed.** After a caught failure of a multi-row INSERT, or a CREATE VIRTUAL TABLE, the cursor of an earlier INSERT had the id of another job.

**Cause.** `commit` copied the transaction's final `last_insert_rowid()` to the last inserting cursor.

**Fix.** It replaces only a placeholder, or the missing rowid of `script` mode. There, a later CREATE VIRTUAL TABLE leaves it `None`.

**Limit.** If two sequential tables have that placeholder, or the commit lists no number for it, the final `last_insert_rowid()` still decides.

**Test.** `python/commit_replaces_final_lastrowid`.
