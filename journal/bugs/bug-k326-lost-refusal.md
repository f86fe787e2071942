# K326: two copies both commit their retry after a rebuild has lost the refusal

Status: fixed

**Found by** a model tester of the core.

**How it showed.** One copy of a replica knew the refusal, and retried under the derived id. The other retried under the original id,
which no longer had a record. Both committed.

**Cause.** The replica still trusted a refusal from before its reset. The reset also dropped the discards that were not yet sent (P7.6).

**Fix.** After a reset, a retry is sent only once each earlier id of the write is cancelled again. If one has committed, that is the retry's
outcome. A discard outlasts the reset.

**Cost.** One round trip for each such id.

**Test.** `outbox/lost_refusal_lets_two_retries_commit`.
