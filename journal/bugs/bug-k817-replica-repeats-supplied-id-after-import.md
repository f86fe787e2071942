# K817: a replica applies a supplied id again after an import

Status: open

**Found by** an independent test of the fix of K585, in every run.

**How it shows.** An increment with a supplied id commits. The volume is exported, deleted and imported under its name. A new, synced replica repeats the write with that id,
and the counter is 2. The same happens after a fork has taken the name. A remote repetition gets `OutcomeUnknown`.

**Promise.** P2: a retry returns the first outcome.

**Cause.** Only `run_write` in `remote.rs` calls `may_inherit_commit`. The write of an exchange is dated by its replica's snapshot, which belongs to the new volume.

**Proposed fix.** Search the replaced volume for each supplied id. JavaScript supplies every id, so that search must be cheap, or skip the ids that a library has generated.

**Case.** `import_export/k817_replica_repeats_supplied_id_after_import`.
