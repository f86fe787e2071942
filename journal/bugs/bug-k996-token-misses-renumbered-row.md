# K996: a read token lets an edit change another row after a VACUUM or a rebuild

Status: fixed

**Found by** an independent test of the core. Release 0.4.0 has it.

**How it showed.** A device read the status of rowid 2. A VACUUM or a rebuild gave that rowid to another row with the same status. The device synced, and its edit changed that row.

**Cause.** For such a table, the server only knows that the rows may be others. A queued write then compares whole rows, but a token has only the columns that its query returned.

| Option | Verdict |
| --- | --- |
| A digest of each whole row in the token | Every read would pay, and one from a covering index would need the table's pages |
| Compare the rows with the token's snapshot on the server | Exact while that snapshot is retained, but it needs two more SQL runs inside the row check. Not built |
| Conflict for every row whose values would decide | A nightly REPLACE of equal rows would refuse every open form |
| **Conflict if the table may have been renumbered** | Chosen |

**Fix.** After a VACUUM that changed a table's rowids, or a rebuild that is not known to keep them, a token's rows of that table count as replaced. `mine` ends the conflict.

**Cost.** Such a migration refuses a write with an older token once, even if its row kept its rowid.

**Not changed.** A row that one commit stores again under its explicit id is the same row, as after an UPDATE, so only the returned columns count. The tester's case expected a conflict
for a reload of that kind, and that check was removed. A commit without a key list, such as raw pages, also compares only the returned columns.

**Superseded** by [K1015](bug-k1015-token-misses-row-moved-by-extension.md), which compares the rows with the token's snapshot, also after a commit without a key list.

**Test.** `rowids/token_misses_row_moved_by_rewrite`.
