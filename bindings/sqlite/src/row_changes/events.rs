//! Decides from a transaction's log what its statements did to each row.
//!
//! Invariant: an unchanged value counts as assigned only if a statement is known to have assigned it
//! without a rollback, or if the statement supplied exactly that value. In doubt it counts as read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lazypage_client::Value;
use lazypage_core::script::RowChangeKind;
use lazypage_sqlite_format::diff::Record;

use super::rowids::supplies_rowid;
use super::table::Table;
use crate::bound_sql::Parameter;
use crate::row_log::{LoggedStatement, TransactionLog};
use crate::words::{list_equalities, split_words};
use crate::write_statement::{Verb, WriteStatement};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowKey {
    Rowid(i64),
    /// The second part of [`Table::format_key`].
    Primary(Vec<String>),
}

impl RowKey {
    pub fn get_rowid(&self) -> Option<i64> {
        if let Self::Rowid(rowid) = self { Some(*rowid) } else { None }
    }
}

/// One change of one row, from the update hook or from a replay.
pub struct Event {
    pub table: Arc<str>,
    pub key: RowKey,
    /// The values of a [`RowKey::Primary`].
    pub key_record: Option<Box<Record>>,
    pub kind: RowChangeKind,
    /// Whether a replay has shown that SQLite chose the rowid of the insert.
    pub has_assigned_rowid: bool,
}

/// A logged statement with its syntax.
pub struct StatementRun<'a> {
    pub logged: &'a LoggedStatement,
    /// Absent for a query.
    pub write: Option<&'a WriteStatement<'a>>,
    pub events: Vec<Event>,
    /// Whether it has itself changed each row of its table that has an event, and was not rolled back.
    pub is_certain: bool,
    /// Whether its events are from a replay that selected the rows by an inexact parameter.
    pub has_guessed_rows: bool,
}

impl<'a> StatementRun<'a> {
    pub fn new(
        log: &TransactionLog,
        logged: &'a LoggedStatement,
        write: Option<&'a WriteStatement<'a>>,
    ) -> Self {
        let events = logged.events.iter().map(|event| Event {
            table: event.table.clone(),
            key: RowKey::Rowid(event.rowid),
            key_record: None,
            kind: event.kind,
            has_assigned_rowid: false,
        });
        let mut run = Self {
            logged,
            write,
            events: events.collect(),
            is_certain: false,
            has_guessed_rows: false,
        };
        run.is_certain = log.is_complete && logged.row_count == Some(run.count_target_rows());
        run
    }

    pub fn has_target(&self, table: &str) -> bool {
        self.write.is_some_and(|write| write.table.eq_ignore_ascii_case(table))
    }

    /// Returns how many rows of its own table have an event.
    pub fn count_target_rows(&self) -> usize {
        let events = self.events.iter().filter(|event| self.has_target(&event.table));
        BTreeSet::from_iter(events.map(|event| &event.key)).len()
    }

    /// Returns whether it may have changed rows of its own table, none of which has an event.
    pub fn lacks_events(&self) -> bool {
        self.write.is_some()
            && self.logged.row_count != Some(0)
            && !self.is_certain
            && self.count_target_rows() == 0
    }

    /// Returns whether it has assigned `value` to `column` of a row that it has updated.
    fn assigns_value(&self, column: &str, value: &Value) -> bool {
        let assignments = self.write.iter().flat_map(|write| &write.assignments);
        assignments.filter(|it| it.0.eq_ignore_ascii_case(column)).any(|(_, expression)| {
            self.is_certain || self.logged.text.evaluate_constant(expression).matches_value(value)
        })
    }

    /// Returns whether it may have changed a column of `table`, its target, that `is_selected`.
    fn may_change_columns(&self, table: &Table, is_selected: impl Fn(&str) -> bool) -> bool {
        let Some(write) = self.write else { return false };
        let (text, equalities) = (&self.logged.text, list_equalities(write.condition));
        let keeps_value = |name: &str, expression: &str| {
            let value = text.evaluate_constant(expression);
            let mut terms = equalities.iter().filter(|(column, _)| column == name);
            matches!(&split_words(expression)[..], [(word, _)] if word.eq_ignore_ascii_case(name))
                || (value != Parameter::Unknown
                    && terms.any(|term| text.evaluate_constant(term.1) == value))
                || expression.eq_ignore_ascii_case(&format!("excluded.{name}"))
                    && table.is_rowid(name)
        };
        let mut assignments = write.assignments.iter();
        assignments.any(|(name, expression)| is_selected(name) && !keeps_value(name, expression))
    }

    /// Returns whether it may have given a row of `table`, its target, another key.
    pub fn may_move_rows(&self, table: &Table) -> bool {
        let is_key = |name: &str| match table.get_rowid_name() {
            Some(_) => table.is_rowid(name),
            None => table
                .columns
                .iter()
                .any(|column| column.is_in_primary_key && column.name.eq_ignore_ascii_case(name)),
        };
        self.may_change_columns(table, is_key)
    }

    /// See [`supplies_rowid`].
    pub fn supplies_rowid(&self, table: &Table) -> Option<bool> {
        supplies_rowid(self.write?, &self.logged.text, table)
    }
}

/// The events of one row.
#[derive(Default)]
pub struct RowEvents<'a> {
    pub key_record: Option<&'a Record>,
    pub is_deleted: bool,
    /// Whether an INSERT other than REPLACE was reported.
    is_inserted: bool,
    /// Whether REPLACE has assigned every column.
    pub is_replaced: bool,
    /// Whether a trigger has inserted it, in a statement that may have failed.
    pub may_be_replaced: bool,
    /// Whether a statement on another table or on a view has changed it.
    pub is_indirect: bool,
    /// The statements on its table during which it was updated.
    updates: Vec<&'a StatementRun<'a>>,
    /// Whether its INSERT may have left the rowid to SQLite.
    pub has_assigned_rowid: bool,
}

impl<'a> RowEvents<'a> {
    /// Returns the events of a changed row that has none, if `runs` are all that can have changed it.
    pub fn assume_runs(runs: Vec<&'a StatementRun<'a>>) -> Option<Self> {
        let [run] = runs[..] else { return None };
        Some(Self { is_replaced: run.write?.is_replace, updates: runs, ..Self::default() })
    }

    /// For a key that exists before and after the transaction: returns whether it is another row.
    pub fn is_reused(&self, is_key_assigned: bool) -> bool {
        self.is_inserted || (self.is_deleted && is_key_assigned)
    }

    pub fn may_be_inserted(&self) -> bool {
        self.is_inserted || self.is_replaced || self.may_be_replaced
    }

    /// For such a key: returns whether SQLite has chosen it again, or an UPDATE has moved a row to it.
    pub fn is_other_row(&self, table: &Table) -> bool {
        (self.has_assigned_rowid && table.get_rowid_name().is_some())
            || self.updates.iter().any(|run| run.may_move_rows(table))
    }

    /// Returns how many of its updates may have changed a column that `is_selected`.
    pub fn count_possible_changes(
        &self,
        table: &Table,
        is_selected: impl Fn(&str) -> bool,
    ) -> usize {
        self.updates.iter().filter(|run| run.may_change_columns(table, &is_selected)).count()
    }

    /// Returns whether the row can only exist because its DELETE was rolled back.
    pub fn is_only_deleted(&self) -> bool {
        self.is_deleted
            && !self.is_inserted
            && !self.is_replaced
            && !self.may_be_replaced
            && self.updates.is_empty()
    }

    /// Returns whether a statement has assigned `column`, whose final value is `value`.
    pub fn is_assigned(&self, column: &str, value: &Value) -> bool {
        self.is_replaced || self.updates.iter().any(|run| run.assigns_value(column, value))
    }

    /// Returns whether a statement may have assigned `column` a value that is not known.
    pub fn may_be_assigned(&self, column: &str) -> bool {
        self.updates.iter().any(|run| {
            let mut assignments = run.write.iter().flat_map(|write| &write.assignments);
            assignments.any(|(name, expression)| {
                name.eq_ignore_ascii_case(column)
                    && run.logged.text.evaluate_constant(expression) == Parameter::Unknown
            })
        })
    }

    /// Returns whether a statement that has updated the row names `column`.
    pub fn is_named(&self, column: &str) -> bool {
        self.updates.iter().filter_map(|run| run.write).any(|write| {
            write.read_names.has_column(column)
                || write.assignments.iter().any(|it| it.0.eq_ignore_ascii_case(column))
        })
    }
}

/// By table.
#[derive(Default)]
pub struct EventsByRow<'a>(pub BTreeMap<&'a str, BTreeMap<RowKey, RowEvents<'a>>>);

impl<'a> EventsByRow<'a> {
    pub fn collect_events(runs: &'a [StatementRun<'a>], tables: &[&Table]) -> Self {
        let mut rows = Self::default();
        let is_supplied_by_trigger =
            |name: &str| tables.iter().any(|it| it.name == name && it.may_get_rowid_from_trigger);
        for run in runs {
            let table = tables.iter().find(|table| run.has_target(&table.name));
            let is_insert = run.write.is_some_and(|write| write.verb == Verb::Insert);
            let supplies_rowid =
                is_insert && table.is_some_and(|it| run.supplies_rowid(it) != Some(false));
            // A trigger can give its row the rowid that SQLite has chosen for the statement's.
            let direct_events = run
                .events
                .iter()
                .filter(|it| is_insert && !supplies_rowid && run.has_target(&it.table));
            let assigned_keys = BTreeSet::from_iter(direct_events.map(|event| &event.key));
            for event in &run.events {
                let row = rows.0.entry(&event.table).or_default().entry(event.key.clone());
                let (row, is_direct) = (row.or_default(), run.has_target(&event.table));
                row.key_record = event.key_record.as_deref();
                row.is_indirect |= !is_direct;
                match event.kind {
                    RowChangeKind::Insert => {
                        let is_replace = is_direct && run.write.is_some_and(|it| it.is_replace);
                        let may_have_failed = run.logged.row_count == Some(0);
                        row.may_be_replaced |= may_have_failed;
                        row.is_replaced |= is_replace && !may_have_failed;
                        row.is_inserted |= !is_replace && !may_have_failed;
                        let is_assigned = match is_direct {
                            true => !supplies_rowid,
                            false => {
                                assigned_keys.contains(&event.key)
                                    || !is_supplied_by_trigger(&event.table)
                            }
                        };
                        row.has_assigned_rowid = is_assigned || event.has_assigned_rowid;
                    }
                    RowChangeKind::Delete => row.is_deleted = true,
                    RowChangeKind::Update => row.updates.extend(is_direct.then_some(run)),
                }
            }
        }
        rows
    }

    /// Returns the key under which `record` has events.
    pub fn find_key(&self, table: &Table, record: &Record) -> Option<RowKey> {
        let rows = self.0.get(&*table.name)?;
        let find_primary_key = || Some(RowKey::Primary(table.format_key(record).1));
        let rowid = record.rowid.map(RowKey::Rowid).filter(|key| rows.contains_key(key));
        rowid.or_else(|| find_primary_key().filter(|key| rows.contains_key(key)))
    }

    /// Forgets an INSERT or REPLACE of `record`, which may have been rolled back.
    pub fn clear_inserts(&mut self, table: &Table, record: &Record) {
        let key = self.find_key(table, record);
        if let Some(row) = key.and_then(|key| self.0.get_mut(&*table.name)?.get_mut(&key)) {
            (row.is_deleted, row.is_inserted, row.is_replaced) = (false, false, false);
        }
    }

    pub fn find_events(&self, table: &Table, record: &Record) -> Option<&RowEvents<'a>> {
        self.0.get(&*table.name)?.get(&self.find_key(table, record)?)
    }
}
