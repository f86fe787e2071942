//! The description of a refused `checked` or `script` write.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{ReplacedRows, ReusedRowids, RowFate, Rows, Script, Value};
use crate::{Error, ErrorKind, Lsn};

/// Rows of each side that an error message shows.
const MESSAGE_ROW_COUNT: usize = 4;
/// Characters of a value or statement that an error message shows.
const MESSAGE_TEXT_LENGTH: usize = 200;
/// Characters of one side's rows that an error message shows.
const MESSAGE_ROWS_LENGTH: usize = 800;

/// Which check failed. The variant order is part of the wire and stored formats: append only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConflictKind {
    /// A statement returned other rows than on the device.
    #[default]
    ResultChanged,
    /// A statement changed other rows, or rows with other values, than on the device.
    RowsChanged,
    /// A query of `based_on` returned other rows. `statement_index` counts the token's queries.
    ReadTokenChanged,
    /// A statement with `bind` names returned no row.
    EmptyBind,
    /// An UPDATE or DELETE in `script` mode changed no row.
    NoRowChanged,
    /// A statement violated a constraint that it satisfied on the device, or the reverse.
    ConstraintChanged,
    /// A rowid of the script's reservation is in use, because the replica was cloned or restored,
    /// or because another writer chose that number.
    RowidTaken,
    /// A foreign key of a changed row names a rowid that may now belong to another row.
    ParentReplaced,
}

/// Why a write conflicts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conflict {
    pub kind: ConflictKind,
    pub statement_index: u32,
    pub sql: String,
    /// The table whose rows differ, if the conflict concerns one.
    pub table: Option<String>,
    /// Rows that the device saw and the re-execution did not. For `RowsChanged`, the first two
    /// columns are `(image)`, such as `before update`, and the rowid.
    pub expected: Rows,
    /// Rows that the re-execution saw and the device did not, in the same form.
    pub found: Rows,
    /// What a server of release 0.3.0 or earlier has set in place of `replaced_rows`.
    pub reused_rowids: ReusedRowids,
    /// Rowids whose rows at `checked_lsn`, if any, are not those of the write's view. Set by the
    /// server, which omits those beyond a limit.
    pub replaced_rows: Vec<ReplacedRows>,
    /// The snapshot on which the server refused the write.
    pub checked_lsn: Option<Lsn>,
    /// The stored schema cookie of that snapshot, if no VACUUM or rebuild since the write's view can
    /// have renumbered a table without a primary key.
    pub stable_schema_cookie: Option<u32>,
}

impl Conflict {
    /// Returns the fate with which `replaced_rows` names `rowid` of `table`.
    pub fn find_fate(&self, table: &str, rowid: i64) -> Option<RowFate> {
        let has_row = |rows: &&ReplacedRows| {
            rows.rowids.contains(&rowid) && rows.table.eq_ignore_ascii_case(table)
        };
        self.replaced_rows.iter().find(has_row).map(|rows| rows.fate)
    }

    /// Returns whether the statement changes or references a row that may have replaced the device's.
    pub fn concerns_replaced_row(&self) -> bool {
        let Some(table) = &self.table else { return false };
        let is_replaced = |row: &Vec<Value>| match row.get(1) {
            Some(Value::Integer(rowid)) => self.find_fate(table, *rowid).is_some(),
            _ => false,
        };
        match self.kind {
            ConflictKind::ParentReplaced => true,
            // A run ends at its first replaced row, and so finds no rows.
            ConflictKind::RowsChanged if self.found.rows.is_empty() => {
                let is_complete = !self.expected.rows.is_empty() && !self.expected.is_truncated;
                match is_complete {
                    true => self.expected.rows.iter().any(is_replaced),
                    false => {
                        self.replaced_rows.iter().any(|it| it.table.eq_ignore_ascii_case(table))
                    }
                }
            }
            _ => false,
        }
    }

    /// Sets the expected rows, and removes the rows that both sides have, unless only their order
    /// differs.
    pub fn set_expected(&mut self, mut expected: Rows) {
        let mut found_only = self.found.rows.clone();
        let mut expected_only = expected.rows.clone();
        expected_only.retain(|row| {
            let position = found_only.iter().position(|other| other == row);
            position.map(|position| found_only.remove(position)).is_none()
        });
        if !expected_only.is_empty() || !found_only.is_empty() {
            (expected.rows, self.found.rows) = (expected_only, found_only);
        }
        self.expected = expected;
    }

    /// Returns the rows that `script` recorded for the failed check, if they are not yet set.
    pub(super) fn find_sample<'a>(&self, script: &'a Script) -> Option<&'a Rows> {
        if !self.expected.columns.is_empty() {
            return None;
        }
        let index = self.statement_index as usize;
        let statement = match self.kind {
            ConflictKind::ReadTokenChanged => {
                &script.based_on.as_ref()?.queries.get(index)?.statement
            }
            _ => script.statements.get(index)?,
        };
        let is_conflicting_table = |table: &String| self.table.as_ref() == Some(table);
        let sample = match self.kind {
            ConflictKind::ResultChanged | ConflictKind::ReadTokenChanged => {
                &statement.expect.as_ref()?.result.as_ref()?.sample
            }
            ConflictKind::RowsChanged => {
                let tables = &statement.expect.as_ref()?.tables;
                &tables.iter().find(|expected| is_conflicting_table(&expected.table))?.sample
            }
            ConflictKind::ParentReplaced => {
                let mut parents = statement.expect.as_ref()?.parents.as_slice().iter();
                &parents.find(|parent| is_conflicting_table(&parent.table))?.rows.as_ref()?.sample
            }
            _ => return None,
        };
        sample.as_deref()
    }
}

fn abbreviate_text(text: &str, length: usize) -> String {
    match text.char_indices().nth(length) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.to_owned(),
    }
}

fn format_rows(rows: &Rows) -> String {
    let format_field = |(column, value): (&String, &Value)| {
        format!("{column}={}", abbreviate_text(&value.to_string(), MESSAGE_TEXT_LENGTH))
    };
    let mut parts: Vec<String> = (rows.rows.iter().take(MESSAGE_ROW_COUNT))
        .map(|row| rows.columns.iter().zip(row).map(format_field).collect::<Vec<_>>().join(", "))
        .map(|fields| format!("[{fields}]"))
        .collect();
    if rows.rows.len() > MESSAGE_ROW_COUNT {
        parts.push(format!("and {} more", rows.rows.len() - MESSAGE_ROW_COUNT));
    }
    if parts.is_empty() { "no row".to_owned() } else { parts.join(" ") }
}

impl fmt::Display for Conflict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (subject, reason) = match self.kind {
            ConflictKind::ResultChanged => ("statement", "returns other rows than on the device"),
            ConflictKind::RowsChanged => ("statement", "changes other rows than on the device"),
            ConflictKind::ReadTokenChanged => ("based_on query", "returns other rows now"),
            ConflictKind::EmptyBind => ("statement", "returns no row to bind"),
            ConflictKind::NoRowChanged => ("statement", "changes no row and is not optional"),
            ConflictKind::ConstraintChanged => {
                ("statement", "has another constraint result than on the device")
            }
            ConflictKind::ParentReplaced => {
                ("statement", "refers to a row that may have been replaced")
            }
            ConflictKind::RowidTaken => ("statement", "was given a rowid that another row has"),
        };
        let sql = abbreviate_text(self.sql.trim(), MESSAGE_TEXT_LENGTH);
        write!(formatter, "{subject} {} ({sql}) {reason}", self.statement_index)?;
        if let Some(table) = &self.table {
            write!(formatter, ", in table {table}")?;
        }
        for (label, rows) in [("expected", &self.expected), ("found", &self.found)] {
            if !rows.columns.is_empty() {
                write!(
                    formatter,
                    "; {label} {}",
                    abbreviate_text(&format_rows(rows), MESSAGE_ROWS_LENGTH)
                )?;
            }
        }
        Ok(())
    }
}

impl From<Conflict> for Error {
    fn from(conflict: Conflict) -> Self {
        let error = Error::new(ErrorKind::Conflict, conflict.to_string());
        Error { conflict: Some(Box::new(conflict)), ..error }
    }
}
