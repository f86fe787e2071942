//! Decides when a statement reveals or names a provisional rowid.
//!
//! Both decisions err on the side of yes, which can cause a conflict but never a wrong reference.

use std::collections::BTreeSet;

use lazypage_core::script::{RowidCopy, RowidRange, Value, tokens::add_value_integers};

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

/// Iterates over the tables of which `statement` reads a generated column. The authorizer does not
/// report the columns that it is generated from.
pub fn find_generating_tables<'a>(
    statement: &'a PreparedStatement,
    schema: &'a Schema,
) -> impl Iterator<Item = &'a String> {
    let is_generated = |(table, column): &&(String, String)| {
        schema.tables.get(table).is_some_and(|table| table.generated_columns.contains(column))
    };
    statement.accesses.read_columns.iter().filter(is_generated).map(|(table, _)| table)
}

/// Returns the tables whose rowids can flow into the results or changes of `statement`.
pub fn find_readable_tables<'a>(
    statement: &PreparedStatement,
    schema: &Schema,
    copies: impl Iterator<Item = &'a RowidCopy>,
) -> BTreeSet<String> {
    let accesses = &statement.accesses;
    let reads_sequence = accesses.read_columns.iter().any(|(table, _)| table == "sqlite_sequence");
    if accesses.calls_last_insert_rowid || reads_sequence {
        return schema.tables.keys().cloned().collect();
    }
    // The authorizer does not report the columns of a RETURNING clause.
    let returned_tables =
        accesses.written_tables.iter().filter(|_| !statement.compiled.columns.is_empty());
    let wholly_read: BTreeSet<&String> =
        returned_tables.chain(find_generating_tables(statement, schema)).collect();
    let is_read = |copy: &&RowidCopy| {
        wholly_read.contains(&copy.table)
            || accesses.read_columns.contains(&(copy.table.clone(), copy.column.clone()))
    };
    let mut tables = find_directly_read_tables(statement, schema);
    tables.extend(copies.filter(is_read).map(|copy| copy.source_table.clone()));
    tables.extend(wholly_read.into_iter().cloned());
    tables
}

/// Returns the integers that the application wrote into `statement`, also inside text.
pub fn find_named_integers<'a>(
    statement: &PreparedStatement,
    parameters: impl Iterator<Item = &'a Value>,
) -> BTreeSet<i64> {
    let mut integers: BTreeSet<i64> = statement.integer_literals.iter().copied().collect();
    add_value_integers(&mut integers, parameters);
    integers
}

/// Collects what a statement's rows reveal about provisional rowids.
pub struct Observer {
    /// The tables whose rowids the statement can read.
    pub readable_tables: BTreeSet<String>,
    /// An expression can reveal a rowid in any form, such as `max(id) + 1` or `'job-' || id`.
    pub has_computed_column: bool,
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
        let has_computed_column = (compiled.has_computed_column
            && !compiled.columns.iter().all(is_stored_column))
            || find_generating_tables(statement, schema).next().is_some();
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

/// Returns the lowest rowid from which `ranges` cover every number up to their highest.
pub fn find_start_of_top_run(mut ranges: Vec<&RowidRange>) -> Option<i64> {
    ranges.sort_unstable_by_key(|range| std::cmp::Reverse(range.last));
    let mut start = ranges.first()?.first;
    for range in ranges {
        if range.last >= start.saturating_sub(1) {
            start = start.min(range.first);
        }
    }
    Some(start)
}
