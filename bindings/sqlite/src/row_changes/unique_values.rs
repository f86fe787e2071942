//! Lets the UPDATEs of a derived script pass a UNIQUE value from one row to another.
//!
//! SQLite checks such a constraint after each row, so a row must release a value before the next takes it.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_client::{Value, params};
use lazypage_core::Result;
use lazypage_sqlite_format::diff::Record;

use super::Commit;
use super::deltas::UpdatedRow;
use super::events::{EventsByRow, StatementRun};
use super::foreign_keys::read_foreign_keys;
use super::table::Table;

/// A REAL column stores it and its successors exactly, and a TEXT column converts them.
const FIRST_TEMPORARY_INTEGER: i64 = 9_000_000_000_000_000;
const CONSTRAINTS_SQL: &str =
    r#"SELECT "notnull", type LIKE 'blob' FROM pragma_table_info(?) WHERE name = ?"#;

/// How a script updates its rows. Each is tried only after the previous one has failed a constraint.
#[derive(Clone, Copy, PartialEq)]
pub enum UpdateStrategy {
    KeyOrder,
    /// In the order of each row's last change in the transaction.
    EventOrder,
    /// Like [`Self::EventOrder`], after each released value has been replaced by a temporary one.
    TemporaryValues,
    /// Like [`Self::TemporaryValues`], and CHECK constraints apply only to the final values.
    UncheckedTemporaryValues,
}

impl UpdateStrategy {
    pub fn has_temporary_values(self) -> bool {
        matches!(self, Self::TemporaryValues | Self::UncheckedTemporaryValues)
    }
}

pub fn sort_by_last_event(
    table: &Table,
    rows: &mut [UpdatedRow],
    (runs, events): (&[StatementRun], &EventsByRow),
) {
    let own_events = runs.iter().flat_map(|run| &run.events).filter(|it| *it.table == table.name);
    let mut indexes = BTreeMap::new();
    indexes.extend(own_events.enumerate().map(|(index, event)| (&event.key, index)));
    rows.sort_by_cached_key(|row| indexes.get(&events.find_key(table, row.new)?).copied());
}

/// Returns a text that two values share if a built-in collation finds them equal.
fn fold_value(value: &Value) -> String {
    match value {
        Value::Text(text) => text.trim_end().to_ascii_lowercase(),
        Value::Integer(integer) => integer.to_string(),
        Value::Real(real) => real.to_string(),
        value => format!("{value:?}"),
    }
}

/// Returns the old record of each of `rows`, with a temporary value wherever a column of a unique key
/// changes from a value that another row takes. A parent key gets none, because an action might copy it.
pub fn build_temporary_records(
    commit: &Commit,
    table: &Table,
    rows: &[UpdatedRow],
) -> Result<Vec<Record>> {
    let key_names = commit.load_target(&table.name)?.unique_keys.concat();
    let is_stored = |name: &str| table.columns.iter().any(|it| it.name.eq_ignore_ascii_case(name));
    let all_foreign_keys = read_foreign_keys(commit.replica)?;
    let mut foreign_keys = Vec::from_iter(all_foreign_keys.iter());
    foreign_keys.retain(|key| key.parent.table.eq_ignore_ascii_case(&table.name));
    let mut records = Vec::from_iter(rows.iter().map(|row| row.old.clone()));
    for column in table.columns.iter().filter(|column| !column.is_in_primary_key) {
        let is_column = |name: &String| name.eq_ignore_ascii_case(&column.name);
        let may_be_in_key = key_names.iter().any(|it| is_column(&it.0) || !is_stored(&it.0));
        let is_parent = foreign_keys.iter().flat_map(|key| &key.parent.columns).any(is_column);
        let Some(index) = column.field_index.filter(|_| may_be_in_key && !is_parent) else {
            continue;
        };
        let changes = Vec::from_iter(rows.iter().map(|row| {
            let (old, new) = (row.old.values.get(index)?, row.new.values.get(index)?);
            (!column.is_same_value(old, new)).then(|| [old, new].map(fold_value))
        }));
        let taken_values = BTreeSet::from_iter(changes.iter().flatten().map(|[_, new]| new));
        let result = commit.replica.query(CONSTRAINTS_SQL, params![&*table.name, &*column.name])?;
        let flags = result.rows.rows.concat();
        for ((record, change), integer) in
            records.iter_mut().zip(&changes).zip(FIRST_TEMPORARY_INTEGER..)
        {
            if change.as_ref().is_some_and(|[old, _]| taken_values.contains(old)) {
                record.values[index] = match flags[..] {
                    [Value::Integer(0), _] => Value::Null,
                    [_, Value::Integer(1)] => Value::Blob(integer.to_be_bytes().to_vec()),
                    _ => integer.into(),
                };
            }
        }
    }
    Ok(records)
}
