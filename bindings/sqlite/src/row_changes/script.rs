//! Assembles the derived script from the changed rows and their guards.

use std::collections::BTreeMap;

use lazypage_client::{Script, Statement};
use lazypage_core::Result;
use lazypage_core::script::Setting;

use super::deltas::RowDeltas;
use super::diff::Record;
use super::events::{EventsByRow, RowEvents, StatementRun};
use super::foreign_keys::{build_new_key_guard, read_foreign_keys};
use super::groups::assign_roles;
use super::numbers::add_named_integers;
use super::position::Position;
use super::reads::Reads;
use super::rowids::{build_counter_guard, find_assigned_rowids};
use super::table::{ASSIGNED_ROWID_MARK, RowStatements};
use super::triggers::{build_trigger_guard, is_fired_by, split_trigger};
use super::{Commit, WrittenTable};

/// Adds the reads of the triggers that `changes` or a write of a view may have fired.
fn add_trigger_reads(
    commit: &Commit,
    changes: &[(&str, &str)],
    runs: &[StatementRun],
    reads: &mut Reads,
) -> Result<()> {
    for (table, sql) in &commit.schema.triggers {
        let is_fired = match commit.schema.has_view(table) {
            true => runs.iter().any(|run| run.has_target(table)),
            false => {
                changes.iter().any(|it| it.0.eq_ignore_ascii_case(table) && is_fired_by(sql, it.1))
            }
        };
        if is_fired {
            let (names, statements) = split_trigger(sql);
            reads.add_trigger(table, &names, &statements)?;
        }
    }
    Ok(())
}

/// Returns the script without the queries of `reads`, to which it adds those of triggers.
pub fn build_script(
    commit: &Commit,
    tables: &[WrittenTable],
    counters: &[Record],
    (runs, events): (&[StatementRun], &EventsByRow),
    reads: &mut Reads,
) -> Result<Script> {
    let Commit { replica, log, .. } = *commit;
    let assumed_events = Vec::from_iter(tables.iter().map(|(table, _)| {
        let runs = runs.iter().filter(|run| run.has_target(&table.name) && run.lacks_events());
        RowEvents::assume_runs(runs.collect()).filter(|_| log.is_complete)
    }));
    let all_deltas: Vec<_> =
        tables.iter().map(|(table, changes)| RowDeltas::new(table, changes, events)).collect();
    let mut change_kinds = Vec::new();
    for (((table, _), deltas), assumed) in tables.iter().zip(&all_deltas).zip(&assumed_events) {
        let all_events = deltas.updated.iter().filter_map(|row| row.events.or(assumed.as_ref()));
        let insert_count = deltas.inserted.len() + all_events.filter(|it| it.is_replaced).count();
        let row_counts = [deltas.deleted.len(), deltas.updated.len(), insert_count];
        let keywords = ["DELETE", "UPDATE", "INSERT"].into_iter().zip(row_counts);
        change_kinds.extend(keywords.filter(|it| it.1 > 0).map(|it| (&*table.name, it.0)));
    }
    add_trigger_reads(commit, &change_kinds, runs, reads)?;
    let count_replayed =
        |run: &StatementRun| run.events.len().saturating_sub(run.logged.events.len());
    let unobserved_count =
        log.unobserved_count.saturating_sub(runs.iter().map(count_replayed).sum());
    // A row without an event may then have been deleted and inserted again.
    let has_hidden_change =
        unobserved_count > all_deltas.iter().map(|it| it.unobserved_count).sum();
    let checks_keys = commit.enforces_foreign_keys && !tables.is_empty();
    let foreign_keys = if checks_keys { read_foreign_keys(replica)? } else { Vec::new() };
    let trigger_guard = build_trigger_guard(replica, &change_kinds)?;
    let mut all_events = events.0.values().flat_map(BTreeMap::values);
    let has_replaced_row = all_deltas.iter().any(|it| it.has_replaced_row);
    let has_dependent_rows = trigger_guard.is_some()
        || (all_events.clone().count() > 1 && all_events.any(|it| it.is_indirect))
        || has_replaced_row
        || foreign_keys.iter().any(|key| key.may_have_cascaded(tables));
    let has_roles =
        has_dependent_rows && log.is_complete && unobserved_count == 0 && !has_replaced_row;
    let roles = if has_roles { assign_roles(commit.schema, runs) } else { BTreeMap::new() };

    let (mut statements, mut guards) = (RowStatements::default(), Vec::new());
    for (((table, changes), deltas), assumed) in tables.iter().zip(&all_deltas).zip(&assumed_events)
    {
        let add_role = |mut statement: Statement, record: &Record| {
            let key = has_roles.then(|| events.find_key(table, record)).flatten();
            let role = key.and_then(|key| roles.get(&(&*table.name, key)));
            statement.sql.extend(role.map(|role| role.format_comment()));
            statement
        };
        let read_names = reads.row_columns.get(&*table.name);
        for row in &deltas.updated {
            let row_events = row.events.or(assumed.as_ref());
            let assignments = table.list_assignments(row.old, row.new, row_events);
            let is_unknown = assignments.is_empty()
                || row.events.is_some_and(|it| it.may_be_replaced)
                || (row.events.is_none() && has_hidden_change);
            // A conflict then lists any of these values that another device has changed.
            let (columns, has_read_column) = table.format_selection(|name| {
                assignments.iter().all(|(assigned_name, _)| *assigned_name != name)
                    && (is_unknown
                        || row_events.is_some_and(|it| it.is_named(name))
                        || read_names.is_some_and(|it| it.has_column(name)))
            });
            guards.extend(
                (has_read_column || is_unknown).then(|| table.build_row_query(row.new, &columns)),
            );
            statements
                .updates
                .extend(table.build_update(row.old, assignments).map(|it| add_role(it, row.new)));
        }
        statements
            .deletes
            .extend(deltas.deleted.iter().map(|old| add_role(table.build_delete(old), old)));
        let assigned_rowids = find_assigned_rowids(commit, table, deltas, events);
        statements.inserts.extend(build_counter_guard(table, &assigned_rowids, counters));
        for new in &deltas.inserted {
            let mut insert = add_role(table.build_insert(new), new);
            let is_assigned = new.rowid.is_some_and(|it| assigned_rowids.contains(&it));
            insert.sql.extend(is_assigned.then_some(ASSIGNED_ROWID_MARK));
            statements.inserts.push(insert);
        }
        for foreign_key in &foreign_keys {
            guards.extend(foreign_key.build_guards(table, changes)?);
            guards.extend(foreign_key.build_child_queries(replica, table, &deltas.reused)?);
        }
    }
    let table_names = tables.iter().map(|(table, _)| &*table.name);
    guards.extend(checks_keys.then(|| build_new_key_guard(table_names, &foreign_keys)));
    let settings = (commit.settings.with(Setting::ForeignKeys, false))
        .with(Setting::Triggers, trigger_guard.is_none());
    let RowStatements { deletes, updates, inserts } = statements;
    let mut statements: Vec<_> =
        [deletes, updates, inserts, guards].into_iter().flatten().chain(trigger_guard).collect();
    if statements.is_empty() {
        statements.push(Statement::new("SELECT 1"));
    }
    let mut script = Script { statements, settings, ..Script::default() };
    script.mark_as_derived(has_dependent_rows);
    Position(commit.base.get_queued_sequences()).add_to_script(&mut script);
    if replica.get_status().refused_write_count > 0 {
        add_named_integers(&mut script, runs);
    }
    Ok(script)
}
