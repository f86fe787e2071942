# K484: a page that a small `strict` write changes is not kept on the device

Status: fixed

**Found by** a benchmark. After 2,860 online `strict` commits on a downloaded volume, an offline read failed with `NotResident`.
A model tester later met it with one INSERT.

**Cause.** Only a staged write put its pages in the cache. Those of a small write were left to the sync in its reply, which returns only
the working set.

**Fix.** `cache_staged_pages` keeps the pages of every committed `strict` write that fits in half of the cache.

**Cost.** Each page of a small write is decompressed and stored once more, without an fsync. It was not timed.

**Test.** `downloaded_volume_stays_resident_after_strict_writes`.
