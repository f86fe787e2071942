# K169: a strict write behind refused ones got SnapshotNotFound

Status: fixed

**Found by.** A model tester of the browser package, at release 0.2.0.

**How it showed.** A `retry` write behind three refused `strict` writes failed with `SnapshotNotFound`.

**Cause.** Those writes left the outbox during its page fetch. Its base was their last snapshot, which is past the head.

**Fix.** If no live entry makes the base of new pages, they get the snapshot's LSN and keep their hash. The servers then
return `StaleSnapshot`, or the outcome that the id already has.

The same error followed a repeated id, whose outcome is a success although its pages never commit. A server now answers
`StaleSnapshot` for any base that has a hash and is past the head, since the device's earlier writes are decided by then.

**Cost.** None.

**Tests.** `browser/browser_strict_write_gets_snapshot_not_found`, `outbox/strict_write_behind_repeated_id_gets_snapshot_not_found`.
