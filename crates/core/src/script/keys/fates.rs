//! What has become of the rows of a view.

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use rangemap::RangeInclusiveMap;
use serde::{Deserialize, Serialize};

use super::{MAX_KEY_RANGE_COUNT, TableRowids};
use crate::Lsn;

/// How the row that has a rowid now relates to the row that had it in a view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowFate {
    /// It is the same row.
    #[default]
    Kept,
    /// It counts as the same row if all its values are equal.
    Rewritten,
    /// Like `Rewritten`. The commit with this LSN has no key list, and inserted rowids around it.
    PossiblyReplaced(Lsn),
    /// It is another row, which the commit with this LSN inserted, restored or renamed into place.
    Replaced(Lsn),
}

/// The fates of one table's rows, other than [`RowFate::Kept`].
pub type FateMap = RangeInclusiveMap<i64, RowFate>;

/// Consecutive rowids that a conflict names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplacedRows {
    pub table: String,
    pub rowids: RangeInclusive<i64>,
    /// `Replaced` or `PossiblyReplaced`.
    pub fate: RowFate,
}

/// The fate of the rows that a [`RowFates`] does not list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum UnlistedFate {
    #[default]
    Kept,
    Uniform(RowFate),
    /// `Kept` is an assumption, so every request is recorded.
    Assumed,
}

/// The fates with which a script runs. By default, all rows are kept.
///
/// Only a run shows which rows a script relies on. So a server starts with
/// [assumed fates](Self::create_assumed), looks up the [requested rowids](Self::take_requested_rowids),
/// and repeats the run if an assumption was wrong.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowFates {
    unlisted: UnlistedFate,
    /// By the table's name in lower case. The ranges are disjoint and ascending.
    tables: BTreeMap<String, Vec<(RangeInclusive<i64>, RowFate)>>,
    /// Shared by clones.
    #[serde(skip)]
    requested_rowids: Arc<Mutex<TableRowids>>,
}

impl PartialEq for RowFates {
    fn eq(&self, other: &Self) -> bool {
        (self.unlisted, &self.tables) == (other.unlisted, &other.tables)
    }
}

impl RowFates {
    /// Returns fates that give every row `fate`.
    pub fn create_uniform(fate: RowFate) -> Self {
        let unlisted = match fate {
            RowFate::Kept => UnlistedFate::Kept,
            _ => UnlistedFate::Uniform(fate),
        };
        Self { unlisted, ..Self::default() }
    }

    /// Returns fates that assume every row to be kept, and record each request.
    pub fn create_assumed() -> Self {
        Self { unlisted: UnlistedFate::Assumed, ..Self::default() }
    }

    /// Replaces the listed fates of `table`.
    pub fn set_table(&mut self, table: &str, fates: FateMap) {
        if !fates.is_empty() {
            self.tables.insert(table.to_ascii_lowercase(), fates.into_iter().collect());
        }
    }

    /// Returns whether every row is certainly kept.
    pub fn is_empty(&self) -> bool {
        self.unlisted == UnlistedFate::Kept && self.tables.is_empty()
    }

    /// Returns the fate of the row of `table` that has `rowid`.
    pub fn get_fate(&self, table: &str, rowid: i64) -> RowFate {
        let unlisted_fate = match self.unlisted {
            UnlistedFate::Kept => RowFate::Kept,
            UnlistedFate::Uniform(fate) => fate,
            UnlistedFate::Assumed => {
                self.record_request(table, rowid);
                RowFate::Kept
            }
        };
        self.find_listed_fate(table, rowid).unwrap_or(unlisted_fate)
    }

    fn find_listed_fate(&self, table: &str, rowid: i64) -> Option<RowFate> {
        let (_, ranges) = self.tables.iter().find(|(name, _)| name.eq_ignore_ascii_case(table))?;
        let (range, fate) =
            ranges.get(ranges.partition_point(|(range, _)| *range.end() < rowid))?;
        range.contains(&rowid).then_some(*fate)
    }

    fn record_request(&self, table: &str, rowid: i64) {
        let mut requested = self.lock_requested_rowids();
        match requested.get_mut(table) {
            Some(rowids) => {
                rowids.insert(rowid);
                // The lookup of a superset gives the same fates.
                if rowids.count_ranges() > MAX_KEY_RANGE_COUNT {
                    rowids.widen(MAX_KEY_RANGE_COUNT / 2);
                }
            }
            None => _ = requested.insert(table.to_owned(), [rowid].into_iter().collect()),
        }
    }

    /// Returns a superset of the rowids whose assumed fates were requested since the last call.
    pub fn take_requested_rowids(&self) -> TableRowids {
        std::mem::take(&mut self.lock_requested_rowids())
    }

    fn lock_requested_rowids(&self) -> MutexGuard<'_, TableRowids> {
        self.requested_rowids.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
