//! The rows that a recorded statement changed, and what its replacement in a resolution inherits.

use std::{
    ops::{Deref, DerefMut},
    sync::LazyLock,
};

use serde::{Deserialize, Serialize};

use super::{Counters, Value};
use crate::decoded_size::counted_box;

/// A longer text or blob is abbreviated to this length.
const MAX_ABBREVIATED_BYTES: usize = 1 << 10;
/// Three dots, and a hash in 16 hexadecimal digits.
const ABBREVIATION_SUFFIX_BYTES: usize = 19;

/// What happened to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowChangeKind {
    Insert,
    Update,
    Delete,
}

/// What has made a change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeSource {
    /// The statement, in the ordinary table that it names.
    #[default]
    Statement,
    /// The INSTEAD OF trigger of the view that the statement names.
    View,
    /// The statement, in the virtual table that it names.
    VirtualTable,
    /// Any other trigger, or a foreign key's action, in an ordinary table.
    Trigger,
    /// A trigger in a virtual table, or a virtual table in its own metadata.
    Index,
}

impl ChangeSource {
    /// Returns whether the change is the statement's purpose, and not a consequence of that.
    pub fn is_primary(self) -> bool {
        matches!(self, Self::Statement | Self::View | Self::VirtualTable)
    }
}

/// A rowid that an insert has left to the database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignedRowid {
    /// How many rowids the statement has requested in the same table before.
    pub row_index: u32,
    pub rowid: i64,
}

/// One change of one row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowChange {
    pub statement_index: u32,
    pub table: String,
    /// The primary key, or else the rowid. For an update, as it was before.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub key: Vec<(String, Value)>,
    pub kind: RowChangeKind,
    /// The name, old value and new value of each assigned column of an update, or of each column
    /// otherwise. An absent row's values are NULL. They are abbreviated unless `source` is primary.
    /// Release 0.2.0 left it empty for most inserts with an allocated rowid.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub columns: Vec<(String, Value, Value)>,
    /// Its index among all recorded changes of the script.
    pub ordinal: u32,
    pub source: ChangeSource,
    pub assigned_rowid: Option<AssignedRowid>,
    /// How many new values of a primary change are the abbreviation of a large parameter.
    pub abbreviated_parameter_count: u16,
}

/// What a recording knows about one statement. The default knows nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StatementRecord {
    /// Whether all its primary changes are listed.
    pub has_primary_changes: bool,
    /// Whether all its other changes are listed.
    pub has_secondary_changes: bool,
    /// The counters at its start, if it reads them.
    pub counters: Option<Counters>,
}

/// The parts of a write set that release 0.2.0 did not record.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChangeDetails {
    /// By statement index. It can be shorter than the script.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub statements: Vec<StatementRecord>,
    /// The changes whose source is not [`ChangeSource::Statement`], in order.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub indirect_changes: Vec<RowChange>,
    /// The stored schema cookie at the start. VACUUM and each schema change increase it.
    pub schema_cookie: Option<u32>,
    /// In a resolved write: a hash of each cell whose old value an earlier write of the same
    /// resolution has computed. The application has not seen those values.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub unshown_cells: Vec<u64>,
    /// In a resolved write: a hash of each updated row whose other columns were not known to have the
    /// values that the device first saw. Its new recording does not prove that it is the same row.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub unproven_rows: Vec<u64>,
    /// Of the rows that it updates, deletes or references by their rowids.
    pub relied_keys: super::write_set::ReliedKeys,
}

/// [`ChangeDetails`] that take no memory until they are changed, since an uploaded script has none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BoxedChangeDetails(#[serde(with = "counted_box")] Option<Box<ChangeDetails>>);

impl Deref for BoxedChangeDetails {
    type Target = ChangeDetails;

    fn deref(&self) -> &ChangeDetails {
        static EMPTY: LazyLock<ChangeDetails> = LazyLock::new(ChangeDetails::default);
        self.0.as_deref().unwrap_or(&EMPTY)
    }
}

impl DerefMut for BoxedChangeDetails {
    fn deref_mut(&mut self) -> &mut ChangeDetails {
        self.0.get_or_insert_default()
    }
}

impl From<ChangeDetails> for BoxedChangeDetails {
    fn from(details: ChangeDetails) -> Self {
        Self(Some(Box::new(details)))
    }
}

/// What a statement of a resolved write keeps from the device's run, although the statements
/// before it have been replaced.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StatementOrigin {
    /// Selects its random numbers, in place of its index.
    pub seed_index: i64,
    /// The counters at its start.
    pub counters: Option<Counters>,
    /// Whether a new row that `rowids` lacks gets an id of the surplus lane, and no reserved one.
    pub has_explicit_rowids: bool,
    /// The ids of its new rows, each with the name of its table.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub rowids: Vec<(String, AssignedRowid)>,
}

/// Returns about 1 KiB of `bytes` followed by a hash of all, or `None` if they are no longer.
pub fn abbreviate_bytes(bytes: &[u8]) -> Option<Vec<u8>> {
    (bytes.len() > MAX_ABBREVIATED_BYTES).then(|| {
        let limit = MAX_ABBREVIATED_BYTES - ABBREVIATION_SUFFIX_BYTES;
        let end = (limit - 3..=limit).rfind(|end| bytes[*end] & 0xC0 != 0x80).unwrap_or(limit);
        let suffix = format!("...{:016x}", xxhash_rust::xxh3::xxh3_64(bytes));
        [&bytes[..end], suffix.as_bytes()].concat()
    })
}

impl Value {
    /// Returns the value as a secondary [`RowChange`] stores it.
    pub fn to_abbreviated(&self) -> Self {
        let abbreviated = match self {
            Self::Blob(bytes) => abbreviate_bytes(bytes).map(Self::Blob),
            Self::Text(text) => abbreviate_bytes(text.as_bytes()).map(Self::from_text_bytes),
            Self::NonUtf8Text(bytes) => abbreviate_bytes(bytes).map(Self::from_text_bytes),
            _ => None,
        };
        abbreviated.unwrap_or_else(|| self.clone())
    }

    /// Returns whether it ends as the abbreviated values of changes and samples do.
    pub fn may_be_abbreviated(&self) -> bool {
        let bytes = match self {
            Self::Text(text) => text.as_bytes(),
            Self::Blob(bytes) | Self::NonUtf8Text(bytes) => bytes,
            _ => return false,
        };
        let suffix = bytes.last_chunk::<ABBREVIATION_SUFFIX_BYTES>();
        suffix.is_some_and(|it| it.starts_with(b"...") && it[3..].iter().all(u8::is_ascii_hexdigit))
    }

    fn from_text_bytes(bytes: Vec<u8>) -> Self {
        String::from_utf8(bytes).map_or_else(|it| Self::NonUtf8Text(it.into_bytes()), Self::Text)
    }
}
