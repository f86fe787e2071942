# K980: a checkpoint hides unflushed bytes from the limit on disk space

Status: fixed. It was a remainder of [K721](bug-k721-full-disk-keeps-log-after-purge.md).

**Found by** that bug's case, which had failed once without logs. With four to six runs at a time on two or three cores, 5 of 66 runs failed.
Listings of three of them showed two causes: this one twice, and [K981](bug-k981-tier-merge-takes-the-last-space.md) once.

**How it showed.** Equal disks of 200 MiB filled until the tails no longer fitted into the stores. Writes stayed refused after a purge, with 52 to 76 MiB of log. Nothing was lost.

**Cause.** `Low` kept space for the live entries of the log. Writes that arrive during a checkpoint's flush are stored in the checkpoint, and their entries are dropped.
They still need a flush, but no longer counted. The two checkpoints had 12 and 38 MB.

**Fix.** Each node reports its shards' unflushed bytes to its log every 100 ms, and `Low` counts those that exceed the entries.
On nearly full disks, a checkpoint flushes a second time, so that it holds no large tail.

**Limit.** Writes that are admitted when the limit is crossed still exceed it. They need twice their size, of the 19 MiB between `Low` and the store's reserve on these disks, or 448 MiB on large ones.

**Result.** With both fixes, 60 of 60 runs passed, six at a time on three cores. The fixes were not measured separately.

**Tests.** `unflushed_bytes_count_once_whether_entries_or_a_snapshot_hold_them`, `storage/full_disk_keeps_log_after_purge`.
