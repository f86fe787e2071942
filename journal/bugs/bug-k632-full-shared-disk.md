# K632: a full disk in the default layout stops all nodes, and none starts again

Status: fixed

**Found by** an independent test of replication and machine procedures, in 3 of 3 runs.

**Effect.** A node and its store share `data_dir`, and three stores fill together. All logs then got ENOSPC, and all nodes exited.
None started again. Reads, syncs and the purge that would free space were unavailable until the disks were enlarged.

**Cause.** Three things combined.

1. The store reserves at most 64 MiB, but each shard's log grows to 256 MiB while flushes fail. No admission check read the free space.
2. A segment was deleted only after 32 MiB of further records, so a checkpoint did not free the log's space.
3. A start copied the live log to a new segment.

**Fix.**

1. The log reads the free space after each fsync, and a follower reports its `DiskPressure` in an optional field of `Appended`.
   The leader takes the level that a majority of responding voters does not exceed. At `Low` it refuses writes, and at `Critical` also leases.
   The store's reserve lies between both levels, so the backlog can still be flushed when writes are first refused.
2. Under pressure, a checkpoint is due after 256 KiB of log or any purge, and a segment ends as soon as that frees twice what the next must copy.
3. If a copy would cause pressure, a start keeps the segments. It drops the torn tail, rewrites the last frame in place, and adds only a header.

**Rejected.**

- Fixed limits alone, since a start in place needs no space. That was wrong: the flush needs as much space as the live log, so `Low` counts that too.
  An independent test of the first fix showed a cluster that a purge could not make writable (`storage/full_disk_keeps_log_after_purge`).
- Only the leader's own disk: two smaller followers would fill and halt the shard.
- Any voter's disk: one full disk would stop all writes of a cluster that can continue without that node.
- Always starting in place. A corrupt log needs the copy anyway, and the copy also moves old formats to the current one.

**A wrong guess.** The first build started no checkpoint for a purge. Its space was freed after about 12 s in two runs, above the case's 10 s.
With that checkpoint, commits continued within the first attempt or a few seconds in 20 of 20 runs.

**Cost.** One `fstatvfs` for each fsync. The last 512 MiB of a disk, or the last eighth of a small one, take no commits. No stored format changes.

**Tests.** `storage/full_shared_disk_stops_all_nodes`; `full_disk_opens_without_a_copy` (generated) and `nearly_full_disk_deletes_purged_entries_early` in
`crates/consensus/src/wal/tests.rs`; `disk_pressure_is_that_of_a_responding_majority` in `crates/consensus/tests/replication.rs`.

## A disk that fills completely

A node whose disk filled alone, or was filled by another program, still exited, and needed a few KiB to start.

**Fix.** The log keeps a file `reserve` of 1/64 of the disk, at most 8 MiB, and shrinks it when a write gets ENOSPC. Only a start may use its last eighth.
Without it, the write waits for space. The node then behaves like one with a stalled disk: it hands over, is demoted, forwards requests, and continues by itself.
A failed fsync still stops the node, since its pages then count as clean.

**Rejected.** An exit after some time of waiting. The store of the same process would stop too, and three such restarts together defer all deletes.

**Remains.** If all disks are filled while more entries are in flight than the reserve holds, the shard waits until one frees some space.

**Test.** `storage/disk_filled_by_another_program_stops_node`.
