//! Digests of what one run of a write changed, by which a device compares its own run with the commit.
//!
//! The two differ if a `script` write finds other data on the server, or if the transaction id was
//! committed by an earlier run.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{RowidSource, Rows, Script};

/// The rows of one table that have a hash of their own. Further ones share a digest.
pub const MAX_HASHED_ROW_COUNT: usize = 64;

/// A 32-bit hash.
pub type ShortHash = [u8; 4];

/// Hashes the name of a table or column, ignoring ASCII case as SQLite does.
pub fn hash_name(name: &str) -> ShortHash {
    (xxh3_64(name.to_ascii_lowercase().as_bytes()) as u32).to_le_bytes()
}

/// The row changes of one run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunEffects {
    /// In ascending order of [`TableEffects::table`].
    #[serde(with = "crate::decoded_size::counted_list")]
    pub tables: Vec<TableEffects>,
    /// The highest rowid that it took from the surplus lane, or 0.
    pub highest_surplus_rowid: i64,
    /// Whether a server ran one of its statements without an expectation, as in a forced write.
    pub lacks_expectations: bool,
    /// Whether a server ran it without a read token.
    pub lacks_read_token: bool,
    /// Set by a device that receives this run as the outcome of a retry with such a condition.
    pub is_forced: bool,
}

/// The changes of one run in one table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableEffects {
    pub table: ShortHash,
    /// Covers the key of each changed row, and each value that was inserted or assigned, in order.
    #[serde(with = "postcard::fixint::le")]
    pub change_digest: u64,
    /// The [`ShownRow::hashes`] of its inserts, and of its updates that follow a random number.
    pub insert_hashes: Vec<ShortHash>,
}

impl Rows {
    /// Returns [`RunEffects::is_forced`] of the run that has returned these rows.
    pub fn is_forced(&self) -> bool {
        self.effects.as_ref().is_some_and(|effects| effects.is_forced)
    }
}

impl RunEffects {
    /// Returns whether the run has inserted the row with these [`ShownRow::hashes`].
    pub fn contains_row(&self, hashes: &[ShortHash; 2]) -> bool {
        self.tables.iter().flat_map(|table| &table.insert_hashes).any(|hash| hashes.contains(hash))
    }

    /// Returns whether `other` has the same changes, apart from those of `ignored_tables`.
    pub fn has_same_changes(&self, other: &Self, ignored_tables: &[ShortHash]) -> bool {
        let [left, right] = [self, other].map(|effects| {
            let tables = effects.tables.iter().filter(|it| !ignored_tables.contains(&it.table));
            tables.map(|it| (it.table, it.change_digest))
        });
        left.eq(right)
    }
}

/// A value that a run has chosen for a row, and by which a later write can name that row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RowName {
    /// The rowids from the first to the second, which the write has left to SQLite.
    AssignedRowids(i64, i64),
    /// A rowid that the statement has stated or computed.
    ExplicitRowid(i64),
    /// The [value key](super::write_set) of a column value that may be a random key.
    RandomKey(u64),
    /// Any of the random keys that are not listed.
    UnlistedRandomKeys,
    /// A [fragment](super::random_keys) of a random number in a value, and in most that are made from it.
    RandomFragment(u32),
    /// Like `RandomKey`, for a value so short that many writes contain it by chance, or a copy of an
    /// earlier one. Only a write that reads this column names the row.
    ShortRandomKey(u64, ShortHash),
    /// A `RandomFragment` that an earlier value has too. Only a write that reads this column names the row.
    CopiedFragment(u32, ShortHash),
    /// Like `UnlistedRandomKeys`, for copies of earlier values. Only a write that reads this column names them.
    UnlistedCopies(ShortHash),
    /// Like `AssignedRowids`, for the rows of CREATE TABLE AS, which are numbered from 1. Only a write that
    /// accesses their table and has `rowid` or an alias of it in its SQL names them.
    CreatedRowids(i64, i64),
    /// Any part or function of a computed random value in this column. A write that reads the column
    /// names the row, unless it contains a whole random value that the same run has shown in that table.
    RandomKeyPart(ShortHash),
    /// Like `UnlistedRandomKeys`, for values of at least this many bytes or digits. A write names them if
    /// it accesses their table, or [can contain one](super::Script::measure_stated_values).
    UnlistedLongKeys(u32),
}

/// A row that a run on the device has shown, or all rows of a table past the hashed ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShownRow {
    pub name: RowName,
    pub table: ShortHash,
    /// Whether the statement itself inserts it, and not a trigger.
    pub is_direct: bool,
    /// Another run has inserted the same row if it has one of these. The first covers its key, the row of
    /// the VALUES clause and the triggers that have caused it, and the keys of the rows that a SELECT has
    /// made it from. The second covers all its values, and stands for the first too if those rows have no
    /// keys. For a random name, both also cover the named value.
    pub hashes: [ShortHash; 2],
}

/// The rows that received reserved rowids from one statement in one table, other than those of a
/// VALUES clause. A run on other data gives none of those rowids to another row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShownInsert {
    /// Covers the statement's index and SQL, the table, and the rows' origin if the script lists origins.
    pub location: ShortHash,
    /// The hashes of the values of the first rows.
    pub row_hashes: Vec<ShortHash>,
    pub row_count: u64,
}

/// The [`ShownInsert`]s of a script.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShownInserts(#[serde(with = "crate::decoded_size::counted_list")] pub Vec<ShownInsert>);

impl Script {
    /// Returns the inserts that the device has shown with reserved rowids.
    pub fn get_shown_inserts(&self) -> &[ShownInsert] {
        let RowidSource::Reserved(reservation) = &self.rowids else { return &[] };
        reservation.shown_inserts.as_ref().map_or(&[], |inserts| &inserts.0)
    }

    /// Returns whether [`Self::get_shown_inserts`] is known to be complete. Release 0.2.0 listed none.
    pub fn has_listed_inserts(&self) -> bool {
        matches!(&self.rowids, RowidSource::Reserved(it) if it.shown_inserts.is_some() && !it.final_tables.is_empty())
    }

    /// Sets the result of [`Self::get_shown_inserts`], if the script has a reservation.
    pub fn set_shown_inserts(&mut self, inserts: Vec<ShownInsert>) {
        if let RowidSource::Reserved(reservation) = &mut self.rowids {
            let is_listed = !inserts.is_empty() || !reservation.final_tables.is_empty();
            reservation.shown_inserts = is_listed.then(|| Box::new(ShownInserts(inserts)));
        }
    }
}
