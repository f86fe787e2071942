//! The keys that one commit inserted, updated, deleted and rewrote.

use std::borrow::Cow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{KeyEvent, RowidSet};
use crate::{
    Lsn, Result, count_message_bytes, error,
    format::{Input, encode_value},
    script::Value,
};

/// Above this many rowid ranges in one commit, [`KeyList::limit_size`] widens its largest sets.
pub const MAX_KEY_RANGE_COUNT: usize = 65_536;
/// Above this many bytes of primary keys in one commit, [`KeyList::limit_size`] omits further sets.
const MAX_PRIMARY_KEY_BYTES: usize = 1 << 20;
/// Above this many bytes of table entries, apart from their keys, [`KeyList::limit_size`] omits the rest.
const MAX_TABLE_BYTES: usize = 1 << 20;
/// An upper bound on the encoded size of a table entry, without its names and keys.
const TABLE_OVERHEAD_BYTES: usize = 48;

/// Identifies a table of a volume across renames. 0 means that the server has not assigned it.
pub type TableId = u64;

/// The net effect of one commit on the keys of its tables.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyList {
    pub coverage: KeyCoverage,
    #[serde(with = "crate::decoded_size::counted_list")]
    pub tables: Vec<TableKeys>,
}

/// Whether a [`KeyList`] has every change of its commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyCoverage {
    /// Every table counts as [`TableChange::Rewritten`]. The listed keys count too.
    #[default]
    Unknown,
    /// No other table or key has changed.
    Complete,
    /// The commit has the content of the snapshot `to_lsn`.
    Restore { to_lsn: Lsn },
}

/// What a commit did to a table as a whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableChange {
    #[default]
    None,
    Created,
    Dropped,
    /// The table had this name before the commit.
    RenamedFrom(String),
    /// Any row may have another key, or be gone. The listed keys count too.
    Rewritten,
}

/// The changed keys of one table. A key that has another row than before is in both `deleted` and
/// `inserted`. A copy of another table's row with the same rowid is in both `inserted` and `rewritten`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableKeys {
    /// The name after the commit, or before it if the table was dropped. ASCII case is ignored.
    pub name: String,
    pub change: TableChange,
    pub inserted: KeySet,
    pub updated: KeySet,
    pub deleted: KeySet,
    /// The rows that the commit stored again under their explicit keys, as REPLACE does.
    pub rewritten: KeySet,
    /// Set by the server.
    pub id: TableId,
}

/// Whether a [`KeySet`] has exactly the changed keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyPrecision {
    #[default]
    Exact,
    /// `rowids` may have unchanged rows too, and any primary key may have changed.
    Superset,
}

/// Keys of one table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeySet {
    pub rowids: RowidSet,
    /// The keys of a WITHOUT ROWID table.
    #[serde(with = "crate::decoded_size::counted_nested_list")]
    pub primary_keys: Vec<Vec<Value>>,
    pub precision: KeyPrecision,
}

impl KeySet {
    /// Returns whether no key has changed.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Replaces `rowids` by a superset if it has more than `max_range_count` ranges.
    pub fn widen(&mut self, max_range_count: usize) {
        if self.rowids.widen(max_range_count) {
            self.precision = KeyPrecision::Superset;
        }
    }

    /// Replaces `primary_keys` by the statement that any of them may have changed.
    pub fn omit_primary_keys(&mut self) {
        (self.primary_keys, self.precision) = (Vec::new(), KeyPrecision::Superset);
    }
}

impl TableKeys {
    /// Returns the rowids that had `event`.
    pub fn get_rowids(&self, event: KeyEvent) -> Cow<'_, RowidSet> {
        let Self { inserted, deleted, rewritten, .. } = self;
        match event {
            KeyEvent::Deleted => Cow::Borrowed(&deleted.rowids),
            KeyEvent::Rewritten => Cow::Borrowed(&rewritten.rowids),
            KeyEvent::Inserted => Cow::Borrowed(&inserted.rowids),
            KeyEvent::Copied => Cow::Owned(rewritten.rowids.intersect_set(&inserted.rowids)),
        }
    }
}

impl KeyList {
    /// Returns the list of a commit that has changed no key so far.
    pub fn create_empty() -> Self {
        Self { coverage: KeyCoverage::Complete, tables: Vec::new() }
    }

    /// Iterates over the entries of the tables that exist after the commit.
    pub fn iter_existing_tables(&self) -> impl Iterator<Item = &TableKeys> {
        self.tables.iter().filter(|table| table.change != TableChange::Dropped)
    }

    /// Returns the entry of the table that is called `name` after the commit.
    pub fn find_table(&self, name: &str) -> Option<&TableKeys> {
        self.find_table_index(name).map(|index| &self.tables[index])
    }

    /// Like [`Self::find_table`], but adds a missing entry.
    pub fn get_table_mut(&mut self, name: &str) -> &mut TableKeys {
        let index = self.find_table_index(name).unwrap_or_else(|| {
            self.tables.push(TableKeys { name: name.to_owned(), ..TableKeys::default() });
            self.tables.len() - 1
        });
        &mut self.tables[index]
    }

    fn find_table_index(&self, name: &str) -> Option<usize> {
        self.tables.iter().position(|table| {
            table.change != TableChange::Dropped && table.name.eq_ignore_ascii_case(name)
        })
    }

    /// Replaces sets by supersets until the list is within its limits. Row identity does not depend
    /// on `updated`, so those sets get only the ranges that the others leave.
    pub fn limit_size(&mut self) {
        let mut table_bytes = 0;
        let exceeds_limit = |table: &TableKeys| {
            table_bytes += TABLE_OVERHEAD_BYTES + table.name.len();
            if let TableChange::RenamedFrom(old_name) = &table.change {
                table_bytes += old_name.len();
            }
            table_bytes > MAX_TABLE_BYTES
        };
        if let Some(table_count) = self.tables.iter().position(exceeds_limit) {
            self.tables.truncate(table_count);
            self.coverage = KeyCoverage::Unknown;
        }
        let (mut identity_sets, mut updated_sets) = (Vec::new(), Vec::new());
        for table in &mut self.tables {
            identity_sets.extend([&mut table.deleted, &mut table.rewritten, &mut table.inserted]);
            updated_sets.push(&mut table.updated);
        }
        let (mut range_budget, mut byte_budget) = (MAX_KEY_RANGE_COUNT, MAX_PRIMARY_KEY_BYTES);
        for mut sets in [identity_sets, updated_sets] {
            sets.sort_by_key(|set| set.rowids.count_ranges());
            for (remaining_count, set) in (1..=sets.len()).rev().zip(sets) {
                set.widen(range_budget / remaining_count);
                range_budget = range_budget.saturating_sub(set.rowids.count_ranges());
                if set.primary_keys.is_empty() {
                    continue;
                }
                match byte_budget.checked_sub(count_message_bytes(&set.primary_keys)) {
                    Some(remaining_bytes) => byte_budget = remaining_bytes,
                    None => set.omit_primary_keys(),
                }
            }
        }
    }
}

/// An encoded [`KeyList`] with its table ids. Followers and compactions copy it without decoding it.
/// The default stands for the default list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredKeyList(Bytes);

impl StoredKeyList {
    /// Encodes `list`.
    pub fn encode_list(list: &KeyList) -> Self {
        Self(encode_value(list).into())
    }

    /// Decodes the list.
    pub fn decode_list(&self) -> Result<KeyList> {
        if self.0.is_empty() {
            return Ok(KeyList::default());
        }
        Input::Record
            .decode_value(&self.0)
            .map_err(|cause| error!(Internal, "cannot decode a stored key list: {cause}"))
    }
}
