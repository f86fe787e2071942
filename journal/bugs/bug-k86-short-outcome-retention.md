# K86: a short outcome retention applies a write twice

Status: fixed

Found by a model tester of the storage layer. A restored backup repeated a write that was queued before the first sync.

**Cause.** Such a write counted as new for 7 days, whatever the retention.

**Fix.** That age is at most half of the retention.

**Cost.** None known.

**Tests.** `outbox/short_outcome_retention_applies_write_twice`.
