//! Finds the earlier entries that a write depends on. No other code on a device does.
//!
//! A write depends on an earlier one if it uses a key that the earlier one wrote. The runner derives
//! the keys, from the cells and ids of a recording. Requirements are transitive, so a search stops
//! at the first entry that depends on the rest. `provisional.rs` adds what the keys do not show.

mod failures;
mod graph;
mod names;
mod provisional;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use graph::Requirements;
use lazypage_core::TransactionId;
use lazypage_core::script::{
    RowChange, RowChangeKind, Script, Value, WriteSet, write_set::VOLUME_KEY,
};
pub(crate) use provisional::PossibleWrites;
use serde::{Deserialize, Serialize};

use crate::read_tokens::iterate_token_keys;

/// What later writes can depend on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Footprint {
    /// Each key that the write wrote, and whether it also used it.
    written_keys: Vec<(u64, bool)>,
    /// Its changes are not known, so every later write depends on it.
    pub is_unbounded: bool,
    /// It depends on every earlier write.
    pub requires_all: bool,
    /// Whether it inserts a row of a sequential table, whose rowid only its commit decides.
    pub has_placeholder: bool,
    /// Whether it and all earlier queued writes had their keys when its requirements were derived.
    pub has_final_requirements: bool,
    /// Whether its accesses are not listed, and its SQL has a query.
    pub has_unlisted_query: bool,
    /// The failed write that has blocked it only to keep its order with a copy. It uses none of that
    /// write's values, so it is no part of its conflict.
    pub order_cause: Option<TransactionId>,
}

/// Returns the rowid that `change` inserts, if SQLite's own rule may have chosen it. Such a rowid
/// of a `strict` write is not final: in a later snapshot it may belong to an unrelated row.
pub fn find_native_rowid(script: &Script, change: &RowChange) -> Option<i64> {
    match change.key[..] {
        [(_, Value::Integer(rowid))]
            if change.kind == RowChangeKind::Insert && script.has_provisional_rowids() =>
        {
            Some(rowid)
        }
        _ => None,
    }
}

impl Footprint {
    /// Returns the footprint of `script`, and the keys that it uses.
    pub fn from_script(script: &Script, is_recorded: bool) -> (Self, Vec<u64>) {
        let (mut written_keys, mut used_keys) =
            (script.write_set.written_keys.clone(), script.write_set.used_keys.clone());
        if !is_recorded {
            written_keys.extend(script.list_reserved_keys());
            used_keys.extend(script.list_named_keys());
        }
        used_keys.extend(script.based_on.iter().flat_map(iterate_token_keys));
        used_keys.sort_unstable();
        let describe_key = |key| (key, used_keys.binary_search(&key).is_ok());
        let written_keys = written_keys.into_iter().map(describe_key).collect();
        let has_placeholder = script.write_set.has_placeholder;
        (Self { written_keys, has_placeholder, ..Self::default() }, used_keys)
    }

    /// Adds the writes of `script` that the runner's keys do not show.
    pub fn add_unkeyed_writes(&mut self, script: &Script, token_keys: &[u64]) {
        let WriteSet { row_changes, has_all_row_changes, .. } = &*script.write_set;
        // Rows that were derived from pages have explicit keys, although SQLite has chosen them.
        let has_native_rowid = row_changes.iter().any(|it| find_native_rowid(script, it).is_some())
            || (script.has_provisional_rowids() && !has_all_row_changes);
        self.written_keys.extend(has_native_rowid.then_some((VOLUME_KEY, true)));
        self.written_keys.extend(token_keys.iter().map(|key| (*key, false)));
    }

    /// Returns whether the write has written one of `keys`, which are ascending.
    fn has_written(&self, keys: &[u64]) -> bool {
        self.iterate_written(keys).next().is_some()
    }

    /// Iterates over those of the ascending `keys` that the write has written.
    fn iterate_written(&self, keys: &[u64]) -> impl Iterator<Item = u64> {
        let written = self.written_keys.iter().map(|(key, _)| *key);
        written.filter(|key| keys.binary_search(key).is_ok())
    }

    pub fn count_memory_bytes(&self) -> usize {
        // The index has a copy of each key.
        self.written_keys.len() * 3 * size_of::<(u64, bool)>()
    }
}

/// The footprints of the entries, by sequence.
#[derive(Default)]
pub(crate) struct DependencyIndex {
    /// For a key and an entry that wrote it, whether that entry also used it.
    writers: BTreeMap<(u64, u64), bool>,
    /// For each entry, [`Footprint::requires_all`].
    entries: BTreeMap<u64, bool>,
    unbounded_entries: BTreeSet<u64>,
}

/// Iterates over the visible ones of `candidates`, up to the first that depends on the rest.
fn select_requirements(
    candidates: impl Iterator<Item = (u64, bool)>,
    is_visible: impl Fn(u64) -> bool,
) -> impl Iterator<Item = u64> {
    let mut visible = candidates.filter(move |(sequence, _)| is_visible(*sequence));
    let mut is_complete = false;
    std::iter::from_fn(move || {
        let sequence;
        (sequence, is_complete) = (!is_complete).then(|| visible.next())??;
        Some(sequence)
    })
}

impl DependencyIndex {
    /// Returns the index of `footprints`, each with the sequence of its entry.
    pub fn from_footprints<'a>(footprints: impl Iterator<Item = (u64, &'a Footprint)>) -> Self {
        let (mut writers, mut entries) = (Vec::new(), Vec::new());
        let mut unbounded_entries = BTreeSet::new();
        for (sequence, footprint) in footprints {
            let keys = footprint.written_keys.iter();
            writers.extend(keys.map(|&(key, is_used)| ((key, sequence), is_used)));
            entries.push((sequence, footprint.requires_all));
            unbounded_entries.extend(footprint.is_unbounded.then_some(sequence));
        }
        let (writers, entries) = (BTreeMap::from_iter(writers), BTreeMap::from_iter(entries));
        Self { writers, entries, unbounded_entries }
    }

    pub fn insert_write(&mut self, sequence: u64, footprint: &Footprint) {
        let keys = footprint.written_keys.iter();
        self.writers.extend(keys.map(|&(key, is_used)| ((key, sequence), is_used)));
        self.entries.insert(sequence, footprint.requires_all);
        self.unbounded_entries.extend(footprint.is_unbounded.then_some(sequence));
    }

    pub fn remove_write(&mut self, sequence: u64, footprint: &Footprint) {
        for &(key, _) in &footprint.written_keys {
            self.writers.remove(&(key, sequence));
        }
        self.entries.remove(&sequence);
        self.unbounded_entries.remove(&sequence);
    }

    /// Iterates over the entries before `sequence` that wrote `key`, the latest first.
    pub fn iterate_writers(&self, key: u64, sequence: u64) -> impl Iterator<Item = u64> {
        self.writers.range((key, 0)..(key, sequence)).rev().map(|((_, writer), _)| *writer)
    }

    /// Returns the entries whose changes are not known.
    pub fn get_unbounded_entries(&self) -> &BTreeSet<u64> {
        &self.unbounded_entries
    }

    /// Returns the visible entries before `sequence` that wrote one of `used_keys`.
    pub fn find_writers(
        &self,
        sequence: u64,
        used_keys: &[u64],
        is_visible: impl Fn(u64) -> bool,
    ) -> BTreeSet<u64> {
        let find_key_writers = |&key| {
            let writers = self.writers.range((key, 0)..(key, sequence)).rev();
            select_requirements(writers.map(|(key, is_used)| (key.1, *is_used)), &is_visible)
        };
        used_keys.iter().flat_map(find_key_writers).collect()
    }

    /// Returns the visible entries before `sequence` that a write with `footprint` depends on.
    pub fn find_requirements(
        &self,
        sequence: u64,
        (footprint, used_keys): (&Footprint, &[u64]),
        is_visible: impl Fn(u64) -> bool,
    ) -> BTreeSet<u64> {
        if footprint.requires_all {
            let earlier = self.entries.range(..sequence).rev().map(|(key, value)| (*key, *value));
            return select_requirements(earlier, is_visible).collect();
        }
        let mut required = self.find_writers(sequence, used_keys, &is_visible);
        required.extend(self.unbounded_entries.range(..sequence).rfind(|it| is_visible(**it)));
        required
    }
}
