//! Dependencies that the keys of two writes do not show.
//!
//! The compiled accesses decide in three cases:
//! - One of the writes has not run on the device, or its run has failed, so it has no keys.
//! - The later one is a `script` write that searches what the earlier one writes. It has no expectations
//!   that would notice the difference.
//! - The later one changes what the earlier one copies. A force or a release runs the earlier one again.
//!
//! Such pairs can be quadratic in number, so they become requirements only when the earlier write fails.
//!
//! Invariant: a guard keeps the server from deciding the later write of such a pair after a refusal of
//! the earlier one. The device runs the writes without keys before it applies that refusal, if it can.

use std::collections::BTreeSet;

use lazypage_core::{
    TransactionId,
    script::{ScriptAccesses, write_set::VOLUME_KEY},
};

use super::Footprint;
use crate::{OutboxEntry, ReplicaState, WriteMode, ledger::Change};

impl OutboxEntry {
    fn may_copy_rows(&self) -> bool {
        let inputs = self.accesses.get_inputs();
        inputs.map_or(self.footprint.has_unlisted_query, |(_, copied)| !copied.is_empty())
    }

    fn is_searching_script(&self) -> bool {
        self.mode == WriteMode::Script && self.accesses.may_search()
    }

    /// Returns whether it is queued, and can be in a pair of this module although all requirements are final.
    pub(crate) fn has_unkeyed_dependencies(&self) -> bool {
        self.is_queued() && (!self.has_keys() || self.may_copy_rows() || self.is_searching_script())
    }
}

/// The accesses of some writes that fail together.
pub(crate) struct PossibleWrites {
    of_all_entries: ScriptAccesses,
    of_keyless_entries: ScriptAccesses,
    /// Of those that the application can have built on.
    of_accepted_entries: ScriptAccesses,
    /// Of those among them that copy rows, without and with `script` mode.
    of_copying_entries: [ScriptAccesses; 2],
    ignores_copies: bool,
}

/// The result of a search, by sequence.
#[derive(Default)]
struct Dependents {
    /// Those that no requirement connects to the failed write yet.
    unconnected: BTreeSet<u64>,
    /// All of them, and the failed write itself.
    all: BTreeSet<u64>,
}

impl PossibleWrites {
    /// `is_claimed` says whether a call waits for the outcome of `entry`.
    pub fn from_entry(entry: &OutboxEntry, is_claimed: bool) -> Self {
        let mut writes = Self {
            of_all_entries: ScriptAccesses::EMPTY,
            of_keyless_entries: ScriptAccesses::EMPTY,
            of_accepted_entries: ScriptAccesses::EMPTY,
            of_copying_entries: [ScriptAccesses::EMPTY; 2],
            ignores_copies: false,
        };
        writes.add_entry(entry, is_claimed);
        writes
    }

    /// Returns whether `entry` may have stored a key that is not known.
    fn add_entry(&mut self, entry: &OutboxEntry, is_claimed: bool) -> bool {
        let is_script = entry.mode == WriteMode::Script;
        // No call has returned a claimed write as accepted, and no read shows one whose run fails.
        let is_accepted = !(is_claimed && is_script);
        if is_claimed && entry.has_failed_locally && !entry.has_keys() {
            return false;
        }
        self.of_all_entries.add_accesses(&entry.accesses);
        if !entry.has_keys() {
            self.of_keyless_entries.add_accesses(&entry.accesses);
        }
        if is_accepted {
            self.of_accepted_entries.add_accesses(&entry.accesses);
            if entry.may_copy_rows() {
                self.of_copying_entries[usize::from(is_script)].add_accesses(&entry.accesses);
            }
        }
        !entry.has_keys() && entry.accesses.may_store_key()
    }

    /// Returns whether `later` depends on them through a search or a copy, whatever their keys are.
    pub fn is_order_relevant(&self, later: &OutboxEntry) -> bool {
        // Release 0.1.0 has stored no accesses, so every such write would depend on every earlier one.
        if later.is_converted && later.accesses.get_inputs().is_none() {
            return false;
        }
        let [of_others, of_scripts] = &self.of_copying_entries;
        (later.mode == WriteMode::Script
            && later.accesses.may_search_writes_of(&self.of_accepted_entries))
            || (!self.ignores_copies
                && (later.accesses.may_change_inputs_of(of_others, false)
                    // A released script would also reach the new rows, without a comparison.
                    || later.accesses.may_change_inputs_of(of_scripts, true)))
    }

    /// Returns whether `later` may depend on them in a way that the keys do not show.
    pub fn may_affect(&self, later: &OutboxEntry) -> bool {
        let writes = if later.has_keys() { &self.of_keyless_entries } else { &self.of_all_entries };
        later.accesses.may_use_writes_of(writes) || self.is_order_relevant(later)
    }

    /// Like [`Self::may_affect`], and also if `later` may store a key that one of them has created.
    pub fn may_be_required_by(&self, later: &OutboxEntry) -> bool {
        self.may_affect(later) || self.of_keyless_entries.may_store_key()
    }
}

/// Why the dependents of a write are searched.
#[derive(Clone, Copy, PartialEq)]
enum SearchPurpose {
    /// Runs on the device can still give writes their keys.
    Deferral,
    Failure,
    /// A `checked` write that has not been shown is recorded without the discarded write instead.
    Discard,
}

impl ReplicaState {
    /// Derives the provisional requirements again, if a write has received its keys since. Returns the
    /// sequences of the entries whose scripts cannot be read, which may depend on any earlier write.
    pub(crate) fn refresh_requirements(&mut self) -> BTreeSet<u64> {
        let mut unreadable = BTreeSet::new();
        if !self.has_new_keys {
            return unreadable;
        }
        let entries = &self.ledger.entries;
        let provisional = entries.select_entries(entries.get_index().provisional.iter());
        for mut entry in provisional.filter(|it| it.has_keys()).cloned().collect::<Vec<_>>() {
            let script = self.load_script_skeleton(&entry);
            unreadable.extend(script.is_err().then_some(entry.sequence));
            let Ok(Some(script)) = script else { continue };
            let previous_count = entry.requirements.iterate_sequences().count();
            self.derive_requirements(&mut entry, Some(&script), &[]);
            if entry.footprint.has_final_requirements
                || entry.requirements.iterate_sequences().count() > previous_count
            {
                self.ledger.append_change(Change::EntryStored(Box::new(entry)));
            }
        }
        self.has_new_keys = !unreadable.is_empty();
        unreadable
    }

    /// Returns the keys of the values that `entry` stores, or without a run those of its literals and
    /// parameters. Returns `None` if its script cannot be read.
    fn list_stated_values(&self, entry: &OutboxEntry) -> Option<BTreeSet<u64>> {
        let script = self.load_script_skeleton(entry).ok()?.unwrap_or_default();
        let (_, keys) = Footprint::from_script(&script, entry.is_recorded);
        Some(keys.into_iter().filter(|key| *key != VOLUME_KEY).collect())
    }

    /// Returns the queued entries that may depend on the queued entry `id`, transitively.
    fn find_provisional_dependents(
        &mut self,
        id: TransactionId,
        purpose: SearchPurpose,
        ignores_copies: bool,
    ) -> Dependents {
        let unreadable = self.refresh_requirements();
        let (index, mut dependents) = (self.ledger.entries.get_index(), BTreeSet::new());
        let last_sequence = index.provisional.last().max(index.with_unkeyed_dependencies.last());
        let is_cause = |it: &&OutboxEntry| it.is_queued() && Some(&it.sequence) <= last_sequence;
        let Some(cause) = self.find_entry(id).filter(is_cause) else {
            return Dependents::default();
        };
        let (mut causes, mut has_accepted_cause) = (BTreeSet::new(), false);
        let mut writes = PossibleWrites::from_entry(cause, self.is_claimed(id));
        writes.ignores_copies = ignores_copies;
        // The values among which the keys of the causes without a run are. `None` stands for all.
        let mut possible_keys = Some(BTreeSet::new());
        let entries = self.iterate_live_entries_after(cause.sequence - 1);
        for entry in entries.filter(|entry| entry.is_queued()) {
            let states_key = || match &possible_keys {
                Some(keys) if keys.is_empty() => false,
                Some(keys) => self.list_stated_values(entry).is_none_or(|it| !it.is_disjoint(keys)),
                None => true,
            };
            let is_dependent = || match purpose {
                // A run without a recording may have seen any earlier write.
                _ if entry.has_lost_recording && entry.needs_recording() => true,
                _ if unreadable.contains(&entry.sequence) => true,
                _ if entry.has_converted_requirement(cause) => false,
                // A failed run has shown nothing, and no call has returned a claimed write as accepted.
                _ if entry.has_failed_locally && !entry.has_keys() && !has_accepted_cause => false,
                SearchPurpose::Discard if entry.needs_recording() => false,
                SearchPurpose::Deferral => writes.may_be_required_by(entry),
                _ => writes.may_affect(entry) || states_key(),
            };
            if entry.sequence != cause.sequence
                && !entry.requirements.iterate_sequences().any(|it| causes.contains(&it))
            {
                if !is_dependent() {
                    continue;
                }
                dependents.insert(entry.sequence);
            }
            causes.insert(entry.sequence);
            let is_claimed = self.is_claimed(entry.get_id());
            has_accepted_cause |= !is_claimed;
            if writes.add_entry(entry, is_claimed) && purpose != SearchPurpose::Deferral {
                possible_keys =
                    possible_keys.zip(self.list_stated_values(entry)).map(|(mut keys, values)| {
                        keys.extend(values);
                        keys
                    });
            }
        }
        Dependents { unconnected: dependents, all: causes }
    }

    /// Returns whether runs on the device could show further entries to depend on `id`.
    pub(crate) fn has_provisional_dependents(&mut self, id: TransactionId) -> bool {
        !self.find_provisional_dependents(id, SearchPurpose::Deferral, false).unconnected.is_empty()
    }

    /// Precedes the end of the queued entry `id`: every write that may depend on it now requires it.
    pub(crate) fn require_in_provisional_dependents(
        &mut self,
        id: TransactionId,
        is_discard: bool,
    ) {
        let purpose = if is_discard { SearchPurpose::Discard } else { SearchPurpose::Failure };
        let dependents = self.find_provisional_dependents(id, purpose, false);
        if dependents.unconnected.is_empty() {
            return;
        }
        let users = self.find_provisional_dependents(id, purpose, true);
        self.require_in_later_entries(id, |entry| dependents.unconnected.contains(&entry.sequence));
        for &sequence in dependents.all.difference(&users.all) {
            let mut entry = self.ledger.entries.get_entry(sequence).clone();
            entry.footprint.order_cause = Some(id);
            self.ledger.append_change(Change::EntryStored(Box::new(entry)));
        }
    }

    /// Removes from the ascending `entries` of some conflicts those that only wait for their order, and
    /// on which none of the others depends.
    pub(crate) fn remove_waiting_entries(&self, entries: &mut Vec<&OutboxEntry>) {
        let mut waiting = BTreeSet::new();
        for entry in entries.iter().filter(|entry| entry.footprint.order_cause.is_some()) {
            let mut failed = self.iterate_requirements(entry).filter(|it| !it.is_live()).peekable();
            let is_order_cause = |required: &OutboxEntry| {
                waiting.contains(&required.sequence)
                    || (Some(required.get_id()) == entry.footprint.order_cause
                        && required.get_error().is_some())
            };
            if entry.is_blocked() && failed.peek().is_some() && failed.all(is_order_cause) {
                waiting.insert(entry.sequence);
            }
        }
        for entry in entries.iter().rev() {
            if !waiting.contains(&entry.sequence) {
                entry.requirements.iterate_sequences().for_each(|it| _ = waiting.remove(&it));
            }
        }
        entries.retain(|entry| !waiting.contains(&entry.sequence));
    }

    /// Records that the write `id` fails on the view of the device, so that it gets no keys.
    pub fn mark_failed_locally(&mut self, id: TransactionId) {
        if let Some(entry) = self.find_entry(id).filter(|entry| entry.needs_keys()) {
            let failed = OutboxEntry { has_failed_locally: true, ..entry.clone() };
            self.ledger.append_change(Change::EntryStored(Box::new(failed)));
            self.has_new_keys = true;
        }
    }
}
