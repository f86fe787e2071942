# K1015: a read token misses a row that the extension has renumbered, and is refused for a kept one

Status: fixed

**Found by** an independent test of the fix of K996, and by `rowids/generated_row_identity`.

**How it showed.**
- After a VACUUM or a renumbering rebuild through the extension, an edit with a token changed another row.
- After a rebuild in several commits that kept every rowid, a token was refused. That failed 13 of the generated case's 81 checks.

**Cause.** K996 refused all rows of a table that may be renumbered, and ignored the commits without a key list. Refusing after those too would have ended every token with each schema change of the extension.

**Fix.** After either kind of commit, the server compares the stored records of the token's rows with those of its snapshot (`row_comparison.rs`). It uses the change feed's comparison of b-trees, so it runs no SQL.
A row is kept if its record is equal directly after the last such commit, or at the head. That is the rule of a queued write, which also cannot tell two equal rows apart.

**Cost.** Only a token from before such a commit pays: its check reads the schema and its rows' pages in two snapshots, at most twice.
It conflicts if its snapshot has expired, or if the rows need more than 32 MiB of pages. After a commit without a key list, such a token had passed before.

**Tests.** `rowids/token_misses_row_moved_by_extension`, and `rowids/generated_row_identity`, which is unchanged.
