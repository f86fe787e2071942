//! Assembles the derived script from the changed rows and their guards.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_client::{Script, Statement};
use lazypage_core::Result;
use lazypage_core::script::Setting;
use lazypage_replica::RowRole;

use super::deltas::RowDeltas;
use super::diff::Record;
use super::events::{EventsByRow, RowEvents, StatementRun};
use super::foreign_keys::{build_new_key_guard, read_foreign_keys};
use super::groups::assign_roles;
use super::numbers::add_named_integers;
use super::orphans::WrittenRows;
use super::position::Position;
use super::reads::Reads;
use super::rowids::{build_counter_guard, find_assigned_rowids};
use super::table::{ASSIGNED_ROWID_MARK, RowStatements};
use super::triggers::{
    build_trigger_guard, get_keyword, iterate_change_kinds, may_have_fired_temporary_trigger,
};
use super::unique_values::{UpdateStrategy, build_temporary_records, sort_by_last_event};
use super::{Commit, WrittenTable};

/// Returns the kinds of the changes of each row that may have had several, which its net change hides.
fn list_merged_change_kinds<'a>(runs: &'a [StatementRun]) -> Vec<(&'a str, &'static str)> {
    let mut rows = BTreeMap::<_, BTreeSet<_>>::new();
    for run in runs {
        for event in &run.events {
            rows.entry((&*event.table, Some(&event.key)))
                .or_default()
                .insert(get_keyword(event.kind));
        }
        for (table, keyword) in
            run.write.filter(|_| run.lacks_events()).into_iter().flat_map(iterate_change_kinds)
        {
            rows.entry((table, None)).or_default().insert(keyword);
        }
    }
    let merged = rows.into_iter().filter(|(_, keywords)| keywords.len() > 1);
    let kinds =
        merged.flat_map(|((table, _), keywords)| keywords.into_iter().map(move |it| (table, it)));
    Vec::from_iter(BTreeSet::from_iter(kinds))
}

/// Returns the script without its read token.
pub fn build_script(
    commit: &Commit,
    tables: &[WrittenTable],
    counters: &[Record],
    (runs, events): (&[StatementRun], &EventsByRow),
    reads: &Reads,
    strategy: UpdateStrategy,
) -> Result<Script> {
    let Commit { replica, log, .. } = *commit;
    let assumed_events = Vec::from_iter(tables.iter().map(|(table, _)| {
        let runs = runs.iter().filter(|run| run.has_target(&table.name) && run.lacks_events());
        RowEvents::assume_runs(runs.collect()).filter(|_| log.is_complete)
    }));
    let mut all_deltas: Vec<_> =
        tables.iter().map(|(table, changes)| RowDeltas::new(table, changes, events)).collect();
    let mut temporary_records = BTreeMap::new();
    for ((table, _), deltas) in tables.iter().zip(&mut all_deltas) {
        if strategy != UpdateStrategy::KeyOrder {
            sort_by_last_event(table, &mut deltas.updated, (runs, events));
        }
        if strategy == UpdateStrategy::TemporaryValues && deltas.updated.len() > 1 {
            let records = build_temporary_records(commit, table, &deltas.updated)?;
            temporary_records.insert(&*table.name, records);
        }
    }
    let mut change_kinds = Vec::new();
    for (((table, _), deltas), assumed) in tables.iter().zip(&all_deltas).zip(&assumed_events) {
        let all_events = deltas.updated.iter().filter_map(|row| row.events.or(assumed.as_ref()));
        let insert_count = deltas.inserted.len() + all_events.filter(|it| it.is_replaced).count();
        let row_counts = [deltas.deleted.len(), deltas.updated.len(), insert_count];
        let keywords = ["DELETE", "UPDATE", "INSERT"].into_iter().zip(row_counts);
        change_kinds.extend(keywords.filter(|it| it.1 > 0).map(|it| (&*table.name, it.0)));
    }
    let mut merged_kinds = list_merged_change_kinds(runs);
    merged_kinds.retain(|it| commit.schema.find_table(it.0).is_some());
    // A new trigger must not see a temporary value.
    merged_kinds.extend(temporary_records.keys().map(|name| (*name, "UPDATE")));
    change_kinds.extend(&merged_kinds);
    let count_replayed =
        |run: &StatementRun| run.events.len().saturating_sub(run.logged.events.len());
    let unobserved_count =
        log.unobserved_count.saturating_sub(runs.iter().map(count_replayed).sum());
    // A row without an event may then have been deleted and inserted again.
    let has_hidden_change =
        unobserved_count > all_deltas.iter().map(|it| it.unobserved_count).sum();
    let checks_keys = commit.enforces_foreign_keys && !tables.is_empty();
    let foreign_keys = if checks_keys { read_foreign_keys(replica)? } else { Vec::new() };
    let (guard, has_trigger) = build_trigger_guard(replica, &change_kinds)?;
    // The script cannot run a new trigger for a change that it does not repeat.
    let trigger_guard = match (has_trigger, &merged_kinds[..]) {
        (true, _) => Some(guard),
        (false, []) => None,
        (false, kinds) => Some(build_trigger_guard(replica, kinds)?.0),
    };
    let mut all_events = events.0.values().flat_map(BTreeMap::values);
    let has_replaced_row = all_deltas.iter().any(|it| it.has_replaced_row);
    let has_dependent_rows = has_trigger
        || may_have_fired_temporary_trigger(commit)
        || (all_events.clone().count() > 1 && all_events.any(|it| it.is_indirect))
        || has_replaced_row
        || foreign_keys.iter().any(|key| key.may_have_cascaded(tables));
    let has_roles =
        has_dependent_rows && log.is_complete && unobserved_count == 0 && !has_replaced_row;
    let roles = if has_roles { assign_roles(commit.schema, runs) } else { BTreeMap::new() };

    let (mut statements, mut guards) = (RowStatements::default(), Vec::new());
    let mut leading_queries = Vec::new();
    if has_roles && (log.has_untraced_read || may_have_fired_temporary_trigger(commit)) {
        leading_queries.push(Statement::new(RowRole::UNKNOWN_TRIGGERS_SQL));
    }
    for (((table, changes), deltas), assumed) in tables.iter().zip(&all_deltas).zip(&assumed_events)
    {
        let add_role = |mut statement: Statement, record: &Record| {
            let key = has_roles.then(|| events.find_key(table, record)).flatten();
            let role = key.and_then(|key| roles.get(&(&*table.name, key)));
            statement.sql.extend(role.map(|role| role.format_comment()));
            statement
        };
        let read_names = reads.row_columns.get(&*table.name);
        let mut written_rows = WrittenRows { table, deltas, assigned_names: Vec::new() };
        let temporary_records = temporary_records.get(&*table.name).map_or(&[][..], Vec::as_slice);
        for (row, record) in deltas.updated.iter().zip(temporary_records) {
            let update = table.build_update(row.old, table.list_assignments(row.old, record, None));
            statements.updates.extend(update.map(|it| add_role(it, row.new)));
        }
        for (index, row) in deltas.updated.iter().enumerate() {
            let current = temporary_records.get(index).unwrap_or(row.old);
            let row_events = row.events.or(assumed.as_ref());
            let assignments = table.list_assignments(row.old, row.new, row_events);
            written_rows.assigned_names.push(assignments.iter().map(|it| it.0).collect());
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
                .extend(table.build_update(current, assignments).map(|it| add_role(it, row.new)));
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
            guards.extend(written_rows.build_child_guards(
                replica,
                foreign_key,
                &mut leading_queries,
            )?);
            guards.extend(written_rows.build_parent_guards(foreign_key, &mut leading_queries)?);
            guards.extend(foreign_key.build_child_queries(replica, table, &deltas.reused)?);
        }
    }
    let table_names = tables.iter().map(|(table, _)| &*table.name);
    guards.extend(checks_keys.then(|| build_new_key_guard(table_names, &foreign_keys)));
    let settings =
        (commit.settings.with(Setting::ForeignKeys, false)).with(Setting::Triggers, !has_trigger);
    let RowStatements { deletes, updates, inserts } = statements;
    let mut statements: Vec<_> = [leading_queries, deletes, updates, inserts, guards]
        .into_iter()
        .flatten()
        .chain(trigger_guard)
        .collect();
    if statements.is_empty() {
        statements.push(Statement::new("SELECT 1"));
    }
    let mut script = Script { statements, settings, ..Script::default() };
    script.mark_as_derived(has_dependent_rows);
    Position(commit.base.borrow().get_queued_sequences()).add_to_script(&mut script);
    if replica.get_status().refused_write_count > 0 {
        add_named_integers(&mut script, runs);
    }
    Ok(script)
}
