//! Rewrites the statements of a conflict's writes for a resolution.
//!
//! Invariant: a statement or query loses its expectation only if the conflict has shown what changed
//! under it. It is then recorded again on the snapshot that was shown, so a later change conflicts.

use lazypage_core::{
    Result, bail,
    script::{RowChange, RowChangeKind, RowidSource, Script, Statement},
};

use super::{Resolution, RowConflict, format_condition, is_query, quote_identifier};
use crate::dependencies::find_native_rowid;

/// Rewrites the writes of one conflict, in order.
pub(super) struct Rewriter<'a> {
    pub resolution: &'a Resolution,
    /// `theirs` follows the statements that have been rewritten so far.
    pub rows: Vec<RowConflict>,
    /// The query whose changed result the conflict has shown.
    pub failed_query: Option<Statement>,
}

/// Returns the statement that makes `change`, if the row has its old values.
fn build_statement(change: &RowChange) -> Statement {
    let table = quote_identifier(&change.table);
    let names = || change.columns.iter().map(|(name, _, _)| name.as_str());
    let key_values = change.key.iter().map(|(_, value)| value.clone());
    let old_values = key_values.chain(change.columns.iter().map(|(_, old, _)| old.clone()));
    let new_values = change.columns.iter().map(|(_, _, new)| new.clone());
    let condition = format_condition(&change.key, names());
    let (sql, parameters) = match change.kind {
        RowChangeKind::Update => {
            let assignments: Vec<_> = names().map(|it| quote_identifier(it) + " = ?").collect();
            let sql = format!("UPDATE {table} SET {} WHERE {condition}", assignments.join(", "));
            (sql, new_values.chain(old_values).collect())
        }
        RowChangeKind::Delete => {
            (format!("DELETE FROM {table} WHERE {condition}"), old_values.collect())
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
    // A `bind` without a row is a conflict in every mode.
    let bind = vec!["lazypage_resolved".to_owned()];
    Statement { parameters, bind, ..Statement::new(sql + " RETURNING 1") }
}

/// Returns whether `changes` describe their rows. An insert with an allocated rowid has no values.
fn has_all_values(changes: &[RowChange]) -> bool {
    !changes.is_empty() && changes.iter().all(|change| !change.columns.is_empty())
}

/// Appends `statement`, which makes `changes`, to `script`.
fn append_statement(script: &mut Script, statement: Statement, changes: Vec<RowChange>) {
    let statement_index = script.statements.len() as u32;
    let changes = changes.into_iter().map(|change| RowChange { statement_index, ..change });
    script.write_set.row_changes.extend(changes);
    script.statements.push(statement);
}

impl Rewriter<'_> {
    /// Returns the part of `change` that the resolution keeps, from the current values.
    fn resolve_change(&mut self, mut change: RowChange) -> Option<RowChange> {
        let Some(row) = self.rows.iter_mut().find(|row| row.is_changed_by(&change)) else {
            return Some(change);
        };
        let keeps_theirs = *self.resolution == Resolution::KeepTheirs;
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
            if let Resolution::Values(values) = self.resolution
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

    pub fn changes_conflicting_row(&self, change: &RowChange) -> bool {
        self.rows.iter().filter(|row| row.is_changed_by(change)).any(|row| {
            row.is_deleted_by_them
                || change.kind != RowChangeKind::Update
                || change.columns.iter().any(|(name, _, _)| row.find_column(name).is_some())
        })
    }

    pub fn is_failed_query(&self, query: &Statement) -> bool {
        self.failed_query.as_ref().is_some_and(|failed| {
            (&failed.sql, &failed.parameters) == (&query.sql, &query.parameters)
                && failed.named_parameters == query.named_parameters
        })
    }

    /// Turns the failed query of the read token into a statement, which is recorded again.
    fn rebase_read_token(&self, script: &mut Script) {
        let Some(token) = &mut script.based_on else { return };
        for query in token.queries.extract_if(.., |query| self.is_failed_query(&query.statement)) {
            let (expect, bind, rowid_count) = (None, Vec::new(), Some(0));
            script.statements.push(Statement { expect, bind, rowid_count, ..query.statement });
        }
    }

    /// Appends one statement for each of `changes` that the resolution keeps. The statements that
    /// follow keep their rowids. Returns whether it kept any.
    fn append_resolved_changes(
        &mut self,
        script: &mut Script,
        mut rowid_count: Option<u32>,
        changes: Vec<RowChange>,
    ) -> Result<bool> {
        let changes: Vec<_> =
            changes.into_iter().filter_map(|it| self.resolve_change(it)).collect();
        // It would be recorded again, and so cascade to rows that the other device has added.
        let delete = changes.iter().find(|change| change.kind == RowChangeKind::Delete);
        if let Some(delete) = delete.filter(|_| *self.resolution != Resolution::KeepMine) {
            bail!(
                InvalidArgument,
                "the conflicting statement also deletes other rows of {}: keep mine, or discard the write",
                delete.table
            );
        }
        let has_change = !changes.is_empty();
        for change in changes {
            append_statement(
                script,
                Statement { rowid_count, ..build_statement(&change) },
                vec![change],
            );
            rowid_count = rowid_count.map(|_| 0);
        }
        if !has_change {
            script.statements.push(Statement { rowid_count, ..Statement::new("SELECT 1") });
        }
        Ok(has_change)
    }

    /// Returns `script` with the resolution applied, or `None` if it then writes nothing.
    /// `accepted_index` is a statement whose conflict has no row, and that is to run again.
    pub fn rewrite_script(
        &mut self,
        mut script: Script,
        accepted_index: Option<u32>,
    ) -> Result<Option<Script>> {
        let statements = std::mem::take(&mut script.statements);
        let mut all_changes =
            std::mem::take(&mut script.write_set.row_changes).into_iter().peekable();
        self.rebase_read_token(&mut script);
        let mut has_write = false;
        for (index, mut statement) in (0..).zip(statements) {
            let take_change = || all_changes.next_if(|change| change.statement_index == index);
            let mut changes: Vec<RowChange> = std::iter::from_fn(take_change).collect();
            let is_conflicting = changes.iter().any(|change| self.changes_conflicting_row(change));
            let is_accepted = accepted_index == Some(index);
            let is_read = is_query(&statement);
            if (is_conflicting || is_accepted) && has_all_values(&changes) {
                // The rowid of a `strict` insert may now belong to another row: see below.
                if changes.iter().all(|change| find_native_rowid(&script, change).is_none()) {
                    has_write |=
                        self.append_resolved_changes(&mut script, statement.rowid_count, changes)?;
                    continue;
                }
            } else if is_conflicting && *self.resolution != Resolution::KeepMine {
                changes.retain(|change| !change.columns.is_empty());
                let is_dropped = *self.resolution == Resolution::KeepTheirs
                    && changes.iter().all(|change| self.changes_conflicting_row(change));
                if !is_dropped {
                    bail!(
                        InvalidArgument,
                        "statement {index} replaces rows: keep mine, or discard the write"
                    );
                }
                self.append_resolved_changes(&mut script, statement.rowid_count, Vec::new())?;
                continue;
            }
            // Without its expectation, the insert of a `strict` write would get another rowid.
            let may_run_again = is_read || script.rowids != RowidSource::Native;
            if may_run_again && (is_conflicting || is_accepted || self.is_failed_query(&statement))
            {
                statement.expect = None;
            }
            has_write |= !is_read;
            append_statement(&mut script, statement, changes);
        }
        Ok(has_write.then_some(script))
    }
}
