//! Outcome records and scripts as release 0.1.0 stored them in logs, checkpoints, layers and outboxes.
//!
//! The schemas in [`crate::format::legacy`] decode into these types, so their tags must not change.

mod recorded_script;

pub use recorded_script::*;
use serde::{Deserialize, Serialize};

use crate::{Digest, ErrorKind, Lsn, SnapshotId, TransactionId, script};

/// Version 1 of [`crate::OutcomeRecord`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutcomeRecord {
    pub transaction_id: TransactionId,
    pub digest: Digest,
    pub device: String,
    pub time_ms: u64,
    pub lsn: Lsn,
    pub outcome: Outcome,
}

/// Version 1 of [`crate::Outcome`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Committed { snapshot: SnapshotId, rows: Rows },
    Unchanged { lsn: Lsn, rows: Rows },
    Refused(Error),
}

/// Version 1 of [`crate::Error`]. [`ErrorKind`] only gains variants, so it needs no copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
    pub retry_after_ms: Option<u32>,
    pub conflict: Option<Box<Conflict>>,
    pub transaction_id: Option<TransactionId>,
}

/// Version 1 of [`script::Conflict`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conflict {
    pub kind: ConflictKind,
    pub statement_index: u32,
    pub sql: String,
    pub table: Option<String>,
    pub expected: Rows,
    pub found: Rows,
}

/// Version 1 of [`script::ConflictKind`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ConflictKind {
    ResultChanged,
    RowsChanged,
    ReadTokenChanged,
    EmptyBind,
    NoRowChanged,
    ConstraintChanged,
    RowidReassigned,
    RowidGuardFailed,
}

/// Version 1 of [`script::Rows`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Value>>,
    pub inserted_rowids: Vec<RowidRange>,
}

/// The lowest and highest rowid that one script inserted into one table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowidRange {
    pub table: String,
    pub first: i64,
    pub last: i64,
}

/// Version 1 of [`script::Value`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    Null,
    Integer(i64),
    Real(f64),
    Text(String),
    Blob(Vec<u8>),
}

impl From<OutcomeRecord> for crate::OutcomeRecord {
    fn from(record: OutcomeRecord) -> Self {
        let OutcomeRecord { transaction_id, digest, device, time_ms, lsn, outcome } = record;
        Self {
            transaction_id,
            digest,
            device,
            time_ms,
            lsn,
            outcome: outcome.into(),
            keys: Default::default(),
        }
    }
}

impl From<Outcome> for crate::Outcome {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Committed { snapshot, rows } => {
                Self::Committed { snapshot, rows: rows.into() }
            }
            Outcome::Unchanged { lsn, rows } => Self::Unchanged { lsn, rows: rows.into() },
            Outcome::Refused(error) => Self::Refused(error.into()),
        }
    }
}

impl From<Error> for crate::Error {
    fn from(error: Error) -> Self {
        let Error { kind, message, retry_after_ms, conflict, transaction_id } = error;
        let conflict = conflict.map(|conflict| Box::new((*conflict).into()));
        Self { retry_after_ms, conflict, transaction_id, ..Self::new(kind, message) }
    }
}

impl From<Conflict> for script::Conflict {
    fn from(conflict: Conflict) -> Self {
        let Conflict { kind, statement_index, sql, table, expected, found } = conflict;
        let (kind, expected, found) = (kind.into(), expected.into(), found.into());
        Self { kind, statement_index, sql, table, expected, found, ..Self::default() }
    }
}

impl From<ConflictKind> for script::ConflictKind {
    fn from(kind: ConflictKind) -> Self {
        match kind {
            ConflictKind::ResultChanged => Self::ResultChanged,
            ConflictKind::RowsChanged => Self::RowsChanged,
            ConflictKind::ReadTokenChanged => Self::ReadTokenChanged,
            ConflictKind::EmptyBind => Self::EmptyBind,
            ConflictKind::NoRowChanged => Self::NoRowChanged,
            ConflictKind::ConstraintChanged => Self::ConstraintChanged,
            ConflictKind::RowidReassigned | ConflictKind::RowidGuardFailed => Self::RowsChanged,
        }
    }
}

impl From<Rows> for script::Rows {
    fn from(Rows { columns, rows, inserted_rowids }: Rows) -> Self {
        let convert_row = |row: Vec<Value>| row.into_iter().map(Into::into).collect();
        Self {
            columns,
            rows: rows.into_iter().map(convert_row).collect(),
            // The record does not say which table a statement, and not a trigger, inserted into last.
            last_insert_rowid: if let [range] = &inserted_rowids[..] { range.last } else { 0 },
            ..Self::default()
        }
    }
}

impl From<Value> for script::Value {
    fn from(value: Value) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Integer(integer) => Self::Integer(integer),
            Value::Real(real) => Self::Real(real),
            Value::Text(text) => Self::Text(text),
            Value::Blob(bytes) => Self::Blob(bytes),
        }
    }
}
