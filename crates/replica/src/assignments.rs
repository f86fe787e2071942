//! Remembers the cells that the device assigns while one of its earlier writes has failed.
//!
//! A retry or a resolution queues the failed write last, after those newer writes. An assignment of
//! the failed write is *superseded* if a newer write has assigned the same cell. A newer write that
//! derives the value from the current one only *modifies* the cell, so the application has to choose.
//!
//! Invariant: only a force applies a superseded assignment. A newer write whose changes are not
//! known may have assigned every column that its SQL can write.

mod expressions;

use std::{collections::BTreeMap, sync::Arc};

pub use expressions::Dependence;
use expressions::SetClauses;
use lazypage_core::{
    Result, TransactionId, error,
    script::{
        ChangeSource, RowChange, RowChangeKind, Script, ScriptAccesses, TableAccess, TablePart,
        Value, hash_name, is_placeholder,
    },
};
use serde::{Deserialize, Serialize};

use crate::{OutboxEntry, ReplicaState, WriteMode, find_native_rowid, ledger::Change};

/// Above this many cells, only their columns are kept, as those of unlisted changes.
const MAX_CELL_COUNT: usize = 65_536;
/// Above this many failed entries, every write counts as overlapping one of them.
const MAX_COMPARED_ENTRY_COUNT: usize = 64;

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
    /// that of its modification, or none if the write has only kept the current value.
    pub fn find_assignment_hash(
        &mut self,
        change: &RowChange,
        (name, old, new): &(String, Value, Value),
        accesses: &ScriptAccesses,
    ) -> Option<u64> {
        let hash = compute_cell_hash(&change.table, &change.key, name);
        let may_be_read = || accesses.may_read_column(hash_name(&change.table), hash_name(name));
        match self.find_dependence(change, name) {
            Dependence::Independent => Some(hash),
            Dependence::Possible if !may_be_read() => Some(hash),
            _ if old == new => None,
            Dependence::Fallback => Some(hash),
            Dependence::Possible | Dependence::Certain => Some(compute_modification_hash(hash)),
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
    /// By [`ScriptDependences::find_assignment_hash`], each with the hash of its new value.
    cells: BTreeMap<u64, (WriteOrder, u64)>,
    /// The columns of `cells`.
    columns: BTreeMap<TableAccess, WriteOrder>,
    /// The columns and tables of the changes that `cells` lacks.
    unlisted_parts: BTreeMap<TableAccess, WriteOrder>,
    /// The last write with such changes in unknown tables.
    unlisted_write: WriteOrder,
}

impl Assignments {
    /// Adds the assignments of `entry`, which has `script`.
    fn add_write(&mut self, entry: &OutboxEntry, script: Option<&Script>) {
        let order =
            WriteOrder { first_sequence: entry.get_first_sequence(), sequence: entry.sequence };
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
            for cell @ (name, _, value) in iterate_assigned_cells(change).chain(&existence) {
                let Some(hash) = dependences.find_assignment_hash(change, cell, &entry.accesses)
                else {
                    continue;
                };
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
}

impl NewerAssignments {
    /// Selects those of `assignments` that are newer than `entry`.
    pub(crate) fn new(assignments: &Arc<Assignments>, entry: &OutboxEntry) -> Self {
        let (first_sequence, sequence) = (entry.get_first_sequence(), entry.resolved_sequence);
        Self { assignments: assignments.clone(), order: WriteOrder { first_sequence, sequence } }
    }

    fn find_value_hash(&self, cell_hash: u64) -> Option<u64> {
        let (order, value_hash) = self.assignments.cells.get(&cell_hash)?;
        order.follows(self.order).then_some(*value_hash)
    }

    /// Returns whether a newer write has this [`ScriptDependences::find_assignment_hash`].
    pub fn contains_cell(&self, cell_hash: u64) -> bool {
        self.find_value_hash(cell_hash).is_some()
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

    /// Returns whether an unchanged retry of `entry`, which has `script`, can replace one of them.
    fn may_be_replaced_by(&self, entry: &OutboxEntry, script: &Script) -> bool {
        let is_unchecked = entry.mode == WriteMode::Script;
        let is_replaced = |change: &RowChange| {
            iterate_assigned_cells(change).any(|(name, old, _)| {
                let hash = compute_cell_hash(&change.table, &change.key, name);
                // The server refuses a checked write unless the cell has the value `old`.
                let hashes = [hash, compute_modification_hash(hash)].into_iter();
                hashes.filter_map(|hash| self.find_value_hash(hash)).any(|value_hash| {
                    is_unchecked || value_hash == hash_encoding(&old.to_abbreviated())
                })
            })
        };
        let changes = script.write_set.iterate_changes();
        let mut changes = changes.filter(|it| it.source.is_primary() && has_shared_key(script, it));
        changes.any(is_replaced)
            || (is_unchecked && self.overlaps_unlisted_changes(&entry.accesses))
            || (is_unchecked
                && !has_all_primary_changes(script)
                && self.overlaps_parts(&self.assignments.columns, &entry.accesses))
            || (is_unchecked && self.may_be_reached_by_search(&entry.accesses))
    }

    /// Returns whether a write with `accesses` can change one of them in a row that its recording lacks.
    fn may_be_reached_by_search(&self, accesses: &ScriptAccesses) -> bool {
        let columns = &self.assignments.columns;
        let (ScriptAccesses::Listed { written, .. }, Some((searched, _))) =
            (accesses, accesses.get_inputs())
        else {
            return self.overlaps_parts(columns, accesses);
        };
        let changed = written.iter().copied().filter(|(_, part)| *part != TablePart::NewRows);
        !searched.is_empty() && self.overlaps_parts(columns, &create_write_accesses(changed))
    }
}

impl OutboxEntry {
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
        let is_superseded = |failed: &OutboxEntry| {
            failed.get_first_sequence() < entry.get_first_sequence()
                && may_write_same_column(&failed.accesses, &entry.accesses)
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
        } else if !applied.is_independent_of_failed_writes()
            && self.may_supersede_failed_write(applied)
        {
            // The changes of a script that cannot be read count as unlisted.
            let script = self.load_script_skeleton(applied).ok().flatten();
            let mut assignments = Assignments::default();
            assignments.add_write(applied, script.as_ref());
            self.ledger.append_change(Change::CellsAssigned(Box::new(assignments)));
        }
    }

    /// Returns the stored assignments, and those of the queued writes that may supersede a failed one.
    pub(crate) fn collect_assignments(&self) -> Result<Arc<Assignments>> {
        let mut assignments = self.ledger.assignments.clone();
        let queued = self
            .iterate_undecided_entries()
            .filter(|entry| entry.is_queued() && !entry.is_independent_of_failed_writes());
        for entry in queued.filter(|entry| self.may_supersede_failed_write(entry)) {
            assignments.add_write(entry, self.load_script_skeleton(entry)?.as_ref());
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
        if **assignments == Assignments::default() {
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
