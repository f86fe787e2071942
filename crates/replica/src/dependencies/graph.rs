//! The graph of requirements between entries.
//!
//! Invariant: an entry requires only entries with a lower sequence, so the graph has no cycle. An
//! edge names a sequence and not an id, because a later write may have the id of a removed one. A
//! retry first moves its entry to the end of the outbox, together with all its dependents.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
};

use lazypage_core::{
    Error, ErrorKind, ErrorReason, TransactionId, error,
    script::{Script, tokens::tokenize},
};
use serde::{Deserialize, Serialize};

use super::Footprint;
use crate::{EntryState, OutboxEntry, ReplicaState, entry::is_rowid_collision, ledger::Change};

/// The sequences of the entries that one entry requires, ascending. Some may have left the outbox.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Requirements(Vec<u64>);

impl Requirements {
    /// Adds `sequences` to the requirements of the entry with `own_sequence`.
    pub fn add_sequences(&mut self, own_sequence: u64, sequences: impl IntoIterator<Item = u64>) {
        self.0.extend(sequences);
        self.0.sort_unstable();
        self.0.dedup();
        assert!(
            self.0.last().is_none_or(|last| *last < own_sequence),
            "entry {own_sequence} requires the later entry {:?}",
            self.0.last()
        );
    }

    pub fn iterate_sequences(&self) -> impl Iterator<Item = u64> {
        self.0.iter().copied()
    }

    /// Returns the requirements after a move. `new_sequences` has those of the moved entries.
    pub fn renumber_sequences(
        &self,
        own_sequence: u64,
        new_sequences: &BTreeMap<u64, u64>,
    ) -> Self {
        let mut renumbered = Self::default();
        let sequences =
            self.0.iter().map(|sequence| *new_sequences.get(sequence).unwrap_or(sequence));
        renumbered.add_sequences(own_sequence, sequences);
        renumbered
    }
}

impl OutboxEntry {
    /// Returns whether it was queued until one of its requirements failed.
    pub(crate) fn is_blocked_by_requirement(&self) -> bool {
        matches!(
            &self.state,
            EntryState::Refused { error, .. } | EntryState::Cancelling(error)
                if error.reason == Some(ErrorReason::FailedRequirement)
        )
    }

    pub(super) fn add_requirements(&mut self, sequences: impl IntoIterator<Item = u64>) {
        self.requirements.add_sequences(self.sequence, sequences);
    }
}

impl ReplicaState {
    /// Returns the entries without which `entry` must not be applied, in order.
    pub fn iterate_requirements<'a>(
        &'a self,
        entry: &'a OutboxEntry,
    ) -> impl Iterator<Item = &'a OutboxEntry> {
        let sequences = entry.requirements.iterate_sequences();
        sequences.filter_map(|sequence| self.ledger.entries.find_by_sequence(sequence))
    }

    /// Derives the footprint of `entry`, and makes it require the queued entries whose changes
    /// `script` uses. It may also require `seen_ids`, which have failed since it was recorded on them.
    pub(crate) fn derive_requirements(
        &self,
        entry: &mut OutboxEntry,
        script: Option<&Script>,
        seen_ids: &[TransactionId],
    ) {
        let footprint = script.map(|script| Footprint::from_script(script, entry.is_recorded));
        let used_keys;
        (entry.footprint, used_keys) = footprint.unwrap_or_default();
        entry.footprint.is_unbounded |= entry.pages.is_some() && !entry.is_recorded;
        // Pages are never built on a script, so they overtake it.
        let is_overtaking = entry.is_recorded
            && self
                .iterate_undecided_entries()
                .next()
                .is_some_and(OutboxEntry::is_background_script);
        entry.footprint.requires_all |=
            entry.requires_earlier_writes || (entry.pages.is_some() && !is_overtaking);
        let (entries, index) = (&self.ledger.entries, self.ledger.entries.get_index());
        if let Some(script) = script {
            entry.footprint.add_unkeyed_writes(script, &entry.token_keys);
            let mut tokens = script.statements.iter().flat_map(|it| tokenize(&it.sql));
            entry.footprint.has_unlisted_query = entry.accesses.get_inputs().is_none()
                && !script.has_only_definitions()
                && tokens.any(|token| token.is_keyword("SELECT"));
        }
        entry.footprint.has_final_requirements = entry.footprint.requires_all
            || (entry.has_keys() && index.keyless.range(..entry.sequence).next().is_none());
        // A search meets the same entry for each key that it shares.
        let needed_entries = RefCell::new(BTreeMap::new());
        let is_needed = |earlier: &OutboxEntry| {
            let Some(script) = script.filter(|_| !entry.footprint.requires_all) else {
                return true;
            };
            // A guard covers this pair, and a run decides it exactly after a refusal.
            if !entry.has_keys()
                && self.is_concurrent_script(entry, earlier)
                && entry.accesses.may_use_writes_of(&earlier.accesses)
            {
                return false;
            }
            earlier.footprint.is_unbounded
                || *(needed_entries.borrow_mut().entry(earlier.sequence))
                    .or_insert_with(|| self.needs_key_of(script, &used_keys, earlier))
        };
        let is_visible = |sequence| {
            let earlier = entries.get_entry(sequence);
            (earlier.is_queued() || seen_ids.contains(&earlier.get_id()))
                && !entry.has_converted_requirement(earlier)
                && is_needed(earlier)
        };
        let footprint = (&entry.footprint, &used_keys[..]);
        let required =
            entries.get_dependencies().find_requirements(entry.sequence, footprint, is_visible);
        entry.add_requirements(required);
    }

    /// Gives `replacement` the sequence of `previous`, and its requirements for which `is_kept`.
    pub(crate) fn inherit_requirements(
        &self,
        replacement: &mut OutboxEntry,
        previous: &OutboxEntry,
        is_kept: fn(&OutboxEntry) -> bool,
    ) {
        (replacement.sequence, replacement.requirements) = (previous.sequence, Default::default());
        let kept = self.iterate_requirements(previous).filter(|required| is_kept(required));
        replacement.add_requirements(kept.map(|required| required.sequence));
    }

    /// Makes the later undecided entries for which `is_included` require `id`.
    pub(crate) fn require_in_later_entries(
        &mut self,
        id: TransactionId,
        is_included: impl Fn(&OutboxEntry) -> bool,
    ) {
        let Some(sequence) = self.find_entry(id).map(|entry| entry.sequence) else { return };
        let later =
            self.iterate_undecided_entries().filter(|it| it.sequence > sequence && is_included(it));
        for mut entry in later.cloned().collect::<Vec<_>>() {
            entry.add_requirements([sequence]);
            self.ledger.append_change(Change::EntryStored(Box::new(entry)));
        }
    }

    /// Cancels the queued `entry`, which is about to be stored, if a requirement is not live.
    pub(crate) fn block_if_requirement_failed(&self, entry: &mut OutboxEntry) {
        if let Some(error) = self.find_blocking_error(entry) {
            entry.state = EntryState::Cancelling(error);
        }
    }

    /// Returns the error of `entry`, if it is queued and a requirement is not live.
    pub(crate) fn find_blocking_error(&self, entry: &OutboxEntry) -> Option<Error> {
        let cause = self.iterate_requirements(entry).find(|required| !required.is_live())?;
        entry.is_queued().then(|| describe_blocking(cause.get_id()))
    }

    /// Cancels the queued entries that require `id`, transitively.
    pub(crate) fn cancel_dependents(&mut self, id: TransactionId) {
        let mut causes = Vec::from_iter(self.find_entry(id).map(|entry| (id, entry.sequence)));
        while let Some((cause_id, sequence)) = causes.pop() {
            let dependents = self.ledger.entries.iterate_dependents(sequence);
            let queued =
                dependents.filter(|it| it.is_queued()).map(|it| (it.get_id(), it.sequence));
            for (id, sequence) in queued.collect::<Vec<_>>() {
                let state = EntryState::Cancelling(describe_blocking(cause_id));
                self.ledger.append_change(Change::EntryDecided(id, state));
                causes.push((id, sequence));
            }
        }
    }

    /// Refuses the unsent dependents of `id` without asking the servers, if those have recorded a conflict
    /// for `id`. Otherwise each conflict would cost the servers one record for each write of a backlog.
    ///
    /// Every copy of the replica that has such a write also has its requirements, and gets the same conflict.
    /// So only the application's retry can apply it, and that keeps its id.
    pub(crate) fn block_unsent_dependents(&mut self, id: TransactionId) {
        let is_conflict = |entry: &OutboxEntry| {
            matches!(
                &entry.state,
                EntryState::Refused { error, is_recorded: true }
                    if error.kind == ErrorKind::Conflict && !is_rowid_collision(error)
            )
        };
        if !self.find_entry(id).is_some_and(is_conflict) {
            return;
        }
        let is_blocked_in_every_copy = |entry: &OutboxEntry| {
            entry.is_blocked_by_requirement()
                && entry.footprint.has_final_requirements
                && !entry.reference.is_supplied
                && !entry.is_opaque
                && !entry.may_be_cancelled
                && entry.origin.unconfirmed_id.is_none()
        };
        let dependents = self.collect_dependents(&[id], is_blocked_in_every_copy).into_iter();
        // The original of a restored replica may have sent any entry that was stored at its opening.
        let unsent =
            dependents.filter(|entry| !entry.is_sent && entry.sequence >= self.first_new_sequence);
        let refusals = unsent.filter_map(|entry| match &entry.state {
            EntryState::Cancelling(error) => Some((entry.get_id(), error.clone())),
            _ => None,
        });
        for (id, error) in Vec::from_iter(refusals) {
            let error = error.with_transaction_id(id);
            self.fail_entry(id, EntryState::Refused { error, is_recorded: false });
        }
    }

    /// Returns the entries that require one of `ids` through entries for which `is_included`, in
    /// order.
    pub(crate) fn collect_dependents(
        &self,
        ids: &[TransactionId],
        is_included: fn(&OutboxEntry) -> bool,
    ) -> Vec<&OutboxEntry> {
        let mut causes: Vec<_> = ids.iter().filter_map(|&id| self.find_entry(id)).collect();
        let mut dependents = BTreeMap::new();
        while let Some(cause) = causes.pop() {
            for entry in self.ledger.entries.iterate_dependents(cause.sequence) {
                if is_included(entry) && dependents.insert(entry.sequence, entry).is_none() {
                    causes.push(entry);
                }
            }
        }
        dependents.into_values().collect()
    }

    /// Returns the entries that `entry` requires and that are not live, transitively.
    pub(crate) fn collect_failed_requirements<'a>(
        &'a self,
        entry: &'a OutboxEntry,
    ) -> Vec<&'a OutboxEntry> {
        let (mut requirements, mut unvisited) = (BTreeMap::new(), vec![entry]);
        while let Some(dependent) = unvisited.pop() {
            for required in self.iterate_requirements(dependent).filter(|it| !it.is_live()) {
                if requirements.insert(required.sequence, required).is_none() {
                    unvisited.push(required);
                }
            }
        }
        requirements.into_values().collect()
    }

    /// Moves the failed entries `ids` and their dependents to the end of the outbox, in order.
    pub(crate) fn move_entries_to_end(&mut self, ids: &[TransactionId]) {
        let dependents = self.collect_dependents(ids, |entry| !entry.is_live());
        let moved = ids.iter().filter_map(|&id| self.find_entry(id)).chain(dependents);
        let sequences: BTreeSet<u64> = moved.map(|entry| entry.sequence).collect();
        self.ledger.append_change(Change::EntriesMoved(sequences));
    }
}

pub(super) fn describe_blocking(cause: TransactionId) -> Error {
    let error = error!(Blocked, "this write depends on write {cause}, which did not succeed");
    Error { reason: Some(ErrorReason::FailedRequirement), ..error }
}
