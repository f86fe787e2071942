# K169: a strict write behind refused ones got SnapshotNotFound

Status: fixed

**Found by.** A model tester of the browser package, at release 0.2.0.

**How it showed.** A `retry` write behind three refused `strict` writes failed with `SnapshotNotFound`.

**Cause.** Those writes left the outbox during its page fetch. Its base was their last snapshot, which is past the head.

**Fix.** If no live entry makes the base of new pages, they get the snapshot's LSN and keep their hash. The servers then
return `StaleSnapshot`, or the outcome that the id already has.

**Cost.** None.

**Tests.** `browser/browser_strict_write_gets_snapshot_not_found`.
