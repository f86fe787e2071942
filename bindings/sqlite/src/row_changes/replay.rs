//! Runs a transaction's statements again on its base, for the events that the update hook lacks.
//!
//! That hook reports no row of a WITHOUT ROWID table or an attached volume, and not who chose a rowid.
//! The values of the derived script never come from the replay.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_client::{Script, Value};
use lazypage_core::script::{ChangeSource, RowChange, RowChangeKind, Setting};
use lazypage_sqlite_format::diff::TreeChanges;
use lazypage_sqlite_format::quote_identifier;

use super::Commit;
use super::events::{Event, RowKey, StatementRun};
use super::table::Table;
use crate::bound_sql::{Parameter, get_text_bytes};
use crate::words::{Names, format_clause, has_keyword};
use crate::write_statement::{Verb, WriteStatement};

/// A recording lists no more row changes.
const MAX_ROW_COUNT: usize = 5000;
/// Each distinct statement is compared with all others.
const MAX_REWRITTEN_STATEMENT_COUNT: usize = 200;

/// Returns whether only a replay can tell what `run` did to `table`.
fn needs_replay(
    run: &StatementRun,
    (table, changes): &(Table, TreeChanges),
    has_delete: bool,
) -> bool {
    let Some(write) = run.write.filter(|_| run.has_target(&table.name)) else {
        return table.may_get_rowid_from_trigger;
    };
    let only_adds_rows = write.verb == Verb::Insert
        && write.assignments.is_empty()
        && !(write.is_replace || has_delete)
        && changes.old_records.is_empty()
        && run.supplies_rowid(table) == Some(false);
    (run.lacks_events() && write.verb != Verb::Delete && !only_adds_rows)
        || (write.verb == Verb::Insert && run.supplies_rowid(table).is_none())
}

fn convert_change(change: &RowChange, tables: &[(Table, TreeChanges)]) -> Option<Event> {
    let (table, _) = tables.iter().find(|(table, _)| table.name == change.table)?;
    let get_value = |name: &String| {
        let new_value = change.columns.iter().find(|cell| cell.0 == *name).map(|cell| &cell.2);
        let old_value = change.key.iter().find(|it| it.0 == *name).map(|it| &it.1);
        let new_value = new_value.filter(|_| change.kind == RowChangeKind::Update);
        old_value.and(new_value).or(old_value).cloned().unwrap_or(Value::Null)
    };
    let (key, key_record) = match (&change.key[..], get_value(&change.key.first()?.0)) {
        ([(name, _)], Value::Integer(rowid)) if table.get_rowid_name() == Some(name) => {
            (RowKey::Rowid(rowid), None)
        }
        _ => {
            let values = table.columns.iter().map(|column| get_value(&column.name));
            let record = table.build_record(None, values.collect());
            (RowKey::Primary(table.format_key(&record).1), Some(Box::new(record)))
        }
    };
    let (table, kind) = (change.table.as_str().into(), change.kind);
    Some(Event { table, key, key_record, kind, has_assigned_rowid: false })
}

/// Returns whether a parameter that is not known exactly decides which rows `run` writes. A truncated
/// one can be restored to another stored value with the same prefix.
fn has_inexact_selection(run: &StatementRun, tables: &[(Table, TreeChanges)]) -> bool {
    let Some(write) = run.write else { return false };
    let list_key_values = || {
        let (table, _) = tables.iter().find(|(table, _)| run.has_target(&table.name))?;
        let key = table.columns.iter().enumerate().filter(|(_, it)| it.is_in_primary_key);
        let positions = key.filter_map(|(index, it)| write.find_position(index, &it.name));
        let rows = write.list_value_rows().filter(|_| write.upsert_clauses.is_empty())?;
        let values = positions.flat_map(|it| rows.iter().filter_map(move |row| row.get(it)));
        Some(Vec::from_iter(values.copied()))
    };
    let mut clauses = list_key_values().unwrap_or(vec![write.source, write.upsert_clauses]);
    clauses.extend([write.with_clause, write.joined_tables, write.condition, write.limit_clause]);
    clauses
        .iter()
        .any(|sql| run.logged.text.bind_parameters(sql, Parameter::get_exact_value).is_none())
}

/// Replaces or completes the events of `run` from `changes`, its recording, if that has as many rows.
fn apply_changes(
    commit: &Commit,
    run: &mut StatementRun,
    changes: &[&RowChange],
    tables: &[(Table, TreeChanges)],
) {
    let verb = run.write.map(|write| write.verb);
    // Neither `sqlite3_changes` nor the hook counts a row that REPLACE deletes.
    let changes = changes.iter().filter(|it| {
        (it.source, it.kind) != (ChangeSource::Statement, RowChangeKind::Delete)
            || verb == Some(Verb::Delete)
    });
    let row_count = changes.clone().filter(|it| it.source == ChangeSource::Statement).count();
    if run.logged.row_count.is_some_and(|count| count != row_count) {
        return;
    }
    if run.lacks_events() {
        run.events = changes.clone().filter_map(|change| convert_change(change, tables)).collect();
        run.is_certain = commit.log.is_complete && run.count_target_rows() <= row_count;
        run.has_guessed_rows = has_inexact_selection(run, tables);
    }
    let rows = changes.filter_map(|it| Some((&*it.table, RowKey::Rowid(it.assigned_rowid?.rowid))));
    let assigned_rows = BTreeSet::from_iter(rows);
    for event in &mut run.events {
        event.has_assigned_rowid = assigned_rows.contains(&(&*event.table, event.key.clone()));
    }
}

/// Returns whether the value of `column` in `table` may decide what `write` does to another column.
fn depends_on_column(commit: &Commit, write: &WriteStatement, table: &str, column: &str) -> bool {
    let is_same_table = write.table.eq_ignore_ascii_case(table);
    let values = write.assignments.iter().filter(|it| !is_same_table || it.0 != column);
    let clauses = [
        write.with_clause,
        write.joined_tables,
        write.condition,
        write.limit_clause,
        write.source,
        write.upsert_clauses,
    ];
    (is_same_table && (write.verb == Verb::Insert || write.is_ignoring))
        || commit.schema.has_view(&write.table)
        || (values.map(|it| it.1).chain(clauses))
            .any(|sql| commit.schema.resolve_names(sql).0.has_column(column))
}

/// Returns an UPDATE that assigns their current values to the cells of `write`, and so calls none of
/// the functions in its values. Returns `None` if that could change the rows of one of `all_writes`.
fn build_identity_update(
    commit: &Commit,
    write: &WriteStatement,
    all_writes: &[&WriteStatement],
    tables: &[(Table, TreeChanges)],
) -> Option<String> {
    let (table, _) = tables.iter().find(|it| it.0.name.eq_ignore_ascii_case(&write.table))?;
    let key_names = Names::from_sql(&table.list_quoted_key_names().join(", "));
    let unique_keys = &commit.load_target(&table.name).ok()?.unique_keys;
    let is_used = |column: &str| {
        key_names.has_name(column)
            || unique_keys.iter().flatten().any(|(name, _)| name.is_empty() || name == column)
            || !table.all_names.iter().any(|name| name.eq_ignore_ascii_case(column))
            || commit
                .schema
                .triggers
                .iter()
                .any(|it| commit.schema.resolve_names(&it.1).0.has_column(column))
            || all_writes.iter().any(|it| depends_on_column(commit, it, &table.name, column))
    };
    if write.verb != Verb::Update
        || table.has_generated_column()
        || write.assignments.iter().any(|it| is_used(&it.0))
    {
        return None;
    }
    let names = write.assignments.iter().map(|(name, _)| quote_identifier(name));
    let assignments =
        Vec::from_iter(names.map(|it| format!("{it} = {}.{it}", quote_identifier(&write.alias))));
    let clauses = [
        format!("{}UPDATE {} SET {}", write.with_clause, write.target, assignments.join(", ")),
        format_clause("FROM", write.joined_tables),
        format_clause("WHERE", write.condition),
        format_clause("", write.limit_clause),
    ];
    Some(clauses.concat())
}

/// Completes `runs`. Returns `None` if it leaves them as they are.
pub fn add_replayed_events(
    commit: &Commit,
    runs: &mut [StatementRun],
    tables: &[(Table, TreeChanges)],
) -> Option<()> {
    let is_write = |run: &&mut StatementRun| {
        !run.logged.has_no_effect
            && run.write.is_some_and(|write| match commit.schema.find_table(&write.table) {
                Some(_) => run.logged.row_count != Some(0),
                None => commit.schema.has_view(&write.table),
            })
    };
    let mut runs: Vec<_> = runs.iter_mut().filter(is_write).collect();
    let has_delete = runs.iter().any(|run| run.write.is_some_and(|it| it.verb == Verb::Delete));
    let records = tables.iter().flat_map(|(_, it)| it.new_records.iter().chain(&it.old_records));
    if runs.len().max(records.clone().count() / 2) > MAX_ROW_COUNT
        || !runs.iter().any(|run| tables.iter().any(|table| needs_replay(run, table, has_delete)))
    {
        return None;
    }
    let mut stored_values = BTreeMap::new();
    for value in records.flat_map(|record| &record.values) {
        let bytes = match value {
            Value::Text(text) => text.as_bytes(),
            Value::Blob(bytes) | Value::NonUtf8Text(bytes) => bytes,
            _ => continue,
        };
        stored_values.insert(bytes, value);
    }
    // The replay only has to select the same rows.
    let get_value = |parameter: &Parameter| match parameter {
        Parameter::Truncated { prefix, .. } => {
            let entries =
                stored_values.range(&prefix[..]..).take_while(|it| it.0.starts_with(prefix));
            parameter.restore_value(entries.map(|(_, value)| *value))
        }
        Parameter::TextUntilNul(text) => {
            let values = stored_values.range(get_text_bytes(text)?..).map(|(_, value)| *value);
            parameter.restore_value(values.take_while(|value| parameter.matches_value(value)))
        }
        _ => parameter.restore_value(std::iter::empty()),
    };
    let build_statement = |run: &StatementRun, replacements: &BTreeMap<&str, String>| {
        let (text, write) = (&run.logged.text, run.write?);
        let selection =
            [write.with_clause, write.joined_tables, write.condition, write.limit_clause];
        let is_random = selection.iter().any(|sql| has_keyword(sql, &["random", "randomblob"]));
        let sql = replacements.get(&*text.sql).map_or(&*text.sql, String::as_str);
        text.bind_parameters(&commit.rename_schemas(sql), get_value).filter(|_| !is_random)
    };
    let settings = commit.settings.with(Setting::ForeignKeys, commit.enforces_foreign_keys);
    let record_runs = |replacements: &BTreeMap<&str, String>| {
        let statements: Vec<_> =
            runs.iter().map(|run| build_statement(run, replacements)).collect::<Option<_>>()?;
        commit
            .replaced_collations
            .check_statements(commit.replica, statements.iter(), settings)
            .ok()?;
        commit
            .base
            .borrow()
            .record_script(&Script { statements, settings, ..Script::default() })
            .ok()
    };
    // A value may need a function of the application, or a parameter that is not known.
    let record_without_values = || {
        let writes = BTreeMap::from_iter(
            runs.iter().filter_map(|it| Some((&*it.logged.text.sql, it.write?))),
        );
        let all_writes = Some(Vec::from_iter(writes.values().copied()))
            .filter(|it| it.len() <= MAX_REWRITTEN_STATEMENT_COUNT)?;
        let replacements = writes.iter().filter_map(|(sql, write)| {
            Some((*sql, build_identity_update(commit, write, &all_writes, tables)?))
        });
        record_runs(&Some(BTreeMap::from_iter(replacements)).filter(|it| !it.is_empty())?)
    };
    let write_set = record_runs(&BTreeMap::new()).or_else(record_without_values)?.write_set;
    let mut all_changes = vec![Vec::new(); runs.len()];
    write_set.iterate_changes().for_each(|it| all_changes[it.statement_index as usize].push(it));
    let records = write_set.details.statements.iter();
    for ((run, mut changes), record) in runs.iter_mut().zip(all_changes).zip(records) {
        if record.has_primary_changes {
            changes.sort_by_key(|change| change.ordinal);
            apply_changes(commit, run, &changes, tables);
        }
    }
    Some(())
}
