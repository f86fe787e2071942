//! Tracks rowids that SQLite assigned on the device and that the server may assign differently.
//!
//! Invariant: a rowid that the application has seen never silently comes to mean another row.
//! A rowid of an unconfirmed write is *provisional*. When a read returns it, the device *pins* it,
//! and the write then commits with that rowid or conflicts. A later write that names it carries a
//! [`RowidGuard`].

use serde::{Deserialize, Serialize};

use super::{ResultExpectation, Rows, Script};

/// The lowest and highest rowid that one script inserted into one table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowidRange {
    pub table: String,
    pub first: i64,
    pub last: i64,
    /// Set only in observations: the application may have seen a value computed from these rowids,
    /// which cannot be recognized in later writes.
    #[serde(skip)]
    pub is_derived: bool,
}

impl RowidRange {
    /// Returns whether `rowid` is in the range.
    pub fn contains(&self, rowid: i64) -> bool {
        (self.first..=self.last).contains(&rowid)
    }
}

/// A column into which SQL copied provisional rowids, for example with `last_insert_rowid()`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowidCopy {
    /// The table that the rowids belong to.
    pub source_table: String,
    pub table: String,
    pub column: String,
    /// Whether the column may hold values computed from the rowids, such as `'J' || id`.
    pub is_derived: bool,
}

/// The provisional rowids of one script, or of several.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowidUsage {
    /// Not uploaded.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub inserted: Vec<RowidRange>,
    /// The members of `inserted` that the application has seen.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub pinned: Vec<RowidRange>,
    /// Not uploaded.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub copies: Vec<RowidCopy>,
    /// Tables whose range in `inserted` has gaps, and so may include older rows. Not uploaded.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub sparse_tables: Vec<String>,
}

impl RowidUsage {
    /// Combines the provisional rowids of `scripts`, which are a device's unconfirmed writes.
    pub fn collect<'a>(scripts: impl IntoIterator<Item = &'a Script>) -> Self {
        let mut usage = Self::default();
        for script in scripts {
            usage.inserted.extend_from_slice(&script.rowids.inserted);
            usage.pinned.extend_from_slice(&script.rowids.pinned);
            usage.sparse_tables.extend_from_slice(&script.rowids.sparse_tables);
            for copy in &script.rowids.copies {
                if !usage.copies.contains(copy) {
                    usage.copies.push(copy.clone());
                }
            }
        }
        usage
    }
}

/// Requires that `rowid` of `table` is still the row that the device had there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowidGuard {
    pub table: String,
    pub rowid: i64,
    pub expected: ResultExpectation,
}

impl Script {
    /// Pins those of `observed` that this script inserted. Returns whether the script changed, in
    /// which case it must be stored durably before the application receives the rows.
    pub fn pin_rowids(&mut self, observed: &[RowidRange]) -> bool {
        let RowidUsage { inserted, pinned, .. } = &mut *self.rowids;
        let previous_state = (pinned.len(), self.write_set.is_unbounded);
        for observation in observed {
            let range = RowidRange { is_derived: false, ..observation.clone() };
            if inserted.contains(&range) {
                self.write_set.is_unbounded |= observation.is_derived;
                if !pinned.contains(&range) {
                    pinned.push(range);
                }
            }
        }
        (pinned.len(), self.write_set.is_unbounded) != previous_state
    }

    /// Returns whether this script names a rowid that `earlier` inserted, and so depends on it.
    pub(super) fn uses_rowids_of(&self, earlier: &Script) -> bool {
        self.statements.iter().flat_map(|statement| &statement.rowid_guards).any(|guard| {
            let mut ranges = earlier.rowids.inserted.iter();
            ranges.any(|range| range.table == guard.table && range.contains(guard.rowid))
        })
    }

    /// Returns the pinned rowids that the committed `result` does not have. This happens only if
    /// they were pinned after an attempt was sent, and the application must be told.
    pub fn find_moved_rowids(&self, result: &Rows) -> Vec<RowidRange> {
        let pinned = self.rowids.pinned.iter();
        pinned.filter(|range| !result.inserted_rowids.contains(range)).cloned().collect()
    }
}
