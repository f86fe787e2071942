//! The index of key lists: for each rowid and event, the LSN of the last commit that had it.
//!
//! An earlier commit adds nothing, since every view that lacks it also lacks the last one.

use std::{collections::BTreeMap, ops::RangeInclusive};

use rangemap::RangeInclusiveMap;
use serde::{Deserialize, Serialize};

use super::{KeyList, RowidSet, TableId, rowid_set::intersect_ranges};
use crate::{Lsn, Result};

/// A change of a key that row identity depends on. Layers are sorted in the order of the variants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KeyEvent {
    #[default]
    Deleted,
    Rewritten,
    Inserted,
    /// Inserted as a copy of another table's row with the same rowid.
    Copied,
}

impl KeyEvent {
    /// All variants, ascending.
    pub const ALL: [Self; 4] = [Self::Deleted, Self::Rewritten, Self::Inserted, Self::Copied];
}

/// Asks which of `rowids` had `event` in a commit after `since`.
#[derive(Clone, Copy, Debug)]
pub struct KeyQuery<'a> {
    pub event: KeyEvent,
    pub table: TableId,
    pub rowids: &'a RowidSet,
    pub since: Lsn,
    /// A source may stop once it has found this many entries.
    pub max_entry_count: usize,
}

/// Consecutive rowids, and the LSN of a commit that had the queried event for them.
pub type KeyEntry = (RangeInclusive<i64>, Lsn);

/// The indexed key lists of a volume.
pub trait KeySource {
    /// Returns entries within the query's rowids, in any order. For each rowid that matches, they
    /// include its last commit.
    fn find_entries(
        &self,
        query: KeyQuery<'_>,
    ) -> impl Future<Output = Result<Vec<KeyEntry>>> + Send;
}

impl KeyQuery<'_> {
    /// Adds the matches in `list`, which belongs to the commit `lsn`, to `entries`.
    pub fn search_list(&self, lsn: Lsn, list: &KeyList, entries: &mut Vec<KeyEntry>) {
        let tables = list.iter_existing_tables();
        for table in tables.filter(|table| table.id == self.table && lsn > self.since) {
            let matches = self.rowids.intersect_set(&table.get_rowids(self.event));
            entries.extend(matches.iter_ranges().map(|range| (range, lsn)));
        }
    }
}

/// An index in memory.
#[derive(Clone, Debug, Default)]
pub struct KeyIndex(BTreeMap<(KeyEvent, TableId), RangeInclusiveMap<i64, Lsn>>);

impl KeyIndex {
    /// Adds the commit `lsn`, which must follow those added so far. `list` must have its table ids.
    pub fn add_commit(&mut self, lsn: Lsn, list: &KeyList) {
        for table in list.iter_existing_tables() {
            for event in KeyEvent::ALL {
                for range in table.get_rowids(event).iter_ranges() {
                    self.insert_entry(event, table.id, (range, lsn));
                }
            }
        }
    }

    /// Adds an entry, whose range must not be empty. It replaces the parts of others that it overlaps.
    pub fn insert_entry(&mut self, event: KeyEvent, table: TableId, (range, lsn): KeyEntry) {
        self.0.entry((event, table)).or_default().insert(range, lsn);
    }

    /// Iterates over all entries, ascending by event, table and rowid.
    pub fn iter_entries(&self) -> impl Iterator<Item = (KeyEvent, TableId, KeyEntry)> + '_ {
        self.0.iter().flat_map(|(&(event, table), ranges)| {
            ranges.iter().map(move |(range, lsn)| (event, table, (range.clone(), *lsn)))
        })
    }

    /// Adds the matches of `query` to `entries`.
    pub fn search_index(&self, query: KeyQuery<'_>, entries: &mut Vec<KeyEntry>) {
        let Some(ranges) = self.0.get(&(query.event, query.table)) else { return };
        let matches = query.rowids.iter_ranges().flat_map(|queried| {
            let later = ranges.overlapping(queried.clone()).filter(|(_, lsn)| **lsn > query.since);
            later.map(move |(range, lsn)| (intersect_ranges(range, &queried), *lsn))
        });
        entries.extend(matches.take(query.max_entry_count));
    }
}

impl KeySource for KeyIndex {
    async fn find_entries(&self, query: KeyQuery<'_>) -> Result<Vec<KeyEntry>> {
        let mut entries = Vec::new();
        self.search_index(query, &mut entries);
        Ok(entries)
    }
}
