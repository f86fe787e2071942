# K213: a drain counts a dead store as remaining

Status: fixed

Found by a model tester of the operator's tools. With one of three stores down, a drain of another was accepted, and
every put failed.

**Cause.** The check counted states, not answers.

**Fix.** A drain begins only if two other active stores answer.

**Tests.** `storage/store_drain_counts_dead_store_as_remaining`.
