# K274: failing S3 listings postpone checkpoints after a restart

Status: fixed

**Found by** a model tester of faults and the operator's procedures. A rebuild lost a commit that was 45 s old.

**Cause.** K245's fallback came only after the listing's retries.

**Fix.** The attempt has a timeout of 11 s.

**Tests.** `storage/failing_listings_postpone_checkpoints`.
