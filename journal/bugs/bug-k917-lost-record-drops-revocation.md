# K917: a lost record of the newest point passes `--verify`, and a restore drops its revocations

Status: fixed

**Found by** an independent test of the fix of K604.

**How it showed.** The newest record was absent, or empty on S3. A restore used the point before without a warning, and a device that was revoked in between had access again.

**Cause.** Only the expiry took a marker without a record for a damaged point.

**Fix.** A marker above the newest point that has both files is a damaged point for every reader and writer. An expiry never leaves one there.

**Limit.** A lost record below an intact point is not reported, since an expiry leaves the same files for a moment. The later point has the current revocations.

**Tests.** `recovery/lost_record_drops_revocation`, `lost_records_after_the_newest_intact_point_are_damaged_and_can_be_continued`.
