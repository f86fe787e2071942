//! Conflicts as rows and columns, and their resolution.

use std::collections::HashMap;

use lazypage_client::{self as client, ColumnConflict, RowCause, UploadProgress, Value};

use crate::Failure;

#[uniffi::remote(Record)]
pub struct UploadProgress {
    pub sent_bytes: u64,
    pub total_bytes: u64,
}

/// A refused write, with the later edits of the same values.
#[derive(uniffi::Record)]
pub struct WriteConflict {
    /// Pass it to `resolve_conflict`. It survives restarts.
    pub token: String,
    pub transaction_id: String,
    pub failure: Failure,
    pub rows: Vec<RowConflict>,
    /// The writes that wait for the resolution.
    pub blocked_ids: Vec<String>,
}

#[derive(uniffi::Record)]
pub struct RowConflict {
    pub table: String,
    pub key: HashMap<String, Value>,
    pub cause: RowCause,
    pub is_deleted_by_me: bool,
    pub is_deleted_by_them: bool,
    pub is_inserted_by_them: bool,
    pub columns: Vec<ColumnConflict>,
    /// Whether the row was deleted, and another has its key. `KeepMine` applies the write to that row.
    #[uniffi(default = false)]
    pub is_replaced: bool,
}

/// How a row takes part in a conflict.
#[uniffi::remote(Enum)]
pub enum RowCause {
    Assigned,
    SideEffect,
    Read,
    Failed,
    Discardable,
}

/// `base` is the value before the device's edits, and `theirs` the committed one.
#[uniffi::remote(Record)]
pub struct ColumnConflict {
    pub name: String,
    pub base: Value,
    pub mine: Value,
    pub theirs: Value,
}

#[derive(uniffi::Enum)]
pub enum Resolution {
    KeepMine,
    KeepTheirs,
    /// Sets these columns. The others keep the device's values.
    Values {
        columns: HashMap<String, Value>,
    },
    /// One of the other resolutions for each row of the conflict, in order.
    PerRow {
        resolutions: Vec<Resolution>,
    },
}

impl From<client::WriteConflict> for WriteConflict {
    fn from(conflict: client::WriteConflict) -> Self {
        let client::WriteConflict { token, transaction_id, error, rows, blocked_ids } = conflict;
        let convert_row = |row: client::RowConflict| RowConflict {
            table: row.table,
            key: row.key.into_iter().collect(),
            cause: row.cause,
            is_inserted_by_them: row.is_inserted_by_them,
            is_replaced: row.is_replaced,
            is_deleted_by_me: row.is_deleted_by_me,
            is_deleted_by_them: row.is_deleted_by_them,
            columns: row.columns,
        };
        Self {
            token: token.to_string(),
            transaction_id: transaction_id.to_string(),
            failure: error.into(),
            rows: rows.into_iter().map(convert_row).collect(),
            blocked_ids: blocked_ids.iter().map(ToString::to_string).collect(),
        }
    }
}

impl From<Resolution> for client::Resolution {
    fn from(resolution: Resolution) -> Self {
        match resolution {
            Resolution::KeepMine => Self::KeepMine,
            Resolution::KeepTheirs => Self::KeepTheirs,
            Resolution::Values { columns } => Self::Values(columns.into_iter().collect()),
            Resolution::PerRow { resolutions } => {
                Self::PerRow(resolutions.into_iter().map(Into::into).collect())
            }
        }
    }
}
