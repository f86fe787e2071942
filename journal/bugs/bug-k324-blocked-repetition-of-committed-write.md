# K324: the offline repetition of a committed write fails with `Blocked`

Status: fixed

**Found by.** A model tester of the core, after a reader's lead. The fix of K287 left it.

**How it showed.** Another copy had committed a supplied id. Its offline repetition contained a void rowid, and failed with the advice
to submit a new write, which applied it twice (P7.3, C9).

**Cause.** The device returned a final refusal before any server had answered.

**Fix.** The write is queued as being cancelled. It holds the void rows, and blocks the writes that name them until its refusal is
reported. If the servers answer that it has committed, those rows are void again.

**Cost.** Offline, that refusal comes with the next sync.

**Tests.** `outbox/blocked_repetition_of_committed_write`. The offline part of `rowids/id_blocked_by_void_rowid_commits` now
expects `Blocked` from the sync.
