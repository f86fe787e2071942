# K701: a `strict` write accepts a read token of 0.4.0 from a lost commit

Status: open

**Found by** the author of the fix of K582, as its remainder.

**How it shows.** After a restore, a `strict` edit with such a token commits on another row that has the same rowid and values.

**Cause.** The time of a token without a volume id selects its history. Pages carry no such time, so their token counts as current.

[K750](bug-k750-earlier-offline-token-changes-other-row.md) has the fix that was undone. Its case shows this bug too.
