//! Replaces the writes of a conflict in the outbox.

use std::sync::Arc;

use lazypage_core::{
    Digest, ErrorKind, Lsn, Result, TransactionId, bail,
    script::{ConflictKind, ReuseCheck, RowChange, RowChangeKind, Script, Value},
};

use super::{WriteConflict, find_failed_query, remove_unassigned_columns, rewrite::Rewriter};
use crate::{OutboxEntry, ReplicaState, WriteMode};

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

/// Returns whether `left` and `right` change the same value.
fn is_overlapping(left: &RowChange, right: &RowChange) -> bool {
    let is_shared = |name: &String| right.columns.iter().any(|column| column.0 == *name);
    (&left.table, &left.key) == (&right.table, &right.key)
        && ([left.kind, right.kind] != [RowChangeKind::Update; 2]
            || left.columns.iter().any(|column| is_shared(&column.0)))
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
    /// `discarded_changes` are those of the earlier writes that the resolution discards.
    fn build_replacement(
        &self,
        id: TransactionId,
        conflict: &WriteConflict,
        rewriter: &mut Rewriter,
        discarded_changes: &mut Vec<RowChange>,
    ) -> Result<Replacement> {
        let (entry, is_refused_write) = (self.get_entry(id)?, id == conflict.transaction_id);
        let mut skeleton = self.load_script_skeleton(entry)?.unwrap_or_default();
        remove_unassigned_columns(&mut skeleton);
        let changes = &skeleton.write_set.row_changes;
        // A stale base alone does not say that anything conflicts. The retry finds out.
        let is_retryable = conflict.error.kind == ErrorKind::StaleSnapshot
            && self.find_entry(conflict.transaction_id).is_none_or(|it| it.is_recorded);
        if conflict.rows.is_empty()
            && *rewriter.resolution == Resolution::KeepTheirs
            && !is_retryable
        {
            let is_later_edit =
                |it| discarded_changes.iter().any(|earlier| is_overlapping(earlier, it));
            if !is_refused_write && !changes.iter().any(is_later_edit) {
                return Ok(Replacement::Retry);
            }
            discarded_changes.extend_from_slice(changes);
            return Ok(Replacement::Nothing);
        }
        if is_refused_write {
            rewriter.failed_query = find_failed_query(&skeleton, &conflict.error).cloned();
        }
        let cause = conflict.error.conflict.as_deref().filter(|_| is_refused_write);
        let accepted = cause.filter(|cause| {
            let is_statement = !matches!(
                cause.kind,
                ConflictKind::ReadTokenChanged
                    | ConflictKind::RowidTaken
                    | ConflictKind::ParentReplaced
            );
            is_statement && conflict.rows.is_empty()
        });
        let token_queries = skeleton.based_on.iter().flat_map(|token| &token.queries);
        let mut queries = token_queries.map(|query| &query.statement).chain(&skeleton.statements);
        let is_affected = accepted.is_some()
            || queries.any(|query| rewriter.is_failed_query(query))
            || changes.iter().any(|change| rewriter.changes_conflicting_row(change));
        let has_checks = (entry.is_recorded || entry.has_own_guards) && entry.void_rowid.is_none();
        let Some(script) = self.load_script(entry)?.filter(|_| is_affected && has_checks) else {
            return Ok(Replacement::Retry);
        };
        let script = Script { write_set: skeleton.write_set, ..Arc::unwrap_or_clone(script) };
        let script =
            rewriter.rewrite_script(script, accepted.map(|cause| cause.statement_index))?;
        Ok(script.map_or(Replacement::Nothing, |script| Replacement::Script(Box::new(script))))
    }

    /// Queues the write of `conflict` again with the values of `resolution`, and then the writes
    /// that it blocks. `conflict` was read at the snapshot `lsn`.
    pub fn resolve_conflict(
        &mut self,
        conflict: &WriteConflict,
        lsn: Option<Lsn>,
        resolution: &Resolution,
    ) -> Result<()> {
        check_resolution(conflict, resolution)?;
        let root_id = conflict.transaction_id;
        if self.get_lsn() != lsn || self.list_blocked_ids(root_id) != conflict.blocked_ids {
            bail!(StaleSnapshot, "a sync has ended since the rows of write {root_id} were read");
        }
        // The first pass changes nothing, so that a write that cannot be rewritten has no effect.
        for is_applied in [false, true] {
            if is_applied {
                self.move_entries_to_end(&[root_id]);
            }
            let mut rewriter =
                Rewriter { resolution, rows: conflict.rows.clone(), failed_query: None };
            let mut discarded_changes = Vec::new();
            for &id in [&root_id].into_iter().chain(&conflict.blocked_ids) {
                match self.build_replacement(id, conflict, &mut rewriter, &mut discarded_changes)? {
                    _ if !is_applied => {}
                    Replacement::Retry if id == root_id => self.retry_moved_entry(id)?,
                    Replacement::Retry => self.release_blocked_entry(id)?,
                    Replacement::Nothing => self.discard_entry(id)?,
                    Replacement::Script(script) => self.replace_script(id, *script, resolution)?,
                }
            }
        }
        Ok(())
    }

    /// Queues `script` in place of the failed entry `id`. The replica stays at its snapshot until
    /// the statements without an expectation have been recorded there.
    fn replace_script(
        &mut self,
        id: TransactionId,
        script: Script,
        resolution: &Resolution,
    ) -> Result<()> {
        let (previous, reference) = (self.get_entry(id)?, self.derive_retry_reference(id, false)?);
        // The guards of "keep mine" differ between copies that were shown other values.
        let resolved = match resolution {
            Resolution::KeepMine => Digest::default(),
            _ => script.compute_digest(),
        };
        let digest = Digest::hash_bytes(&[previous.digest.0, resolved.0].concat());
        let mut entry = OutboxEntry::new(reference, digest, WriteMode::Checked);
        (entry.has_own_guards, entry.is_background) = (true, previous.is_background);
        entry.set_script(Arc::new(Script { reuse_check: ReuseCheck::RefuseListed, ..script }));
        self.replace_entry(id, entry, false)
    }
}
