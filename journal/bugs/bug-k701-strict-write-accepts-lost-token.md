# K701: a `strict` write accepts a read token of 0.4.0 from a lost commit

Status: fixed

**Found by** the author of the fix of K582, as its remainder.

**How it showed.** After a restore, a `strict` edit with such a token committed on another row that had the same rowid and values.

**Cause.** The time of a token without a volume id selected its history. Pages carry no such time, so their token counted as current.

**Fix.** No time is used: see [K750](bug-k750-earlier-offline-token-changes-other-row.md), which also has the cost.

**Cases.** `recovery/k750_earlier_offline_token_changes_other_row` writes with a device of 0.4.0, and `recovery/read_token_continues_in_shared_history` with a current one.
