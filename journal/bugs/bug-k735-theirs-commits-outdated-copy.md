# K735: "theirs" commits a copy of an outdated value

Status: fixed

**Found by** an independent test of the fix of K519. It is a regression: the case passes with release 0.4.0.

**How it shows.** A device copies the price of part 1 into an invoice, and separately edits the price of part 2. The office changes both. "theirs" commits the invoice
with the old price. If the office changes only part 1, "theirs" drops the invoice.

**Promise.** "theirs" stores the committed values, and drops a write that has only read a changed row. P8.1.

**Cause.** The edit changes a column that the copy reads, so it is now blocked, and both are one conflict. Its assigned row makes "theirs" keep the other
changes of all those writes, although the invoice is listed with the cause `read` and no value for theirs. This was inferred from the listings.

**Fix.** A write that is blocked only for its order with a copy is no part of that conflict. The resolution releases it with its expectations, so it can get a conflict of its own.

**Rejected.** Dropping the dependency for assignments brings K519 back for a force.

**Limit.** It stays in the conflict if a write that uses the values of the refused one also depends on it.

**Case.** `conflicts/k735_theirs_commits_outdated_copy`.
