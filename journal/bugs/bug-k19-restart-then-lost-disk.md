# K19: a restart and then one lost disk halt a shard

Status: fixed

**Found by** the developers of release 0.2.0, and reproduced by a model tester of the known bugs. After a power loss,
only the old leader had an entry. The others took it as their bound, and then that disk was lost.

**Cause.** A report carried entries only up to 1 MiB, only in a recovery's first 5 s, and only if the asker's log was a
prefix.

**Fix.** If only one peer's log reaches the bound, the recovery copies it in pages, and stores the bound together with
the entries (`recovery/log_copy.rs`). A divergent or outdated log is replaced from the source's first entry. If the
source loses its disk meanwhile, its report is dropped, which equals a loss just before the report.

**Cost.** One more round trip, and the copy, before the election. A restored older disk counts as bad until the copy
ends, so that is the window in which a second lost disk goes undetected.

**Tests.** `replication/k19_restart_then_lost_disk`, `large_entries_are_copied_in_pages_also_from_a_late_peer`.

**What failed.** The first version stored the bound if the source's log changed during the copy, as by a rollback, and 64
of 10,000 simulation seeds halted. Starting over instead looped for ever if the source's log ended at its snapshot (seed
285 of `overlapping-restarts`). Such a log is no longer a source.
A model tester of the change also found that halt: `replication/older_disk_during_log_copy_halts_shard`.
