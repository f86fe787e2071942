//! Lists the keys that a COMMIT has changed, from which the servers derive the identity of rows.
//!
//! The pages show which keys have gained or lost a row. The events show whether a key that has a row before
//! and after the COMMIT has the same one. In doubt it is listed as rewritten.

use std::collections::BTreeMap;

use lazypage_core::script::{KeyList, KeySet, RowChangeKind, TableKeys};
use lazypage_sqlite_format::diff::{Record, TreeChanges};

use super::events::{EventsByRow, RowEvents, StatementRun};
use super::table::Table;
use super::{Commit, WrittenTable};
use crate::row_log::TransactionLog;
use crate::write_statement::{Verb, WriteStatement};

fn add_key(keys: &mut KeySet, table: &Table, record: &Record) {
    match record.rowid {
        Some(rowid) => keys.rowids.insert(rowid),
        None => {
            let key_length = table.columns.iter().filter(|column| column.is_in_primary_key).count();
            keys.primary_keys.push(record.values.iter().take(key_length).cloned().collect());
        }
    }
}

/// Returns the sets for a key that has a row before and after the COMMIT.
fn select_sets<'a>(
    keys: &'a mut TableKeys,
    table: &Table,
    events: Option<&RowEvents>,
    may_hide_insert: bool,
) -> Vec<&'a mut KeySet> {
    match events {
        Some(events) if events.is_other_row(table) => vec![&mut keys.deleted, &mut keys.inserted],
        _ if events.map_or(may_hide_insert, RowEvents::may_be_inserted) => {
            vec![&mut keys.rewritten]
        }
        _ => vec![&mut keys.updated],
    }
}

pub fn list_keys<'a>(
    commit: &Commit,
    tables: impl Iterator<Item = &'a WrittenTable>,
    runs: &[StatementRun],
    events: &EventsByRow,
) -> KeyList {
    let mut list = KeyList::create_empty();
    for (table, TreeChanges { old_records, new_records }) in tables {
        if old_records.is_empty() && new_records.is_empty() {
            continue;
        }
        let may_insert = |run: &StatementRun| match run.write {
            Some(write) if run.has_target(&table.name) => {
                write.verb == Verb::Insert || run.may_move_rows(table)
            }
            write => write.is_some_and(|write| commit.schema.has_trigger(&write.table)),
        };
        let may_hide_insert = !commit.log.is_complete
            || commit.schema.find_table(&table.name).is_none()
            || runs.iter().any(may_insert);
        let format_key = |record: &Record| match record.rowid {
            Some(_) => (record.rowid, Vec::new()),
            None => table.format_key(record),
        };
        let mut old_by_key =
            BTreeMap::from_iter(old_records.iter().map(|old| (format_key(old), old)));
        let keys = list.get_table_mut(&table.name);
        for new in new_records {
            let sets = match old_by_key.remove(&format_key(new)) {
                Some(_) => {
                    select_sets(keys, table, events.find_events(table, new), may_hide_insert)
                }
                None => vec![&mut keys.inserted],
            };
            sets.into_iter().for_each(|set| add_key(set, table, new));
        }
        old_by_key.into_values().for_each(|old| add_key(&mut keys.deleted, table, old));
    }
    list.limit_size();
    list
}

/// Returns the list of a COMMIT whose b-trees were not compared. Every table then counts as rewritten.
/// It has the rows of each INSERT with VALUES, but not those that a rebuild may have copied.
pub fn list_reported_keys(log: &TransactionLog) -> KeyList {
    let mut list = KeyList::default();
    for statement in log.statements.iter().filter(|statement| !statement.events.is_empty()) {
        let write = WriteStatement::parse(&statement.text.sql);
        if write.is_some_and(|write| !write.is_replace && write.list_value_rows().is_some()) {
            for event in statement.events.iter().filter(|event| event.kind == RowChangeKind::Insert)
            {
                list.get_table_mut(&event.table).inserted.rowids.insert(event.rowid);
            }
        }
    }
    list.limit_size();
    list
}
