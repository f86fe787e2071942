//! Remembers the cells that the device assigns while one of its earlier writes has failed.
//!
//! A retry or a resolution queues the failed write last, after those newer writes. An assignment of
//! the failed write is *superseded* if a newer write has assigned the same cell. A newer write that
//! derives the value from the current one only *modifies* the cell, so the application has to choose.
//!
//! Invariant: only a force applies a superseded assignment. A newer write whose changes are not
//! known may have assigned every column that its SQL can write.

mod copies;
mod expressions;
mod inputs;
mod script_copies;
mod triggers;
mod unchanged_cells;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub use expressions::Dependence;
use expressions::SetClauses;
use lazypage_core::{
    Result, TransactionId, error,
    script::{
        ChangeSource, RowChange, RowChangeKind, Script, ScriptAccesses, TableAccess, TablePart,
        Value, hash_name, is_placeholder,
    },
};
pub(crate) use script_copies::is_plain_copy;
use serde::{Deserialize, Serialize};
pub use triggers::{TriggerAssignments, TriggerValue};
pub use unchanged_cells::compute_unchanged_cell_hash;
use unchanged_cells::{is_named_column, list_triggered_updates};

use crate::{OutboxEntry, ReplicaState, WriteMode, find_native_rowid, ledger::Change};

/// Above this many cells, only their columns are kept, as those of unlisted changes.
const MAX_CELL_COUNT: usize = 65_536;
/// Above this many failed entries, every write counts as overlapping one of them.
const MAX_COMPARED_ENTRY_COUNT: usize = 64;
/// In [`Assignments::changed_sources`], it stands for a write whose accesses are not listed.
const ANY_TABLE: TableAccess = ([0; 4], TablePart::ParentRows);

fn hash_encoding(value: &impl Serialize) -> u64 {
    let bytes = postcard::to_stdvec(value).expect("serializing to a vector cannot fail");
    xxhash_rust::xxh3::xxh3_64(&bytes)
}

/// Returns the hash of one cell. An empty `column` stands for the existence of the row.
///
/// Replicas store these hashes, so the function must never change.
pub fn compute_cell_hash(table: &str, key: &[(String, Value)], column: &str) -> u64 {
    hash_encoding(&(table, key, column))
}

/// Returns the hash that stands for a modification of the cell with this [`compute_cell_hash`].
pub fn compute_modification_hash(cell_hash: u64) -> u64 {
    !cell_hash
}

/// Returns the hash that stands for a trigger's change of the cell with this [`compute_cell_hash`].
/// Only the schema shows whether that is an assignment or a modification.
pub fn compute_trigger_hash(cell_hash: u64) -> u64 {
    cell_hash ^ 1
}

/// Finds the [`Dependence`] of the cells that one script updates. It parses each statement once.
pub struct ScriptDependences<'a> {
    script: &'a Script,
    clauses: BTreeMap<u32, SetClauses>,
}

impl<'a> ScriptDependences<'a> {
    /// Creates it for the changes of `script`.
    pub fn new(script: &'a Script) -> Self {
        Self { script, clauses: BTreeMap::new() }
    }

    /// Returns how the statement of `change` uses the current value of `column`.
    pub fn find_dependence(&mut self, change: &RowChange, column: &str) -> Dependence {
        let statement = self.script.statements.get(change.statement_index as usize);
        let Some(statement) = statement.filter(|_| change.kind == RowChangeKind::Update) else {
            return Dependence::Independent;
        };
        let clauses = self.clauses.entry(change.statement_index);
        clauses.or_insert_with(|| SetClauses::parse_sql(&statement.sql)).get_dependence(column)
    }

    /// Returns the hash under which `cell` of `change` counts against older writes: that of the cell,
    /// that of its modification or of a trigger's change, or none if the write has only kept the
    /// current value.
    pub fn find_assignment_hash(
        &mut self,
        change: &RowChange,
        (name, old, new): &(String, Value, Value),
        accesses: &ScriptAccesses,
    ) -> Option<u64> {
        let hash = compute_cell_hash(&change.table, &change.key, name);
        if change.source == ChangeSource::Trigger && !name.is_empty() {
            return Some(compute_trigger_hash(hash));
        }
        let may_be_read = || accesses.may_read_column(hash_name(&change.table), hash_name(name));
        match self.find_dependence(change, name) {
            Dependence::Independent => Some(hash),
            Dependence::Possible | Dependence::Queried if !may_be_read() => Some(hash),
            _ if old == new => None,
            Dependence::Fallback => Some(hash),
            Dependence::Possible | Dependence::Queried | Dependence::Certain => {
                Some(compute_modification_hash(hash))
            }
        }
    }
}

/// Iterates over the cells that `change` assigns. A trigger, a view or a virtual table also stores
/// the columns that its statement leaves alone, so only its changed cells count.
pub fn iterate_assigned_cells(change: &RowChange) -> impl Iterator<Item = &(String, Value, Value)> {
    let is_direct = change.source == ChangeSource::Statement;
    change.columns.iter().filter(move |(_, old, new)| is_direct || old != new)
}

/// Returns whether another write can change the row of `change` under the same key.
fn has_shared_key(script: &Script, change: &RowChange) -> bool {
    let is_chosen = |rowid| {
        is_placeholder(rowid)
            || change.assigned_rowid.is_some_and(|assigned| assigned.rowid == rowid)
            || (script.is_derived() && find_native_rowid(script, change).is_some())
    };
    change.source != ChangeSource::Index
        && !matches!(change.key[..], [(_, Value::Integer(rowid))] if is_chosen(rowid))
}

fn has_all_primary_changes(script: &Script) -> bool {
    let records = &script.write_set.details.statements;
    script.write_set.has_all_row_changes
        || (!records.is_empty() && records.iter().all(|record| record.has_primary_changes))
}

/// Returns the accesses of a write that writes `written` and reads nothing.
fn create_write_accesses(written: impl IntoIterator<Item = TableAccess>) -> ScriptAccesses {
    let mut accesses = ScriptAccesses::EMPTY;
    if let ScriptAccesses::Listed { written: list, .. } = &mut accesses {
        list.extend(written);
    }
    accesses
}

/// Returns the accesses of a write that changes the same existing rows as one with `accesses`.
fn remove_new_rows(accesses: &ScriptAccesses) -> ScriptAccesses {
    let ScriptAccesses::Listed { written, .. } = accesses else { return accesses.clone() };
    create_write_accesses(written.iter().copied().filter(|(_, part)| *part != TablePart::NewRows))
}

/// Returns whether writes with the accesses `left` and `right` can write the same column.
fn may_write_same_column(left: &ScriptAccesses, right: &ScriptAccesses) -> bool {
    let ScriptAccesses::Listed { written, .. } = left else { return true };
    create_write_accesses(written.iter().copied()).may_use_writes_of(right)
}

/// The position of a write among those of its device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct WriteOrder {
    /// See [`OutboxEntry::get_first_sequence`].
    first_sequence: u64,
    sequence: u64,
}

impl WriteOrder {
    fn follows(self, other: Self) -> bool {
        self.first_sequence > other.first_sequence && self.sequence > other.sequence
    }

    fn advance_to(&mut self, other: Self) {
        self.first_sequence = self.first_sequence.max(other.first_sequence);
        self.sequence = self.sequence.max(other.sequence);
    }
}

/// What some writes have assigned, each item with the order of the last write that has.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Assignments {
    /// By [`ScriptDependences::find_assignment_hash`] or [`compute_unchanged_cell_hash`], each with the hash
    /// of its new value.
    cells: BTreeMap<u64, (WriteOrder, u64)>,
    /// The columns of `cells`.
    columns: BTreeMap<TableAccess, WriteOrder>,
    /// The columns and tables of the changes that `cells` lacks.
    unlisted_parts: BTreeMap<TableAccess, WriteOrder>,
    /// The last write with such changes in unknown tables.
    unlisted_write: WriteOrder,
    /// What the writes that may have changed the source of a failed copy can change.
    changed_sources: BTreeMap<TableAccess, WriteOrder>,
    /// The sequences of the included writes that can still be refused.
    #[serde(skip)]
    queued_sequences: BTreeSet<u64>,
}

impl Assignments {
    /// Adds the assignments of `entry`, which has `script`.
    fn add_write(&mut self, entry: &OutboxEntry, script: Option<&Script>) {
        let order = entry.get_order();
        let Some(script) = script.filter(|script| has_all_primary_changes(script)) else {
            let ScriptAccesses::Listed { written, .. } = &entry.accesses else {
                return self.unlisted_write.advance_to(order);
            };
            for part in written.iter().filter(|(_, part)| *part != TablePart::NewRows) {
                self.unlisted_parts.entry(*part).or_default().advance_to(order);
            }
            return;
        };
        // The run of a `script` write on the server can change less than its run on the device.
        let effects = entry.get_committed_effects().filter(|_| entry.mode == WriteMode::Script);
        let mut dependences = ScriptDependences::new(script);
        let triggered_ordinals = list_triggered_updates(script);
        for change in script.write_set.iterate_changes().filter(|it| has_shared_key(script, it)) {
            let table = hash_name(&change.table);
            if effects.is_some_and(|effects| effects.tables.iter().all(|it| it.table != table)) {
                continue;
            }
            let existence = (change.kind != RowChangeKind::Update).then_some((
                String::new(),
                Value::Null,
                Value::Null,
            ));
            let assigned_cells =
                iterate_assigned_cells(change).chain(&existence).filter_map(|cell| {
                    Some((cell, dependences.find_assignment_hash(change, cell, &entry.accesses)?))
                });
            let is_triggered = triggered_ordinals.contains(&change.ordinal);
            let unchanged_cells = change.columns.iter().filter_map(|cell @ (name, old, new)| {
                (is_triggered
                    && old == new
                    && !entry.accesses.may_read_column(table, hash_name(name))
                    && is_named_column(&entry.accesses, &change.table, name))
                .then(|| compute_cell_hash(&change.table, &change.key, name))
                .map(|hash| (cell, compute_unchanged_cell_hash(hash)))
            });
            for ((name, _, value), hash) in assigned_cells.chain(unchanged_cells) {
                self.add_cell(hash, (order, hash_encoding(&value.to_abbreviated())));
                let column = (table, TablePart::Column(hash_name(name)));
                self.columns.entry(column).or_default().advance_to(order);
            }
        }
    }

    fn add_cell(&mut self, hash: u64, (order, value_hash): (WriteOrder, u64)) {
        let cell = self.cells.entry(hash).or_default();
        cell.0.advance_to(order);
        cell.1 = value_hash;
    }

    /// Applies [`Change::CellsAssigned`]. `unapplied` are the entries that have not succeeded.
    pub fn add_assignments<'a>(
        &mut self,
        added: Self,
        unapplied: impl Iterator<Item = &'a OutboxEntry>,
    ) {
        let merge_parts = |target: &mut BTreeMap<_, WriteOrder>, parts: BTreeMap<_, _>| {
            for (part, order) in parts {
                target.entry(part).or_default().advance_to(order);
            }
        };
        added.cells.into_iter().for_each(|(hash, cell)| self.add_cell(hash, cell));
        merge_parts(&mut self.columns, added.columns);
        merge_parts(&mut self.unlisted_parts, added.unlisted_parts);
        merge_parts(&mut self.changed_sources, added.changed_sources);
        self.unlisted_write.advance_to(added.unlisted_write);
        if self.cells.len() <= MAX_CELL_COUNT {
            return;
        }
        let oldest_sequence = unapplied.map(OutboxEntry::get_first_sequence).min();
        self.cells.retain(|_, (order, _)| Some(order.first_sequence) > oldest_sequence);
        if self.cells.len() > MAX_CELL_COUNT / 2 {
            self.cells.clear();
            merge_parts(&mut self.unlisted_parts, std::mem::take(&mut self.columns));
        }
    }
}

/// The assignments of the live and applied writes that are newer than one failed write.
#[derive(Clone, Debug, PartialEq)]
pub struct NewerAssignments {
    assignments: Arc<Assignments>,
    /// Only the writes that follow it count.
    order: WriteOrder,
    /// See [`OutboxEntry::has_untracked_successors`].
    pub is_incomplete: bool,
}

impl NewerAssignments {
    /// Selects those of `assignments` that are newer than `entry`.
    pub(crate) fn new(assignments: &Arc<Assignments>, entry: &OutboxEntry) -> Self {
        let (first_sequence, sequence) = (entry.get_first_sequence(), entry.resolved_sequence);
        let (assignments, order) = (assignments.clone(), WriteOrder { first_sequence, sequence });
        Self { assignments, order, is_incomplete: entry.has_untracked_successors }
    }

    fn find_value_hash(&self, cell_hash: u64) -> Option<u64> {
        let (order, value_hash) = self.assignments.cells.get(&cell_hash)?;
        order.follows(self.order).then_some(*value_hash)
    }

    /// Returns whether a newer write has this [`ScriptDependences::find_assignment_hash`].
    pub fn contains_cell(&self, cell_hash: u64) -> bool {
        self.find_value_hash(cell_hash).is_some()
    }

    /// Like [`Self::contains_cell`], if the last such write can still be refused.
    pub fn contains_queued_cell(&self, cell_hash: u64) -> bool {
        let Assignments { cells, queued_sequences, .. } = &*self.assignments;
        self.contains_cell(cell_hash) && queued_sequences.contains(&cells[&cell_hash].0.sequence)
    }

    fn overlaps_parts(
        &self,
        parts: &BTreeMap<TableAccess, WriteOrder>,
        accesses: &ScriptAccesses,
    ) -> bool {
        let newer = parts.iter().filter(|(_, order)| order.follows(self.order));
        let newer = Vec::from_iter(newer.map(|(part, _)| *part));
        !newer.is_empty() && may_write_same_column(&create_write_accesses(newer), accesses)
    }

    fn overlaps_unlisted_changes(&self, accesses: &ScriptAccesses) -> bool {
        self.assignments.unlisted_write.follows(self.order)
            || self.overlaps_parts(&self.assignments.unlisted_parts, accesses)
    }

    /// Returns whether a newer write whose changes are not known may have assigned `column` of `table`.
    pub fn may_contain_column(&self, table: &str, column: &str) -> bool {
        let access = (hash_name(table), TablePart::Column(hash_name(column)));
        self.overlaps_unlisted_changes(&create_write_accesses([access]))
    }

    /// Returns whether a newer write may have a listed cell.
    pub fn has_cells(&self) -> bool {
        self.assignments.columns.values().any(|order| order.follows(self.order))
    }

    /// Iterates over the hashes of the values that newer writes have left in column `name` of `change`.
    fn iterate_value_hashes(&self, change: &RowChange, name: &str) -> impl Iterator<Item = u64> {
        let hash = compute_cell_hash(&change.table, &change.key, name);
        let hashes = [
            hash,
            compute_modification_hash(hash),
            compute_trigger_hash(hash),
            compute_unchanged_cell_hash(hash),
        ];
        hashes.into_iter().filter_map(|hash| self.find_value_hash(hash))
    }

    /// Returns whether a newer write has stored the old value of `cell`. The server refuses a `checked`
    /// write with `change` for any other value.
    pub fn has_old_value(
        &self,
        change: &RowChange,
        (name, old, _): &(String, Value, Value),
    ) -> bool {
        self.iterate_value_hashes(change, name).any(|it| it == hash_encoding(&old.to_abbreviated()))
    }

    /// Returns whether an unchanged retry of `entry`, which has `script`, can replace one of them.
    fn may_be_replaced_by(&self, entry: &OutboxEntry, script: &Script) -> bool {
        let (is_unchecked, accesses) = (entry.mode == WriteMode::Script, &entry.accesses);
        let is_replaced = |change: &RowChange| {
            iterate_assigned_cells(change).any(|cell| match is_unchecked {
                true => self.iterate_value_hashes(change, &cell.0).next().is_some(),
                false => self.has_old_value(change, cell),
            })
        };
        let mut changes =
            script.write_set.iterate_changes().filter(|it| has_shared_key(script, it));
        let changed = remove_new_rows(accesses);
        let may_change_rows = may_write_same_column(&changed, &changed);
        changes.any(is_replaced)
            || (is_unchecked
                && may_change_rows
                && (self.is_incomplete
                    || self.overlaps_unlisted_changes(&changed)
                    || ((!has_all_primary_changes(script) || accesses.may_search())
                        && self.overlaps_parts(&self.assignments.columns, &changed))))
    }

    /// Returns whether another commit can make `script`, which has `accesses` and no expectations,
    /// replace one of them in a row that its run on the device leaves alone.
    pub fn may_be_reached_by_search(&self, script: &Script, accesses: &ScriptAccesses) -> bool {
        let mut changed = remove_new_rows(accesses);
        if let ScriptAccesses::Listed { written, .. } = &mut changed {
            // An expression that reads its own column builds on the newer value.
            let (mut relative, mut replaced) = (BTreeSet::new(), BTreeSet::new());
            for statement in &script.statements {
                for (name, dependence) in SetClauses::parse_sql(&statement.sql).iterate_columns() {
                    let is_relative = *dependence == Dependence::Certain;
                    let columns = if is_relative { &mut relative } else { &mut replaced };
                    columns.insert(TablePart::Column(hash_name(name)));
                }
            }
            written.retain(|(_, part)| !relative.contains(part) || replaced.contains(part));
        }
        accesses.may_search()
            && may_write_same_column(&changed, &changed)
            && (self.is_incomplete
                || self.overlaps_unlisted_changes(&changed)
                || self.overlaps_parts(&self.assignments.columns, &changed))
    }
}

impl OutboxEntry {
    fn get_order(&self) -> WriteOrder {
        WriteOrder { first_sequence: self.get_first_sequence(), sequence: self.sequence }
    }

    /// Returns whether it is a queued retry that no resolution has compared with the newer writes. It
    /// can fail again, and so counts as failed here.
    pub(crate) fn is_unresolved_retry(&self) -> bool {
        self.is_queued() && self.is_retry && self.resolved_sequence != self.sequence
    }

    /// Returns whether it has no keys, and was sent before any write that it may supersede had failed.
    /// It then commits only if it is independent of those writes, and so shares no cell with them.
    fn is_independent_of_failed_writes(&self) -> bool {
        self.is_sent && !self.has_keys() && !self.is_sent_after_failure
    }
}

impl ReplicaState {
    /// Returns whether `entry` can write a column that an older failed write can write.
    fn may_supersede_failed_write(&self, entry: &OutboxEntry) -> bool {
        self.may_follow_failed_write(entry, |failed| may_write_same_column(failed, &entry.accesses))
    }

    /// Returns whether `entry` may be newer than a failed write for whose accesses `is_relevant`.
    fn may_follow_failed_write(
        &self,
        entry: &OutboxEntry,
        is_relevant: impl Fn(&ScriptAccesses) -> bool,
    ) -> bool {
        let is_superseded = |failed: &OutboxEntry| {
            failed.get_first_sequence() < entry.get_first_sequence()
                && is_relevant(&failed.accesses)
        };
        let entries = &self.ledger.entries;
        let retries = &entries.get_index().unresolved_retries;
        let mut failed =
            self.iterate_failed_entries().chain(entries.select_entries(retries.iter()));
        self.get_withdrawn_entry_count() > 0
            || self.get_failed_entry_count() + retries.len() > MAX_COMPARED_ENTRY_COUNT
            || failed.any(is_superseded)
    }

    /// Precedes each request that carries the write `id`.
    pub(crate) fn mark_if_sent_after_failure(&mut self, id: TransactionId) {
        let is_unmarked = |entry: &&OutboxEntry| {
            entry.is_queued() && !entry.has_keys() && !entry.is_sent_after_failure
        };
        let entry = self.find_entry(id).filter(is_unmarked);
        if let Some(entry) = entry.filter(|entry| self.may_supersede_failed_write(entry)) {
            let marked = OutboxEntry { is_sent_after_failure: true, ..entry.clone() };
            self.ledger.append_change(Change::EntryStored(Box::new(marked)));
        }
    }

    /// Returns whether the queued `entry` must run on the device, to show which cells it supersedes.
    pub fn needs_assigned_cells(&self, entry: &OutboxEntry) -> bool {
        entry.needs_keys()
            && self.get_snapshot().is_some()
            && self.may_supersede_failed_write(entry)
    }

    /// Stores the assignments of `applied`, which has succeeded, if a failed write needs them.
    pub(crate) fn store_assignments(&mut self, applied: &OutboxEntry) {
        let entries = &self.ledger.entries;
        if self.get_live_entry_count() == entries.get_count()
            && entries.get_index().unresolved_retries.is_empty()
        {
            if self.ledger.assignments != Assignments::default() {
                self.ledger.append_change(Change::AssignmentsCleared);
            }
            return;
        }
        let mut assignments = Assignments::default();
        if !applied.is_independent_of_failed_writes() && self.may_supersede_failed_write(applied) {
            // The changes of a script that cannot be read count as unlisted.
            let script = self.load_script_skeleton(applied).ok().flatten();
            assignments.add_write(applied, script.as_ref());
        }
        let changes_source = |failed: &_| applied.accesses.may_change_inputs_of(failed, false);
        if self.may_follow_failed_write(applied, changes_source) {
            let parts = match remove_new_rows(&applied.accesses) {
                ScriptAccesses::Listed { written, .. } => written,
                _ => vec![ANY_TABLE],
            };
            assignments
                .changed_sources
                .extend(parts.into_iter().map(|it| (it, applied.get_order())));
        }
        if assignments != Assignments::default() {
            self.ledger.append_change(Change::CellsAssigned(Box::new(assignments)));
        }
    }

    /// Returns whether a newer write than the failed `entry` may have changed the rows that it copies.
    pub(crate) fn has_changed_source(&self, entry: &OutboxEntry) -> bool {
        let is_newer = |order: &WriteOrder| order.first_sequence > entry.get_first_sequence();
        let stored = self.ledger.assignments.changed_sources.iter().filter(|it| is_newer(it.1));
        let stored = stored.map(|(part, _)| match *part {
            ANY_TABLE => ScriptAccesses::AnyRows,
            part => create_write_accesses([part]),
        });
        let queued = self.iterate_live_entries().filter(|it| is_newer(&it.get_order()));
        let changes_source =
            |newer: &ScriptAccesses| newer.may_change_inputs_of(&entry.accesses, false);
        entry.has_untracked_successors
            || stored.into_iter().any(|accesses| changes_source(&accesses))
            || queued.into_iter().any(|newer| changes_source(&newer.accesses))
    }

    /// Marks the failed entries of a replica whose earlier release has stored no assignments.
    pub(crate) fn mark_untracked_successors(&mut self) {
        if self.ledger.tracks_assignments {
            return;
        }
        // Every higher sequence belongs to an entry that has not been applied.
        let mut last_sequence = self.get_next_sequence() - 1;
        for entry in self.iterate_entries().rev().filter(|it| it.get_applied_lsn().is_none()) {
            last_sequence -= u64::from(entry.sequence == last_sequence);
        }
        let is_affected = |entry: &&OutboxEntry| match entry.is_retry {
            true => entry.get_applied_lsn().is_none(),
            false => !entry.is_live() && entry.sequence < last_sequence,
        };
        for entry in Vec::from_iter(self.iterate_entries().filter(is_affected).cloned()) {
            let marked = OutboxEntry { has_untracked_successors: true, ..entry };
            self.ledger.append_change(Change::EntryStored(Box::new(marked)));
        }
        self.ledger.append_change(Change::AssignmentTrackingStarted);
    }

    /// Returns the stored assignments, and those of the queued writes that may supersede a failed one.
    pub(crate) fn collect_assignments(&self) -> Result<Arc<Assignments>> {
        let mut assignments = self.ledger.assignments.clone();
        let queued = self
            .iterate_undecided_entries()
            .filter(|entry| entry.is_queued() && !entry.is_independent_of_failed_writes());
        for entry in queued.filter(|entry| self.may_supersede_failed_write(entry)) {
            assignments.add_write(entry, self.load_script_skeleton(entry)?.as_ref());
            assignments.queued_sequences.insert(entry.sequence);
        }
        Ok(Arc::new(assignments))
    }

    /// Fails if an unchanged retry of the failed write `id` can replace one of `assignments`.
    pub(crate) fn check_not_superseded(
        &self,
        id: TransactionId,
        assignments: &Arc<Assignments>,
    ) -> Result<()> {
        let entry = self.get_entry(id)?;
        if **assignments == Assignments::default() && !entry.has_untracked_successors {
            return Ok(());
        }
        let script = self.load_script_skeleton(entry)?.unwrap_or_default();
        if !NewerAssignments::new(assignments, entry).may_be_replaced_by(entry, &script) {
            return Ok(());
        }
        let error = error!(
            InvalidArgument,
            "a retry of write {id} can overwrite a value that a later write of this device has \
             assigned: repeat the call online, or resolve its conflict, force it or discard it"
        );
        Err(error.with_transaction_id(id))
    }
}
