# K721: on full shared disks the log keeps 40% of each disk, and a purge does not restore writes

Status: fixed

**Found by** an independent test of the fix of K632. It is a remainder of that bug.

**How it shows.** Three machines have equal disks of 200 MiB and one shard. Eight clients fill eight volumes at once.
Writes are refused with 5 to 11 MiB free, while 68 to 117 MiB of log remain. After a purge of two volumes, writes were still refused 100 s later.
Even a purge of seven did not restore them within 15 s in 2 of 4 runs. Enlarging the disks does. No acknowledged commit was lost.

Nodes also still exit with `ENOSPC` on equal disks that no other program uses: one node in 3 of 5 runs with 4 or 8 shards and disks of 120 to 300 MiB,
and two nodes in one run with one shard. They start again.

**Promise.** operations.md, "Full disks": a shard refuses requests before its log fills the disks, and a purge lets writes continue.

**Cause** (from the code and the servers' logs).

1. The `Low` limit does not depend on the unflushed bytes. The space between it and the store's reserve is 19 MiB here, and one shard may have 32 MiB unflushed.
   On a large disk that space is 448 MiB, and 24 shards may have 768 MiB. Large disks were not tested.
2. Compactions and repairs continue under pressure, and use the same space. Once the store refuses layers, the flush fails, and the log is not truncated.
   A purge frees no layer that other volumes share, since that needs a compaction.
3. `check_reserve` does not count concurrent puts, so several layers pass it together and take the reserve.

**Proposed fix.** Add the unflushed bytes of all of a node's shards to the `Low` limit. Under pressure, run only compactions that free more than they write, after the flush.
Count running puts against the reserve. Let a checkpoint hold the tail if the flush is refused.

**Tests.** `live_entries_count_twice_towards_low_space` in `crates/consensus/src/wal/tests.rs` for cause 1. `storage/full_disk_keeps_log_after_purge` for the rest, as a racy failure.

**Fix.** `Low` now counts the live entries of all groups as used space. The case passed in 5 of 5 runs, without an exit. Compactions and concurrent puts can still take the reserve.

**The case is a race.** It was required to pass after those five runs, and then failed in 2 of 24 on a loaded machine. Both times the stores refused the flush's layer with
7 MiB free, and over 50 MiB of log remained. That fits cause 2: the disks fill at about the eighth flush, which starts a tier merge of every volume. The merge was not traced.

Cancelling a compaction under pressure was considered, and not built. One output object has 16 MiB, and only 19 MiB lie between `Low` and the reserve on these disks.
The log's disk also says nothing about a store on another disk. A complete fix needs the store to keep the unflushed bytes free of compaction outputs.

## Causes 2 and 3

The cycle was this: garbage is swept only after a checkpoint, a checkpoint needs a flush, and the flush needs the space that the garbage holds.

1. A flush or compaction that gets ENOSPC deletes its own objects at once. No command has referred to them.
2. Under pressure, a compaction's result is proposed only after a flush has succeeded. Otherwise it is deleted too.
3. For a minute after such a failure, plans have no merge, and relocate only the sparsest objects, about 4 MiB of live data or one object. So a purge frees shared objects with little space.
4. The store counts running puts against its reserve.

**Rejected.** A larger reserve against compactions on the store: after a purge, only a compaction frees shared objects. A sweep by the current state without a
checkpoint: a checkpoint whose put completes late could refer to what it deletes. A budget from the free space of the log's disk: the store may be on another one.

**Cost.** One small log entry for each compaction of 1 MiB or more in a shard with unflushed commits. A merge that never fits is tried once a minute, and may refuse writes for that moment.

**Tests.** `a_merge_that_finds_no_space_leaves_it_to_the_flush_and_runs_later`, `a_shortage_of_space_frees_shared_objects_a_few_at_a_time`,
`running_puts_count_as_used_space`, and the case, which is no longer racy. Only the case reaches step 2.
