# K753: the admin token of a volume purges another customer's deleted volume of that name

Status: open

**Found by** an independent test of the fix of K584.

**How it shows.** Customer a's `staging` is deleted, and the name is created again for b. With an `admin` token for b's volume, `volume delete staging --purge` runs twice.
The second run destroys a's volume, which could still be undeleted. By reading, that token can also undelete it, and read its commits with `ReadFeedCommit`.

**Promise.** A2, and K584.

**Cause.** A deleted volume gets its refused period only in `undelete_claimed_volume`, after the token's check. `find_stored_volume` accepts each later token.

**Proposed fix.** For a deleted volume whose name has had another holder, refuse a token that names it and was issued after its deletion.

**Case.** `security/k753_token_purges_deleted_namesake`.
