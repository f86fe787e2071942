//! Decides what a transaction did to each row of one table, from its pages and its events.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_client::{ReadOptions, Replica, Script, Value};
use lazypage_core::{Result, bail};

use super::TransactionEvents;
use super::diff::{Record, TreeChanges};
use super::table::{Table, quote_name};
use crate::row_log::RowEvents;

/// A row that exists before and after the transaction.
pub struct UpdatedRow<'a> {
    pub old: &'a Record,
    pub new: &'a Record,
    /// Absent if SQLite has reported none.
    pub events: Option<&'a RowEvents>,
}

/// The changed rows of one table. A reused rowid is both deleted and inserted.
#[derive(Default)]
pub struct RowDeltas<'a> {
    pub deleted: Vec<&'a Record>,
    pub updated: Vec<UpdatedRow<'a>>,
    pub inserted: Vec<&'a Record>,
    /// The rows of `deleted` whose key is inserted again.
    pub reused: Vec<&'a Record>,
    /// The number of inserted and updated rows without an event.
    pub unobserved_count: usize,
    /// Whether a row may replace a deleted one: it has its key, or no DELETE was reported for that.
    pub has_replaced_row: bool,
}

impl<'a> RowDeltas<'a> {
    pub fn new(table: &Table, changes: &'a TreeChanges, events: &'a TransactionEvents) -> Self {
        let mut old_by_key: BTreeMap<_, _> =
            changes.old_records.iter().map(|old| (table.format_key(old), old)).collect();
        let mut deltas = Self::default();
        for new in &changes.new_records {
            let events = new.rowid.and_then(|rowid| events.tables.get(&table.name)?.get(&rowid));
            deltas.unobserved_count += usize::from(events.is_none());
            match old_by_key.remove(&table.format_key(new)) {
                Some(old) if events.is_none_or(|it| !it.is_reused(table.is_key_assigned(it))) => {
                    deltas.updated.push(UpdatedRow { old, new, events });
                }
                old => {
                    deltas.reused.extend(old);
                    deltas.inserted.push(new);
                }
            }
        }
        let has_delete_event = |old: &&Record| {
            let rows = events.tables.get(&table.name);
            old.rowid.and_then(|rowid| rows?.get(&rowid)).is_some_and(|it| it.is_deleted)
        };
        deltas.has_replaced_row = !deltas.reused.is_empty()
            || !(changes.new_records.is_empty() || old_by_key.values().all(has_delete_event));
        deltas.deleted = old_by_key.into_values().chain(deltas.reused.iter().copied()).collect();
        deltas
    }
}

/// Converts the values of the columns of `table` to the fields of a record.
fn arrange_fields(table: &Table, row: Vec<Value>) -> Vec<Value> {
    let mut fields = vec![Value::Null; table.count_fields()];
    for (column, value) in table.columns.iter().zip(row) {
        if let Some(index) = column.field_index {
            fields[index] = value;
        }
    }
    fields
}

/// Gives each record the defaults of the columns that ALTER TABLE has added since it was written.
pub fn add_default_values(
    replica: &Replica,
    table: &Table,
    changes: &mut TreeChanges,
) -> Result<()> {
    let shortest = changes.old_records.iter().min_by_key(|record| record.values.len());
    let Some(shortest) = shortest.filter(|it| it.values.len() < table.count_fields()) else {
        return Ok(());
    };
    let query = Script { statements: vec![table.build_row_query(shortest)], ..Script::default() };
    let Some(row) = replica.query_script(&query, ReadOptions::default())?.rows.rows.pop() else {
        bail!(Internal, "a changed row of {:?} is not found by its key", table.name);
    };
    let defaults = arrange_fields(table, row);
    for record in changes.old_records.iter_mut().chain(&mut changes.new_records) {
        record.values.extend(defaults.iter().skip(record.values.len()).cloned());
    }
    Ok(())
}

/// Adds to `changes` the rows of `rowids` that exist and have the same bytes as before.
pub fn add_unchanged_rows(
    replica: &Replica,
    table: &Table,
    rowids: impl Iterator<Item = i64>,
    changes: &mut TreeChanges,
) -> Result<()> {
    let records = changes.old_records.iter().chain(&changes.new_records);
    let changed_rowids: BTreeSet<_> = records.filter_map(|record| record.rowid).collect();
    let rowids: Vec<_> = rowids.filter(|rowid| !changed_rowids.contains(rowid)).collect();
    let Some(rowid_name) = table.get_rowid_name().filter(|_| !rowids.is_empty()) else {
        return Ok(());
    };
    let (columns, rowid_name) = (table.format_column_names(), quote_name(rowid_name));
    let sql = format!(
        "SELECT {columns}, {rowid_name} FROM {} WHERE {rowid_name} IN (SELECT value FROM json_each(?))",
        quote_name(&table.name)
    );
    for mut row in replica.query(&sql, &[format!("{rowids:?}").into()])?.rows.rows {
        let Some(Value::Integer(rowid)) = row.pop() else { continue };
        let values = arrange_fields(table, row);
        changes.old_records.push(Record { rowid: Some(rowid), values: values.clone() });
        changes.new_records.push(Record { rowid: Some(rowid), values });
    }
    Ok(())
}
