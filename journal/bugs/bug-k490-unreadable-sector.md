# K490: one unreadable sector blocks a replica

Status: fixed

An independent test with disk errors found it. With an unreadable sector in `index.*`, the replica never opened. With one in `outbox` or `spill`, every sync
failed with `Io` and named no write. Wrong bytes in the same sector were repaired.

**Cause.** Only `Corrupt` discards the cache or cancels a write, and a failed read was always `Io`.

**Fix.** `FileStore` repeats a read that fails with `EIO` (`ERROR_CRC` on Windows), for 1.3 s, and then reports `Corrupt`. The existing handling of damage
then applies to every file. A cancelled write stays in the outbox, and can be retried if its bytes become readable.

Treating every read error as damage was rejected. A locked phone or an exhausted system fails reads for a while, and that must not cancel writes or drop pinned pages.

**Cost.** None without a failure. A browser's store has no error code for a bad sector, so its read errors stay `Io`.

**Test.** `sync/unreadable_sector_blocks_replica`.
