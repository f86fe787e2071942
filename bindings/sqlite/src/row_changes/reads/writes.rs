//! Decides which ranges of an INSERT, UPDATE or DELETE a narrower check can replace.
//!
//! If a statement has succeeded and its rows are final, the script repeats its constraints when it writes
//! those rows. That covers the lookups of its foreign keys, and these uses of its write cursors:
//!
//! - An INSERT without a conflict clause, also in a trigger.
//! - A write of at most one row that has written one, also in a trigger. The script compares that row.
//! - An UPDATE or DELETE whose matching rows a query selects.
//!
//! Any other write cursor keeps its ranges, and so does every cursor of a statement that may have failed.
//! So does the search for the children of a removed key, unless `children.rs` can name that key.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lazypage_client::Value;
use lazypage_core::script::RowChangeKind;
use lazypage_core::{PageSet, Result};
use lazypage_sqlite_format::quote_identifier;

use super::Reads;
use super::filters::Filter;
use super::program::{Program, Programs};
use crate::bound_sql::BoundSql;
use crate::page_accesses::PageAccesses;
use crate::row_changes::events::{RowKey, StatementRun};
use crate::row_changes::foreign_keys::ForeignKey;
use crate::row_changes::overrides::may_have_call;
use crate::row_changes::target::Target;
use crate::row_changes::{Commit, WrittenTable};
use crate::words::{Names, format_clause, has_subquery, list_equalities};
use crate::write_statement::{Verb, WriteStatement};

/// The rows of one table that the statements so far have inserted or updated.
#[derive(Default)]
struct StoredRows {
    assigned_columns: Names,
    rowids: BTreeSet<i64>,
    has_unknown_rowid: bool,
}

pub struct Writes<'a, 'b> {
    runs: &'b [StatementRun<'b>],
    /// For each of `runs` that writes.
    programs: Vec<Option<Rc<Program<'a>>>>,
    /// The runs with a row whose keys a later one has changed, so that the script lacks those keys.
    superseded_indexes: BTreeSet<usize>,
    stored_rows: BTreeMap<&'a str, StoredRows>,
    /// The tables in which a statement so far may have deleted a row.
    deleted_table_names: BTreeSet<&'a str>,
    /// The parent tables in which a removed key may be stored again without an event that shows it. Each
    /// has the names of a child table and of its foreign key's columns.
    untracked_parents: Vec<(&'a str, Names)>,
}

/// Returns the query of what the INSERT `write` reads to compute its rows.
fn build_source_query(write: &WriteStatement) -> Option<String> {
    // A bound value that is only stored need not be known.
    let subqueries = write.list_value_rows().map(|rows| {
        Vec::from_iter(rows.concat().into_iter().filter(|value| has_subquery(value))).join(", ")
    });
    let source = subqueries.map_or(write.source.to_owned(), |values| format!("SELECT {values}"));
    (!has_subquery(write.upsert_clauses) && !has_subquery(write.result_columns))
        .then(|| format!("{}{source}", write.with_clause))
}

/// Returns the query of the rows that the UPDATE or DELETE `write` matches, and of the values that it
/// computes from other tables.
fn build_match_query(write: &WriteStatement, target: &Target) -> Option<String> {
    let key_names = target.table.list_quoted_key_names().into_iter();
    let values = write.assignments.iter().map(|(_, value)| *value).filter(|value| {
        let is_parameter = value.strip_prefix('?').is_some_and(|rest| rest.parse::<u32>().is_ok());
        has_subquery(value) || !(write.joined_tables.is_empty() || is_parameter)
    });
    let columns = key_names.map(|name| format!("{}.{name}", quote_identifier(&write.alias)));
    let columns = Vec::from_iter(columns.chain(values.map(str::to_owned)));
    let clauses = [
        format!("{}SELECT {}", write.with_clause, columns.join(", ")),
        format_clause("FROM", write.target),
        format_clause(",", write.joined_tables),
        format_clause("WHERE", write.condition),
    ];
    (write.limit_clause.is_empty() && !has_subquery(write.result_columns)).then(|| clauses.concat())
}

/// See [`Writes::superseded_indexes`].
fn find_superseded_runs(
    runs: &[StatementRun],
    programs: &[Option<Rc<Program>>],
    tables: &[WrittenTable],
) -> BTreeSet<usize> {
    let final_rows = BTreeSet::from_iter(tables.iter().flat_map(|(table, changes)| {
        changes.new_records.iter().filter_map(|record| Some((&*table.name, record.rowid?)))
    }));
    let (mut indexes, mut later_rows, mut later_tables) =
        (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for (index, (run, program)) in runs.iter().zip(programs).enumerate().rev() {
        let Some(program) = program.as_ref().filter(|_| !run.logged.has_no_effect) else {
            continue;
        };
        let events = run.events.iter().filter(|event| program.may_change_keys(&event.table));
        let has_lost_row = events.clone().any(|event| match (event.kind, &event.key) {
            (RowChangeKind::Delete, _) => false,
            // REPLACE deletes a row without an event.
            (RowChangeKind::Insert, RowKey::Rowid(rowid))
                if !final_rows.contains(&(&event.table, *rowid)) =>
            {
                true
            }
            (_, key) => later_rows.contains(&(&event.table, key)),
        });
        let may_lack_events = |name: &str| {
            run.has_guessed_rows || run.events.iter().all(|event| *event.table != *name)
        };
        let mut stored_tables = program.iterate_writes().filter(|part| part.stores_keys());
        if has_lost_row
            || stored_tables.any(|part| {
                later_tables.contains(part.table_name) && may_lack_events(part.table_name)
            })
        {
            indexes.insert(index);
        }
        later_rows.extend(events.map(|event| (&event.table, &event.key)));
        let removals = program.iterate_writes().filter(|part| part.removes_keys());
        later_tables.extend(removals.map(|part| part.table_name));
    }
    indexes
}

impl<'a, 'b> Writes<'a, 'b> {
    pub fn new(
        commit: &'a Commit<'a>,
        runs: &'b [StatementRun<'b>],
        tables: &[WrittenTable],
    ) -> Result<Self> {
        let mut cache = Programs::new(commit)?;
        let load_program = |run: &StatementRun| {
            run.write.map(|_| cache.load_program(&run.logged.text.sql)).transpose()
        };
        let programs = runs.iter().map(load_program).collect::<Result<Vec<_>>>()?;
        let superseded_indexes = find_superseded_runs(runs, &programs, tables);
        let (stored_rows, deleted_table_names) = Default::default();
        let mut untracked_parents = Vec::new();
        for ForeignKey { parent, child } in cache.foreign_keys.iter() {
            let Some(parent_name) = commit.schema.find_table(&parent.table) else { continue };
            let may_hide_keys = |(run, program): (&StatementRun, &Option<Rc<Program>>)| {
                program.as_ref().is_some_and(|it| it.may_hide_stored_keys(run, parent_name))
                    && !run.logged.has_no_effect
            };
            if runs.iter().zip(&programs).any(may_hide_keys) {
                let mut names = Names::default();
                child.columns.iter().chain([&child.table]).for_each(|name| names.add_name(name));
                untracked_parents.push((parent_name, names));
            }
        }
        Ok(Self {
            runs,
            programs,
            superseded_indexes,
            stored_rows,
            deleted_table_names,
            untracked_parents,
        })
    }

    /// Returns whether `write` may match a row that an earlier statement has stored, although the base
    /// has no matching row.
    fn may_match_stored_row(
        &self,
        text: &BoundSql,
        write: &WriteStatement,
        target: &Target,
    ) -> bool {
        let Some(rows) = self.stored_rows.get(&*target.table.name) else { return false };
        let selects_other_rowid = |(column, operand): &(String, &str)| {
            target.table.is_rowid(column)
                && matches!(text.evaluate_constant(operand).get_exact_value(),
                    Some(Value::Integer(rowid)) if !rows.rowids.contains(&rowid))
        };
        rows.assigned_columns.has_column_of(&Names::from_sql(write.condition))
            && (rows.has_unknown_rowid
                || !list_equalities(write.condition).iter().any(selects_other_rowid))
    }

    /// Updates `stored_rows` for `run`. If a row is written twice, the script repeats only the CHECK
    /// constraints of its final values, so it compares their columns.
    fn add_stored_rows(
        &mut self,
        reads: &mut Reads<'a>,
        run: &StatementRun,
        program: &Program<'a>,
    ) {
        for part in program.iterate_writes().filter(|part| part.verb != Verb::Delete) {
            let rows = self.stored_rows.entry(part.table_name).or_default();
            let events = run.events.iter().filter(|event| *event.table == *part.table_name);
            let rowids = Vec::from_iter(events.filter_map(|event| event.key.get_rowid()));
            let lacks_rowids = rowids.is_empty()
                && (run.logged.events.is_empty() || part.target.table.get_rowid_name().is_none());
            if rows.has_unknown_rowid || rowids.iter().any(|rowid| rows.rowids.contains(rowid)) {
                let columns = reads.row_columns.entry(part.table_name).or_default();
                columns.add_names(&part.target.constrained_columns);
            }
            rows.assigned_columns.add_names(&part.assigned_columns);
            rows.has_unknown_rowid |= lacks_rowids;
            rows.rowids.extend(rowids);
        }
    }

    /// Adds the reads of `write`, the run `index`, and its pages to `reads.write_pages`. Returns the names
    /// of the tables whose accesses it has covered.
    pub fn add_write(
        &mut self,
        reads: &mut Reads<'a>,
        index: usize,
        write: &WriteStatement,
        PageAccesses { read_pages, write_pages, .. }: &PageAccesses,
    ) -> Names {
        let (run, Some(program)) = (&self.runs[index], self.programs[index].clone()) else {
            return Names::default();
        };
        let (text, statement) = (&run.logged.text, &program.statement);
        let mut is_search_compared = false;
        // Whether it may have matched a row, if a check covers its choice of rows.
        let mut may_have_matched = None;
        match (&statement.write, &statement.searched_names) {
            (_, Some(_)) if write.verb == Verb::Insert => {
                let compare_source =
                    |sql: String| reads.compare_result(text, &sql, read_pages, None);
                is_search_compared = build_source_query(write).and_then(compare_source).is_some();
            }
            (Some(part), Some(names))
                if !program.iterate_writes().any(|part| names.has_name(part.table_name)) =>
            {
                let root_index = reads.commit.schema.get_table_root(part.table_name) - 1;
                let compare_matches = |sql: String| {
                    reads.compare_result(text, &sql, read_pages, Some(part.table_name))
                };
                let query = build_match_query(write, &part.target)
                    .filter(|_| write_pages.contains(root_index));
                may_have_matched = query.and_then(compare_matches);
                is_search_compared = may_have_matched.is_some();
            }
            (Some(part), None) if !program.has_written_its_row(run) => {
                may_have_matched = Filter::from_write(part.table_name, write)
                    .and_then(|filter| reads.compare_filter(text, &filter, &Names::default()))
                    .map(|has_row| has_row || self.may_match_stored_row(text, write, &part.target));
            }
            _ => {}
        }
        *reads.write_pages |= &**write_pages;
        // A blob handle in a function reads the pages of write cursors without a reported access.
        let has_indirect_sql = !program.triggers.is_empty()
            || reads.commit.schema.iterate_views(&program.explained_names).next().is_some();
        if (has_indirect_sql || may_have_call(&run.logged.text.sql))
            && reads.commit.overrides.may_call_application(&program.explained_names)
        {
            let accesses =
                PageAccesses { write_pages: reads.write_pages.clone(), ..PageAccesses::default() };
            reads.add_unexplained_accesses(&accesses, &Names::default());
        }
        if may_have_matched == Some(false) && !run.logged.has_no_effect {
            return program.explained_names.clone();
        }
        let searches = program.triggers.iter().chain((!is_search_compared).then_some(statement));
        for names in searches.filter_map(|part| part.searched_names.as_ref()) {
            reads.add_read_ranges(names, read_pages);
        }
        for (parent_name, child_names) in &self.untracked_parents {
            if program.may_remove_keys(parent_name) {
                reads.add_read_ranges(child_names, read_pages);
            }
        }
        // A deferred foreign key fails a COMMIT instead of its statement.
        let has_succeeded = run.logged.is_outer_write
            && run.logged.row_count != Some(0)
            && !reads.commit.log.has_failed_commit;
        if !has_succeeded || program.may_fail_partly || self.superseded_indexes.contains(&index) {
            for (name, columns) in &program.constrained_columns {
                reads.add_write_ranges(name, columns, read_pages);
            }
        }
        let deletes = program.iterate_writes().filter(|part| part.verb == Verb::Delete);
        self.deleted_table_names.extend(deletes.map(|part| part.table_name));
        let no_pages = &PageSet::default();
        if let Some(part) = &statement.write
            && !(part.is_plain_insert()
                || program.has_written_its_row(run)
                || (may_have_matched.is_some() && !part.has_conflict_clause))
        {
            reads.add_write_ranges(part.table_name, program.get_read_columns(part), no_pages);
        }
        for part in program.triggers.iter().filter_map(|part| part.write.as_ref()) {
            let name = part.table_name;
            let lacks_events =
                run.has_guessed_rows || run.events.iter().all(|event| *event.table != *name);
            // The pages do not show a row that is stored again with the same values.
            if lacks_events
                && part.verb == Verb::Insert
                && (part.has_conflict_clause || self.deleted_table_names.contains(name))
            {
                reads.add_write_ranges(name, &Names::create_wildcard(), no_pages);
            } else if !part.is_plain_insert() && !program.has_trigger_written_each_row(run, name) {
                reads.add_write_ranges(name, program.get_read_columns(part), no_pages);
            }
        }
        if let Some(part) = statement.write.as_ref().filter(|_| run.has_guessed_rows) {
            reads.row_columns.entry(part.table_name).or_default().add_names(&write.read_names);
        }
        for (name, columns) in &program.row_columns {
            reads.row_columns.entry(name).or_default().add_names(columns);
        }
        if !run.logged.has_no_effect {
            self.add_stored_rows(reads, run, &program);
        }
        program.explained_names.clone()
    }
}
