//! What the SQLite extension knows about a script that it has derived from the pages of a COMMIT.
//!
//! Only the device uses it, to resolve a conflict. It is not uploaded.

mod markers;

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Script, Statement};

/// Columns by the names of their tables. Names are compared without ASCII case.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnSet {
    /// An absent column stands for all of its table.
    #[serde(with = "crate::decoded_size::counted_list")]
    columns: Vec<(String, Option<String>)>,
}

impl ColumnSet {
    /// Adds `column` of `table`, or with `None` all its columns.
    pub fn add_column(&mut self, table: &str, column: Option<&str>) {
        let entry = (table.to_ascii_lowercase(), column.map(str::to_ascii_lowercase));
        if !self.columns.contains(&entry) {
            self.columns.push(entry);
        }
    }

    /// Returns whether it has `column` of `table`, or with `None` any of its columns.
    pub fn has_column(&self, table: &str, column: Option<&str>) -> bool {
        self.columns.iter().any(|(own_table, own_column)| {
            own_table.eq_ignore_ascii_case(table)
                && own_column
                    .as_ref()
                    .zip(column)
                    .is_none_or(|(own, name)| own.eq_ignore_ascii_case(name))
        })
    }
}

/// Describes a derived script.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Derivation {
    /// Whether some of its statements may be the effects of others, through a trigger, a cascade or a
    /// change of a key. A resolution must not separate those.
    pub has_dependent_rows: bool,
    /// Whether those effects may come from a trigger outside the schema.
    pub has_unknown_triggers: bool,
    /// The outbox sequences of the queued writes that its transaction has read. Their end is its own
    /// first sequence. Release 0.2.0 stored none.
    pub queued_sequences: Option<Range<u64>>,
    /// The integers by which its transaction has selected rows. Each may be the rowid of a refused insert.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub named_integers: Vec<i64>,
    /// The columns in which it stores what a trigger has computed from earlier values.
    pub computed_columns: ColumnSet,
    /// The columns to which its transaction may have assigned their current values, in rows that are
    /// not known. The script lacks those assignments.
    pub unconfirmed_columns: ColumnSet,
}

/// How the row of one statement of a derived script relates to the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowRole {
    /// It has no effect, with any values.
    Independent,
    /// The application has changed it. The effects with the same number may be due to that.
    Cause(usize),
    /// A [`Self::Cause`] that has had exactly one change.
    SingleCause(usize),
    /// Only triggers and cascades have changed it.
    Effect(usize),
}

/// What a renumbering may do to a statement of a derived script.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DerivedKind {
    /// A row change or a guard.
    #[default]
    Ordinary,
    /// An INSERT whose rowid SQLite has chosen.
    AssignedRowid,
    /// A query of the application, as release 0.3.0 stored it.
    ApplicationQuery,
}

/// Describes one statement of a derived script.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StatementDerivation {
    pub kind: DerivedKind,
    /// Without one, it may be the cause or the effect of any other statement.
    pub role: Option<RowRole>,
}

impl Statement {
    /// Returns the default if the statement has none.
    pub fn get_derivation(&self) -> StatementDerivation {
        self.derivation.as_deref().copied().unwrap_or_default()
    }

    /// Stores `derivation`, unless it is the default.
    pub fn set_derivation(&mut self, derivation: StatementDerivation) {
        self.derivation = (derivation != StatementDerivation::default()).then(|| derivation.into());
    }
}

impl Script {
    /// Returns whether it was derived from pages.
    pub fn is_derived(&self) -> bool {
        self.derivation.is_some()
    }

    /// See [`Derivation::has_dependent_rows`].
    pub fn has_dependent_rows(&self) -> bool {
        self.derivation.as_ref().is_some_and(|derivation| derivation.has_dependent_rows)
    }
}
