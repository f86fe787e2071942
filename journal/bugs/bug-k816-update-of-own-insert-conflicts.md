# K816: an ORM cannot update the row that its second run has inserted

Status: fixed

**Found by** an independent test of the first fix of K767, which caused it. No release has it.

**How it showed.** An INSERT refers to a parent that another device has just inserted, and commits in its second run. An UPDATE or a DELETE of the new row got `Conflict`,
although no other device had changed it.

**Cause.** The replica kept the snapshot on which the INSERT fails, so the next write was recorded without that row.

**Tried.** See K815.

**Fix.** A second run has its sync again. [K767](bug-k767-repeated-increment-hides-unseen-commit.md) describes how later writes are checked.

**Test.** `browser/k815_second_run_hides_own_commit`.
