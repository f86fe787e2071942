//! Conflicts by row and column, and their resolution.

use lazypage_conflict::{
    ConflictToken, FailedWrites, Resolution, ScratchDatabase, VerifiedRetry, WriteConflict,
    verify_newer_values_of_retry,
};
use lazypage_core::{Result, TransactionId, bail, script::Script};
use lazypage_replica::ReplicaState;

use crate::{Replica, sql::ScratchSessions};

impl Replica {
    /// Runs the queued writes that may assign the cells of a failed one, and have no recording.
    fn record_superseding_writes(&self) -> Result<()> {
        let shared = self.engine.lock_current();
        let state = &shared.state;
        let is_needed = state.iterate_undecided_entries().any(|it| state.needs_assigned_cells(it));
        drop(shared);
        match is_needed.then(|| self.engine.record_outbox()) {
            // Those writes then count as assigning every column that they can write.
            Some(Err(error)) if error.is_from_page_source => Ok(()),
            result => result.unwrap_or(Ok(())),
        }
    }

    /// Returns the retry of `id`, if the outbox cannot rule out that it replaces a newer value, and the
    /// schema or a run on the device does.
    pub(crate) fn verify_retry(&self, id: TransactionId) -> Result<Option<VerifiedRetry>> {
        let find_write = || self.engine.lock_current().state.find_possibly_superseded_write(id);
        if find_write()?.is_none() {
            return Ok(None);
        }
        let verify_run = || {
            self.record_superseding_writes()?;
            let Some(write) = find_write()? else { return Ok(None) };
            verify_newer_values_of_retry(&mut ScratchSessions::open(self)?, &write)
        };
        // The snapshot may lack the commit that has removed the cause of the refusal.
        let is_offline = self.engine.lock_current().is_offline;
        match verify_run()? {
            None if !is_offline && self.engine.try_sync_briefly() => verify_run(),
            retry => Ok(retry),
        }
    }

    /// Returns the writes that `collect` selects, after a sync if the snapshot may precede their
    /// refusals. Also returns whether it still may, which happens offline for a refusal without an LSN.
    fn collect_explained_writes(
        &self,
        collect: impl Fn(&ReplicaState) -> Result<FailedWrites>,
    ) -> Result<(FailedWrites, bool)> {
        self.record_superseding_writes()?;
        let shared = self.engine.lock_current();
        let writes = collect(&shared.state)?;
        let (is_explained, is_offline) =
            (writes.is_explained_by(shared.state.get_lsn().unwrap_or(0)), shared.is_offline);
        drop(shared);
        match is_explained {
            Some(true) => return Ok((writes, false)),
            None if is_offline || !self.engine.try_sync_briefly() => return Ok((writes, true)),
            None => {}
            Some(false) if is_offline => {
                bail!(
                    NotResident,
                    "the replica lacks the commit that a refused write conflicts with: sync first"
                )
            }
            Some(false) => drop(self.sync_before_write(&[])?),
        }
        Ok((collect(&self.engine.lock_current().state)?, false))
    }

    /// Returns the conflicts of the refused writes, with the current values of their rows. The
    /// writes that were refused over the same rows, and those that they block, are one conflict.
    ///
    /// It reads those rows like a query, so offline their pages must be resident. It syncs first if
    /// the replica's snapshot precedes a refusal.
    pub fn list_conflicts(&self) -> Result<Vec<WriteConflict>> {
        let conflicts = self.list_conflicts_without_delivery()?;
        let is_listed =
            |id| conflicts.iter().any(|it| it.transaction_id == id || it.blocked_ids.contains(&id));
        self.engine.lock().state.mark_failures_reported(is_listed);
        Ok(conflicts)
    }

    /// Like [`Self::list_conflicts`], for a list that may not reach the application. No refusal
    /// counts as reported until [`Self::mark_refusals_reported`].
    pub fn list_conflicts_without_delivery(&self) -> Result<Vec<WriteConflict>> {
        let (writes, _) =
            self.collect_explained_writes(|state| FailedWrites::collect_conflicting(state, None))?;
        if writes.list_ids().is_empty() {
            return Ok(Vec::new());
        }
        writes.list_conflicts(&mut ScratchSessions::open(self)?)
    }

    /// Queues the writes of a conflict again with the values of `resolution`. The next sync sends
    /// them. Their other changes are kept; to drop a whole write, use [`Self::discard_write`].
    ///
    /// It fails with `Conflict` if the rows that `token` was listed with have changed since. If
    /// they change before the writes reach the server, those are refused again.
    pub fn resolve_conflict(&self, token: &ConflictToken, resolution: &Resolution) -> Result<()> {
        let _writer = self.engine.acquire_writer()?;
        let (writes, may_precede_refusals) = self.collect_explained_writes(|state| {
            FailedWrites::collect_conflicting(state, Some(token))
        })?;
        let resolved = writes.resolve_conflict(
            &mut ScratchSessions::open(self)?,
            token,
            resolution,
            may_precede_refusals,
        )?;
        self.engine.update(|shared| shared.state.apply_resolution(resolved))
    }

    /// Lets `rewrite` change the scripts of the refused write `id` and of the writes built on it,
    /// and queues them again. Returns `false`, and does nothing, if it changes none.
    ///
    /// A statement whose expectation it removes is recorded again on the replica's snapshot, and
    /// **overwrites** what it finds there. `rewrite` may read, but must not write.
    pub fn rewrite_conflict(
        &self,
        id: TransactionId,
        rewrite: impl FnOnce(&mut [Script]) -> Result<()>,
    ) -> Result<bool> {
        let _writer = self.engine.acquire_writer()?;
        let (writes, _) =
            self.collect_explained_writes(|state| FailedWrites::collect_built_on(state, id))?;
        let mut database = ScratchSessions::open(self)?;
        let scripts = writes.list_ids().into_iter().map(|id| database.load_script(id));
        let original_scripts = scripts.collect::<Result<Vec<_>>>()?;
        let mut scripts = original_scripts.clone();
        rewrite(&mut scripts)?;
        if scripts == original_scripts {
            return Ok(false);
        }
        let resolved = writes.replace_scripts(&mut database, scripts)?;
        self.engine.update(|shared| shared.state.apply_resolution(resolved)).map(|()| true)
    }
}
