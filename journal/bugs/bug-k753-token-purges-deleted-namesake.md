# K753: the admin token of a volume purges another customer's deleted volume of that name

Status: fixed

**Found by** an independent test of the fix of K584.

**How it showed.** Customer a's `staging` is deleted, and the name is created again for b. With an `admin` token for b's volume, `volume delete staging --purge` runs twice.
The second run destroys a's volume, which could still be undeleted. By reading, that token can also undelete it, and read its commits with `ReadFeedCommit`.

**Promise.** A2, and K584.

**Cause.** A deleted volume gets its refused period only in `undelete_claimed_volume`, after the token's check. `find_stored_volume` accepts each later token.

**Fix.** If a token names a deleted volume and was issued after its deletion, the node asks the name's home shard and its holder. It refuses the token if another
volume has or had the name since. An undelete records the same period.

**Rejected.** Refusing every token from after the deletion: a short-lived token could then not undelete its own volume.

**Cost.** Up to three calls between shards for each such request. The request `ListDeleted` still shows the ids and sizes of a name's deleted volumes.

**Test.** `security/k753_token_purges_deleted_namesake`.
