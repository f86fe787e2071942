//! Assembles the derived script from the changed rows and their guards.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_client::{Script, Statement};
use lazypage_core::Result;
use lazypage_core::script::{Derivation, DerivedKind, Setting, StatementDerivation};
use lazypage_sqlite_format::diff::Record;

use super::causes::{Causes, have_same_changes};
use super::children::ParentKey;
use super::deltas::RowDeltas;
use super::events::{EventsByRow, RowEvents, StatementRun};
use super::foreign_keys::{build_new_key_guard, read_foreign_keys};
use super::groups::assign_roles;
use super::orphans::WrittenRows;
use super::reads::Reads;
use super::rowids::{build_counter_guard, find_assigned_rowids};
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

const SQLITE_CONSTRAINT_CHECK: i32 = 275;
const SQLITE_CONSTRAINT_UNIQUE: i32 = 2067;

/// Without [`Causes`], statements run in this order, so that a unique value is released before it is taken.
const DELETE_RANK: usize = 0;
const UPDATE_RANK: usize = 1;
const INSERT_RANK: usize = 2;

/// What every form of a COMMIT's script is built from.
pub struct ScriptInputs<'a, 'b> {
    pub commit: &'a Commit<'a>,
    pub tables: &'b [WrittenTable],
    pub counters: &'b [Record],
    pub runs: &'b [StatementRun<'b>],
    pub events: &'b EventsByRow<'b>,
    pub reads: &'b Reads<'a>,
    pub derivation: Derivation,
}

/// Returns the script without its read token. With `causes` it has only those changes, and runs triggers.
pub fn build_script(
    inputs: &ScriptInputs,
    strategy: UpdateStrategy,
    causes: Option<&Causes>,
) -> Result<Script> {
    let ScriptInputs { commit, tables, counters, runs, events, reads, .. } = *inputs;
    let mut derivation = inputs.derivation.clone();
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
        if strategy.has_temporary_values() && deltas.updated.len() > 1 {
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
    let foreign_keys = if checks_keys { read_foreign_keys(replica)? } else { Default::default() };
    let (guard, has_trigger) = build_trigger_guard(replica, &change_kinds)?;
    let has_trigger = has_trigger && causes.is_none();
    if causes.is_some() {
        merged_kinds.clear();
        derivation.computed_columns = Default::default();
    }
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
        || match causes {
            Some(causes) => causes.values().any(|cause| cause.write.is_none()),
            None => all_events.clone().count() > 1 && all_events.any(|events| events.is_indirect),
        }
        || has_replaced_row
        || foreign_keys.iter().any(|key| key.may_have_cascaded(tables));
    let has_roles =
        has_dependent_rows && log.is_complete && unobserved_count == 0 && !has_replaced_row;
    let roles = if has_roles { assign_roles(commit.schema, runs) } else { BTreeMap::new() };

    derivation.has_dependent_rows = has_dependent_rows;
    derivation.has_unknown_triggers =
        log.has_untraced_read || may_have_fired_temporary_trigger(commit);

    let (mut leading_queries, mut writes, mut guards) = (Vec::new(), Vec::new(), Vec::new());
    for (((table, changes), deltas), assumed) in tables.iter().zip(&all_deltas).zip(&assumed_events)
    {
        let find_row = |record: &Record| Some((&*table.name, events.find_key(table, record)?));
        let find_cause = |record: &Record| causes?.get(&find_row(record)?);
        let mut add_write = |mut statement: Statement, record: &Record, rank, kind| {
            let role = find_row(record).and_then(|row| roles.get(&row).copied());
            statement.set_derivation(StatementDerivation { kind, role });
            let event_index = find_cause(record).map(|cause| cause.event_index);
            if causes.is_some() == event_index.is_some() {
                writes.push(((event_index, rank), statement));
            }
        };
        let read_names = reads.row_columns.get(&*table.name);
        let mut written_rows = WrittenRows { table, deltas, assigned_names: Vec::new() };
        let temporary_records = temporary_records.get(&*table.name).map_or(&[][..], Vec::as_slice);
        for (row, record) in deltas.updated.iter().zip(temporary_records) {
            let update = table.build_update(row.old, table.list_assignments(row.old, record, None));
            let Some(update) = update else { continue };
            let statements = match strategy {
                UpdateStrategy::UncheckedTemporaryValues => vec![
                    Statement::new("PRAGMA ignore_check_constraints = 1"),
                    update,
                    Statement::new("PRAGMA ignore_check_constraints = 0"),
                ],
                _ => vec![update],
            };
            for statement in statements {
                add_write(statement, row.new, UPDATE_RANK, DerivedKind::Ordinary);
            }
        }
        for (index, row) in deltas.updated.iter().enumerate() {
            let current = temporary_records.get(index).unwrap_or(row.old);
            let row_events = row.events.or(assumed.as_ref());
            let mut assignments = table.list_assignments(row.old, row.new, row_events);
            let trigger_columns = match (causes, find_cause(row.new).map(|cause| cause.write)) {
                (Some(_), None) => continue,
                (_, Some(Some(write))) if !write.is_replace => {
                    let is_assigned = |name: &str| {
                        write.assignments.iter().any(|(other, _)| other.eq_ignore_ascii_case(name))
                    };
                    assignments.extract_if(.., |(name, _)| !is_assigned(name)).collect()
                }
                _ => Vec::new(),
            };
            let is_stored = |name: &str| {
                assignments.iter().chain(&trigger_columns).any(|(other, _)| *other == name)
            };
            for name in table.all_names.iter().filter(|name| !is_stored(name)) {
                if !log.is_complete && row.events.is_some_and(|events| events.may_be_assigned(name))
                {
                    derivation.unconfirmed_columns.add_column(&table.name, Some(name));
                }
            }
            written_rows.assigned_names.push(assignments.iter().map(|it| it.0).collect());
            let is_unknown = assignments.is_empty()
                || row.events.is_some_and(|it| it.may_be_replaced)
                || (row.events.is_none() && has_hidden_change);
            // A conflict then lists any of these values that another device has changed.
            let (columns, has_read_column) = table.format_selection(|name| {
                !is_stored(name)
                    && (is_unknown
                        || row_events.is_some_and(|it| it.is_named(name))
                        || read_names.is_some_and(|it| it.has_column(name)))
            });
            guards.extend(
                (has_read_column || is_unknown).then(|| table.build_row_query(row.new, &columns)),
            );
            if let Some(update) = table.build_update(current, assignments) {
                add_write(update, row.new, UPDATE_RANK, DerivedKind::Ordinary);
            }
        }
        for old in &deltas.deleted {
            add_write(table.build_delete(old), old, DELETE_RANK, DerivedKind::Ordinary);
        }
        let assigned_rowids = find_assigned_rowids(commit, table, deltas, events);
        let mut counter_guard = build_counter_guard(table, &assigned_rowids, counters);
        let mut inserted = deltas.inserted.clone();
        inserted.sort_by_cached_key(|new| find_cause(new).map(|cause| cause.event_index));
        for new in inserted {
            if let Some(guard) = counter_guard.take() {
                add_write(guard, new, INSERT_RANK, DerivedKind::Ordinary);
            }
            let is_assigned = new.rowid.is_some_and(|rowid| assigned_rowids.contains(&rowid));
            let kind = if is_assigned { DerivedKind::AssignedRowid } else { DerivedKind::Ordinary };
            add_write(table.build_insert(new), new, INSERT_RANK, kind);
        }
        for foreign_key in foreign_keys.iter() {
            let parent_key = ParentKey::find_in_table(commit, foreign_key, table)?;
            guards.extend(foreign_key.build_guards(table, changes, parent_key.as_ref())?);
            guards.extend(written_rows.build_child_guards(
                replica,
                foreign_key,
                &mut leading_queries,
            )?);
            guards.extend(written_rows.build_parent_guards(foreign_key, &mut leading_queries)?);
            if let Some(parent_key) = parent_key {
                guards.extend(parent_key.build_child_queries(changes, deltas)?);
            }
        }
    }
    let table_names = tables.iter().map(|(table, _)| &*table.name);
    guards.extend(checks_keys.then(|| build_new_key_guard(table_names, &foreign_keys)));
    let settings =
        (commit.settings.with(Setting::ForeignKeys, false)).with(Setting::Triggers, !has_trigger);
    writes.sort_by_key(|(order, _)| *order);
    let writes = writes.into_iter().map(|(_, statement)| statement).collect();
    let mut statements: Vec<_> =
        [leading_queries, writes, guards].into_iter().flatten().chain(trigger_guard).collect();
    if statements.is_empty() {
        statements.push(Statement::new("SELECT 1"));
    }
    Ok(Script { statements, settings, derivation: Some(derivation.into()), ..Script::default() })
}

/// Returns the result of `record_script` for the best form of the script that has the COMMIT's changes.
/// That form is the last one that it passes to `record_script`.
pub fn record_best_script(
    inputs: &ScriptInputs,
    causes: Option<&Causes>,
    mut record_script: impl FnMut(Script) -> Result<Script>,
) -> Result<Script> {
    let mut record_with = |strategy, causes| record_script(build_script(inputs, strategy, causes)?);
    let mut strategy = UpdateStrategy::KeyOrder;
    let mut result = record_with(strategy, None);
    for (sqlite_code, next_strategy) in [
        (SQLITE_CONSTRAINT_UNIQUE, UpdateStrategy::EventOrder),
        (SQLITE_CONSTRAINT_UNIQUE, UpdateStrategy::TemporaryValues),
        (SQLITE_CONSTRAINT_CHECK, UpdateStrategy::UncheckedTemporaryValues),
    ] {
        if result.as_ref().is_err_and(|error| error.sqlite_code == Some(sqlite_code)) {
            strategy = next_strategy;
            result = record_with(strategy, None);
        }
    }
    let (Ok(all_rows), Some(_)) = (&result, causes) else { return result };
    match record_with(UpdateStrategy::KeyOrder, causes) {
        Ok(script) if have_same_changes(&script, all_rows) => Ok(script),
        _ => record_with(strategy, None),
    }
}
