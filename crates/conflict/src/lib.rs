//! Describes refused writes by row and column, and resolves them.
//!
//! The device *rebases* the failed writes: it runs them again on a scratch copy of its current view,
//! and compares each new recording with the old one. A listing shows the differences. A resolution
//! queues the new recordings, so the server checks exactly what was shown.
//!
//! Invariant: a resolution changes no value of another device that its listing has not shown. The
//! module `verification` enforces it.
#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod choice;
mod database;
mod derived_values;
mod deviations;
mod discardable_rows;
mod edits;
mod listing;
mod parents;
mod pinning;
mod reads;
mod rebase;
mod recording;
mod replaced_rows;
mod resolution;
mod rewrite;
mod rowids;
mod run;
mod side_effects;
mod statement_run;
mod transitions;
mod vacated_keys;
mod verification;

use std::{fmt, str::FromStr};

pub use database::{ColumnOrigin, Layer, ScratchDatabase};
use lazypage_core::{Digest, Error, Result, TransactionId, error, script::Value};
use lazypage_replica::compute_cell_hash;
pub use listing::{FailedWrites, Groups};
pub use rebase::{VerifiedRetry, verify_newer_values_of_retry};
use serde::Serialize;

/// One value that another device has changed.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ColumnConflict {
    /// The column's name.
    pub name: String,
    /// What this device saw before its first edit. NULL if it saw no such row.
    pub base: Value,
    /// What [`Resolution::KeepMine`] stores, or NULL if that deletes the row. For a row that was
    /// only read, it equals `base`. It equals `theirs` if a later write of this device has assigned
    /// the column again.
    pub mine: Value,
    /// The current value. NULL if the row does not exist.
    pub theirs: Value,
}

/// How a row takes part in a conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum RowCause {
    /// A statement assigns these values, or inserts or deletes the row.
    Assigned,
    /// The writes change it in another way than on the device, for example through a trigger, a
    /// cascade or REPLACE.
    SideEffect,
    /// A query or a WHERE clause has read it.
    Read,
    /// The refused statement changes it, and only the error says why that fails.
    Failed,
    /// It does not conflict, but [`Resolution::KeepTheirs`] discards this change, because no row is
    /// `Assigned`.
    Discardable,
}

impl RowCause {
    /// Returns the name in lowercase, with underscores.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Assigned => "assigned",
            Self::SideEffect => "side_effect",
            Self::Read => "read",
            Self::Failed => "failed",
            Self::Discardable => "discardable",
        }
    }
}

/// The values of one row that conflict for one cause.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RowConflict {
    /// The table's name. It is empty for the computed columns of a query.
    pub table: String,
    /// The primary key, or the rowid, by column name. It is empty if that is not known.
    pub key: Vec<(String, Value)>,
    /// Why it is listed.
    pub cause: RowCause,
    /// Whether [`Resolution::KeepMine`] deletes the row.
    pub is_deleted_by_me: bool,
    /// Whether the row no longer exists, or has left the result of a query.
    pub is_deleted_by_them: bool,
    /// Whether the row is new to the write: it did not exist, or did not match, on the device.
    pub is_inserted_by_them: bool,
    /// Whether the row that the device saw was deleted, and another row has its key now.
    /// [`Resolution::KeepMine`] applies the writes to that row. A listing also sets
    /// `is_deleted_by_them` and `is_inserted_by_them` for it.
    pub is_replaced: bool,
    /// The columns that conflict. A row without a key and without columns stands for differences
    /// that are beyond the recorded samples, or that may be on pages which are not resident.
    pub columns: Vec<ColumnConflict>,
}

impl RowConflict {
    fn new(table: &str, key: Vec<(String, Value)>, cause: RowCause) -> Self {
        Self {
            table: table.to_owned(),
            key,
            cause,
            is_deleted_by_me: false,
            is_deleted_by_them: false,
            is_inserted_by_them: false,
            is_replaced: false,
            columns: Vec::new(),
        }
    }

    fn find_column(&self, name: &str) -> Option<&ColumnConflict> {
        self.columns.iter().find(|column| column.name == name)
    }

    fn add_column(&mut self, name: &str, [base, mine, theirs]: [&Value; 3]) {
        let [base, mine, theirs] = [base, mine, theirs].map(Value::clone);
        self.columns.push(ColumnConflict { name: name.to_owned(), base, mine, theirs });
    }

    /// Returns bytes that are equal for two descriptions of one row. Without a key, only the values
    /// identify it.
    fn encode_identity(&self) -> Vec<u8> {
        let theirs = self.columns.iter().map(|column| (&column.name, &column.base, &column.theirs));
        let values: Vec<_> = theirs.filter(|_| self.key.is_empty()).collect();
        encode_value(&(&self.table, &self.key, values))
    }
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("serializing to a vector cannot fail")
}

fn encode_row_key(table: &str, key: &[(String, Value)]) -> Vec<u8> {
    encode_value(&(table, key))
}

/// Which values a conflict ends with. The other changes of the same writes are kept.
#[derive(Clone, Debug, PartialEq)]
pub enum Resolution {
    /// This device's values replace the current ones.
    KeepMine,
    /// The current values stay. If no row of the conflict is [`RowCause::Assigned`], the refused
    /// writes are discarded, with the later edits of the same values. The conflict lists those changes.
    KeepTheirs,
    /// These values, by column name, replace the assigned ones. Other columns keep this device's.
    Values(Vec<(String, Value)>),
    /// One of the other resolutions for each row of the conflict, in order.
    PerRow(Vec<Resolution>),
}

/// Identifies a conflict with the values that it showed. `to_string` and `parse` convert to and
/// from its text form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConflictToken {
    /// The refused writes, in order. There is at least one.
    refused_ids: Vec<TransactionId>,
    rows_digest: Digest,
}

impl ConflictToken {
    /// Returns the id of the first refused write.
    pub fn get_transaction_id(&self) -> TransactionId {
        self.refused_ids[0]
    }
}

impl fmt::Display for ConflictToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.refused_ids.iter().try_for_each(|id| write!(formatter, "{id}."))?;
        write!(formatter, "{}", self.rows_digest)
    }
}

impl FromStr for ConflictToken {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let token = text.trim().rsplit_once('.').and_then(|(ids, digest)| {
            let refused_ids = ids.split('.').map(|id| id.parse().ok()).collect::<Option<_>>()?;
            Some(Self { refused_ids, rows_digest: digest.parse().ok()? })
        });
        token.ok_or_else(|| error!(InvalidArgument, "{text:?} is not a conflict token"))
    }
}

/// The writes that were refused over the same rows, and those rows.
#[derive(Clone, Debug, PartialEq)]
pub struct WriteConflict {
    /// Pass it to `resolve_conflict`.
    pub token: ConflictToken,
    /// The id of the first refused write.
    pub transaction_id: TransactionId,
    /// Why the server refused it.
    pub error: Error,
    /// In the order of [`RowCause`]. It is empty if the write changes no row of a table, if it has
    /// no recording, or if it is a `strict` write that is only stale.
    pub rows: Vec<RowConflict>,
    /// The other writes that wait for its resolution, in order.
    pub blocked_ids: Vec<TransactionId>,
}
