//! Dependencies between two writes of which one has not run on the device, and so has no keys.
//!
//! Invariant: such a pair is independent only if its compiled accesses do not overlap. Otherwise a
//! guard keeps the server from deciding the later write after a refusal of the earlier one. The device
//! then runs both before it applies that refusal, or else blocks the later write.

use std::collections::BTreeSet;

use lazypage_core::{TransactionId, script::ScriptAccesses};

use crate::{OutboxEntry, ReplicaState, ledger::Change};

/// What some writes may have written.
pub(crate) struct PossibleWrites {
    of_all_entries: ScriptAccesses,
    of_keyless_entries: ScriptAccesses,
}

impl PossibleWrites {
    pub fn from_entry(entry: &OutboxEntry) -> Self {
        let (of_all_entries, of_keyless_entries) = (ScriptAccesses::EMPTY, ScriptAccesses::EMPTY);
        let mut writes = Self { of_all_entries, of_keyless_entries };
        writes.add_entry(entry);
        writes
    }

    fn add_entry(&mut self, entry: &OutboxEntry) {
        if entry.has_keys() || !entry.has_failed_locally {
            self.of_all_entries.add_accesses(&entry.accesses);
            if !entry.has_keys() {
                self.of_keyless_entries.add_accesses(&entry.accesses);
            }
        }
    }

    /// Returns whether `later` may use their rows in a way that the keys do not show.
    pub fn may_affect(&self, later: &OutboxEntry) -> bool {
        let writes = if later.has_keys() { &self.of_keyless_entries } else { &self.of_all_entries };
        later.accesses.may_use_writes_of(writes)
    }

    /// Like [`Self::may_affect`], and also if `later` may store a key that one of them has created.
    pub fn may_be_required_by(&self, later: &OutboxEntry) -> bool {
        self.may_affect(later) || self.of_keyless_entries.may_create_key()
    }
}

impl ReplicaState {
    /// Derives the provisional requirements again, if a write has received its keys since.
    pub(crate) fn refresh_requirements(&mut self) {
        if !std::mem::take(&mut self.has_new_keys) {
            return;
        }
        let entries = &self.ledger.entries;
        let provisional = entries.select_entries(entries.get_index().provisional.iter());
        for mut entry in provisional.filter(|it| it.has_keys()).cloned().collect::<Vec<_>>() {
            let Ok(Some(script)) = self.load_script_skeleton(&entry) else { continue };
            let previous_count = entry.requirements.iterate_sequences().count();
            self.derive_requirements(&mut entry, Some(&script), &[]);
            if entry.footprint.has_final_requirements
                || entry.requirements.iterate_sequences().count() > previous_count
            {
                self.ledger.append_change(Change::EntryStored(Box::new(entry)));
            }
        }
    }

    /// Returns the sequences of the queued entries that do not require the queued entry `id`, but
    /// for which `is_dependent` holds with it or with one of its dependents.
    fn find_provisional_dependents(
        &mut self,
        id: TransactionId,
        is_dependent: fn(&PossibleWrites, &OutboxEntry) -> bool,
    ) -> BTreeSet<u64> {
        self.refresh_requirements();
        let (entries, mut dependents) = (&self.ledger.entries, BTreeSet::new());
        let cause = self.find_entry(id).filter(|entry| entry.is_queued());
        let Some((cause, &last_sequence)) = cause.zip(entries.get_index().provisional.last())
        else {
            return dependents;
        };
        let (mut causes, mut writes) =
            (BTreeSet::from([cause.sequence]), PossibleWrites::from_entry(cause));
        let mut has_accepted_cause = !self.is_claimed(id);
        let later = self.iterate_live_entries_after(cause.sequence).filter(|it| it.is_queued());
        for entry in later.take_while(|entry| entry.sequence <= last_sequence) {
            if !entry.requirements.iterate_sequences().any(|it| causes.contains(&it)) {
                // A failed run has shown nothing, and no call has returned a claimed write as accepted.
                let is_unrelated =
                    entry.has_failed_locally && !entry.has_keys() && !has_accepted_cause;
                if is_unrelated
                    || entry.footprint.has_final_requirements
                    || entry.has_converted_requirement(cause)
                    || !is_dependent(&writes, entry)
                {
                    continue;
                }
                dependents.insert(entry.sequence);
            }
            causes.insert(entry.sequence);
            writes.add_entry(entry);
            has_accepted_cause |= !self.is_claimed(entry.get_id());
        }
        dependents
    }

    /// Returns whether runs on the device could show further entries to depend on `id`.
    pub(crate) fn has_provisional_dependents(&mut self, id: TransactionId) -> bool {
        !self.find_provisional_dependents(id, PossibleWrites::may_be_required_by).is_empty()
    }

    /// Precedes the end of the queued entry `id`: every write that may depend on it now requires it.
    /// With `is_discard`, a `checked` write that has not been shown is recorded without it instead.
    pub(crate) fn require_in_provisional_dependents(
        &mut self,
        id: TransactionId,
        is_discard: bool,
    ) {
        let dependents = self.find_provisional_dependents(id, PossibleWrites::may_affect);
        let has_unrecorded = !self.ledger.entries.get_index().unrecorded.is_empty();
        if (has_unrecorded || !dependents.is_empty())
            && self.find_entry(id).is_some_and(OutboxEntry::is_live)
        {
            // A run without a recording may have seen the entry.
            self.require_in_later_entries(id, |entry| {
                (dependents.contains(&entry.sequence) && !(is_discard && entry.needs_recording()))
                    || (entry.has_lost_recording && entry.needs_recording())
            });
        }
    }

    /// Records that the `script` write `id` fails on the device, so that no write is built on it.
    pub fn mark_failed_locally(&mut self, id: TransactionId) {
        if let Some(entry) = self.find_entry(id).filter(|entry| entry.needs_keys()) {
            let failed = OutboxEntry { has_failed_locally: true, ..entry.clone() };
            self.ledger.append_change(Change::EntryStored(Box::new(failed)));
            self.has_new_keys = true;
        }
    }
}
