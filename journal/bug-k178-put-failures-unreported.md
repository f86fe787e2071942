# K178: failing S3 puts are not reported for a minute

Status: partly fixed. A shard whose only pending put is a checkpoint still reports it after the client's retries

Found by a model tester of the storage layer. With status 503 for every put, all nodes stayed ready.

**Cause.** A fault was recorded only when the step returned, after the client's 60 s of retries.

**Fix.** A layer's put that is pending for 8 s, plus 1 s for each MB, is a fault. That is the read probe's timeout of 5
s plus the 3 s for which a failure must last.

**Tests.** `storage/s3_put_failures_are_unreported_for_a_minute`.
