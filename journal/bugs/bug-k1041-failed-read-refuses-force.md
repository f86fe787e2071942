# K1041: a transaction that has caught a failed query cannot be forced

Status: open. It is a cost of the fix of K1025, which prevents a lost update.

**Found by** an independent test of that fix.

**How it shows.** The force is refused with the query's error. `mine` works, except in `strict` mode if that query calls a function of the application.

**Cause.** The failed query is part of the script, and a force drops its expected failure.

**Not tried.** A force could omit the read-only statements that were recorded as failed.

**Case.** `python/k1041_failed_read_refuses_force`.
