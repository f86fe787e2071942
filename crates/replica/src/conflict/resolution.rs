//! Resolves a conflict by rewriting the statements that change its rows.
//!
//! Invariant: a rewritten statement changes one row, and only if that row still has the values that
//! the conflict showed. Every other statement that may overwrite a row keeps its expectations.

use std::sync::Arc;

use lazypage_core::{
    Result, TransactionId, bail,
    script::{ConflictKind, RowChange, RowChangeKind, Script, Statement, Value, tokens::tokenize},
};

use super::{
    RowConflict, WriteConflict, format_condition, quote_identifier, remove_unassigned_columns,
};
use crate::{OutboxEntry, ReplicaState, WriteMode, dependencies::find_native_rowid};

/// Which values a conflict ends with. The other changes of the same writes are kept.
#[derive(Clone, Debug, PartialEq)]
pub enum Resolution {
    /// This device's values replace the current ones.
    KeepMine,
    /// The current values stay. If the conflict shows no row, the write is discarded, with the
    /// later edits of the same values.
    KeepTheirs,
    /// These values, by column name, replace the current ones. Other columns keep this device's.
    Values(Vec<(String, Value)>),
}

/// Rewrites the writes of one conflict, in order.
struct Rewriter<'a> {
    resolution: &'a Resolution,
    /// `theirs` follows the statements that have been rewritten so far.
    rows: Vec<RowConflict>,
    /// The query whose changed result has caused the refusal, if one has.
    failed_query: Option<Statement>,
    /// The changes of the writes that the resolution discards.
    discarded_changes: Vec<RowChange>,
}

/// Returns whether `left` and `right` change the same value.
fn is_overlapping(left: &RowChange, right: &RowChange) -> bool {
    let is_shared = |name: &String| right.columns.iter().any(|column| column.0 == *name);
    (&left.table, &left.key) == (&right.table, &right.key)
        && ([left.kind, right.kind] != [RowChangeKind::Update; 2]
            || left.columns.iter().any(|column| is_shared(&column.0)))
}

/// Iterates over the queries of the read token of `script`, and then over its statements.
fn iterate_queries(script: &Script) -> impl Iterator<Item = &Statement> {
    let queries = script.based_on.iter().flat_map(|token| &token.queries);
    queries.map(|query| &query.statement).chain(&script.statements)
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
    Statement { parameters, ..Statement::new(sql) }
}

/// Returns whether an INSERT with this SQL may change a row that exists.
fn may_replace_row(sql: &str) -> bool {
    tokenize(sql).any(|token| token.is_keyword("REPLACE") || token.is_keyword("CONFLICT"))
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

    fn changes_conflicting_row(&self, change: &RowChange) -> bool {
        self.rows.iter().filter(|row| row.is_changed_by(change)).any(|row| {
            row.is_deleted_by_them
                || change.kind != RowChangeKind::Update
                || change.columns.iter().any(|(name, _, _)| row.find_column(name).is_some())
        })
    }

    /// Returns whether `script` repeats the query whose new result the application has accepted.
    fn has_failed_query(&self, script: &Script) -> bool {
        let identify =
            |it: &Statement| (it.sql.clone(), it.parameters.clone(), it.named_parameters.clone());
        let failed = self.failed_query.as_ref().map(identify);
        failed.is_some_and(|failed| iterate_queries(script).any(|query| identify(query) == failed))
    }

    /// Returns `script` without its read token and the expectations of its reads. The statement
    /// `failed_index`, and those that change a conflicting row, are rewritten.
    fn rewrite_script(&mut self, mut script: Script, failed_index: Option<u32>) -> Result<Script> {
        remove_unassigned_columns(&mut script);
        let all_changes = std::mem::take(&mut script.write_set.row_changes);
        script.based_on = None;
        for (index, mut statement) in (0..).zip(std::mem::take(&mut script.statements)) {
            let changes = all_changes.iter().filter(|change| change.statement_index == index);
            let is_conflicting = changes.clone().any(|it| self.changes_conflicting_row(it));
            let is_insert = changes.clone().next().is_some()
                && changes.clone().all(|change| change.kind == RowChangeKind::Insert);
            let has_failed = failed_index == Some(index);
            let is_read = statement.expect.as_ref().is_some_and(|it| it.tables.is_empty())
                && tokenize(&statement.sql).next().is_some_and(|it| it.is_keyword("SELECT"));
            let is_repeatable = is_insert
                && !may_replace_row(&statement.sql)
                && changes.clone().all(|change| find_native_rowid(&script, change).is_none());
            if is_read || (has_failed && is_repeatable) {
                statement.expect = None;
            }
            if !is_conflicting && (is_insert || is_read || !has_failed) {
                let statement_index = script.statements.len() as u32;
                let kept = changes.map(|change| RowChange { statement_index, ..change.clone() });
                script.write_set.row_changes.extend(kept);
                script.statements.push(statement);
                continue;
            }
            let is_complete =
                |it: &RowChange| it.kind != RowChangeKind::Insert || !it.columns.is_empty();
            if !script.write_set.has_all_row_changes || !changes.clone().all(is_complete) {
                bail!(
                    InvalidArgument,
                    "the rows of statement {index} were not all recorded: force the write or discard it"
                );
            }
            // The statements that follow keep their rowids.
            let (first_index, mut rowid_count) = (script.statements.len(), statement.rowid_count);
            for change in changes.filter_map(|change| self.resolve_change(change.clone())) {
                let statement_index = script.statements.len() as u32;
                script.statements.push(Statement { rowid_count, ..build_statement(&change) });
                script.write_set.row_changes.push(RowChange { statement_index, ..change });
                rowid_count = rowid_count.map(|_| 0);
            }
            if script.statements.len() == first_index {
                script.statements.push(Statement { rowid_count, ..Statement::new("SELECT 1") });
            }
        }
        Ok(script)
    }
}

fn check_resolution(conflict: &WriteConflict, resolution: &Resolution) -> Result<()> {
    for row in conflict.rows.iter().filter(|_| *resolution != Resolution::KeepTheirs) {
        let table = &row.table;
        if row.is_deleted_by_them && !row.is_deleted_by_me {
            bail!(
                InvalidArgument,
                "the row of {table} was deleted: keep theirs, and insert it anew"
            );
        }
        if row.is_deleted_by_me && *resolution != Resolution::KeepMine {
            bail!(InvalidArgument, "the write deletes the row of {table}: keep mine or theirs");
        }
    }
    if let Resolution::Values(values) = resolution {
        for (name, _) in values {
            let rows = conflict.rows.iter().filter(|row| row.find_column(name).is_some());
            let row_count = rows.count();
            if row_count != 1 {
                bail!(InvalidArgument, "column {name:?} conflicts in {row_count} rows, expected 1");
            }
        }
    }
    Ok(())
}

/// What replaces one write.
enum Replacement {
    /// The same write, with its expectations.
    Retry,
    Script(Box<Script>),
    Nothing,
}

impl ReplicaState {
    fn build_replacement(
        &self,
        id: TransactionId,
        conflict: &WriteConflict,
        rewriter: &mut Rewriter,
    ) -> Result<Replacement> {
        let (entry, is_refused_write) = (self.get_entry(id)?, id == conflict.transaction_id);
        let mut skeleton = self.load_script_skeleton(entry)?.unwrap_or_default();
        remove_unassigned_columns(&mut skeleton);
        let changes = &skeleton.write_set.row_changes;
        if conflict.rows.is_empty() && *rewriter.resolution == Resolution::KeepTheirs {
            let discarded = &mut rewriter.discarded_changes;
            let is_later_edit = |it| discarded.iter().any(|earlier| is_overlapping(earlier, it));
            if !is_refused_write && !changes.iter().any(is_later_edit) {
                return Ok(Replacement::Retry);
            }
            discarded.extend_from_slice(changes);
            return Ok(Replacement::Nothing);
        }
        let cause = conflict.error.conflict.as_deref().filter(|_| is_refused_write);
        if let Some(cause) = cause {
            let index = cause.statement_index as usize;
            rewriter.failed_query = match cause.kind {
                ConflictKind::ReadTokenChanged => iterate_queries(&skeleton).nth(index).cloned(),
                ConflictKind::ResultChanged => skeleton.statements.get(index).cloned(),
                _ => None,
            };
        }
        let is_affected = cause.is_some()
            || rewriter.has_failed_query(&skeleton)
            || changes.iter().any(|change| rewriter.changes_conflicting_row(change));
        if !is_affected || !entry.is_recorded {
            return Ok(Replacement::Retry);
        }
        let is_statement =
            |kind| ![ConflictKind::ReadTokenChanged, ConflictKind::RowidTaken].contains(&kind);
        let failed_index = cause.filter(|it| is_statement(it.kind)).map(|it| it.statement_index);
        let script = self.load_script(entry)?.map(Arc::unwrap_or_clone).unwrap_or(skeleton);
        let script = rewriter.rewrite_script(script, failed_index)?;
        let write_set = &script.write_set;
        let is_empty = write_set.has_all_row_changes && write_set.row_changes.is_empty();
        Ok(if is_empty { Replacement::Nothing } else { Replacement::Script(Box::new(script)) })
    }

    /// Queues the write of `conflict` again with the values of `resolution`, and then the writes
    /// that it blocks.
    pub fn resolve_conflict(
        &mut self,
        conflict: &WriteConflict,
        resolution: &Resolution,
    ) -> Result<()> {
        check_resolution(conflict, resolution)?;
        let root_id = conflict.transaction_id;
        if self.list_blocked_ids(root_id) != conflict.blocked_ids {
            bail!(
                Conflict,
                "the writes that {root_id} blocks have changed: list the conflicts again"
            );
        }
        let ids = || [&root_id].into_iter().chain(&conflict.blocked_ids).copied();
        // The first pass changes nothing, so that a write that cannot be rewritten has no effect.
        for is_applied in [false, true] {
            let mut rewriter = Rewriter {
                resolution,
                rows: conflict.rows.clone(),
                failed_query: None,
                discarded_changes: Vec::new(),
            };
            for id in ids() {
                match self.build_replacement(id, conflict, &mut rewriter)? {
                    _ if !is_applied => {}
                    Replacement::Retry if id == root_id => _ = self.requeue_entry(id, false)?,
                    Replacement::Retry => self.release_blocked_entry(id)?,
                    Replacement::Nothing => self.discard_entry(id)?,
                    Replacement::Script(script) => self.replace_script(id, *script)?,
                }
            }
        }
        Ok(())
    }

    /// Queues `script` in place of the failed entry `id`. It has its own guards, so it needs no
    /// recording.
    fn replace_script(&mut self, id: TransactionId, script: Script) -> Result<()> {
        let (previous, reference) = (self.get_entry(id)?, self.derive_retry_reference(id, false)?);
        let mut entry = OutboxEntry::new(reference, previous.digest, WriteMode::Script);
        (entry.is_recorded, entry.is_background) = (true, previous.is_background);
        entry.is_sent = previous.is_sent && reference.id == id;
        entry.requires = self.list_kept_requirements(previous);
        entry.set_script(Arc::new(script));
        self.replace_entry(id, entry)
    }
}
