//! What a write statement can do, with its triggers and the actions of its foreign keys.
//!
//! SQL reads a column only by its name, by `*`, NATURAL or `IN table`, or through a constraint. So the
//! words of those statements include every column that they read.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use lazypage_core::Result;

use crate::row_changes::Commit;
use crate::row_changes::events::StatementRun;
use crate::row_changes::foreign_keys::{ForeignKey, KeyColumns, read_foreign_keys};
use crate::row_changes::target::Target;
use crate::row_changes::triggers::{get_keyword, is_fired_by, iterate_change_kinds, split_trigger};
use crate::words::{
    Names, format_clause, has_keyword, has_subquery, remove_qualifiers, split_list,
};
use crate::write_statement::{Verb, WriteStatement};

/// The write cursors of one statement on an ordinary table.
pub struct TableWrite<'a> {
    pub table_name: &'a str,
    pub target: Arc<Target>,
    pub verb: Verb,
    /// Includes the columns whose values it can change.
    pub assigned_columns: Names,
    /// Whether a constraint can make it skip, replace or update a row instead of failing.
    pub has_conflict_clause: bool,
    /// Whether it assigns a column of a unique or foreign key.
    assigns_key: bool,
    /// Whether a run that has written one row has depended on no other row.
    is_single_row: bool,
}

impl TableWrite<'_> {
    pub fn is_plain_insert(&self) -> bool {
        self.verb == Verb::Insert && !self.has_conflict_clause
    }

    pub fn stores_keys(&self) -> bool {
        self.verb == Verb::Insert || self.assigns_key
    }

    pub fn removes_keys(&self) -> bool {
        self.verb == Verb::Delete
            || self.assigns_key
            || (self.has_conflict_clause && self.target.unique_keys.len() > 1)
    }
}

/// One statement, or the WHEN clause of a trigger.
#[derive(Default)]
pub struct Part<'a> {
    pub write: Option<TableWrite<'a>>,
    /// The tables and columns that its read-only cursors can read, if it has any.
    pub searched_names: Option<Names>,
    /// For a trigger: the table, and the keyword of the change that fires it.
    cause: Option<(&'a str, &'static str)>,
}

#[derive(Default)]
pub struct Program<'a> {
    pub statement: Part<'a>,
    pub triggers: Vec<Part<'a>>,
    /// The words of all parts.
    names: Names,
    /// `names`, and the tables that its foreign keys look up.
    pub explained_names: Names,
    /// By each table that it can write or look up: the columns that can decide whether it fails.
    pub constrained_columns: BTreeMap<&'a str, Names>,
    /// By table: the columns that its triggers read from the rows that it writes.
    pub row_columns: BTreeMap<&'a str, Names>,
    /// Whether it can keep some of its changes although a constraint or a trigger has stopped it.
    pub may_fail_partly: bool,
    /// The tables that the actions of its foreign keys can write.
    cascade_table_names: BTreeSet<&'a str>,
}

impl<'a> Program<'a> {
    pub fn iterate_writes(&self) -> impl Iterator<Item = &TableWrite<'a>> {
        [&self.statement].into_iter().chain(&self.triggers).filter_map(|part| part.write.as_ref())
    }

    pub fn may_change_keys(&self, table_name: &str) -> bool {
        self.cascade_table_names.contains(table_name)
            || (self.iterate_writes()).any(|write| {
                write.table_name == table_name && (write.stores_keys() || write.removes_keys())
            })
    }

    /// Returns whether it can delete a row of `table_name`, or change a key of one.
    pub fn may_remove_keys(&self, table_name: &str) -> bool {
        self.cascade_table_names.contains(table_name)
            || self.iterate_writes().any(|write| {
                write.table_name == table_name
                    && (write.removes_keys() || write.has_conflict_clause)
            })
    }

    /// Returns whether `run` may have stored a key in `table_name`, although no event shows that.
    pub fn may_hide_stored_keys(&self, run: &StatementRun, table_name: &str) -> bool {
        let lacks_events =
            run.has_guessed_rows || run.events.iter().all(|event| *event.table != *table_name);
        let mut trigger_writes = self.triggers.iter().filter_map(|part| part.write.as_ref());
        // The event of an update does not show which columns a trigger or a cascade has assigned.
        trigger_writes.any(|write| write.table_name == table_name && write.assigns_key)
            || self.iterate_writes().any(|write| {
                (write.table_name == table_name && write.stores_keys() && lacks_events)
                    || (write.assigns_key && self.cascade_table_names.contains(table_name))
            })
    }

    /// Returns the columns that the cursors of `write` can read in a run that succeeds.
    pub fn get_read_columns(&self, write: &TableWrite) -> &Names {
        if write.has_conflict_clause {
            &self.constrained_columns[write.table_name]
        } else {
            &self.names
        }
    }

    /// Returns whether the statement can write only one row, and `run` has written it.
    pub fn has_written_its_row(&self, run: &StatementRun) -> bool {
        let Some(write) = &self.statement.write else { return false };
        let is_only_write =
            self.iterate_writes().filter(|other| other.table_name == write.table_name).count() == 1;
        write.is_single_row
            && run
                .logged
                .row_count
                .map_or(is_only_write && run.count_target_rows() > 0, |count| count > 0)
    }

    /// Returns whether each statement of a trigger on `table_name` can write only one row, and has
    /// written one whenever `run` has fired it.
    pub fn has_trigger_written_each_row(&self, run: &StatementRun, table_name: &str) -> bool {
        let count_events = |name: &str, keyword: Option<&str>| {
            let events = run.events.iter().filter(|event| event.table.eq_ignore_ascii_case(name));
            events
                .filter(|event| keyword.is_none_or(|word| word == get_keyword(event.kind)))
                .count()
        };
        let mut expected_count = match &self.statement.write {
            Some(write) if write.table_name == table_name => run.logged.row_count,
            _ => Some(0),
        };
        for Part { write, cause, .. } in &self.triggers {
            let Some((write, (cause_name, keyword))) = write.as_ref().zip(*cause) else { continue };
            // A BEFORE trigger also runs for a row that a conflict clause then skips.
            let may_skip_cause = (self.iterate_writes()).any(|other| {
                other.has_conflict_clause && other.table_name.eq_ignore_ascii_case(cause_name)
            });
            if write.table_name == table_name {
                let count = count_events(cause_name, Some(keyword));
                let is_known = write.is_single_row && count > 0 && !may_skip_cause;
                expected_count = expected_count.filter(|_| is_known).map(|sum| sum + count);
            }
        }
        expected_count == Some(count_events(table_name, None))
            && !run.has_guessed_rows
            && !self.cascade_table_names.contains(table_name)
    }
}

/// The programs of one transaction, by their SQL.
pub struct Programs<'a> {
    commit: &'a Commit<'a>,
    pub foreign_keys: Arc<Vec<ForeignKey>>,
    programs: BTreeMap<Arc<str>, Rc<Program<'a>>>,
}

impl<'a> Programs<'a> {
    pub fn new(commit: &'a Commit<'a>) -> Result<Self> {
        let foreign_keys = commit.enforces_foreign_keys.then(|| read_foreign_keys(commit.replica));
        let foreign_keys = foreign_keys.transpose()?.unwrap_or_default();
        Ok(Self { commit, foreign_keys, programs: BTreeMap::new() })
    }

    pub fn load_program(&mut self, sql: &Arc<str>) -> Result<Rc<Program<'a>>> {
        if !self.programs.contains_key(sql) {
            self.programs.insert(sql.clone(), Rc::new(self.build_program(sql)?));
        }
        Ok(self.programs[sql].clone())
    }

    /// Iterates over the side in `table_name` of each foreign key, with its other side.
    fn iterate_key_sides(&self, table_name: &str) -> impl Iterator<Item = [&KeyColumns; 2]> {
        let sides = self
            .foreign_keys
            .iter()
            .flat_map(|key| [[&key.child, &key.parent], [&key.parent, &key.child]]);
        sides.filter(move |[side, _]| side.table.eq_ignore_ascii_case(table_name))
    }

    fn describe_write(
        &self,
        write: &WriteStatement,
        table_name: &'a str,
    ) -> Result<TableWrite<'a>> {
        let target = self.commit.load_target(table_name)?;
        let is_key = |(name, _): &(String, &str)| {
            let mut columns =
                self.iterate_key_sides(table_name).flat_map(|[side, _]| &side.columns);
            target.key_columns.has_name(name)
                || columns.any(|column| column.eq_ignore_ascii_case(name))
        };
        let assigns_key = write.assignments.iter().any(is_key);
        let mut assigned_columns = Names::default();
        write.assignments.iter().for_each(|(name, _)| assigned_columns.add_name(name));
        if write.verb == Verb::Insert || assigns_key || target.table.has_generated_column() {
            assigned_columns = Names::create_wildcard();
        }
        // With several keys to choose from, an upsert could meet another row first.
        let key_count = target.unique_keys.len() + usize::from(target.table.has_rowid_column());
        let has_one_upsert_key = match split_list(write.upsert_clauses, "conflict")[..] {
            [_] => true,
            [_, clause] => key_count <= 1 || clause.starts_with('('),
            _ => false,
        };
        let is_single_row = match write.verb {
            Verb::Insert => {
                has_one_upsert_key && write.list_value_rows().is_some_and(|rows| rows.len() == 1)
            }
            _ => write.joined_tables.is_empty() && target.selects_one_row(write.condition),
        };
        let has_conflict_clause =
            !write.upsert_clauses.is_empty() || target.may_skip_rows || target.may_replace_rows;
        let verb = write.verb;
        Ok(TableWrite {
            table_name,
            target,
            verb,
            assigned_columns,
            has_conflict_clause,
            assigns_key,
            is_single_row,
        })
    }

    fn describe_part(&self, sql: &str, write: Option<&WriteStatement>) -> Result<Part<'a>> {
        let schema = self.commit.schema;
        let Some((write, name)) =
            write.and_then(|write| Some((write, schema.find_table(&write.table)?)))
        else {
            let may_search =
                has_subquery(sql) || write.is_some_and(|write| write.verb != Verb::Insert);
            let searched_names = may_search.then(|| schema.resolve_names(sql).0);
            return Ok(Part { searched_names, ..Part::default() });
        };
        let joined_tables = format_clause("FROM", write.joined_tables);
        let mut clauses =
            vec![write.with_clause, write.source, write.upsert_clauses, &joined_tables];
        clauses.extend([write.condition, write.limit_clause]);
        clauses.extend(write.assignments.iter().map(|(_, value)| *value));
        clauses.extend(Some(write.result_columns).filter(|sql| has_subquery(sql)));
        let clauses = clauses.join(" , ");
        let searched_names =
            has_subquery(&clauses).then(|| schema.resolve_names(&remove_qualifiers(&clauses)).0);
        Ok(Part { write: Some(self.describe_write(write, name)?), searched_names, cause: None })
    }

    fn build_program(&self, sql: &str) -> Result<Program<'a>> {
        let Commit { schema, log, .. } = *self.commit;
        let (mut program, mut parts) = (Program::default(), Vec::new());
        let (mut pending_parts, mut pending_changes) = (vec![(sql.to_owned(), None)], Vec::new());
        let (mut changes, mut has_conflict_algorithm) = (BTreeSet::new(), false);
        while let Some((sql, cause)) = pending_parts.pop() {
            let write = WriteStatement::parse(&sql);
            let mut part = Part { cause, ..self.describe_part(&sql, write.as_ref())? };
            program.names.add_names(&schema.resolve_names(&sql).0);
            program.may_fail_partly |= has_keyword(&sql, &["fail"]);
            program.may_fail_partly |=
                has_keyword(&sql, &["raise"]) && has_keyword(&sql, &["ignore"]);
            has_conflict_algorithm |=
                write.as_ref().is_some_and(|write| write.may_replace || write.is_ignoring);
            let kinds = write.iter().flat_map(iterate_change_kinds);
            pending_changes.extend(kinds.map(|(name, keyword)| (name.to_owned(), keyword)));
            if let Some((table_write, write)) = part.write.as_mut().zip(write.as_ref()) {
                let TableWrite { table_name, ref target, .. } = *table_write;
                program.may_fail_partly |= target.may_skip_rows;
                let may_delete = has_conflict_algorithm || target.may_replace_rows;
                pending_changes.extend(may_delete.then(|| (write.table.clone(), "DELETE")));
                pending_changes
                    .extend(table_write.assigns_key.then(|| (write.table.clone(), KEY_CHANGE)));
                table_write.has_conflict_clause |= has_conflict_algorithm;
                // An upsert selects the row that it updates by a unique key.
                if !write.upsert_clauses.is_empty() {
                    program
                        .row_columns
                        .entry(table_name)
                        .or_default()
                        .add_names(&target.key_columns);
                }
                if cause.is_some() {
                    program.row_columns.entry(table_name).or_default().add_sql(&sql);
                }
            }
            parts.push(part);
            while let Some((name, keyword)) = pending_changes.pop() {
                if !changes.insert((name.clone(), keyword)) {
                    continue;
                }
                for (table_name, sql) in &schema.triggers {
                    if table_name.eq_ignore_ascii_case(&name) && is_fired_by(sql, keyword) {
                        let (row_names, statements) = split_trigger(sql);
                        let cause = Some((table_name.as_str(), keyword));
                        pending_parts.extend(statements.into_iter().map(|sql| (sql, cause)));
                        program.names.add_names(&row_names);
                        if let Some(name) = schema.find_table(&name) {
                            program.row_columns.entry(name).or_default().add_names(&row_names);
                        }
                    }
                }
                let keys = self.foreign_keys.iter().filter(|key| {
                    ["DELETE", KEY_CHANGE].contains(&keyword)
                        && key.parent.table.eq_ignore_ascii_case(&name)
                });
                for child_name in keys.filter_map(|key| schema.find_table(&key.child.table)) {
                    if log.accesses.all.write_pages.contains(schema.get_table_root(child_name) - 1)
                    {
                        program.cascade_table_names.insert(child_name);
                        let kinds = ["DELETE", "UPDATE", KEY_CHANGE];
                        pending_changes
                            .extend(kinds.map(|kind| (child_name.to_ascii_lowercase(), kind)));
                    }
                }
            }
        }
        program.statement = parts.remove(0);
        // A trigger inherits the conflict algorithm of the statement that fires it.
        for write in parts.iter_mut().filter_map(|part| part.write.as_mut()) {
            write.has_conflict_clause |= has_conflict_algorithm;
        }
        program.triggers = parts;
        self.add_constraints(
            &mut program,
            changes.iter().filter_map(|(name, _)| schema.find_table(name)),
        )?;
        Ok(program)
    }

    /// Sets `constrained_columns` and `explained_names` of `program`, which can write `table_names`.
    fn add_constraints(
        &self,
        program: &mut Program<'a>,
        table_names: impl Iterator<Item = &'a str>,
    ) -> Result<()> {
        let Program { names, constrained_columns, explained_names, .. } = program;
        for name in BTreeSet::from_iter(table_names) {
            let columns = constrained_columns.entry(name).or_default();
            columns.add_names(names);
            columns.add_names(&self.commit.load_target(name)?.constrained_columns);
            for side in self.iterate_key_sides(name).flatten() {
                let Some(name) = self.commit.schema.find_table(&side.table) else { continue };
                let columns = constrained_columns.entry(name).or_default();
                side.columns.iter().for_each(|column| columns.add_name(column));
            }
        }
        explained_names.add_names(names);
        constrained_columns.keys().for_each(|name| explained_names.add_name(name));
        Ok(())
    }
}

/// Stands beside INSERT, UPDATE and DELETE for an UPDATE that can start the action of a foreign key.
const KEY_CHANGE: &str = "UPDATE OF A KEY";
