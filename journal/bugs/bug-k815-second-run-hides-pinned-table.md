# K815: a pinned table is unreadable offline after an ORM's second run

Status: fixed

**Found by** an independent test of the first fix of K767, which caused it. No release has it.

**How it showed.** Two devices increment one cell, and the Kysely write of the second runs again. That device goes offline. A query of the pinned, resident table got `NotResident`,
and an UPDATE of another row `ResultUnknown`, until the next sync.

**Cause.** `omits_sync_of_commit` held for every `script` entry, and a second run is one. Its replay differs from its commit, so only a sync can show the table.

**Tried.** Commit `1da07ab0` gave the reply to a second run its sync again. That reopened K767 in `checked` mode. A lost update is worse than this refusal, so it was undone.
The table also stayed unreadable if the link failed between the outcome and that sync. That remains, as for every `script` write.

**Rejected.** A sync after a delay, or when the replica goes offline. A link fails without notice, and the result of the next write would depend on timing.

**Fix.** A second run has its sync again. [K767](bug-k767-repeated-increment-hides-unseen-commit.md) describes how later writes are checked.

**Test.** `browser/k815_second_run_hides_own_commit`.
