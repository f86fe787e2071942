//! Queues failed entries again.
//!
//! Invariants:
//! - A retry keeps its id unless the server has recorded a refusal for it. Then the new id is derived
//!   from the old one, so two copies of a replica that both retry apply the write once.
//! - A retry keeps its digest only if it keeps its SQL. A copy that has resolved a
//!   conflict in another way is therefore told neither that its own resolution has committed, nor that
//!   the write has not.

mod void_rowids;

use std::sync::Arc;

use lazypage_core::{
    Error, ErrorKind, Result, TransactionId, bail, error,
    script::{ReuseCheck, Script, ScriptAccesses, Statement, tokens::tokenize},
    wire::WriteRef,
};
pub use void_rowids::find_value_integers;
use void_rowids::keep_only_insert_expectations;
pub(crate) use void_rowids::{
    InsertedRows, VoidRowid, collect_integers, collect_stated_integers, may_read_table,
};

use crate::{
    EntryState, OutboxEntry, ReplicaState, WriteMode,
    assignments::{Assignments, is_plain_copy},
    derive_retry_id,
    ledger::Change,
};

impl OutboxEntry {
    /// Returns whether it was refused with the `SnapshotExpired` of an earlier write that had the
    /// same supplied id. This one needs no old snapshot.
    fn has_obsolete_refusal(&self) -> bool {
        self.reference.is_supplied
            && self.get_error().is_some_and(|error| error.kind == ErrorKind::SnapshotExpired)
            && !self.lacks_expectations()
    }
}

/// Returns whether the recorded `statement` has stored or bound values that a query has read.
fn is_copy(statement: &Statement) -> bool {
    let is_used = |tables: &[_]| !tables.is_empty() || !statement.bind.is_empty();
    statement.expect.as_ref().is_some_and(|expectation| is_used(&expectation.tables))
        && tokenize(&statement.sql)
            .skip(1)
            .any(|it| it.is_keyword("SELECT") || it.is_keyword("FROM"))
        && !tokenize(&statement.sql).next().is_some_and(|token| token.is_keyword("DELETE"))
}

impl ReplicaState {
    /// Returns whether the failed `entry`, which has `script`, is a `script` write whose recording may
    /// have the only copy of rows that a newer write has changed.
    pub(crate) fn has_outdated_copy(&self, entry: &OutboxEntry, script: &Script) -> bool {
        entry.mode == WriteMode::Script
            && entry.is_recorded
            && is_plain_copy(script, &entry.accesses)
            && self.has_changed_source(entry)
    }

    /// Returns the reference under which the failed entry `id` is sent again. With `is_forced`,
    /// the application accepts that a write whose outcome is unknown is applied twice. An id that
    /// is known to be applied is always kept.
    pub(crate) fn derive_retry_reference(
        &self,
        id: TransactionId,
        is_forced: bool,
    ) -> Result<WriteRef> {
        let entry = self.get_entry(id)?;
        let mut reference = entry.reference;
        let is_too_old = entry.is_outcome_expired();
        if matches!(entry.state, EntryState::Refused { is_recorded: true, .. })
            || (is_too_old && is_forced)
        {
            reference.id = derive_retry_id(id);
        }
        if reference.created_lsn.is_none() || (is_too_old && is_forced) {
            // A copy of this replica may have retried it at any LSN since the first sync.
            let first_lsn = self.ledger.first_lsn.or(self.get_lsn());
            let created_lsn = match (is_too_old, is_forced) {
                (true, true) => self.get_lsn(),
                // The servers have dated it to LSN 0.
                (true, false) => Some(0),
                (false, true) if matches!(entry.state, EntryState::Unknown(_)) => first_lsn,
                (false, _) => first_lsn.into_iter().chain(entry.origin.previous_created_lsn).min(),
            };
            reference = WriteRef { created_lsn, is_supplied: true, ..reference };
        }
        Ok(reference)
    }

    fn build_retry(&self, id: TransactionId, is_forced: bool) -> Result<OutboxEntry> {
        let entry = self.get_entry(id)?;
        let mut retry = OutboxEntry {
            reference: self.derive_retry_reference(id, is_forced)?,
            state: EntryState::Queued,
            is_reported: false,
            has_failed_locally: false,
            new_script: self.load_script(entry)?,
            ..entry.clone()
        };
        retry.is_opaque |= matches!(entry.state, EntryState::Unknown(_));
        retry.is_opaque &= retry.get_id() == id;
        // It has no expectations with which the servers could notice the difference.
        if !(is_forced && entry.is_guarded_force)
            && entry.void_rowid.is_none()
            && retry.new_script.as_ref().is_some_and(|it| self.has_outdated_copy(entry, it))
        {
            retry.is_guarded_force |= is_forced;
            retry.state = EntryState::Cancelling(error!(
                Conflict,
                "a later write of this device may have changed the rows that this write copies: keep \
                 mine to store the copied values, or force it until it runs on the current rows"
            ));
            return Ok(retry);
        }
        if is_forced {
            let Some(script) = retry.new_script.as_mut().map(Arc::make_mut) else {
                bail!(InvalidArgument, "write {id} is raw pages and has no SQL");
            };
            // A `strict` write with expectations counts as unrecorded only for this reason.
            let has_expectations = script.statements.iter().any(|it| it.expect.is_some());
            if entry.mode == WriteMode::Strict
                && !entry.is_recorded
                && !entry.is_converted
                && has_expectations
            {
                bail!(
                    InvalidArgument,
                    "write {id} uses a function or collation of the application, so the servers cannot run it: discard it, and write again"
                );
            }
            if self.names_reassignable_rowid(entry)? {
                let cause = VoidRowid::Reassignable.describe_refusal().message;
                return Err(Error::new(ErrorKind::InvalidArgument, cause).with_transaction_id(id));
            }
            if entry.mode != WriteMode::Script {
                // A statement that is not known to have matched a row need not match one now.
                for statement in script.statements.iter_mut().filter(|it| it.bind.is_empty()) {
                    statement.optional |=
                        statement.expect.as_ref().is_none_or(|it| it.tables.is_empty());
                }
            }
            // Without its expectation, such a copy would store nothing of rows that only it still has.
            retry.is_guarded_force = entry.mode != WriteMode::Script
                && entry.is_recorded
                && !entry.is_guarded_force
                && script.statements.iter().any(is_copy)
                && self.has_changed_source(entry);
            let is_kept = |statement: &Statement| retry.is_guarded_force && is_copy(statement);
            if self.is_native_rowid_named(id, script)? {
                keep_only_insert_expectations(script, is_kept);
            } else if retry.is_guarded_force {
                script
                    .statements
                    .iter_mut()
                    .filter(|it| !is_kept(it))
                    .for_each(|it| it.expect = None);
                script.based_on = None;
            } else {
                script.clear_expectations();
            }
            retry.mode =
                if retry.is_guarded_force { WriteMode::Checked } else { WriteMode::Script };
            (retry.pages, retry.is_recorded) = (None, retry.is_guarded_force);
            (retry.requires_earlier_writes, retry.void_rowid) = (false, None);
            retry.is_rewritten = false;
            return Ok(retry);
        }
        if let Some(script) = &mut retry.new_script
            && entry.reference.created_lsn.is_none()
        {
            // It was recorded on another volume, whose rowids mean nothing in this one.
            Arc::make_mut(script).reuse_check = ReuseCheck::Always;
        }
        if let Some(void_rowid) = entry.void_rowid {
            retry.state = EntryState::Cancelling(void_rowid.describe_refusal());
        } else if entry.mode == WriteMode::Strict && entry.is_recorded {
            (retry.mode, retry.pages) = (WriteMode::Checked, None);
        } else if entry.lacks_expectations() {
            // Recording now would take the expectations from a snapshot that nobody has seen.
            let remedy = if entry.is_rewritten { "resolve, force" } else { "force it" };
            bail!(InvalidArgument, "write {id} has no expectations: {remedy} or discard it");
        }
        Ok(retry)
    }

    /// Durably stores `replacement` with the sequence of the failed entry `id`, which
    /// [`Self::move_entries_to_end`] has moved. With `is_forced`, it requires no failed entry.
    pub(crate) fn replace_entry(
        &mut self,
        id: TransactionId,
        mut replacement: OutboxEntry,
        is_forced: bool,
    ) -> Result<()> {
        self.check_unclaimed(id)?;
        let (previous, new_id) = (self.get_entry(id)?, replacement.get_id());
        assert!(
            self.iterate_live_entries_after(previous.sequence - 1).next().is_none(),
            "write {id} is live, or precedes a live entry"
        );
        let is_kept: fn(&OutboxEntry) -> bool = match is_forced {
            true => OutboxEntry::is_live,
            false => |required| required.state != EntryState::Discarding,
        };
        self.inherit_requirements(&mut replacement, previous, is_kept);
        replacement.first_sequence = previous.get_first_sequence();
        replacement.origin = previous.derive_retry_origin(new_id);
        replacement.is_opaque |= replacement.origin.is_retried_elsewhere;
        // The force of an unknown write accepts that it is applied twice, so its age does not count.
        let accepts_duplicate = is_forced && matches!(previous.state, EntryState::Unknown(_));
        replacement.origin.queued_at_ms = (previous.origin.queued_at_ms)
            .or_else(|| self.find_queue_time_ms(previous))
            .filter(|_| !accepts_duplicate);
        if replacement.accesses == ScriptAccesses::Unknown {
            replacement.accesses = previous.accesses.clone();
        }
        // An earlier retry of a write with the same supplied id may still be in the outbox.
        let namesake = self.find_entry(new_id);
        if namesake.is_some_and(OutboxEntry::is_queued) {
            bail!(InvalidArgument, "the retry {new_id} of write {id} is already queued");
        }
        let mut changes = if new_id == id { Vec::new() } else { self.void_rowids_of(new_id, &[])? };
        changes.push(Change::EntryRemoved(id));
        replacement.is_retry = true;
        replacement.is_sent = namesake.is_some_and(|entry| entry.is_sent);
        replacement.may_be_cancelled =
            namesake.is_some_and(|it| it.may_be_cancelled || it.is_sent && it.is_undecided());
        replacement.has_obsolete_request =
            namesake.is_some_and(|it| it.has_obsolete_request || it.digest != replacement.digest);
        self.store_new_entry(replacement, changes)
    }

    /// Returns the entries that are blocked by `id`, transitively, in order.
    fn list_blocked_ids(&self, id: TransactionId) -> Vec<TransactionId> {
        let blocked = self.collect_dependents(&[id], OutboxEntry::is_blocked);
        blocked.into_iter().map(OutboxEntry::get_id).collect()
    }

    /// Queues the failed entry `id` again, last, and returns its id. With a `recording` of its SQL, it
    /// becomes a `checked` write.
    fn requeue_entry(
        &mut self,
        id: TransactionId,
        is_forced: bool,
        recording: Option<Script>,
    ) -> Result<TransactionId> {
        let mut retry = self.build_retry(id, is_forced)?;
        if let Some(mut script) = recording.filter(|_| retry.is_queued()) {
            (retry.mode, retry.is_recorded) = (WriteMode::Checked, true);
            let previous = self.get_entry(id)?;
            script.reuse_check = previous.select_reuse_check(script.reuse_check, retry.mode);
            retry.set_script(Arc::new(script));
        }
        let retry_id = retry.get_id();
        self.move_entries_to_end(&[id]);
        self.replace_entry(id, retry, is_forced)?;
        Ok(retry_id)
    }

    /// Queues a failed entry again, last, and returns its id.
    ///
    /// The entries that it blocked follow it, unless `is_forced`: a forced write may do something
    /// else than what they were built on.
    pub fn retry_entry(&mut self, id: TransactionId, is_forced: bool) -> Result<TransactionId> {
        if !is_forced && self.get_entry(id)?.get_error().is_some() {
            self.check_not_superseded(id, &self.collect_assignments()?)?;
        }
        self.retry_verified_entry(id, is_forced, None)
    }

    /// Like [`Self::retry_entry`], for an entry that is known not to replace a newer value. If
    /// that is known only for one run of it, `recording` has the expectations of that run.
    pub fn retry_verified_entry(
        &mut self,
        id: TransactionId,
        is_forced: bool,
        recording: Option<Script>,
    ) -> Result<TransactionId> {
        if self.get_entry(id)?.get_error().is_none() {
            bail!(InvalidArgument, "write {id} has not been refused");
        }
        let blocked_ids = if is_forced { Vec::new() } else { self.list_blocked_ids(id) };
        let assignments =
            if blocked_ids.is_empty() { Arc::default() } else { self.collect_assignments()? };
        self.commit_atomically(|state| {
            if is_forced {
                state.withdraw_resolved_dependents(id)?;
            }
            let retry_id = state.requeue_entry(id, is_forced, recording)?;
            blocked_ids
                .into_iter()
                .try_for_each(|id| state.release_entry(id, Some(&assignments)))?;
            Ok(retry_id)
        })
    }

    /// Fails if the failed entry `id` can only be forced or discarded.
    pub(crate) fn check_retry(&self, id: TransactionId) -> Result<()> {
        let EntryState::Cancelling(cause) = self.build_retry(id, false)?.state else {
            return Ok(());
        };
        Err(Error::new(ErrorKind::InvalidArgument, cause.message).with_transaction_id(id))
    }

    /// Queues the moved entry `id` again with its expectations, unless it can only be forced or is
    /// still blocked. It also stays if it can replace one of `assignments`. `None` means that a
    /// resolution has run it, and has ruled that out.
    pub(crate) fn release_entry(
        &mut self,
        id: TransactionId,
        assignments: Option<&Arc<Assignments>>,
    ) -> Result<()> {
        let is_obstacle = |required: &OutboxEntry| {
            !required.is_live() && required.state != EntryState::Discarding
        };
        let is_releasable = |entry: &OutboxEntry| {
            !entry.is_live() && !self.iterate_requirements(entry).any(is_obstacle)
        };
        if !self.find_entry(id).is_some_and(is_releasable) {
            return Ok(());
        }
        let retry = self.build_retry(id, false).and_then(|retry| match assignments {
            Some(assignments) => self.check_not_superseded(id, assignments).map(|()| retry),
            None => Ok(OutboxEntry { resolved_sequence: retry.sequence, ..retry }),
        });
        match retry.and_then(|retry| self.replace_entry(id, retry, false)) {
            Err(error) if error.kind != ErrorKind::InvalidArgument => Err(error),
            _ => Ok(()),
        }
    }

    /// If `id` has the refusal of an earlier write with the same supplied id, queues it again and
    /// returns its new id. The entries that it blocked stay blocked, since that has been reported.
    pub fn retry_if_refusal_is_obsolete(&mut self, id: TransactionId) -> Option<TransactionId> {
        self.find_entry(id).filter(|entry| entry.has_obsolete_refusal())?;
        self.requeue_entry(id, false, None).ok()
    }
}
