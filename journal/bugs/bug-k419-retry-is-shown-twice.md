# K419: a restored replica shows a retried write twice

Status: fixed

**Found by** the promise check, as `RetryShownTwice`, in 3 of 15 runs on 0.3.0.

**Cause.** A copy of a replica lists a write as refused, and another copy retries it. The first copy syncs past that commit. If it
then retries the write too, its view runs the write on a snapshot that already has it. The servers apply it once.

| Option | Verdict |
| --- | --- |
| Fail reads after every retry, until a sync | It refuses the ordinary case: a conflict that is resolved offline |
| Look up each refused write after the snapshot arrives, as for K104 | One more round trip for each refused write, in every sync |
| **The sync request lists the refused writes** | Chosen. The node follows each chain of retry ids after it has taken the lease, and names those with a success |

A named write stays refused. Its retry is not shown, so reads of its tables need a sync. A lookup that fails, and a write beyond
the first 4,096, count as retried.

**Cost.** Nothing for a replica without refused writes. Each refused write adds its reference to every sync request, and two
outcome lookups on the node. Neither was timed.

**Limit.** A directory that is copied while its replica is open can share a write that the original has in flight. The original
did not list that write until it had received the refusal (K525).

**Test.** `outbox/repeated_retry_is_shown_twice`.
