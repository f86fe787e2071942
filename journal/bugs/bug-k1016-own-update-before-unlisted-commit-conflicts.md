# K1016: a second save with one token conflicts after an unrelated commit of the extension

Status: fixed

**Found by** an independent test of the fix of K1015, which had caused it.

**How it showed.** A device saved a form. Another one ran ANALYZE through the extension. The second save with the same token got `Conflict`.

**Cause.** K1015 compared the token's snapshot with later ones, so the first save counted as a replacement.

**Fix.** For a row that differs, the server lists the commits that have no key list or rewrite the table, and compares the row across each. Key lists decide about the others.

**Limit.** The conflict remains after a rebuild or a restore, beyond 4,096 commits or 32 such commits, and if one of those snapshots has expired.

**Test.** `rowids/own_update_before_unlisted_commit_conflicts`.
