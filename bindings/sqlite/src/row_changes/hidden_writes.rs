//! Finds the statements that may have written a row without changing its values, where no event
//! reliably names that row. The derived script omits such a write, so its columns count as read.

use std::collections::BTreeMap;

use lazypage_core::script::ColumnSet;

use super::events::StatementRun;
use super::triggers::split_trigger;
use super::{Commit, WrittenTable};
use crate::words::Names;
use crate::write_statement::{Verb, WriteStatement};

/// Returns whether the pages show one changed row for each row that `runs` have inserted or updated
/// in `table`.
fn are_all_writes_visible(
    commit: &Commit,
    runs: &[&StatementRun],
    (table, changes): &WrittenTable,
) -> bool {
    let mut statements = commit.schema.triggers.iter().flat_map(|(_, sql)| split_trigger(sql).1);
    let has_target = |write: WriteStatement| write.table.eq_ignore_ascii_case(&table.name);
    if statements.any(|sql| WriteStatement::parse(&sql).is_some_and(has_target)) {
        return false;
    }
    let row_count = runs.iter().map(|run| run.logged.row_count).sum();
    let row_count = match (row_count, runs) {
        (Some(count), _) => count,
        // A statement outside BEGIN commits before SQLite counts its rows.
        (None, [run @ StatementRun { write: Some(write), .. }]) => {
            let only_adds_rows = !write.is_replace && write.assignments.is_empty();
            let is_only_write =
                commit.log.statements.iter().filter(|it| it.is_outer_write).count() == 1;
            if only_adds_rows
                && is_only_write
                && commit.load_target(&table.name).is_ok_and(|it| !it.may_replace_rows)
            {
                return true;
            }
            match write.list_value_rows() {
                Some(rows) => rows.len(),
                None if run.lacks_events() => return false,
                None => run.count_target_rows(),
            }
        }
        _ => return false,
    };
    let old_values = BTreeMap::from_iter(
        changes.old_records.iter().map(|it| (table.format_key(it), &it.values)),
    );
    let changed_records = (changes.new_records.iter())
        .filter(|new| old_values.get(&table.format_key(new)) != Some(&&new.values));
    changed_records.count() == row_count
}

/// A statement that may have written such a row.
pub struct HiddenWrite<'a, 'b> {
    pub table_name: &'a str,
    pub run: &'b StatementRun<'b>,
    /// Includes the columns that it has read or assigned.
    pub columns: Names,
}

pub fn list_hidden_writes<'a, 'b>(
    commit: &Commit<'a>,
    runs: &'b [StatementRun<'b>],
    tables: &[WrittenTable],
) -> Vec<HiddenWrite<'a, 'b>> {
    let mut writes = Vec::new();
    for table in tables {
        let Some(name) = commit.schema.find_table(&table.0.name) else { continue };
        let stores_rows = |run: &&StatementRun| {
            run.has_target(name) && run.write.is_some_and(|write| write.verb != Verb::Delete)
        };
        let (runs, mut are_visible) = (Vec::from_iter(runs.iter().filter(stores_rows)), None);
        for run in runs.iter().filter(|run| run.lacks_events() || run.has_guessed_rows) {
            let Some(write) = run.write else { continue };
            // The pages do not show which columns of a changed row it has assigned.
            let has_unknown_cells =
                run.lacks_events() && (write.is_replace || !write.assignments.is_empty());
            let has_hidden_row =
                !*are_visible.get_or_insert_with(|| are_all_writes_visible(commit, &runs, table));
            if has_unknown_cells || has_hidden_row {
                let is_whole_row =
                    write.is_replace || (write.verb == Verb::Insert && has_hidden_row);
                let sql = if is_whole_row { "*" } else { &run.logged.text.sql };
                writes.push(HiddenWrite { table_name: name, run, columns: Names::from_sql(sql) });
            }
        }
    }
    writes
}

/// Returns the columns to which `writes`, or a statement that the log lacks, may have assigned their
/// current values.
pub fn list_unconfirmed_columns(commit: &Commit, writes: &[HiddenWrite]) -> ColumnSet {
    let Commit { schema, log, .. } = *commit;
    let mut columns = ColumnSet::default();
    for HiddenWrite { table_name, run, columns: names } in writes {
        let assignments = run.write.iter().flat_map(|write| &write.assignments);
        assignments.for_each(|(name, _)| columns.add_column(table_name, Some(name)));
        if names.has_name("*") && run.write.is_some_and(|write| write.verb == Verb::Insert) {
            columns.add_column(table_name, None);
        }
    }
    let has_update_hook = log.statements.iter().any(|statement| !statement.events.is_empty());
    if !log.is_complete && log.unobserved_count > 0 {
        for (name, _) in schema.iterate_accessed_trees(&log.accesses.all.write_pages) {
            let has_rowid = || {
                commit.load_target(name).is_ok_and(|target| target.table.get_rowid_name().is_some())
            };
            if !(has_update_hook && has_rowid()) {
                columns.add_column(name, None);
            }
        }
    }
    columns
}
