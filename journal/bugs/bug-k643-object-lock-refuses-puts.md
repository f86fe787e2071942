# K643: a backup to a bucket with Object Lock gets status 400

Status: fixed

**Found by** a review of the contracts of the dependencies. It was not run against Amazon S3, and neither was the fix.

**Cause.** With a default retention, `PutObject` needs `Content-MD5` or a checksum header. The library sends neither by default.

**Fix.** After a 400 that names one of those headers, the client repeats the put with `x-amz-checksum-sha256`, and sends it from then on. It always
computed that hash for the signature. The manual says that such a bucket keeps deleted files.

**Rejected.** Always sending the header, which a compatible server may refuse.

**Test.** `puts_have_a_checksum_once_the_bucket_demands_one`, against the mock.
