# K286: the repetition of a committed id fails with Blocked

Status: fixed

**Found by.** The black-box checker of the promises, under faults.

**How it showed.** An online repetition of a committed write failed with `Blocked`, because an earlier write was refused meanwhile.

**Cause.** The device asked the servers for an earlier outcome only if the local run failed, and not if it refused to queue the write.

**Fix.** It asks in both cases, also for an interactive transaction.

**Cost.** One round trip before such a refusal of a supplied id.

**Tests.** `outbox/repetition_of_committed_id_is_blocked`.
