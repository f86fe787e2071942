# K757: the read token of a discarded insert changes another device's row

Status: fixed

**Found by** an independent test of the fix of K582.

**How it shows.** An offline device inserts job 2 with `max(id) + 1`, and reads its id and status into a form. Another device inserts its own job 2.
The refused insert is resolved with `theirs`. The form's edit then commits on the other job, in all three modes. It needs equal values in the selected columns.

**Promise.** P8.2, and write-modes.md: a write conflicts if a row that its token's query returned has been replaced, even by an equal one.

**Cause.** The token names the insert as an origin. `RowView::resolve_origin` (`crates/node/src/sequencer/row_lookup.rs`) ignored an origin without a commit.
No commit had deleted the rowid, so the row counted as kept.

**Fix.** If a token names an own write, the server looks up which of its rowids were inserted after the view (`RowView::find_uncommitted_row_fates`).
If one of those writes has no commit under its id, each such row counts as replaced. A row is exempt if a resolution has accepted it,
or if the commit of an origin inserted, rewrote or updated it, at or after that insert. The server follows the derived ids of a refused write,
so a retry or a resolution with `mine` is such a commit. No format changes, so the tokens of 0.4.0 are checked too.

**Rejected.**
- Counting every unexplained insert, even if all origins have committed: a token names only the latest 64 writes whose keys are unknown.
- Refusing each token with an uncommitted origin: the origins are a superset, so an unrelated discarded write would cause a conflict.

**Cost.** One lookup in the key index for each table of a token that names an own write. Outcome records are read only if it finds an insert. Not timed.
There is a false conflict if one origin has no commit under its id, and the token omits the own write that inserted the row.

**Cases.** `rowids/k757_token_of_discarded_insert_changes_other_row`, `rowids/token_follows_retried_insert`.
