//! Queues failed entries again.
//!
//! Invariant: a retry keeps its id unless the server has recorded a refusal for it. Then the new id
//! is derived from the old one, so two copies of a replica that both retry apply the write once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use lazypage_core::{
    ErrorKind, Result, TransactionId, bail, error,
    script::{ReuseCheck, Script, Value, tokens::tokenize, write_set::VOLUME_KEY},
    wire::WriteRef,
};

use crate::{
    EntryState, OutboxEntry, ReplicaState, WriteMode, dependencies::find_native_rowid,
    derive_retry_id, ledger::Change,
};

impl OutboxEntry {
    /// Returns whether the server may record a cancellation of this entry under `retry_id`.
    pub(crate) fn may_have_cancellation(&self, retry_id: TransactionId) -> bool {
        retry_id == self.get_id() && (self.may_be_cancelled || self.is_sent && self.is_undecided())
    }

    /// Returns whether it was refused with the `SnapshotExpired` of an earlier write that had the
    /// same supplied id. This one needs no old snapshot.
    fn has_obsolete_refusal(&self) -> bool {
        self.reference.is_supplied
            && self.get_error().is_some_and(|error| error.kind == ErrorKind::SnapshotExpired)
            && !self.lacks_expectations()
    }
}

/// Iterates over the integer literals and parameters of the statements from `first_index` on.
fn iterate_integers(script: &Script, first_index: usize) -> impl Iterator<Item = i64> {
    script.statements.iter().skip(first_index).flat_map(|statement| {
        let named = statement.named_parameters.iter().chain(&script.parameters).map(|it| &it.1);
        let parameters = statement.parameters.iter().chain(named).filter_map(|value| match value {
            Value::Integer(integer) => Some(*integer),
            _ => None,
        });
        tokenize(&statement.sql).filter_map(|token| token.text.parse().ok()).chain(parameters)
    })
}

impl ReplicaState {
    /// Returns the reference under which the failed entry `id` is sent again. With `is_forced`,
    /// the application accepts that a write whose outcome is unknown is applied twice.
    pub(crate) fn derive_retry_reference(
        &self,
        id: TransactionId,
        is_forced: bool,
    ) -> Result<WriteRef> {
        let entry = self.get_entry(id)?;
        let mut reference = entry.reference;
        let is_too_old = entry.get_error().is_some_and(|it| it.kind == ErrorKind::OutcomeUnknown);
        if matches!(entry.state, EntryState::Refused { is_recorded: true, .. })
            || (is_too_old && is_forced)
        {
            reference.id = derive_retry_id(id);
        }
        if reference.created_lsn.is_none() || (is_too_old && is_forced) {
            // A copy of this replica may have retried it at another LSN.
            reference = WriteRef { created_lsn: self.get_lsn(), is_supplied: true, ..reference };
        }
        Ok(reference)
    }

    /// Removes the expectations of `script`, which belongs to `id`. A `strict` write keeps them
    /// if a later statement may name a rowid that it inserts, which would then mean another row.
    fn clear_expectations(&self, id: TransactionId, script: &mut Script) -> Result<()> {
        let changes = script.write_set.row_changes.iter();
        let inserts: Vec<_> = changes
            .filter_map(|it| Some((it.statement_index as usize, find_native_rowid(script, it)?)))
            .collect();
        let mut named_integers = BTreeSet::new();
        for dependent in
            self.collect_dependents(id, |_| true).into_iter().filter(|_| !inserts.is_empty())
        {
            let blocked = self.load_script_skeleton(dependent)?.unwrap_or_default();
            named_integers.extend(iterate_integers(&blocked, 0));
        }
        let first_index = inserts.first().map_or(0, |(index, _)| index + 1);
        named_integers.extend(iterate_integers(script, first_index));
        match inserts.iter().any(|(_, rowid)| named_integers.contains(rowid)) {
            true => script.based_on = None,
            false => script.clear_expectations(),
        }
        Ok(())
    }

    /// Returns the changes that must accompany the removal of the unapplied entry `id`. They keep a
    /// retry from applying a dependent that names a row which `id` inserts.
    pub(crate) fn void_rowids_of(&self, id: TransactionId) -> Result<Vec<Change>> {
        let dependents = self.collect_dependents(id, |entry| entry.get_commit().is_none());
        let Some(entry) = self.find_entry(id).filter(|_| !dependents.is_empty()) else {
            return Ok(Vec::new());
        };
        let script = self.load_script_skeleton(entry)?.unwrap_or_default();
        let changes = script.write_set.row_changes.iter();
        let native_rowids: BTreeSet<_> =
            changes.filter_map(|it| find_native_rowid(&script, it)).collect();
        let written_keys = script.write_set.written_keys.iter().copied();
        let mut keys: BTreeSet<_> = written_keys.chain(script.list_reserved_keys()).collect();
        keys.remove(&VOLUME_KEY);
        let mut changes = Vec::new();
        for dependent in dependents {
            let named = self.load_script_skeleton(dependent)?.unwrap_or_default();
            if named.list_named_keys().iter().any(|key| keys.contains(key))
                || iterate_integers(&named, 0).any(|integer| native_rowids.contains(&integer))
            {
                let voided = OutboxEntry { names_void_rowid: true, ..dependent.clone() };
                changes.push(Change::EntryStored(Box::new(voided)));
            }
        }
        Ok(changes)
    }

    fn build_retry(&self, id: TransactionId, is_forced: bool) -> Result<OutboxEntry> {
        let entry = self.get_entry(id)?;
        let mut retry = OutboxEntry {
            reference: self.derive_retry_reference(id, is_forced)?,
            state: EntryState::Queued,
            is_reported: false,
            new_script: self.load_script(entry)?,
            ..entry.clone()
        };
        retry.is_sent &= retry.get_id() == id;
        retry.is_opaque |= matches!(entry.state, EntryState::Unknown(_));
        retry.is_opaque &= retry.get_id() == id;
        if is_forced {
            let Some(script) = &mut retry.new_script else {
                bail!(InvalidArgument, "write {id} is raw pages and has no SQL");
            };
            self.clear_expectations(id, Arc::make_mut(script))?;
            (retry.mode, retry.pages, retry.is_recorded) = (WriteMode::Script, None, false);
            (retry.requires_earlier_writes, retry.names_void_rowid) = (false, false);
            retry.requires.retain(|&id| self.find_entry(id).is_some_and(OutboxEntry::is_live));
            return Ok(retry);
        }
        if let Some(script) = &mut retry.new_script
            && entry.reference.created_lsn.is_none()
        {
            // It was recorded on another volume, whose rowids mean nothing in this one.
            Arc::make_mut(script).reuse_check = ReuseCheck::Always;
        }
        if entry.names_void_rowid {
            let error = error!(
                Conflict,
                "this write names a row that was never inserted: force it or discard it"
            );
            retry.state = EntryState::Cancelling(error);
        } else if entry.mode == WriteMode::Strict && entry.is_recorded {
            (retry.mode, retry.pages) = (WriteMode::Checked, None);
        } else if entry.lacks_expectations() && !entry.has_own_guards {
            // Recording now would take the expectations from a snapshot that nobody has seen.
            bail!(InvalidArgument, "write {id} has no expectations: force it or discard it");
        }
        retry.requires = self.list_kept_requirements(entry);
        Ok(retry)
    }

    /// Returns the requirements of `entry` that the application has not discarded.
    pub(crate) fn list_kept_requirements(&self, entry: &OutboxEntry) -> Vec<TransactionId> {
        let requirements = entry.requires.iter().filter_map(|&id| self.find_entry(id));
        let kept = requirements.filter(|required| required.state != EntryState::Discarding);
        kept.map(OutboxEntry::get_id).collect()
    }

    /// Durably removes the failed entry `id`, and queues `replacement` last. The entries that
    /// required `id` then require `replacement`.
    pub(crate) fn replace_entry(
        &mut self,
        id: TransactionId,
        mut replacement: OutboxEntry,
    ) -> Result<()> {
        let (previous, new_id) = (self.get_entry(id)?, replacement.get_id());
        if previous.is_live() {
            bail!(InvalidArgument, "write {id} has not been refused");
        }
        replacement.may_be_cancelled = previous.may_have_cancellation(new_id);
        // An earlier retry of a write with the same supplied id may still be in the outbox.
        replacement.is_sent |= self.find_entry(new_id).is_some_and(|entry| entry.is_sent);
        let mut changes = vec![Change::EntryRemoved(id)];
        for mut dependent in self.ledger.entries.iterate_dependents(id).cloned() {
            dependent.requires.retain(|required| ![id, new_id].contains(required));
            dependent.requires.push(new_id);
            changes.push(Change::EntryStored(Box::new(dependent)));
        }
        self.append_entry(replacement, changes)
    }

    /// Returns the entries that require `id` through entries for which `is_included`, in order.
    /// The result never has `id` itself, even if the requirements form a cycle.
    fn collect_dependents(
        &self,
        id: TransactionId,
        is_included: fn(&OutboxEntry) -> bool,
    ) -> Vec<&OutboxEntry> {
        let (mut dependents, mut causes) = (BTreeMap::new(), vec![id]);
        while let Some(cause) = causes.pop() {
            for entry in self.ledger.entries.iterate_dependents(cause) {
                if entry.get_id() != id
                    && is_included(entry)
                    && dependents.insert(entry.sequence, entry).is_none()
                {
                    causes.push(entry.get_id());
                }
            }
        }
        dependents.into_values().collect()
    }

    /// Returns the entries that are blocked by `id`, transitively, in order.
    pub fn list_blocked_ids(&self, id: TransactionId) -> Vec<TransactionId> {
        self.collect_dependents(id, OutboxEntry::is_blocked)
            .into_iter()
            .map(OutboxEntry::get_id)
            .collect()
    }

    /// Queues one failed or blocked entry again, last, and returns its id.
    pub(crate) fn requeue_entry(
        &mut self,
        id: TransactionId,
        is_forced: bool,
    ) -> Result<TransactionId> {
        let retry = self.build_retry(id, is_forced)?;
        let retry_id = retry.get_id();
        self.replace_entry(id, retry)?;
        Ok(retry_id)
    }

    /// Queues a failed entry again, last, and returns its id.
    ///
    /// The entries that it blocked follow it, unless `is_forced`: a forced write may do something
    /// else than what they were built on.
    pub fn retry_entry(&mut self, id: TransactionId, is_forced: bool) -> Result<TransactionId> {
        if self.get_entry(id)?.get_error().is_none() {
            bail!(InvalidArgument, "write {id} has not been refused");
        }
        let blocked_ids = if is_forced { Vec::new() } else { self.list_blocked_ids(id) };
        let retry_id = self.requeue_entry(id, is_forced)?;
        blocked_ids.into_iter().try_for_each(|id| self.release_blocked_entry(id))?;
        Ok(retry_id)
    }

    /// Queues the blocked entry `id` again, unless it can only be forced or is still blocked.
    pub(crate) fn release_blocked_entry(&mut self, id: TransactionId) -> Result<()> {
        let is_obstacle = |required: &OutboxEntry| {
            !required.is_live() && required.state != EntryState::Discarding
        };
        let mut requirements = self.get_entry(id)?.requires.iter();
        if requirements.any(|&required| self.find_entry(required).is_some_and(is_obstacle)) {
            return Ok(());
        }
        match self.requeue_entry(id, false) {
            Err(error) if error.kind != ErrorKind::InvalidArgument => Err(error),
            _ => Ok(()),
        }
    }

    /// If `id` has the refusal of an earlier write with the same supplied id, queues it again and
    /// returns its new id. The entries that it blocked stay blocked, since that has been reported.
    pub fn retry_if_refusal_is_obsolete(&mut self, id: TransactionId) -> Option<TransactionId> {
        self.find_entry(id).filter(|entry| entry.has_obsolete_refusal())?;
        self.requeue_entry(id, false).ok()
    }
}
