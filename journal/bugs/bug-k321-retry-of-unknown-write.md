# K321: the retry of an unknown write commits it again

Status: fixed

**Found by** a model tester of the core.

**How it showed.** A backup listed a committed write with an expired outcome as `unknown`. `retry_write` applied it again, if it was
queued before the first sync or the cluster had been rebuilt.

**Cause.** A retry without a creation LSN got the LSN of the replica's first sync, which was above the record floor.

**Fix.** Every request for a write carries the write's first date (`replica/src/origin.rs`). A retry of a write that the servers have dated to
LSN 0 keeps that LSN. After a reset, it gets the lower of its old creation LSN and the first sync's.

**Cost.** A field in each outbox entry. After a reset, a write that is older than the records needs a force.

**Test.** `outbox/retry_of_unknown_write_commits_twice`.
