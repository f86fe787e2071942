//! Decides when a statement reveals or names a provisional rowid.
//!
//! Both decisions err on the side of yes, which can cause a conflict but never a wrong reference.

use std::collections::BTreeSet;

use lazypage_core::script::{RowidCopy, RowidRange, Value};

use crate::lexer::find_integers;
use crate::schema::Schema;
use crate::session::PreparedStatement;
use crate::sqlite::ValueRef;

/// Returns the tables whose rowid column `statement` reads, directly or through a foreign key.
pub fn find_directly_read_tables(
    statement: &PreparedStatement,
    schema: &Schema,
) -> BTreeSet<String> {
    let is_rowid = |(table, column): &&(String, String)| {
        schema.tables.get(table).is_some_and(|table| table.is_rowid_column(column))
    };
    statement
        .accesses
        .read_columns
        .iter()
        .filter(is_rowid)
        .map(|(table, _)| table.clone())
        .collect()
}

/// Returns the tables whose rowids can flow into the results or changes of `statement`.
pub fn find_readable_tables<'a>(
    statement: &PreparedStatement,
    schema: &Schema,
    copies: impl Iterator<Item = &'a RowidCopy>,
) -> BTreeSet<String> {
    let accesses = &statement.accesses;
    if accesses.calls_last_insert_rowid {
        return schema.tables.keys().cloned().collect();
    }
    let mut tables = find_directly_read_tables(statement, schema);
    // The authorizer does not report the columns of a RETURNING clause.
    let has_returning = !statement.compiled.columns.is_empty();
    let is_returned = |table: &String| has_returning && accesses.written_tables.contains(table);
    tables.extend(accesses.written_tables.iter().filter(|table| is_returned(table)).cloned());
    let is_read = |copy: &&RowidCopy| {
        is_returned(&copy.table)
            || accesses.read_columns.contains(&(copy.table.clone(), copy.column.clone()))
    };
    tables.extend(copies.filter(is_read).map(|copy| copy.source_table.clone()));
    tables
}

/// Returns the integers that the application wrote into `statement`, also inside text.
pub fn find_named_integers<'a>(
    statement: &PreparedStatement,
    parameters: impl Iterator<Item = &'a Value>,
) -> BTreeSet<i64> {
    let mut integers: BTreeSet<i64> = statement.integer_literals.iter().copied().collect();
    for parameter in parameters {
        match parameter {
            Value::Integer(integer) => _ = integers.insert(*integer),
            Value::Real(real) if real.fract() == 0.0 => _ = integers.insert(*real as i64),
            Value::Text(text) => integers.extend(find_integers(text)),
            _ => {}
        }
    }
    integers
}

/// Collects what a statement's rows reveal about provisional rowids.
pub struct Observer {
    /// The tables whose rowids the statement can read.
    readable_tables: BTreeSet<String>,
    /// An expression can reveal a rowid in any form, such as `max(id) + 1` or `'job-' || id`.
    has_computed_column: bool,
    has_rows: bool,
    /// The integers in the rows, or `None` if there are too many to keep.
    integers: Option<BTreeSet<i64>>,
}

impl Observer {
    pub fn new(
        statement: &PreparedStatement,
        schema: &Schema,
        readable_tables: BTreeSet<String>,
    ) -> Self {
        let is_stored_column = |name: &String| {
            let mut tables =
                statement.accesses.written_tables.iter().filter_map(|t| schema.tables.get(t));
            tables.any(|table| {
                table.is_rowid_column(name) || table.columns.iter().any(|c| c.name == *name)
            })
        };
        // SQLite reports no origin for the columns of a RETURNING clause.
        let compiled = &statement.compiled;
        let has_computed_column =
            compiled.has_computed_column && !compiled.columns.iter().all(is_stored_column);
        Self {
            readable_tables,
            has_computed_column,
            has_rows: false,
            integers: Some(BTreeSet::new()),
        }
    }

    pub fn add_row(&mut self, row: &[ValueRef<'_>]) {
        const MAX_INTEGER_COUNT: usize = 65_536;
        self.has_rows = true;
        self.integers.take_if(|integers| integers.len() > MAX_INTEGER_COUNT);
        for value in row {
            if let (ValueRef::Integer(integer), Some(integers)) = (value, &mut self.integers) {
                integers.insert(*integer);
            }
        }
    }

    pub fn has_observed(&self, range: &RowidRange) -> bool {
        let has_member = |integers: &BTreeSet<i64>| find_members(integers, range).next().is_some();
        self.has_rows
            && self.readable_tables.contains(&range.table)
            && (self.has_computed_column || self.integers.as_ref().is_none_or(has_member))
    }
}

/// Iterates over those of `integers` that are in `range`.
pub fn find_members<'a>(
    integers: &'a BTreeSet<i64>,
    range: &'a RowidRange,
) -> impl Iterator<Item = i64> {
    integers.range(range.first..).copied().take_while(|&integer| integer <= range.last)
}
