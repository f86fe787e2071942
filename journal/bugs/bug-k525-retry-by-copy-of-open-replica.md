# K525: a retry by a copy of an open replica is shown twice

Status: fixed

**Found by** an independent test of the outbox of release 0.4.0. It was the limit of the fix of K419.

**How it showed.** A directory is copied while its replica uploads an increment. The copy gets the refusal, retries and commits. A second sync of the original passes that commit before
the refusal arrives. After the original's own retry, it reads the increment twice until the next sync.

**Cause.** A sync did not list a write in flight that was made since the opening, so the node did not look up its retries.

**Fix.** It lists each write in flight for which no call waits. The refusal of any other removes it from the outbox, so the original cannot retry it.

**Rejected.** Listing every undecided write. Those beyond 4,096 count as retried, so a long backlog would be stored again at each sync.

**Cost.** One outcome lookup on the node for each such write in a sync that overlaps its upload. It was not timed.

**Case.** `outbox/retry_by_copy_of_open_replica_is_shown_twice`.
