# K936: an idle log uses up the reserve of a full disk

Status: fixed. It was a regression of the fix of K610, and in no release.

**Found by** an independent test of that fix, on three full tmpfs mounts.

**How it shows.** Without any write, each node's `log/reserve` shrank every 20 s: by 10 KiB with 3 shards, and by up to 425 KiB with 96.
After 2 to 7 minutes the logs stalled, and reads and purges failed, contrary to "Full disks" in `docs/operating/operations.md`.

**Cause.** The erasure of dropped entries started a segment every 20 s, with a copy of each idle group. A larger group kept all old segments, since a full store takes no checkpoint.

**Fix.** Under disk pressure, the erasure starts a segment only if that frees more than it writes. With 96 shards, the reserves then kept their size for 400 s.

**Cost.** None in erasure while the larger group is idle, since those segments were not deleted before either. On a nearly full disk, purged rows stay in the log until its other groups can be copied or store a checkpoint.

**Test.** `nearly_full_disk_starts_a_segment_for_erasure_only_if_that_frees_space`.
