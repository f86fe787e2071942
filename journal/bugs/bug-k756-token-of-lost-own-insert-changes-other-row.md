# K756: the read token of a device's own lost insert changes another row

Status: fixed

**Found by** an independent test of the fix of K582.

**How it shows.** An offline device inserts job 2 and reads it into a form. The insert commits, a backup restore loses it, and another job gets rowid 2.
The form's edit commits on that job, in all three modes. A token from after the upload conflicts.

**Promise.** P8.2, and K582.

**Cause.** The token's view precedes the insert, so it is in the restored history. `RowBasis::find_last_lsn` skips `RowSource::Write`,
and `RowView::resolve_origin` ignored a write without a commit. No commit had deleted rowid 2, so the row counted as kept.

**Fix.** That of [K757](bug-k757-token-of-discarded-insert-changes-other-row.md). A lost write has no commit in the restored volume.

**Case.** `recovery/k756_token_of_lost_own_insert_changes_other_row`.
