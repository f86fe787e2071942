# K961: after a refusal, a finished read of the extension does not protect later submits

Status: fixed

**Found by** an independent test of the clients. The fix of K513 had caused it, and no release has it.

**How it showed.** As K960, after a failed guard or a stale `strict` submit, and with a SELECT that had ended.

**Cause.** The replica did not notice that read. SQLite had answered it from its page cache, or the replica ignored reads on raw pages after `StaleSnapshot`.

**Fix.** Before a function writes, the replica assumes that the application has read its snapshot. It first waits for the sync that follows a refusal, so that a repetition passes.

**Cost.** A connection that only submits is checked against the snapshot of its first submit or last refusal, like one that has read there.

**Test.** `extension/finished_read_does_not_protect_submit`.
