//! Finds the rows that would take a rowid which the device has shown for another row of their origin.

use std::collections::BTreeMap;

use lazypage_core::script::{MAX_HASHED_ROW_COUNT, Script, ShortHash, ShownInsert};
use lazypage_patched_sqlite::ValueRef;

use crate::record::hashes::shorten_hash;
use crate::row_event::RowImage;
use crate::{RunMode, RunOptions};

/// By [`ShownInsert::location`]: the reserved rowids that stay in use there. All others are avoided.
pub type KeptRowids = BTreeMap<ShortHash, Vec<i64>>;

/// The rows of the running statement at one [`ShownInsert::location`].
#[derive(Default)]
struct InsertedRows {
    /// Each rowid with the hash of the row's other values.
    first_rows: Vec<(i64, ShortHash)>,
    row_count: u64,
    has_reserved_rowid: bool,
}

/// The state of one transaction.
#[derive(Default)]
pub struct ShownInsertTracker {
    shown: BTreeMap<ShortHash, ShownInsert>,
    inserted: BTreeMap<ShortHash, InsertedRows>,
    is_recording: bool,
    pub kept_rowids: KeptRowids,
}

impl ShownInsertTracker {
    pub fn new(script: &Script, options: &RunOptions) -> Self {
        // The rowids of a `checked` write are part of its expectations.
        let shown =
            script.get_shown_inserts().iter().filter(|_| options.mode != RunMode::RecordChecked);
        Self {
            shown: shown.map(|insert| (insert.location, insert.clone())).collect(),
            is_recording: options.mode.is_recording(),
            ..Self::default()
        }
    }

    pub fn contains_location(&self, location: ShortHash) -> bool {
        self.shown.contains_key(&location)
    }

    /// Adds a `row` that is not of the statement's VALUES clause.
    pub fn add_row(&mut self, location: ShortHash, row: &RowImage<'_>, has_reserved_rowid: bool) {
        let rows = self.inserted.entry(location).or_default();
        rows.row_count += 1;
        rows.has_reserved_rowid |= has_reserved_rowid;
        if rows.first_rows.len() < MAX_HASHED_ROW_COUNT {
            let values = row.values.iter().filter(|value| **value != ValueRef::Null);
            let hash = values.fold(0, |hash, value| value.compute_hash(hash));
            rows.first_rows.push((row.rowid, shorten_hash(hash)));
        }
    }

    /// Records the statement's rows, or else compares them unless an expectation `is_verified`.
    pub fn end_statement(&mut self, is_verified: bool) {
        for (location, rows) in std::mem::take(&mut self.inserted) {
            match self.shown.get(&location) {
                _ if !rows.has_reserved_rowid => {}
                None if self.is_recording => {
                    let row_hashes = rows.first_rows.iter().map(|(_, hash)| *hash).collect();
                    let shown = ShownInsert { location, row_hashes, row_count: rows.row_count };
                    self.shown.insert(location, shown);
                }
                Some(shown) if !is_verified => {
                    if let Some(kept) = rows.select_kept_rowids(shown) {
                        self.kept_rowids.entry(location).or_insert(kept);
                    }
                }
                _ => {}
            }
        }
    }

    pub fn into_results(self) -> (Vec<ShownInsert>, KeptRowids) {
        (self.shown.into_values().collect(), self.kept_rowids)
    }
}

impl InsertedRows {
    /// Returns the rowids that are on their `shown` rows, or `None` if no rowid has moved.
    fn select_kept_rowids(&self, shown: &ShownInsert) -> Option<Vec<i64>> {
        let pairs = self.first_rows.iter().zip(&shown.row_hashes);
        // As many rows as were shown are the same rows, perhaps edited, unless one has moved.
        let has_same_rows = self.row_count == shown.row_count
            && self.first_rows.len() == shown.row_hashes.len()
            && pairs
                .clone()
                .all(|((_, own), other)| own == other || !shown.row_hashes.contains(own));
        if has_same_rows {
            return None;
        }
        let kept = pairs.filter(|((_, own), other)| own == *other);
        let kept = Vec::from_iter(kept.map(|((rowid, _), _)| *rowid));
        // If one run has only lost or gained rows at its end, no rowid has moved.
        let common_count = self.first_rows.len().min(shown.row_hashes.len());
        (kept.len() < common_count || common_count == MAX_HASHED_ROW_COUNT).then_some(kept)
    }
}
