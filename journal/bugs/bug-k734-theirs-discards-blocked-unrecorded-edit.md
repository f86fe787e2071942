# K734: "theirs" discards an unrelated write that has no recording

Status: fixed

**Found by** an independent test of the fix of K517 and K518. It is a regression: the case passes with release 0.4.0.

**How it shows.** A device without the pages queues a duplicate `INSERT INTO part VALUES ('valve', 2)`, and a report for job 2. The report is blocked. "theirs"
ends the first conflict and does not release it. It is then a conflict without rows, and "theirs" discards it. In K687, the discarded write has itself failed.

**Promise.** A resolution discards only what its conflict lists. A refused write never costs other work.

**Cause.** `find_provisional_dependents` takes every literal of a write without a run for a possible key, here the quantity 2. The blocked write is never
recorded, so a resolution can neither release nor list it. The same follows if both writes assign one column in different rows.

**Fix.** The device cancels a write whose recording fails only after it has recorded the later writes. It skips those that search or use what the failed write may store. A recorded write is then blocked by the values that it stores, and not by its literals, and a resolution can release it. "theirs" fails for a write that still has no recording (K687).

**Rejected.** Recording a write when its cause is resolved: the snapshot that it was made on may be gone by then.

**Case.** `conflicts/k734_theirs_discards_blocked_unrecorded_edit`.
