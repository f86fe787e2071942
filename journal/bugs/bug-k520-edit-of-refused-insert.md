# K520: an edit of a refused insert is acknowledged and lost

Status: fixed

**Found by** an independent test of refused writes and their resolution, on release 0.4.0.

**How it showed.** A form held the rowid of a new report whose write was refused. Saving the form changed no row, and returned `committed`.

**Cause.** Only unreported refusals became requirements of a new write.

**Fix.** A new write that contains an allocated rowid of a refused or blocked write fails with `Blocked`, whether or not that refusal was reported. One with a supplied id is cancelled. A write that inserts that rowid itself is exempt, and so is one whose run finds another writer's row under it. Without a run, the report of a refused `strict` insert still decides.

**Rejected.** Queuing it as blocked. Its run has matched no row, so "mine" would commit it without the edit.

**Cost.** The application must resolve, retry or discard the first write before it saves the edit.

**Test.** `outbox/edit_of_refused_insert_is_acknowledged_and_lost`.
