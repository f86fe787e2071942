//! Rewrites the statements of one write for a resolution.
//!
//! A statement that would change other rows or values than on the device is *pinned*: one statement
//! for each row that it changed there replaces it. The result has no expectations, since the caller
//! records it.

use std::{collections::BTreeSet, ops::Range};

use lazypage_core::{
    Result, bail,
    script::{RowChange, RowChangeKind, RowidSource, Script, Statement, tokens::tokenize},
};

use super::{
    Resolution, RowConflict,
    database::{format_key_condition, quote_identifier},
};
use crate::dependencies::find_native_rowid;

/// How to rewrite one write.
#[derive(Clone, Default)]
pub(super) struct Plan {
    /// The rows that conflict with its assignments.
    pub rows: Vec<(RowConflict, Resolution)>,
    /// The statements that are pinned although they change none of `rows`.
    pub pinned_indexes: BTreeSet<usize>,
    /// The deletes that are left out, because they cascade to a row that is to stay.
    pub dropped_changes: Vec<RowChange>,
    /// Whether SQLite's own rule must give its inserts the same rowids as on the device.
    pub keeps_native_rowids: bool,
}

/// What has become of one statement.
pub(super) struct Rewriting {
    /// The changes that it made itself on the device.
    pub changes: Vec<RowChange>,
    /// The statements that replace it.
    pub indexes: Range<usize>,
    pub is_pinned: bool,
    pub is_pinnable: bool,
    /// Whether it changes one of [`Plan::rows`].
    pub is_conflicting: bool,
}

impl Rewriting {
    /// Returns the changes whose values its statements store literally.
    pub fn get_pinned_changes(&self) -> &[RowChange] {
        if self.is_pinned { &self.changes } else { &[] }
    }
}

pub(super) struct RewrittenScript {
    pub script: Script,
    /// One for each original statement.
    pub statements: Vec<Rewriting>,
    pub has_write: bool,
}

/// Returns whether the recorded `statement` is a SELECT.
pub(super) fn is_query(statement: &Statement) -> bool {
    let writes = ["INSERT", "UPDATE", "DELETE", "RETURNING"];
    let mut tokens = tokenize(&statement.sql).peekable();
    tokens
        .peek()
        .is_some_and(|first| ["SELECT", "WITH", "VALUES"].iter().any(|it| first.is_keyword(it)))
        && statement.expect.as_ref().is_none_or(|it| it.tables.is_empty())
        && !tokens.any(|token| writes.iter().any(|it| token.is_keyword(it)))
}

/// Returns the statement that makes `change`.
fn build_statement(change: &RowChange) -> Statement {
    let table = quote_identifier(&change.table);
    let names = || change.columns.iter().map(|(name, _, _)| name.as_str());
    let key_values = change.key.iter().map(|(_, value)| value.clone());
    let new_values = change.columns.iter().map(|(_, _, new)| new.clone());
    let condition = format_key_condition(&change.key);
    let (sql, parameters) = match change.kind {
        RowChangeKind::Update => {
            let assignments: Vec<_> = names().map(|it| quote_identifier(it) + " = ?").collect();
            let sql = format!("UPDATE {table} SET {} WHERE {condition}", assignments.join(", "));
            (sql, new_values.chain(key_values).collect())
        }
        RowChangeKind::Delete => {
            (format!("DELETE FROM {table} WHERE {condition}"), key_values.collect())
        }
        RowChangeKind::Insert => {
            let rowid = change.key.iter().filter(|(name, _)| names().all(|other| other != name));
            let names = names().chain(rowid.clone().map(|(name, _)| name.as_str()));
            let names: Vec<_> = names.map(quote_identifier).collect();
            let (columns, markers) = (names.join(", "), vec!["?"; names.len()].join(", "));
            let sql = format!("INSERT OR ABORT INTO {table} ({columns}) VALUES ({markers})");
            (sql, new_values.chain(rowid.map(|(_, value)| value.clone())).collect())
        }
    };
    Statement { parameters, ..Statement::new(sql) }
}

/// Appends `statement`, which makes `changes`, to `script`.
fn append_statement(script: &mut Script, statement: Statement, changes: Vec<RowChange>) {
    let statement_index = script.statements.len() as u32;
    let changes = changes.into_iter().map(|change| RowChange { statement_index, ..change });
    script.write_set.row_changes.extend(changes);
    script.statements.push(statement);
}

impl Plan {
    /// Returns the part of `change` that the resolution keeps, from the current values. `theirs`
    /// follows the changes that have been resolved so far.
    fn resolve_change(&mut self, mut change: RowChange) -> Option<RowChange> {
        if self.dropped_changes.contains(&change) {
            return None;
        }
        let mut rows = self.rows.iter_mut();
        let Some((row, resolution)) = rows.find(|it| it.0.has_key(&change.table, &change.key))
        else {
            return Some(change);
        };
        let keeps_theirs = *resolution == Resolution::KeepTheirs;
        if row.is_deleted_by_them {
            row.is_deleted_by_them = change.kind != RowChangeKind::Insert || keeps_theirs;
            return (!row.is_deleted_by_them).then_some(change);
        }
        if change.kind == RowChangeKind::Insert {
            change.kind = RowChangeKind::Update;
            change.columns.retain(|(name, _, _)| row.find_column(name).is_some());
        }
        change.columns.retain_mut(|(name, old, new)| {
            let Some(column) = row.columns.iter_mut().find(|it| it.name == *name) else {
                return true;
            };
            if let Resolution::Values(values) = resolution
                && let Some((_, value)) = values.iter().find(|(other, _)| other == name)
            {
                *new = value.clone();
            }
            if !keeps_theirs {
                *old = std::mem::replace(&mut column.theirs, new.clone());
            }
            !keeps_theirs
        });
        if change.kind == RowChangeKind::Delete {
            row.is_deleted_by_them = !keeps_theirs;
            return (!keeps_theirs).then_some(change);
        }
        (!change.columns.is_empty()).then_some(change)
    }

    /// Returns the resolution of the row of `change`, if that changes a conflicting value.
    fn find_resolution(&self, change: &RowChange) -> Option<&Resolution> {
        let (row, resolution) =
            self.rows.iter().find(|it| it.0.has_key(&change.table, &change.key))?;
        let is_conflicting = row.is_deleted_by_them
            || change.kind != RowChangeKind::Update
            || change.columns.iter().any(|(name, _, _)| row.find_column(name).is_some());
        is_conflicting.then_some(resolution)
    }

    /// Returns whether a statement that cannot be pinned is left out. Otherwise it runs again.
    fn is_dropped(&self, index: usize, changes: &[RowChange]) -> Result<bool> {
        let resolutions = || changes.iter().map(|change| self.find_resolution(change));
        if resolutions().flatten().all(|resolution| *resolution == Resolution::KeepMine) {
            return Ok(false);
        }
        // REPLACE inserts a row without values in place of the one that it deletes.
        let mut listed = resolutions().zip(changes).filter(|(_, it)| !it.columns.is_empty());
        if !listed.all(|(resolution, _)| resolution == Some(&Resolution::KeepTheirs)) {
            bail!(
                InvalidArgument,
                "statement {index} replaces rows: keep mine, or discard the write"
            );
        }
        Ok(true)
    }

    /// Appends one statement for each of `changes` that the resolution keeps, and returns whether
    /// there is any. The statements that follow keep their rowids.
    fn append_pinned_statements(
        &mut self,
        script: &mut Script,
        mut rowid_count: Option<u32>,
        changes: &[RowChange],
    ) -> bool {
        let start = script.statements.len();
        for change in changes.iter().filter_map(|change| self.resolve_change(change.clone())) {
            let statement = Statement { rowid_count, ..build_statement(&change) };
            append_statement(script, statement, vec![change]);
            rowid_count = rowid_count.map(|_| 0);
        }
        let has_change = script.statements.len() > start;
        if !has_change {
            script.statements.push(Statement { rowid_count, ..Statement::new("SELECT 1") });
        }
        has_change
    }

    /// Returns `original` with this plan applied.
    pub fn rewrite_script(mut self, original: &Script) -> Result<RewrittenScript> {
        let mut script = original.clone();
        let statements = std::mem::take(&mut script.statements);
        let mut all_changes =
            std::mem::take(&mut script.write_set.row_changes).into_iter().peekable();
        let (mut rewritings, mut has_write) = (Vec::new(), false);
        for (index, mut statement) in statements.into_iter().enumerate() {
            let take_change = || all_changes.next_if(|it| it.statement_index as usize == index);
            let changes: Vec<RowChange> = std::iter::from_fn(take_change).collect();
            let is_conflicting = changes.iter().any(|it| self.find_resolution(it).is_some());
            let has_native_rowid =
                changes.iter().any(|it| find_native_rowid(&script, it).is_some());
            let is_unlisted = changes.is_empty()
                && statement.expect.as_ref().is_none_or(|it| !it.tables.is_empty());
            // An insert with an allocated rowid has no values.
            let is_pinnable = !is_unlisted
                && !has_native_rowid
                && changes
                    .iter()
                    .all(|it| it.kind == RowChangeKind::Delete || !it.columns.is_empty());
            let is_pinned = match is_pinnable {
                true => is_conflicting || self.pinned_indexes.contains(&index),
                false => self.is_dropped(index, &changes)?,
            };
            let start = script.statements.len();
            if is_pinned {
                let kept = if is_pinnable { &changes[..] } else { &[] };
                has_write |=
                    self.append_pinned_statements(&mut script, statement.rowid_count, kept);
            } else {
                has_write |= !is_query(&statement);
                let keeps_rowids = match has_native_rowid {
                    true => self.keeps_native_rowids,
                    false => is_unlisted && script.rowids == RowidSource::Native,
                };
                // Only an expectation lets a script continue after a statement that fails.
                statement.expect.take_if(|it| it.error_code.is_none() && !keeps_rowids);
                append_statement(&mut script, statement, changes.clone());
            }
            let indexes = start..script.statements.len();
            rewritings.push(Rewriting { changes, indexes, is_pinned, is_pinnable, is_conflicting });
        }
        Ok(RewrittenScript { script, statements: rewritings, has_write })
    }
}
