//! Replaces the writes of a conflict in the outbox.

use std::sync::Arc;

use lazypage_core::{
    Digest, ErrorKind, Result, TransactionId, bail,
    script::{ReuseCheck, Script, Value},
};

use super::{
    ColumnConflict, ConflictToken, FailedWrites, RowCause, RowConflict, ScratchDatabase,
    choice::Choice,
    database::{Scratch, is_script_failure},
    derived_values::{accepts_added_values, check_explicit_values},
    listing::{Listing, list_conflict},
    rebase::{Rebase, Replacement},
};
use crate::{
    EntryState, OutboxEntry, ReplicaState, WriteMode, ledger::Change, retry::InsertedRows,
};

/// Which values a conflict ends with. The other changes of the same writes are kept.
#[derive(Clone, Debug, PartialEq)]
pub enum Resolution {
    /// This device's values replace the current ones.
    KeepMine,
    /// The current values stay. If no row of the conflict is [`RowCause::Assigned`], the refused
    /// writes are discarded, with the later edits of the same values.
    KeepTheirs,
    /// These values, by column name, replace the assigned ones. Other columns keep this device's.
    Values(Vec<(String, Value)>),
    /// One of the other resolutions for each row of the conflict, in order.
    PerRow(Vec<Resolution>),
}

impl Resolution {
    pub(super) fn select_for_row(&self, index: usize) -> &Self {
        match self {
            Self::PerRow(resolutions) => &resolutions[index],
            resolution => resolution,
        }
    }

    /// Returns the value that it keeps or supplies in the assigned `column` of `row`.
    pub(super) fn choose_value<'a>(
        &'a self,
        row: &RowConflict,
        column: &'a ColumnConflict,
    ) -> Option<&'a Value> {
        match self {
            Self::KeepTheirs if !row.is_deleted_by_them => Some(&column.theirs),
            Self::Values(values) => values.iter().find(|it| it.0 == column.name).map(|it| &it.1),
            _ => None,
        }
    }

    /// Fails unless it is possible for `rows`.
    fn check_rows(&self, rows: &[RowConflict], listing: &Listing, is_derived: bool) -> Result<()> {
        let assigned_rows = rows.iter().filter(|row| row.cause == RowCause::Assigned);
        match self {
            Self::KeepTheirs => return Ok(()),
            Self::KeepMine => {}
            Self::Values(values) => {
                for (name, _) in values {
                    let row_count =
                        assigned_rows.clone().filter(|it| it.find_column(name).is_some()).count();
                    let other_rows = rows
                        .iter()
                        .filter(|row| accepts_added_values(row) && row.find_column(name).is_some());
                    if row_count != 1 && !(is_derived && row_count == 0 && other_rows.count() == 1)
                    {
                        bail!(
                            InvalidArgument,
                            "column {name:?} is assigned in {row_count} conflicting rows, expected 1"
                        );
                    }
                }
            }
            Self::PerRow(resolutions) => {
                let (count, row_count) = (resolutions.len(), rows.len());
                if count != row_count || resolutions.iter().any(|it| matches!(it, Self::PerRow(_)))
                {
                    bail!(
                        InvalidArgument,
                        "expected one resolution for each of {row_count} rows, found {count} or a nested list"
                    );
                }
                // Without an assigned row, keeping theirs for a read means to give up the writes.
                let mut choices = resolutions.iter().zip(rows);
                if assigned_rows.count() == 0
                    && !self.is_discard(rows)
                    && choices
                        .any(|(it, row)| *it == Self::KeepTheirs && row.cause >= RowCause::Read)
                {
                    bail!(
                        InvalidArgument,
                        "keeping theirs for a row that is only read discards the writes: keep mine for it, or theirs for all rows"
                    );
                }
                return resolutions
                    .iter()
                    .zip(rows.chunks(1))
                    .try_for_each(|(it, row)| it.check_rows(row, listing, is_derived));
            }
        }
        for row @ RowConflict { table, is_deleted_by_me, is_deleted_by_them, .. } in assigned_rows {
            if *is_deleted_by_them
                && !is_deleted_by_me
                && !listing.restorable_keys.contains(&row.encode_identity())
            {
                bail!(
                    InvalidArgument,
                    "the row of {table} was deleted: keep theirs, and insert it anew"
                );
            }
            if *is_deleted_by_me && *self != Self::KeepMine {
                bail!(InvalidArgument, "the write deletes the row of {table}: keep mine or theirs");
            }
        }
        Ok(())
    }

    /// Returns whether it gives up the refused writes, because `rows` has no value to choose.
    pub(super) fn is_discard(&self, rows: &[RowConflict]) -> bool {
        let keeps_theirs = match self {
            Self::PerRow(resolutions) => {
                !rows.is_empty() && resolutions.iter().all(|it| *it == Self::KeepTheirs)
            }
            resolution => *resolution == Self::KeepTheirs,
        };
        keeps_theirs && rows.iter().all(|row| row.cause != RowCause::Assigned)
    }
}

/// The replacements of the writes of one conflict. [`ReplicaState::apply_resolution`] queues them.
pub struct ResolvedWrites {
    writes: FailedWrites,
    replacements: Vec<Replacement>,
    keeps_mine: bool,
    /// Whether the caller has supplied the scripts.
    is_renumbered: bool,
}

impl FailedWrites {
    /// Applies `resolution` to the writes of the conflict `token`, on `database`. It fails with
    /// `Conflict` unless their rows are still those that the token was listed with. With
    /// `may_precede_refusals`, the snapshot of `database` may lack the commits that caused them.
    pub fn resolve_conflict(
        self,
        database: &mut dyn ScratchDatabase,
        token: &ConflictToken,
        resolution: &Resolution,
        may_precede_refusals: bool,
    ) -> Result<ResolvedWrites> {
        let scratch = &mut Scratch::new(database);
        let listing = &list_conflict(scratch, &self.0)?;
        if listing.conflict.token != *token {
            let id = token.get_transaction_id();
            bail!(Conflict, "the rows of write {id} have changed: list the conflicts again");
        }
        let mut is_derived = false;
        for &id in &listing.differing_ids {
            if let Some(derivation) = scratch.database.load_script(id)?.derivation {
                check_explicit_values(&derivation, &listing.conflict.rows, resolution)?;
                is_derived = true;
            }
        }
        resolution.check_rows(&listing.conflict.rows, listing, is_derived)?;
        let (choice, first) = (Choice::new(listing, resolution), &self.0[0]);
        let is_stale = listing.conflict.error.kind == ErrorKind::StaleSnapshot;
        if first.is_raw && is_stale && !choice.is_discard() {
            bail!(
                InvalidArgument,
                "write {} is raw pages on a stale snapshot: discard it, and run its transaction again",
                first.id
            );
        }
        if first.is_converted && listing.conflict.rows.is_empty() && choice.discards_write(first) {
            bail!(
                InvalidArgument,
                "write {} is from release 0.1.0 and lists no rows, so keeping theirs would drop all its changes: retry, force or discard it",
                first.id
            );
        }
        if may_precede_refusals
            && choice.is_discard()
            && listing.run_ids.contains(&first.id)
            && listing.differing_ids.is_empty()
        {
            bail!(
                NotResident,
                "the replica may lack the commit that write {} conflicts with: sync first",
                first.id
            );
        }
        let replacements = Rebase::resolve_writes(scratch, &choice, &self.0)?;
        Ok(ResolvedWrites {
            writes: self,
            replacements,
            keeps_mine: *resolution == Resolution::KeepMine,
            is_renumbered: false,
        })
    }

    /// Replaces the writes by `scripts`, one for each. A script that has changed is recorded on
    /// `database`, which verifies the expectations that it still has. The others are retried.
    pub fn replace_scripts(
        self,
        database: &mut dyn ScratchDatabase,
        scripts: Vec<Script>,
    ) -> Result<ResolvedWrites> {
        assert_eq!(scripts.len(), self.0.len(), "each write has one script");
        let mut replacements = Vec::new();
        for (write, script) in self.0.iter().zip(scripts) {
            let is_changed = script != database.load_script(write.id)?;
            let is_forced_commit = write.mode == WriteMode::Script && script.is_derived();
            if is_changed && !write.is_rebasable && !is_forced_commit {
                bail!(InvalidArgument, "write {} has no recording that can be rewritten", write.id);
            }
            let recorded = database.record_write(script.clone(), WriteMode::Checked);
            if recorded.is_ok() {
                database.apply_last_write()?;
            }
            replacements.push(match recorded {
                Err(error) if !is_script_failure(&error) => return Err(error),
                _ if !is_changed => Replacement::Retry,
                Ok(recorded) => Replacement::Script(Box::new(recorded), WriteMode::Checked),
                Err(error) => Replacement::Failure(Box::new(script), error),
            });
        }
        Ok(ResolvedWrites { writes: self, replacements, keeps_mine: false, is_renumbered: true })
    }
}

impl ReplicaState {
    /// Queues the writes of `resolved` again, last. After a failure or a crash, none is replaced.
    pub fn apply_resolution(&mut self, resolved: ResolvedWrites) -> Result<()> {
        self.commit_atomically(|state| state.replace_writes(resolved))
    }

    fn replace_writes(&mut self, resolved: ResolvedWrites) -> Result<()> {
        let ResolvedWrites { writes, replacements, keeps_mine, is_renumbered } = resolved;
        let ids = writes.list_ids();
        let is_failed = |entry: &OutboxEntry| entry.get_error().is_some() || entry.is_blocked();
        if let Some(id) = ids.iter().find(|&&id| !self.find_entry(id).is_some_and(is_failed)) {
            bail!(Conflict, "write {id} has another state now: list the conflicts again");
        }
        // A write that cannot be retried leaves the outbox as it is.
        if matches!(replacements[0], Replacement::Retry) {
            self.check_retry(ids[0])?;
        }
        self.move_entries_to_end(&ids);
        let mut discarded_rows = Vec::<InsertedRows>::new();
        for (write, replacement) in writes.0.iter().zip(replacements) {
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
                Replacement::Nothing => {
                    discarded_rows.extend(
                        self.load_script_skeleton(entry)?.as_ref().map(InsertedRows::from_script),
                    );
                    self.discard_with_retry(id)?;
                    continue;
                }
                _ => {
                    self.release_entry(id)?;
                    continue;
                }
            };
            if state == EntryState::Queued {
                self.void_moved_rowids(id, &script, is_renumbered)?;
            }
            self.replace_script(id, *script, (mode, state), keeps_mine)?;
        }
        Ok(())
    }

    /// Discards `id`. The next sync cancels the id under which another copy of the replica would send
    /// its own resolution.
    fn discard_with_retry(&mut self, id: TransactionId) -> Result<()> {
        let (entry, reference) = (self.get_entry(id)?, self.derive_retry_reference(id, false)?);
        let mut cancellation = OutboxEntry::new(reference, entry.digest, WriteMode::Script);
        cancellation.origin = entry.derive_retry_origin(reference.id);
        self.discard_entry(id)?;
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
        // A write from another volume keeps its stricter check.
        if previous.reference.created_lsn.is_none() || script.reuse_check == ReuseCheck::Always {
            script.reuse_check = ReuseCheck::Always;
        } else if mode == WriteMode::Checked
            && matches!(
                script.reuse_check,
                ReuseCheck::SinceBase | ReuseCheck::AfterOwnAssignments(_)
            )
        {
            script.reuse_check = ReuseCheck::RefuseListed;
        }
        entry.set_script(Arc::new(script));
        self.replace_entry(id, entry, false)
    }
}
