//! Decides what a transaction did to each row of one table, from its pages and its events.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_client::{ReadOptions, Replica, Script, Value};
use lazypage_core::{Result, bail};
use lazypage_sqlite_format::diff::{Record, TreeChanges};
use lazypage_sqlite_format::quote_identifier;

use super::events::{EventsByRow, RowEvents, RowKey};
use super::table::Table;

/// A row that exists before and after the transaction.
pub struct UpdatedRow<'a> {
    pub old: &'a Record,
    pub new: &'a Record,
    /// Absent if SQLite has reported none.
    pub events: Option<&'a RowEvents<'a>>,
}

/// The changed rows of one table. A reused rowid is both deleted and inserted.
#[derive(Default)]
pub struct RowDeltas<'a> {
    pub deleted: Vec<&'a Record>,
    pub updated: Vec<UpdatedRow<'a>>,
    pub inserted: Vec<&'a Record>,
    /// The number of inserted and updated rows without an event.
    pub unobserved_count: usize,
    /// Whether a row may replace a deleted one: it has its key, or no DELETE was reported for that.
    pub has_replaced_row: bool,
}

impl<'a> RowDeltas<'a> {
    pub fn new(table: &Table, changes: &'a TreeChanges, events: &'a EventsByRow<'a>) -> Self {
        let mut old_by_key: BTreeMap<_, _> =
            changes.old_records.iter().map(|old| (table.format_key(old), old)).collect();
        let (mut deltas, mut reused) = (Self::default(), Vec::new());
        for new in &changes.new_records {
            let events = events.find_events(table, new);
            deltas.unobserved_count += usize::from(events.is_none());
            match old_by_key.remove(&table.format_key(new)) {
                Some(old)
                    if events.is_none_or(|it| !it.is_reused(table.is_key_assigned(it, new))) =>
                {
                    deltas.updated.push(UpdatedRow { old, new, events });
                }
                old => {
                    reused.extend(old);
                    deltas.inserted.push(new);
                }
            }
        }
        let has_delete_event =
            |old: &&Record| events.find_events(table, old).is_some_and(|it| it.is_deleted);
        deltas.has_replaced_row = !reused.is_empty()
            || !(changes.new_records.is_empty() || old_by_key.values().all(has_delete_event));
        deltas.deleted = old_by_key.into_values().chain(reused).collect();
        deltas
    }
}

/// Returns the row of the base that has the key of `record`.
fn read_record(replica: &Replica, table: &Table, record: &Record) -> Result<Option<Record>> {
    let rowid_name = table.get_rowid_name().map_or("NULL".into(), quote_identifier);
    let query =
        table.build_row_query(record, &format!("{}, {rowid_name}", table.format_column_names()));
    let query = Script { statements: vec![query], ..Script::default() };
    let row = replica.query_script(&query, ReadOptions::default())?.rows.rows.pop();
    Ok(row.map(|row| convert_row(table, row)))
}

/// `row` has the values of the columns of `table`, and then the rowid.
fn convert_row(table: &Table, mut row: Vec<Value>) -> Record {
    let rowid = if let Some(Value::Integer(rowid)) = row.pop() { Some(rowid) } else { None };
    table.build_record(rowid, row)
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
    let Some(Record { values: defaults, .. }) = read_record(replica, table, shortest)? else {
        bail!(Internal, "a changed row of {:?} is not found by its key", table.name);
    };
    for record in changes.old_records.iter_mut().chain(&mut changes.new_records) {
        record.values.extend(defaults.iter().skip(record.values.len()).cloned());
    }
    Ok(())
}

/// Returns the rows of `table` that have `events` and exist, but are not among `changes`.
pub fn read_unchanged_rows(
    replica: &Replica,
    table: &Table,
    events: &EventsByRow,
    changes: &TreeChanges,
) -> Result<Vec<Record>> {
    let Some(rows) = events.0.get(&*table.name) else { return Ok(Vec::new()) };
    let list_keys = |record: &Record| {
        let primary_key = Some(table.format_key(record).1).filter(|key| !key.is_empty());
        [record.rowid.map(RowKey::Rowid), primary_key.map(RowKey::Primary)].into_iter().flatten()
    };
    let changed_records = changes.old_records.iter().chain(&changes.new_records);
    let mut known_keys: BTreeSet<_> = changed_records.flat_map(list_keys).collect();
    let (mut records, mut rowids) = (Vec::new(), Vec::new());
    for (key, row) in rows.iter().filter(|it| !it.1.is_only_deleted() && !known_keys.contains(it.0))
    {
        match (key, row.key_record) {
            (RowKey::Rowid(rowid), _) => rowids.push(*rowid),
            (_, Some(record)) => records.extend(read_record(replica, table, record)?),
            (_, None) => {}
        }
    }
    if let Some(rowid_name) = table.get_rowid_name().filter(|_| !rowids.is_empty()) {
        let (columns, rowid_name) = (table.format_column_names(), quote_identifier(rowid_name));
        let sql = format!(
            "SELECT {columns}, {rowid_name} FROM {} WHERE {rowid_name} IN (SELECT value FROM json_each(?))",
            quote_identifier(&table.name)
        );
        let rows = replica.query(&sql, &[format!("{rowids:?}").into()])?.rows.rows;
        records.extend(rows.into_iter().map(|row| convert_row(table, row)));
    }
    records.retain(|record| list_keys(record).take(1).all(|key| known_keys.insert(key)));
    Ok(records)
}
