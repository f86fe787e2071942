//! What a statement returned and changed on the device, as digests.
//!
//! The digest functions are part of the wire format; `lazypage-executor` implements them.

use serde::{Deserialize, Serialize};

use super::Rows;
use crate::format::legacy::Layout;

/// A 16-bit hash of a column name. A re-execution compares only the columns that were recorded,
/// so an added column causes no conflict. A collision can cause a conflict, but never hides one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnTag(pub [u8; 2]);

impl ColumnTag {
    /// Hashes `name`, ignoring ASCII case as SQLite does.
    pub fn from_name(name: &str) -> Self {
        let hash = xxhash_rust::xxh3::xxh3_64(name.to_ascii_lowercase().as_bytes());
        Self((hash as u16).to_le_bytes())
    }
}

/// The recorded behavior of one statement.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Expectation {
    /// Absent if the statement has no result columns.
    pub result: Option<ResultExpectation>,
    /// One entry for each table that changed, directly or through triggers and cascades.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub tables: Vec<TableExpectation>,
    pub parents: Parents,
    /// Whether the device skipped the writes to tables that `tables` does not list. A recording then
    /// adds them.
    pub is_partial: bool,
    /// The SQLite result code, if the statement failed and the application continued. It has
    /// [`Self::KEPT_CHANGES_FLAG`] if the failure did not undo its changes, as with OR FAIL.
    pub error_code: Option<i32>,
    /// In a partial expectation: all changes, as release 0.1.0 recorded them.
    pub version1_digests: Option<crate::version1::TableDigests>,
    /// The release whose rules computed `tables`. Those of 0.2.0 cover less.
    pub layout: Layout,
}

impl Expectation {
    /// See [`Self::error_code`].
    pub const KEPT_CHANGES_FLAG: i32 = 1 << 8;

    /// Drops the sample rows. The digests stay.
    pub fn clear_samples(&mut self) {
        self.result.iter_mut().for_each(|result| result.sample = None);
        self.tables.iter_mut().for_each(|table| table.sample = None);
        if let Parents::Values(parents) = &mut self.parents {
            parents.iter_mut().flat_map(|it| &mut it.rows).for_each(|rows| rows.sample = None);
        }
    }

    /// Returns whether a recording with all pages would add nothing.
    pub fn is_complete(&self) -> bool {
        !self.is_partial && self.parents.as_slice().iter().all(|parent| parent.rows.is_some())
    }
}

/// The rows whose rowids a statement stored in foreign keys, or that are in the keys of the rows that
/// it changed. They are compared if one of those rowids may have been reused.
///
/// The variant order is part of the stored formats: append only.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Parents {
    #[default]
    None,
    /// A digest of their bytes on leaf pages, as release 0.2.0 recorded it.
    StoredBytes([u8; 8]),
    /// One entry for each foreign key.
    Values(#[serde(with = "crate::decoded_size::counted_list")] Vec<ParentExpectation>),
}

impl Parents {
    /// Returns the entries of [`Self::Values`].
    pub fn as_slice(&self) -> &[ParentExpectation] {
        if let Self::Values(parents) = self { parents } else { &[] }
    }
}

/// The rows that a statement made one foreign key name, as they were after the statement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ParentExpectation {
    /// The tag of the child's table and column, which a rename of the parent table leaves alone.
    pub reference: ColumnTag,
    /// The parent table.
    pub table: String,
    /// All their columns, of which the rowid's is first. Absent if they were not read, because they
    /// are large or their pages are missing: any possible reuse is then a conflict.
    pub rows: Option<ResultExpectation>,
    /// One for each column of `rows`. They are compared instead if a column is missing by now.
    pub column_digests: Vec<[u8; 4]>,
}

/// The rows that a statement returned.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ResultExpectation {
    pub columns: Vec<ColumnTag>,
    /// The table that each column is read from. Empty if that is the same for all.
    pub origins: Vec<ColumnTag>,
    /// For each column up to the last one that has the keys of the transaction's new rows in a
    /// sequential table: that table. Such keys are compared by their ordinals.
    pub sequential_tables: Vec<Option<ColumnTag>>,
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
    /// The first rows, to explain a conflict. Not uploaded.
    #[serde(with = "crate::decoded_size::counted_box")]
    pub sample: Option<Box<Rows>>,
}

/// The rows of one table that a statement inserted, updated or deleted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableExpectation {
    pub table: String,
    pub columns: Vec<ColumnTag>,
    /// Covers the keys, the old and new values of an update's assigned columns, and the whole of
    /// each inserted or deleted row.
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
    /// Covers the whole old image of each updated row. It is compared only if one of their rowids
    /// may have been reused, and is absent if their keys rule that out.
    pub row_digest: Option<[u8; 8]>,
    /// The first row images, to explain a conflict. Not uploaded.
    #[serde(with = "crate::decoded_size::counted_box")]
    pub sample: Option<Box<Rows>>,
}
