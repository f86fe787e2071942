//! Lets a resolution run the triggers of a COMMIT again, if they update rows.
//!
//! The stored result of `SET total = total + new.amount` is wrong once another device has changed the
//! total. So the script has only the causes of such effects, in their original order, and runs with
//! triggers. It is used only if each cause is a single change, and its run on the base gives exactly the
//! rows of the COMMIT. Otherwise the script stores the effects, and names their columns as computed.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_client::{Script, Value};
use lazypage_core::script::{ColumnSet, RowChangeKind};

use super::Commit;
use super::events::{RowKey, StatementRun};
use super::triggers::{may_have_fired_temporary_trigger, split_trigger};
use crate::words::{Names, has_subquery};
use crate::write_statement::{Verb, WriteStatement};

/// What the triggers that a transaction may have fired can write.
#[derive(Default)]
pub struct TriggerWrites {
    table_names: Names,
    /// Whether one of them can give an existing row other values.
    pub may_update_rows: bool,
    /// The columns whose new values can depend on stored values.
    pub computed_columns: ColumnSet,
}

impl TriggerWrites {
    pub fn find_writes(commit: &Commit, runs: &[StatementRun]) -> Self {
        let Commit { schema, log, .. } = *commit;
        let mut writes = Self::default();
        // The trace omits the triggers of a statement that SQLite has compiled again.
        let mut changed_names = Names::default();
        for run in runs {
            let names = run
                .events
                .iter()
                .map(|event| &*event.table)
                .chain(run.write.map(|write| &*write.table));
            BTreeSet::from_iter(names).into_iter().for_each(|name| changed_names.add_name(name));
        }
        (schema.iterate_accessed_trees(&log.accesses.all.write_pages))
            .for_each(|(name, _)| changed_names.add_name(name));
        for (trigger_table, sql) in
            schema.triggers.iter().filter(|(name, _)| changed_names.has_name(name))
        {
            let (row_names, statements) = split_trigger(sql);
            for write in statements.iter().filter_map(|sql| WriteStatement::parse(sql)) {
                writes.table_names.add_name(&write.table);
                writes.may_update_rows |= !write.assignments.is_empty() || write.may_replace;
                if write.verb == Verb::Insert && has_subquery(write.source) {
                    writes.computed_columns.add_column(&write.table, None);
                }
                let target =
                    schema.find_table(&write.table).and_then(|name| commit.load_target(name).ok());
                for (column, expression) in &write.assignments {
                    let mut names = Names::from_sql(expression);
                    if expression.contains('?') && trigger_table.eq_ignore_ascii_case(&write.table)
                    {
                        names.add_names(&row_names);
                    }
                    let mut columns = target.iter().flat_map(|target| &target.table.all_names);
                    if has_subquery(expression)
                        || !write.joined_tables.is_empty()
                        || columns.any(|name| names.has_name(name))
                    {
                        writes.computed_columns.add_column(&write.table, Some(column));
                    }
                }
            }
        }
        if may_have_fired_temporary_trigger(commit) {
            writes.may_update_rows = false;
            for run in runs {
                let names = run
                    .events
                    .iter()
                    .map(|event| &*event.table)
                    .filter(|name| !run.has_target(name));
                BTreeSet::from_iter(names)
                    .into_iter()
                    .for_each(|name| writes.computed_columns.add_column(name, None));
            }
        }
        writes
    }
}

/// The one change of a row that no trigger has made.
pub struct Cause<'a> {
    /// Its position among the events of the transaction.
    pub event_index: usize,
    /// Its statement, unless the action of a foreign key has made it.
    pub write: Option<&'a WriteStatement<'a>>,
}

/// By table and key.
pub type Causes<'a> = BTreeMap<(&'a str, RowKey), Cause<'a>>;

/// Returns `None` unless the events of `runs` show one change for each row that no trigger has written.
pub fn find_causes<'a>(
    commit: &Commit,
    runs: &'a [StatementRun<'a>],
    triggers: &TriggerWrites,
) -> Option<Causes<'a>> {
    let mut causes = Causes::new();
    for run in runs.iter().filter(|run| !run.logged.has_no_effect) {
        let Some(write) = run.write else { continue };
        // Without a count of its own rows, those of a trigger on the same table look like them.
        let may_confuse_rows =
            triggers.table_names.has_name(&write.table) && run.count_target_rows() > 1;
        let has_unknown_rows = !run.is_certain
            && commit.schema.find_table(&write.table).is_some()
            && (run.lacks_events() || run.logged.row_count == Some(0) || may_confuse_rows);
        if !commit.log.is_complete || has_unknown_rows || commit.schema.has_view(&write.table) {
            return None;
        }
        let mut rows = BTreeSet::new();
        for event in &run.events {
            let (row, is_direct) =
                ((&*event.table, event.key.clone()), run.has_target(&event.table));
            // A later event of the same row in one statement is that of a trigger.
            if (is_direct || !triggers.table_names.has_name(&event.table))
                && rows.insert(row.clone())
            {
                let cause = Cause { event_index: causes.len(), write: is_direct.then_some(write) };
                if causes.insert(row, cause).is_some() {
                    return None;
                }
            }
        }
    }
    Some(causes)
}

/// By table, key and column: the old and the new value. The empty column says whether the row exists.
type NetChanges = BTreeMap<(String, String), [Value; 2]>;

/// Returns `None` if the recording `script` does not list all its changes.
fn merge_changes(script: &Script) -> Option<NetChanges> {
    let records = &script.write_set.details.statements;
    let is_complete = records.len() == script.statements.len()
        && records.iter().all(|record| record.has_primary_changes && record.has_secondary_changes);
    let mut changes = is_complete.then(|| Vec::from_iter(script.write_set.iterate_changes()))?;
    changes.sort_by_key(|change| change.ordinal);
    let mut cells = NetChanges::new();
    for change in changes {
        let row = format!("{:?}", (&change.table, &change.key));
        let existence = [RowChangeKind::Insert, RowChangeKind::Delete]
            .map(|kind| Value::from(change.kind != kind));
        let values = change
            .columns
            .iter()
            .map(|(name, old, new)| (name.clone(), [old, new].map(Value::to_abbreviated)));
        for (name, [old, new]) in values.chain([(String::new(), existence)]) {
            cells.entry((row.clone(), name)).or_insert([old, Value::Null])[1] = new;
        }
    }
    cells.retain(|_, [old, new]| old != new);
    Some(cells)
}

/// Returns whether the recordings `left` and `right` are known to leave the same rows.
pub fn have_same_changes(left: &Script, right: &Script) -> bool {
    merge_changes(left).is_some_and(|changes| Some(changes) == merge_changes(right))
}
