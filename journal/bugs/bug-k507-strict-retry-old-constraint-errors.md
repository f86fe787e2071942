# K507: a `strict` write with `retry` returns the constraint errors of an old snapshot

Status: fixed

An independent test of the npm package found it, with UNIQUE, FOREIGN KEY and CHECK constraints.

**Cause.** `retry_under_reservation` returned an error of the local run without a sync.

**Fix.** After a local `SqlError` or `Conflict`, it syncs once and runs again, unless this call has synced already.

**Remains.** The callback of a transaction still sees the constraints of the snapshot that it reads.

**Cost.** One round trip before such an error.

**Test.** `browser/strict_orm_write_fails_on_older_snapshot`.
