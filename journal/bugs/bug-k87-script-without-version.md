# K87: an `admin` script without a version passes the minimum

Status: fixed

Found by a model tester who followed other testers' leads. A write that was queued without page 0 committed after its
migration.

**Cause.** Administrators were exempt from stating a version.

**Fix.** For every token, the node reads a missing version from the snapshot on which the write was created. If that is
unknown or expired, a minimum refuses the write.

**Cost.** None known.

**Tests.** `writes/script_without_header_passes_minimum_user_version`.
