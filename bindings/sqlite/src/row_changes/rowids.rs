//! The rowids that SQLite has chosen, and the counters of AUTOINCREMENT tables.

use std::collections::BTreeSet;

use lazypage_client::{Replica, Statement, Value};
use lazypage_core::{Result, bail};
use lazypage_sqlite_format::diff::{Record, TreeChanges};
use lazypage_sqlite_format::quote_identifier;

use super::deltas::RowDeltas;
use super::events::{EventsByRow, RowKey};
use super::schema::Schema;
use super::table::Table;
use super::triggers::split_trigger;
use super::{Commit, WrittenTable};
use crate::bound_sql::{BoundSql, Parameter};
use crate::words::{has_keyword, split_before, split_list, strip_keyword};
use crate::write_statement::{Verb, WriteStatement};

pub const SEQUENCE_TABLE: &str = "sqlite_sequence";
/// Finds no row if the counter of the table `?1` is above `?2`.
pub const COUNTER_GUARD_SQL: &str =
    "SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM sqlite_sequence WHERE name IN (?1) AND seq > ?2)";

fn query_integer(replica: &Replica, sql: &str, parameters: &[Value]) -> Result<Option<i64>> {
    let rows = replica.query(sql, parameters)?.rows.rows;
    Ok(if let [Value::Integer(integer)] = rows.concat()[..] { Some(integer) } else { None })
}

/// Returns the highest rowid that an AUTOINCREMENT table has had.
pub fn read_counter(replica: &Replica, table_name: &str) -> Result<Option<i64>> {
    let sql = "SELECT 1 FROM sqlite_schema WHERE name = 'sqlite_sequence'";
    if query_integer(replica, sql, &[])?.is_none() {
        return Ok(None);
    }
    let sql = "SELECT seq FROM sqlite_sequence WHERE name = ?";
    query_integer(replica, sql, &[table_name.into()])
}

/// Returns the rowid whose successor SQLite gives to the next row of `table`.
pub fn read_last_rowid(replica: &Replica, table: &Table) -> Result<i64> {
    let rowid_name = quote_identifier(table.get_rowid_name().unwrap_or_default());
    let sql = format!("SELECT max({rowid_name}) FROM {}", quote_identifier(&table.name));
    let highest_rowid = query_integer(replica, &sql, &[])?;
    Ok(highest_rowid.max(read_counter(replica, &table.name)?).unwrap_or(0))
}

/// If the transaction has raised the counter of `table`, returns the guard against a reuse of one of
/// `assigned_rowids`. `counters` are the new rows of [`SEQUENCE_TABLE`].
pub fn build_counter_guard(
    table: &Table,
    assigned_rowids: &BTreeSet<i64>,
    counters: &[Record],
) -> Option<Statement> {
    let name = Value::from(&*table.name);
    counters.iter().find(|counter| counter.values.first() == Some(&name))?;
    Some(Statement {
        parameters: vec![name, assigned_rowids.first()?.checked_sub(1)?.into()],
        bind: vec!["has_unused_rowids".into()],
        ..Statement::new(COUNTER_GUARD_SQL)
    })
}

/// Returns whether the INSERT gives its rows a value for the rowid of `table`. Returns `None` if
/// only a run shows that.
pub fn supplies_rowid(write: &WriteStatement, text: &BoundSql, table: &Table) -> Option<bool> {
    let key = table.columns.iter().enumerate().find(|(_, column)| column.field_index.is_none());
    let position = key.and_then(|(index, column)| write.find_position(index, &column.name));
    let find_rowid_name = || write.inserted_columns.iter().position(|name| table.is_rowid(name));
    let Some(position) = position.or_else(find_rowid_name) else {
        return Some(false);
    };
    let list_result_columns = || {
        let columns = split_before(strip_keyword(write.source, "select")?, &["from", "where"]).0;
        let is_compound = has_keyword(write.source, &["union"]) || has_keyword(columns, &["*"]);
        (!is_compound).then(|| vec![split_list(columns, ",")])
    };
    let is_supplied = |row: Vec<&str>| match text.evaluate_constant(row.get(position)?) {
        Parameter::Unknown => has_keyword(row[position], &["last_insert_rowid"]).then_some(false),
        value => Some(value != Parameter::Exact(Value::Null)),
    };
    let mut results =
        write.list_value_rows().or_else(list_result_columns)?.into_iter().map(is_supplied);
    let first = results.next()?;
    first.filter(|_| results.all(|result| result == first))
}

/// Returns whether a trigger may insert a row into `table` with a rowid of its own choice.
pub fn may_get_rowid_from_trigger(schema: &Schema, table: &Table) -> bool {
    let is_supplying = |write: WriteStatement| {
        write.verb == Verb::Insert
            && write.table.eq_ignore_ascii_case(&table.name)
            && supplies_rowid(&write, &BoundSql::default(), table) != Some(false)
    };
    let mut statements = schema.triggers.iter().flat_map(|(_, sql)| split_trigger(sql).1);
    statements.any(|sql| WriteStatement::parse(&sql).is_some_and(is_supplying))
}

/// Returns the inserted rowids that SQLite may have chosen: the successors of the last one that is not
/// deleted, up to the first gap. A rowid that is no column is rarely the application's choice, so all
/// count.
pub fn find_assigned_rowids(
    commit: &Commit,
    table: &Table,
    deltas: &RowDeltas<'_>,
    events: &EventsByRow,
) -> BTreeSet<i64> {
    let [mut inserted, deleted] = [&deltas.inserted, &deltas.deleted]
        .map(|records| BTreeSet::from_iter(records.iter().filter_map(|record| record.rowid)));
    if table.rowid_name.is_some() || inserted.is_empty() {
        return inserted;
    }
    // If SQLite has looked for the last rowid, its page is resident.
    let Ok(last) = read_last_rowid(&commit.create_local_replica(), table) else {
        return BTreeSet::new();
    };
    let last_kept = (i64::MIN..=last).rev().find(|rowid| !deleted.contains(rowid)).unwrap_or(last);
    let find_events = |rowid| events.0.get(&*table.name)?.get(&RowKey::Rowid(rowid));
    // The transaction may have deleted some of its own rows again.
    let was_inserted = |rowid: &i64| inserted.contains(rowid) || find_events(*rowid).is_some();
    let highest = (last..=i64::MAX).skip(1).take_while(was_inserted).last().unwrap_or(last);
    let is_supplied = |rowid| find_events(rowid).is_some_and(|it| !it.has_assigned_rowid);
    inserted.retain(|&rowid| last_kept < rowid && rowid <= highest && !is_supplied(rowid));
    inserted
}

/// Checks that the script's inserts reproduce the changes of `sqlite_sequence`.
pub fn check_autoincrement_counters(tables: &[WrittenTable], counters: &TreeChanges) -> Result<()> {
    let find_changes = |name: &str| {
        tables.iter().find(|(table, _)| table.name == name).map(|(_, changes)| changes)
    };
    let is_inserted_rowid = |counter: &Record| match &counter.values[..] {
        [Value::Text(name), Value::Integer(rowid)] => find_changes(name)
            .is_some_and(|it| it.new_records.iter().any(|row| row.rowid == Some(*rowid))),
        _ => false,
    };
    let is_kept = |old: &Record| counters.new_records.iter().any(|new| new.rowid == old.rowid);
    if !counters.new_records.iter().all(is_inserted_rowid)
        || !counters.old_records.iter().all(is_kept)
    {
        bail!(SqlError, "it sets {SEQUENCE_TABLE} to a rowid that it does not insert");
    }
    Ok(())
}
