# K178: failing S3 puts are not reported for a minute

Status: fixed

Found by a model tester of the storage layer. With status 503 for every put, all nodes stayed ready.

**Cause.** A fault was recorded only when the step returned, after the client's 60 s of retries.

**Fix.** The put of a layer, a checkpoint or a marker is a fault once it is pending for 8 s, plus 1 s for each MB. That is
the read probe's timeout of 5 s plus the 3 s for which a failure must last.

**Tests.** `storage/s3_put_failures_are_unreported_for_a_minute`, `storage/leader_elected_in_storage_outage_cannot_commit`.
