# K817: a replica applies a supplied id again after an import

Status: fixed

**Found by** an independent test of the fix of K585, in every run.

**How it showed.** An increment with a supplied id commits. The volume is exported, deleted and imported under its name. A new, synced replica repeats the write with that id,
and the counter is 2. The same happens after a fork has taken the name. A remote repetition gets `OutcomeUnknown`.

**Promise.** P2: a retry returns the first outcome.

**Cause.** Only `run_write` in `remote.rs` calls `may_inherit_commit`. The write of an exchange is dated by its replica's snapshot, which belongs to the new volume.

**Fix.** `Shard::find_outcome` searches the deleted volumes for each supplied id, so every kind of write gets `OutcomeUnknown`. The remote write's own search is deleted.

**Cost.** Until they are purged, each write with a supplied id on such a volume also searches the deleted ones. A force that keeps the id of such a commit is
answered with `OutcomeUnknown` once, and the next force uses a new id.

**Test.** `import_export/k817_replica_repeats_supplied_id_after_import`.
