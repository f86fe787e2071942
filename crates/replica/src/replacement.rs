//! Replaces the writes of a resolved conflict in the outbox.

use std::{collections::BTreeSet, sync::Arc};

use lazypage_core::{
    Digest, Error, Result, TransactionId, bail,
    script::{ReuseCheck, Script},
};

use crate::{
    EntryState, FailedWrite, OutboxEntry, ReplicaState, WriteMode, ledger::Change,
    retry::InsertedRows,
};

/// What replaces one write.
#[derive(Default)]
pub enum Replacement {
    /// The same write, with its expectations.
    #[default]
    Retry,
    /// A recorded script.
    Script(Box<Script>, WriteMode),
    /// A script with the resolved values that cannot run. It is cancelled, and so listed again.
    Failure(Box<Script>, Error),
    /// The write is discarded.
    Nothing {
        /// The dependency keys of its inserts that were left out because their rows exist.
        existing_keys: Vec<u64>,
    },
}

/// The replacements of the writes of one conflict. [`ReplicaState::apply_resolution`] queues them.
pub struct ResolvedWrites {
    /// The failed writes, in the order of the outbox.
    pub writes: Vec<FailedWrite>,
    /// One for each of `writes`.
    pub replacements: Vec<Replacement>,
    /// The writes that have run on the device without replacing a value of a newer write.
    pub run_ids: BTreeSet<TransactionId>,
    /// Whether the resolution keeps all values of this device.
    pub keeps_mine: bool,
    /// Whether the caller has supplied the scripts.
    pub is_renumbered: bool,
}

impl OutboxEntry {
    /// Returns the check of a new recording in `mode` that replaces this entry, and has `recorded`.
    pub(crate) fn select_reuse_check(&self, recorded: ReuseCheck, mode: WriteMode) -> ReuseCheck {
        match recorded {
            // A write from another volume keeps its stricter check.
            _ if self.reference.created_lsn.is_none() => ReuseCheck::Always,
            ReuseCheck::SinceBase | ReuseCheck::AfterOwnAssignments(_)
                if mode == WriteMode::Checked =>
            {
                ReuseCheck::RefuseListed
            }
            _ => recorded,
        }
    }
}

impl ReplicaState {
    /// Queues the writes of `resolved` again, last. After a failure or a crash, none is replaced.
    pub fn apply_resolution(&mut self, resolved: ResolvedWrites) -> Result<()> {
        self.commit_atomically(|state| state.replace_writes(resolved))
    }

    fn replace_writes(&mut self, resolved: ResolvedWrites) -> Result<()> {
        let ResolvedWrites { writes, replacements, run_ids, keeps_mine, is_renumbered } = resolved;
        let ids = Vec::from_iter(writes.iter().map(|write| write.id));
        let is_failed = |entry: &OutboxEntry| entry.get_error().is_some() || entry.is_blocked();
        if let Some(id) = ids.iter().find(|&&id| !self.find_entry(id).is_some_and(is_failed)) {
            bail!(Conflict, "write {id} has another state now: list the conflicts again");
        }
        let assignments = self.collect_assignments()?;
        let select_assignments = |id| (!run_ids.contains(&id)).then_some(&assignments);
        // A write that cannot be retried leaves the outbox as it is.
        if matches!(replacements[0], Replacement::Retry) {
            self.check_retry(ids[0])?;
            select_assignments(ids[0])
                .map_or(Ok(()), |it| self.check_not_superseded(ids[0], it))?;
        }
        let (blocked, resolved_ids) =
            (self.collect_dependents(&ids, OutboxEntry::is_blocked), BTreeSet::from_iter(&ids));
        let waiting = blocked.into_iter().filter(|entry| entry.footprint.order_cause.is_some());
        let waiting_ids = Vec::from_iter(
            waiting.map(OutboxEntry::get_id).filter(|id| !resolved_ids.contains(id)),
        );
        self.move_entries_to_end(&ids);
        let mut discarded_rows = Vec::<InsertedRows>::new();
        for (write, replacement) in writes.iter().zip(replacements) {
            let id = write.id;
            let Some(entry) = self.find_entry(id) else { continue };
            // The discard of an earlier write has voided a rowid that this one still names.
            let is_void = |script: &Script| {
                entry.void_rowid.is_some()
                    && discarded_rows.iter().any(|rows| rows.find_void_rowid(script).is_some())
            };
            let (script, mode, state) = match replacement {
                Replacement::Script(script, mode) if !is_void(&script) => {
                    (script, mode, EntryState::Queued)
                }
                Replacement::Failure(script, error) if !is_void(&script) => {
                    (script, WriteMode::Checked, EntryState::Cancelling(error))
                }
                Replacement::Nothing { existing_keys } => {
                    let script = self.load_script_skeleton(entry)?;
                    let rows = script.as_ref().map(InsertedRows::from_script);
                    discarded_rows.extend(rows.map(|rows| rows.without_keys(&existing_keys)));
                    self.discard_with_retry(id, &existing_keys)?;
                    continue;
                }
                _ => {
                    self.release_entry(id, select_assignments(id))?;
                    continue;
                }
            };
            if state == EntryState::Queued {
                self.void_moved_rowids(id, &script, is_renumbered)?;
            }
            self.replace_script(id, *script, (mode, state), keeps_mine)?;
        }
        if !waiting_ids.is_empty() {
            self.move_entries_to_end(&waiting_ids);
        }
        waiting_ids.into_iter().try_for_each(|id| self.release_entry(id, Some(&assignments)))
    }

    /// Discards `id`. The next sync cancels the id under which another copy of the replica would send
    /// its own resolution.
    fn discard_with_retry(&mut self, id: TransactionId, existing_keys: &[u64]) -> Result<()> {
        let (entry, reference) = (self.get_entry(id)?, self.derive_retry_reference(id, false)?);
        let mut cancellation = OutboxEntry::new(reference, entry.digest, WriteMode::Script);
        cancellation.origin = entry.derive_retry_origin(reference.id);
        self.discard_omitted_entry(id, existing_keys)?;
        if self.find_entry(reference.id).is_some() {
            return Ok(());
        }
        let (sequence, state) = (self.get_next_sequence(), EntryState::Discarding);
        let entry = OutboxEntry { sequence, state, is_retry: true, ..cancellation };
        self.ledger.commit_changes(vec![Change::EntryStored(Box::new(entry))])
    }

    /// Precedes the discard or force of `id`. A dependent from the same resolution expects values that
    /// `id` would have stored, and that nobody has seen. Another device can store the same ones, so
    /// that dependent must be listed and resolved again, and not retried.
    pub(crate) fn withdraw_resolved_dependents(&mut self, id: TransactionId) -> Result<()> {
        let mut withdrawn_ids = Vec::new();
        let dependents = self.collect_dependents(&[id], |entry| entry.get_commit().is_none());
        for entry in dependents.into_iter().filter(|entry| entry.is_retry && entry.is_recorded) {
            let script = self.load_script_skeleton(entry)?.unwrap_or_default();
            withdrawn_ids.extend(
                (!script.write_set.details.unshown_cells.is_empty()).then(|| entry.get_id()),
            );
        }
        if !withdrawn_ids.is_empty() {
            // A queued entry without a recording would be recorded again.
            self.cancel_dependents(id);
        }
        for id in withdrawn_ids {
            let entry = OutboxEntry {
                is_recorded: false,
                is_rewritten: true,
                ..self.get_entry(id)?.clone()
            };
            self.ledger.append_change(Change::EntryStored(Box::new(entry)));
        }
        Ok(())
    }

    /// Stores `script` in place of the failed entry `id`, with another digest.
    fn replace_script(
        &mut self,
        id: TransactionId,
        mut script: Script,
        (mode, state): (WriteMode, EntryState),
        keeps_mine: bool,
    ) -> Result<()> {
        let (previous, reference) = (self.get_entry(id)?, self.derive_retry_reference(id, false)?);
        // Copies that keep mine store the same values, whichever statements they have pinned.
        let resolved = if keeps_mine { Digest::default() } else { script.compute_digest() };
        let digest = Digest::hash_bytes(&[previous.digest.0, resolved.0].concat());
        let mut entry = OutboxEntry::new(reference, digest, mode);
        (entry.is_recorded, entry.state) = (state == EntryState::Queued, state);
        (entry.is_rewritten, entry.is_background) = (!entry.is_recorded, previous.is_background);
        entry.resolved_sequence = previous.sequence;
        script.reuse_check = previous.select_reuse_check(script.reuse_check, mode);
        entry.set_script(Arc::new(script));
        self.replace_entry(id, entry, false)
    }
}
