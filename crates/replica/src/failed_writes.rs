//! Describes the refused writes and those that they block, for `lazypage-conflict`.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::{
    Error, ErrorKind, Lsn, Result, TransactionId, bail,
    script::{
        Conflict, ReuseCheck, RowBasis, RowChange, RowChangeKind, Script, ScriptAccesses, Value,
        write_set::compute_rowid_key,
    },
};

use crate::{
    EntryState, NewerAssignments, OutboxEntry, ReplicaState, WriteMode,
    entry::is_rowid_collision,
    retry::{collect_integers, find_value_integers, may_read_table},
    row_origins::find_view_lsn,
};

/// A write that more than this many follow counts as followed by edits of all tables.
const MAX_SEARCHED_WRITE_COUNT: usize = 256;

/// A refused write, or one that a refused write blocks.
#[derive(Clone, Debug, PartialEq)]
pub struct FailedWrite {
    /// Its transaction id.
    pub id: TransactionId,
    /// Its write mode.
    pub mode: WriteMode,
    /// Its refusal, unless it only waits for another failed write.
    pub error: Option<Error>,
    /// The earlier writes that it depends on.
    pub required_ids: Vec<TransactionId>,
    /// Whether its recording says what the device saw, and its rowids are still its own.
    pub is_rebasable: bool,
    /// See [`Self::is_unchecked`].
    is_unchecked: bool,
    /// Whether it is a `script` write that has copied rows which a newer write may have changed.
    pub has_outdated_copy: bool,
    /// See [`OutboxEntry::is_rewritten`].
    pub is_rewritten: bool,
    /// See [`OutboxEntry::is_retry`].
    pub is_retry: bool,
    /// Whether release 0.1.0 has queued it, and so has recorded no rows.
    pub is_converted: bool,
    /// Whether it has pages without a recording, which no later snapshot accepts.
    pub is_raw: bool,
    /// The snapshot whose rows its rowids mean. `None` means that it was recorded on another volume.
    pub view_lsn: Option<Lsn>,
    /// See [`Script::basis`](lazypage_core::script::Script::basis).
    pub basis: Option<Box<RowBasis>>,
    /// A snapshot from this one on shows why it was refused. `None` means that this is not known.
    pub refusal_lsn: Option<Lsn>,
    /// The rowids that the database chose in it, and that a later statement or write may name.
    pub named_rowids: BTreeSet<i64>,
    /// The tables in which it or a later unapplied write updates or deletes a row. `None` stands for all.
    pub edited_tables: Option<BTreeSet<String>>,
    /// Its position in the order in which the application has submitted the writes.
    pub first_sequence: u64,
    /// What later writes of the device have assigned, apart from the failed ones.
    pub newer_assignments: NewerAssignments,
    /// What its SQL can read and write.
    pub accesses: ScriptAccesses,
}

impl FailedWrite {
    /// Returns the details of its refusal, if that is a conflict.
    pub fn get_conflict(&self) -> Option<&Conflict> {
        self.error.as_ref()?.conflict.as_deref()
    }

    /// A `script` write that was not refused itself runs on whatever values it finds.
    pub fn is_unchecked(&self) -> bool {
        self.is_unchecked
    }

    /// A stale base alone does not say that anything conflicts.
    pub fn is_only_stale(&self) -> bool {
        self.is_rebasable
            && self.error.as_ref().is_some_and(|it| it.kind == ErrorKind::StaleSnapshot)
    }
}

impl ReplicaState {
    /// Returns the error of `entry` if it is refused, and does not wait for another failed entry.
    fn find_conflict_error<'a>(&self, entry: &'a OutboxEntry) -> Option<&'a Error> {
        let EntryState::Refused { error, .. } = &entry.state else { return None };
        let mut requirements = self.iterate_requirements(entry);
        let is_waiting = entry.is_blocked() && requirements.any(|it| it.get_error().is_some());
        (!is_waiting).then_some(error)
    }

    /// Returns the writes of all conflicts.
    pub fn collect_failed_writes(&self) -> Result<Vec<FailedWrite>> {
        let refused =
            self.iterate_failed_entries().filter(|entry| self.find_conflict_error(entry).is_some());
        self.collect_writes_refused_as(&Vec::from_iter(refused.map(OutboxEntry::get_id)))
    }

    /// Returns the refused write `id`, and every write that depends on it, also if that has a refusal
    /// of its own.
    pub fn collect_writes_built_on(&self, id: TransactionId) -> Result<Vec<FailedWrite>> {
        let is_failed =
            |entry: &OutboxEntry| !entry.is_live() && entry.state != EntryState::Discarding;
        let dependents = self.collect_dependents(&[id], is_failed).into_iter();
        let refused_ids = dependents.filter(|entry| !entry.is_blocked()).map(OutboxEntry::get_id);
        self.collect_writes_refused_as(&Vec::from_iter(refused_ids.chain([id])))
    }

    /// Returns [`FailedWrite::edited_tables`] by sequence, for those of the ascending `entries` whose
    /// value is known.
    fn list_edited_tables(&self, entries: &[&OutboxEntry]) -> BTreeMap<u64, BTreeSet<String>> {
        let (mut tables, mut tables_by_sequence) = (BTreeSet::new(), BTreeMap::new());
        let mut remaining = entries.iter().rev().peekable();
        let unapplied = self.iterate_entries().filter(|entry| entry.get_applied_lsn().is_none());
        for entry in Vec::from_iter(unapplied).into_iter().rev().take(MAX_SEARCHED_WRITE_COUNT) {
            let script = remaining.peek().and_then(|_| self.load_script_skeleton(entry).ok());
            let Some(script) =
                script.flatten().filter(|script| script.write_set.has_all_row_changes)
            else {
                break;
            };
            let changes = script.write_set.iterate_changes();
            let edits = changes.filter(|change| change.kind != RowChangeKind::Insert);
            tables.extend(edits.map(|change| change.table.clone()));
            if remaining.next_if(|next| next.sequence == entry.sequence).is_some() {
                tables_by_sequence.insert(entry.sequence, tables.clone());
            }
        }
        tables_by_sequence
    }

    /// Returns the refused writes `refused_ids`, and those that they block.
    pub fn collect_writes_refused_as(
        &self,
        refused_ids: &[TransactionId],
    ) -> Result<Vec<FailedWrite>> {
        for &id in refused_ids {
            let entry = self.get_entry(id)?;
            if self.find_conflict_error(entry).is_none() {
                if entry.get_error().is_some_and(|error| error.kind == ErrorKind::Blocked) {
                    bail!(
                        Conflict,
                        "write {id} now belongs to the conflict of another write; list the conflicts again"
                    );
                }
                bail!(InvalidArgument, "write {id} has no conflict");
            }
        }
        let mut entries = self.collect_dependents(refused_ids, OutboxEntry::is_blocked);
        entries.extend(refused_ids.iter().filter_map(|&id| self.find_entry(id)));
        entries.sort_unstable_by_key(|entry| entry.sequence);
        entries.dedup_by_key(|entry| entry.sequence);
        self.remove_waiting_entries(&mut entries);
        self.describe_failed_entries(entries, refused_ids)
    }

    /// Returns the failed write `id`, if its retry may replace a newer value. Only the schema, and for a
    /// `script` write a run on the device, can then rule that out.
    pub fn find_possibly_superseded_write(&self, id: TransactionId) -> Result<Option<FailedWrite>> {
        let entry = self.get_entry(id)?;
        if entry.get_error().is_none()
            || self.check_not_superseded(id, &self.collect_assignments()?).is_ok()
        {
            return Ok(None);
        }
        Ok(self.describe_failed_entries(vec![entry], &[id])?.pop())
    }

    /// Describes the ascending `entries`, which are `refused_ids` and some of their dependents.
    fn describe_failed_entries(
        &self,
        entries: Vec<&OutboxEntry>,
        refused_ids: &[TransactionId],
    ) -> Result<Vec<FailedWrite>> {
        let mut all_entries = self.collect_dependents(refused_ids, |_| true);
        all_entries.extend(&entries);
        all_entries.sort_unstable_by_key(|entry| entry.sequence);
        all_entries.dedup_by_key(|entry| entry.sequence);
        let (mut references, mut summaries) = (LaterReferences::default(), BTreeMap::new());
        for entry in all_entries.into_iter().rev() {
            let script = self.load_script_skeleton(entry)?.unwrap_or_default();
            let has_outdated_copy = self.has_outdated_copy(entry, &script);
            summaries.insert(
                entry.sequence,
                (
                    references.add_script(&script),
                    script.reuse_check,
                    script.basis,
                    has_outdated_copy,
                ),
            );
        }
        let mut edited_tables = self.list_edited_tables(&entries);
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        let assignments = self.collect_assignments()?;
        let describe = |entry: &OutboxEntry| {
            let (id, error) = (entry.get_id(), self.find_conflict_error(entry));
            let (named_rowids, reuse_check, basis, has_outdated_copy) =
                summaries.remove(&entry.sequence).unwrap_or_default();
            // A blocked write has an error of its own once its failed requirements are forced or
            // discarded. Without a recording, only a new run shows what it changes.
            let is_unchecked = entry.mode == WriteMode::Script
                && !has_outdated_copy
                && (error.is_none() || (entry.is_blocked() && !entry.is_recorded));
            let created_lsn = entry.reference.created_lsn;
            let view_lsn = created_lsn.and_then(|created_lsn| match reuse_check {
                ReuseCheck::Always => None,
                ReuseCheck::RefuseListedSince(lsn) if basis.is_none() => Some(lsn),
                _ => find_view_lsn(basis.as_deref()).or(Some(created_lsn)),
            });
            let refusal_lsn = match (error.filter(|_| created_lsn.is_some()), &entry.pages) {
                (Some(Error { conflict: Some(cause), .. }), _) => {
                    cause.checked_lsn.or(cause.reused_rowids.head_lsn)
                }
                (Some(Error { kind: ErrorKind::StaleSnapshot, .. }), Some(pages)) => {
                    Some(pages.base.lsn.min(created_lsn.unwrap_or(0)) + 1)
                }
                _ => Some(0),
            };
            Ok(FailedWrite {
                id,
                mode: entry.mode,
                error: error.cloned(),
                required_ids: self.iterate_requirements(entry).map(OutboxEntry::get_id).collect(),
                is_rebasable: (entry.is_recorded || entry.is_rewritten || is_unchecked)
                    && entry.has_script()
                    && entry.void_rowid.is_none()
                    && !error.is_some_and(is_rowid_collision),
                is_unchecked,
                has_outdated_copy,
                is_rewritten: entry.is_rewritten,
                is_retry: entry.is_retry,
                is_converted: entry.is_converted,
                is_raw: entry.pages.is_some() && !entry.is_recorded,
                view_lsn,
                basis,
                refusal_lsn,
                named_rowids,
                edited_tables: edited_tables.remove(&entry.sequence),
                first_sequence: entry.get_first_sequence(),
                newer_assignments: NewerAssignments::new(&assignments, entry),
                accesses: entry.accesses.clone(),
            })
        };
        entries.into_iter().map(describe).collect()
    }
}

/// Returns whether an integer of its own `script` that equals the rowid of `insert` may mean its row.
pub fn is_rowid_known(insert: &RowChange, script: &Script) -> bool {
    insert.source.is_primary()
        || insert.assigned_rowid.is_some_and(|it| compute_rowid_key(it.rowid).is_some())
        || may_read_table(script, &insert.table)
}

/// What the later writes of a conflict may use to name a row.
#[derive(Default)]
struct LaterReferences {
    integers: BTreeSet<i64>,
    /// The table and rowid of each row that they change.
    rows: BTreeSet<(String, i64)>,
}

impl LaterReferences {
    /// Adds `script`, which precedes those added so far. Returns its assigned rowids that those or
    /// its own later statements may name.
    fn add_script(&mut self, script: &Script) -> BTreeSet<i64> {
        let inserts =
            || script.write_set.iterate_changes().filter(|it| it.assigned_rowid.is_some());
        let first_index = inserts().map(|change| change.statement_index as usize).min();
        let own_integers =
            first_index.map(|it| collect_integers(script, it + 1)).unwrap_or_default();
        let find_named_rowid = |change: &RowChange| {
            let rowid = change.assigned_rowid?.rowid;
            let is_named = (own_integers.contains(&rowid) && is_rowid_known(change, script))
                || self.integers.contains(&rowid)
                || self.rows.contains(&(change.table.clone(), rowid));
            is_named.then_some(rowid)
        };
        let named_rowids = inserts().filter_map(find_named_rowid).collect();
        self.integers.extend(collect_integers(script, 0));
        for change in script.write_set.iterate_changes().filter(|it| it.source.is_primary()) {
            if let ([(_, Value::Integer(rowid))], None) = (&change.key[..], change.assigned_rowid) {
                self.rows.insert((change.table.clone(), *rowid));
            }
            self.integers
                .extend(change.columns.iter().flat_map(|cell| find_value_integers(&cell.2)));
        }
        named_rowids
    }
}
