//! The entries of the outbox in order, with indexes so that no operation on one entry scans all.
//!
//! Invariant: the indexes are a function of the entries. Every change passes through
//! [`Entries::insert_entry`] and [`Entries::remove_entry`].

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
};

use lazypage_core::{Lsn, TransactionId, script::ScriptAccesses};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{
    EntryState, OutboxEntry, dependencies::DependencyIndex, entry::is_rowid_collision,
    row_origins::RemovedCommits,
};

/// The entries, by [`OutboxEntry::sequence`].
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Entries {
    entries: BTreeMap<u64, OutboxEntry>,
    last_sequence: u64,
    /// Changes whenever an entry stops being live.
    version: u64,
    #[serde(skip)]
    index: Index,
    /// If set, receives each entry that stops being queued and fails.
    #[serde(skip)]
    pub ended_entries: Option<Vec<OutboxEntry>>,
    #[serde(skip)]
    pub removed_commits: RemovedCommits,
}

#[derive(Default)]
pub(crate) struct Index {
    sequences: FxHashMap<TransactionId, u64>,
    pub live: BTreeSet<u64>,
    pub undecided: BTreeSet<u64>,
    /// The entries that have succeeded, by [`OutboxEntry::get_applied_lsn`].
    pub committed: BTreeSet<(Lsn, u64)>,
    /// The committed entries that did not run on the device as they did on the server.
    pub committed_without_local_run: BTreeSet<u64>,
    /// The entries that wait for the application.
    pub failed: BTreeSet<u64>,
    /// The failed entries whose rowid was taken, until the application is told.
    pub unreported_collisions: BTreeSet<u64>,
    /// The queued entries that have pages.
    pub with_pages: BTreeSet<u64>,
    /// The entries that are not live, until the application is told.
    pub unreported: BTreeSet<u64>,
    /// The entries for which [`OutboxEntry::needs_keys`].
    pub keyless: BTreeSet<u64>,
    /// The queued entries whose requirements may be incomplete.
    pub provisional: BTreeSet<u64>,
    /// The entries for which [`OutboxEntry::has_unkeyed_dependencies`].
    pub with_unkeyed_dependencies: BTreeSet<u64>,
    /// The live entries that may change the schema.
    pub schema_changes: BTreeSet<u64>,
    pub discarding: BTreeSet<u64>,
    /// The entries for which [`OutboxEntry::is_unresolved_retry`].
    pub unresolved_retries: BTreeSet<u64>,
    /// The entries for which [`OutboxEntry::needs_recording`].
    pub unrecorded: BTreeSet<u64>,
    /// The entries for which [`OutboxEntry::lacks_successor`].
    pub without_successor: BTreeSet<u64>,
    /// The queued entries that have values to stage, foreground ones first.
    pub with_values: BTreeSet<(bool, u64)>,
    /// The sequences of a required entry, and of one that requires it.
    dependents: BTreeSet<(u64, u64)>,
    /// Built at its first use, which is faster than an insertion for each key of a long outbox.
    dependencies: OnceCell<DependencyIndex>,
    /// The sums of [`OutboxEntry::count_memory_bytes`] and of the extents in the file `outbox`.
    pub memory_bytes: u64,
    pub file_bytes: u64,
    /// The sums of [`OutboxEntry::get_progress`] over the queued entries.
    pub sent_bytes: u64,
    pub upload_bytes: u64,
}

fn set_membership<T: Ord>(set: &mut BTreeSet<T>, member: T, is_member: bool) {
    _ = if is_member { set.insert(member) } else { set.remove(&member) };
}

impl Index {
    /// Adds or removes the parts that depend on the entry's state.
    fn account_state(&mut self, entry: &OutboxEntry, is_added: bool) {
        let sequence = entry.sequence;
        let is_committed = entry.get_applied_lsn().is_some();
        let is_failure = !entry.is_live() && entry.state != EntryState::Discarding;
        let is_collision = entry.get_error().is_some_and(is_rowid_collision);
        for (set, is_member) in [
            (&mut self.live, entry.is_live()),
            (&mut self.undecided, entry.is_undecided()),
            (&mut self.committed_without_local_run, is_committed && !entry.has_exact_local_run()),
            (&mut self.failed, entry.get_error().is_some()),
            (&mut self.unreported_collisions, is_collision && !entry.is_reported),
            (&mut self.with_pages, entry.is_queued() && entry.pages.is_some()),
            (&mut self.unreported, is_failure && !entry.is_reported),
            (&mut self.keyless, entry.needs_keys()),
            (&mut self.provisional, entry.is_queued() && !entry.footprint.has_final_requirements),
            (&mut self.with_unkeyed_dependencies, entry.has_unkeyed_dependencies()),
            (
                &mut self.schema_changes,
                entry.is_live() && entry.accesses == ScriptAccesses::Unknown,
            ),
            (&mut self.discarding, entry.state == EntryState::Discarding),
            (&mut self.unresolved_retries, entry.is_unresolved_retry()),
            (&mut self.unrecorded, entry.needs_recording()),
            (&mut self.without_successor, entry.lacks_successor()),
        ] {
            if is_member {
                set_membership(set, sequence, is_added);
            }
        }
        if let Some(lsn) = entry.get_applied_lsn() {
            set_membership(&mut self.committed, (lsn, sequence), is_added);
        }
        if entry.get_staged_extent().is_some() {
            set_membership(&mut self.with_values, (entry.is_background, sequence), is_added);
        }
        let progress = if entry.is_queued() { entry.get_progress() } else { Default::default() };
        for (sum, byte_count) in [
            (&mut self.memory_bytes, entry.count_memory_bytes()),
            (&mut self.file_bytes, entry.get_extent().map_or(0, |extent| extent.count_bytes())),
            (&mut self.sent_bytes, progress.sent_bytes),
            (&mut self.upload_bytes, progress.total_bytes),
        ] {
            *sum =
                if is_added { sum.wrapping_add(byte_count) } else { sum.wrapping_sub(byte_count) };
        }
    }

    fn account_entry(&mut self, entry: &OutboxEntry, is_added: bool) {
        self.account_state(entry, is_added);
        for required in entry.requirements.iterate_sequences() {
            set_membership(&mut self.dependents, (required, entry.sequence), is_added);
        }
        if is_added {
            self.sequences.insert(entry.get_id(), entry.sequence);
        } else {
            self.sequences.remove(&entry.get_id());
        }
        match self.dependencies.get_mut() {
            Some(index) if is_added => index.insert_write(entry.sequence, &entry.footprint),
            Some(index) => index.remove_write(entry.sequence, &entry.footprint),
            None => {}
        }
    }
}

impl Entries {
    /// Builds the indexes of decoded entries.
    pub fn rebuild_index(&mut self) {
        self.index.sequences.reserve(self.entries.len());
        // An entry is large, so it is moved only if it may replace another one.
        let misplaced = self.entries.extract_if(.., |sequence, entry| {
            let is_misplaced =
                *sequence != entry.sequence || self.index.sequences.contains_key(&entry.get_id());
            if !is_misplaced {
                self.index.account_entry(entry, true);
                self.last_sequence = self.last_sequence.max(entry.sequence);
            }
            is_misplaced
        });
        for (_, entry) in Vec::from_iter(misplaced) {
            self.insert_entry(entry);
        }
    }

    pub fn get_dependencies(&self) -> &DependencyIndex {
        let footprints = self.entries.iter().map(|(sequence, entry)| (*sequence, &entry.footprint));
        self.index.dependencies.get_or_init(|| DependencyIndex::from_footprints(footprints))
    }

    pub fn get_index(&self) -> &Index {
        &self.index
    }

    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.last_sequence.saturating_add(1)
    }

    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    pub fn iterate_entries(&self) -> impl DoubleEndedIterator<Item = &OutboxEntry> {
        self.entries.values()
    }

    /// Returns the entries with `sequences`, which come from an index.
    pub fn select_entries<'a>(
        &'a self,
        sequences: impl DoubleEndedIterator<Item = &'a u64>,
    ) -> impl DoubleEndedIterator<Item = &'a OutboxEntry> {
        sequences.map(|sequence| &self.entries[sequence])
    }

    /// Returns the entry with `sequence`, which comes from an index.
    pub fn get_entry(&self, sequence: u64) -> &OutboxEntry {
        &self.entries[&sequence]
    }

    pub fn find_entry(&self, id: TransactionId) -> Option<&OutboxEntry> {
        self.entries.get(self.index.sequences.get(&id)?)
    }

    pub fn find_by_sequence(&self, sequence: u64) -> Option<&OutboxEntry> {
        self.entries.get(&sequence)
    }

    /// Returns the entries that name `sequence` as a requirement.
    pub fn iterate_dependents(&self, sequence: u64) -> impl Iterator<Item = &OutboxEntry> {
        let dependents = self.index.dependents.range((sequence, 0)..=(sequence, u64::MAX));
        dependents.map(|(_, sequence)| &self.entries[sequence])
    }

    /// Adds `entry`, in place of any with the same id or sequence.
    pub fn insert_entry(&mut self, entry: OutboxEntry) {
        let previous_sequence = self.index.sequences.get(&entry.get_id()).copied();
        for sequence in previous_sequence.into_iter().chain([entry.sequence]) {
            let Some(previous) = self.entries.remove(&sequence) else { continue };
            self.index.account_entry(&previous, false);
            if previous.is_live() && !(entry.is_live() && sequence == entry.sequence) {
                self.version = self.version.wrapping_add(1);
                if let Some(ended) = &mut self.ended_entries {
                    ended.push(OutboxEntry { state: entry.state.clone(), ..previous });
                }
            }
        }
        self.index.account_entry(&entry, true);
        self.last_sequence = self.last_sequence.max(entry.sequence);
        self.entries.insert(entry.sequence, entry);
    }

    pub fn remove_entry(&mut self, id: TransactionId) {
        let sequence = self.index.sequences.get(&id).copied();
        if let Some(entry) = sequence.and_then(|sequence| self.entries.remove(&sequence)) {
            self.index.account_entry(&entry, false);
            self.removed_commits.add_entry(&entry);
            self.version = self.version.wrapping_add(entry.is_live().into());
        }
    }

    /// Gives the entries with `sequences` the next ones, in order.
    pub fn move_entries_to_end(&mut self, sequences: BTreeSet<u64>) {
        let mut new_sequences = BTreeMap::new();
        for sequence in sequences {
            let Some(mut entry) = self.entries.get(&sequence).cloned() else { continue };
            entry.first_sequence = entry.get_first_sequence();
            entry.sequence = self.get_next_sequence();
            entry.requirements =
                entry.requirements.renumber_sequences(entry.sequence, &new_sequences);
            new_sequences.insert(sequence, entry.sequence);
            self.insert_entry(entry);
        }
    }

    /// Applies `change`, which leaves the id, the requirements and the footprint as they are.
    pub fn update_entry(&mut self, id: TransactionId, change: impl FnOnce(&mut OutboxEntry)) {
        let sequence = self.index.sequences.get(&id);
        let Some(entry) = sequence.and_then(|sequence| self.entries.get_mut(sequence)) else {
            return;
        };
        let was_live = entry.is_live();
        self.index.account_state(entry, false);
        change(entry);
        self.index.account_state(entry, true);
        if let Some(ended) = self.ended_entries.as_mut().filter(|_| was_live && !entry.is_live()) {
            ended.push(entry.clone());
        }
        self.version = self.version.wrapping_add((was_live != entry.is_live()).into());
    }
}
