# K720: read errors for 200 ms discard a replica's pinned pages, or refuse its queued write

Status: fixed for errors of up to 1.3 s

**Found by** an independent test of the fix of K490, in every run. It is a regression: the case passes on 0.4.0.

**How it shows.** Reads of one replica file fail with `EIO` for a moment, and no stored byte changes.

- For `index.*`, the opening empties the cache for good. The offline device can no longer read its pinned tables.
- For `outbox`, an offline read cancels the queued write as "damaged in the file outbox", and blocks its dependents. That read succeeds without the write's rows.
  No sync sends the write. `retry_write` does commit it, but the error tells the application that it is damaged.

**Promise.** RS11: after `Io`, nothing durable is lost. Pinned queries stay readable offline.

**Cause.** `NativeFile::read_at` repeats a read three times without a delay, so any transient `EIO` becomes `Corrupt` within microseconds.
Both reactions to `Corrupt` are stored permanently.

**Proposed fix.** Take no permanent action on the first failure. Return `Io`, and count the bytes as damaged only if they fail again much later.
Do not replace the index while the replica is offline. Queue a write that was cancelled for unreadable bytes again once its checksum matches.

**Case.** `sync/transient_read_error_discards_replica_data`.

**Fix.** The reads are repeated with a doubling delay, for 1.3 s in all. No rule can tell a longer outage from a bad sector. A write that is refused then stays in the outbox, and can be retried.
Each read of a bad sector now takes that long.
