# K518: an acknowledged edit is lost behind a write whose recording exceeds a limit

Status: fixed

**Found by** an independent test of the node's limits, on release 0.4.0.

**How it showed.** After a DELETE of 290 MB, an INSERT of job 4 was refused. Its UPDATE changed no row, and was acknowledged.

**Cause.** K624 and K517 together.

**Fix.** Both of theirs.

**Test.** `outbox/dependent_of_unrecorded_write_commits`. Its first version forced only `refused` writes, so correct blocking failed it, and it had no refusal once K624 was fixed. It now forces every listed write, requires the last one to be `blocked`, and adds two failures that remain: a write above its own limit, and a duplicate key.
