# K307: an insert that failed unseen does not block a write with its rowid

Status: fixed

**Found by.** A model tester of the clients.

**How it showed.** Offline, an INSERT ... RETURNING failed in `sqlite3_reset`, after a `lazypage_submit` or with a full-text trigger.
The host ignored that. A later DELETE by the returned id removed another device's row (P7.4, W14).

**Cause.** The refusal was stored as reported, and without its rowids. The fixer found a sibling: an online COMMIT without row changes,
as with a full-text trigger, had no SQL, so no unreported refusal blocked it (K55).

**Fix.** The refusal is unreported, and has the range of rowids that the update hook reported for each table. A write that contains one is
blocked. Without any event, every rowid up to `last_insert_rowid()` counts. A COMMIT without row changes is checked by its traced SQL.

**Cost.** Until the refusal is reported, a write that contains such a number by chance is blocked too.

**Test.** `extension/unreported_insert_does_not_block_its_rowid`.
