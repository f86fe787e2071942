# K327: a committed write with an expired outcome is listed as not applied

Status: fixed

**Found by** a model tester of the core.

**How it showed.** A backup listed such writes as `blocked` if they were queued before the first sync, and as `refused` with a `read` token.

**Cause.** Neither the cancellation of an undated write nor the lookup for a `read` token had the write's date, so a missing record
counted as proof.

**Fix.** Both carry the date (see K321), and the answer is `OutcomeUnknown`.

**Cost.** `WriteBody::CancelUndated` and a field of `FindOutcome` in the protocol.

**Test.** `outbox/expired_commit_is_listed_as_refused`.
