# K263: keeping mine pins an UPDATE to a rowid that another row has taken

Status: fixed

**Found by.** A model tester of applications.

**How it showed.** An UPDATE found a queued `strict` insert's row by its title. The insert was renumbered or discarded, and
`mine` then applied the UPDATE to another device's row with the old rowid.

**Cause.** The SQL had no rowid, so the write was not voided, although its recording had one.

**Fix.** A discard or a renumbering voids each dependent whose recording changes that row or stores its rowid.

**Cost.** Such a write must be discarded and made anew.

**Tests.** `extension/keep_mine_pins_update_to_taken_rowid`, `extension/keep_mine_stores_taken_rowid_in_child`.
