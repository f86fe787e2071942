//! Decides when a stored value may be computed from a provisional rowid, as in `'J' || id`.
//!
//! A read of such a column counts as a read of the rowid. The decision errs on the side of yes.

use std::collections::{BTreeSet, HashSet};

use lazypage_core::script::{RowidCopy, RowidRange, Value};

use crate::changes::RowImage;
use crate::lexer::find_literals;
use crate::rowids::{find_generating_tables, find_readable_tables};
use crate::schema::{Column, Schema, Table};
use crate::session::PreparedStatement;
use crate::sqlite::ValueRef;

/// What one statement can compute its new values from.
#[derive(Default)]
pub struct Derivation {
    /// The tables of which any rowid can flow into any new value.
    source_tables: BTreeSet<String>,
    /// Hashes of the statement's literals and of the application's parameters.
    supplied_hashes: HashSet<u64>,
}

impl Derivation {
    pub fn new<'a>(
        source_tables: BTreeSet<String>,
        sql: &str,
        parameters: impl Iterator<Item = &'a Value>,
    ) -> Self {
        let mut supplied_hashes: HashSet<u64> =
            parameters.map(|it| hash_value(it.into())).collect();
        supplied_hashes.extend(find_literals(sql).iter().map(|it| hash_value(it.into())));
        Self { source_tables, supplied_hashes }
    }

    /// Returns whether `value` is NULL, the default of `column`, or supplied by the application.
    pub fn is_known_value(&self, column: &Column, value: ValueRef<'_>) -> bool {
        value == ValueRef::Null
            || self.supplied_hashes.contains(&hash_value(value))
            || column.is_default(value)
    }

    /// Returns whether a rowid of `range` can flow into a change of the row `old` of `table`.
    pub fn can_read_range(
        &self,
        range: &RowidRange,
        table: &Table,
        old: Option<&RowImage<'_>>,
    ) -> bool {
        self.source_tables.contains(&range.table)
            || (table.name == range.table && old.is_some_and(|old| range.contains(old.rowid)))
    }
}

/// Ignores the sign and type of a number, which the tokenizer and column affinity do not keep.
fn hash_value(value: ValueRef<'_>) -> u64 {
    match value {
        ValueRef::Integer(integer) => ValueRef::Real((integer as f64).abs()),
        ValueRef::Real(real) => ValueRef::Real(real.abs()),
        other => other,
    }
    .compute_hash(0)
}

/// Returns the tables of which any rowid can flow into any new value of `statement`.
pub fn find_derivation_sources<'a>(
    statement: &PreparedStatement,
    schema: &Schema,
    copies: impl Iterator<Item = &'a RowidCopy>,
) -> BTreeSet<String> {
    let accesses = &statement.accesses;
    if accesses.has_select || accesses.calls_last_insert_rowid || !accesses.contexts.is_empty() {
        return find_readable_tables(statement, schema, copies);
    }
    // Without a query or a trigger, a new value depends only on the row that it replaces.
    let reads_generated_column = find_generating_tables(statement, schema).next().is_some();
    let is_read = |copy: &&RowidCopy| reads_generated_column || reads_column(statement, copy);
    copies.filter(is_read).map(|copy| copy.source_table.clone()).collect()
}

fn reads_column(statement: &PreparedStatement, copy: &RowidCopy) -> bool {
    statement.accesses.read_columns.contains(&(copy.table.clone(), copy.column.clone()))
}

/// Returns whether the rows of `statement` can show a column that holds derived values.
pub fn reads_derived_column<'a>(
    statement: &PreparedStatement,
    copies: impl Iterator<Item = &'a RowidCopy>,
) -> bool {
    // The authorizer does not report the columns of a RETURNING clause.
    let is_returned = |copy: &RowidCopy| {
        statement.accesses.written_tables.contains(&copy.table)
            && statement.compiled.columns.contains(&copy.column)
    };
    copies.filter(|copy| copy.is_derived).any(|it| reads_column(statement, it) || is_returned(it))
}
