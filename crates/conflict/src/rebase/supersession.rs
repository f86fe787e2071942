//! Leaves out the assignments that a newer write of the same device has superseded.
//!
//! Invariant: a resolved write changes such a cell only if the resolution supplies its value, or if
//! the write derives the new value from the current one. It changes a cell that a newer write has
//! only modified if the conflict lists both values.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use lazypage_core::{
    Result, error,
    script::{
        ChangeSource, Conflict, RowChange, RowChangeKind, RowRole, Script, ScriptAccesses,
        Statement, Value, hash_name,
    },
};
use lazypage_replica::{
    Dependence, FailedWrite, ScriptDependences, TriggerAssignments, TriggerValue, WriteMode,
    compute_modification_hash, compute_trigger_hash, compute_unchanged_cell_hash,
    iterate_assigned_cells,
};

use super::{Rebase, RebasedWrite, is_page_miss};
use crate::{
    Resolution, RowCause, RowConflict, compute_cell_hash,
    database::{Scratch, ScratchDatabase, is_script_failure},
    edits::EditedRow,
    recording::{Recording, is_query},
    rewrite::{Form, Plan},
    transitions::{Transition, find_value, merge_listed_changes},
};

/// Beyond this many statements of one write, only its stored recording shows an increment.
const MAX_REPEATED_STATEMENT_COUNT: usize = 64;

/// The table, the key and the column of a cell.
pub(super) type Cell<'a> = (&'a str, &'a [(String, Value)], &'a str);

/// What the newer writes have done to a cell that an older write changes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum NewerValue {
    /// Nothing that the older write must keep.
    None,
    /// One of the two writes may build on the other's value, so the conflict lists both values.
    Modified,
    /// The older assignment is superseded.
    Chosen,
}

/// The state of a rebase that decides which cells are superseded.
#[derive(Default)]
pub(super) struct Supersession {
    /// By assignment hash: the highest [`FailedWrite::first_sequence`] of the rebased writes that assign it. A
    /// retry can have moved an older write behind them.
    first_sequences: BTreeMap<u64, u64>,
    /// The highest [`FailedWrite::first_sequence`] of the rebased writes.
    last_first_sequence: u64,
    /// Empty until a write has a newer one, or the choice overrides a value.
    pub triggers: Rc<TriggerAssignments>,
    /// The cells whose new values the current write computes with a subquery that reads their columns.
    queried_cells: BTreeSet<u64>,
    /// The cells that the current write may change even if a newer write has assigned them.
    exempt_cells: BTreeSet<u64>,
    /// The abbreviated old and new value of each cell in the stored recording of the current write.
    recorded_values: BTreeMap<u64, [Value; 2]>,
    /// The abbreviated value that a trigger has stored last in each cell, in that recording.
    pub trigger_values: BTreeMap<u64, Value>,
    /// Those of the writes so far, including the current one.
    pub accesses: Option<ScriptAccesses>,
}

fn iterate_primary_changes(recording: &Recording) -> impl Iterator<Item = &RowChange> {
    recording.iterate_changes().filter(|change| change.source.is_primary())
}

fn hash_cell(change: &RowChange, name: &str) -> u64 {
    compute_cell_hash(&change.table, &change.key, name)
}

/// Returns the hashes under which any change of a cell counts against older writes.
fn list_change_hashes((table, key, name): Cell) -> [u64; 3] {
    let hash = compute_cell_hash(table, key, name);
    [hash, compute_modification_hash(hash), compute_trigger_hash(hash)]
}

/// Fails if the value of `cell`, which the resolved `write` is to keep, is that of a newer write that can
/// still be refused. The resolved write would not be undone then.
pub(super) fn check_newer_value_is_applied(write: &FailedWrite, cell: Cell) -> Result<()> {
    let hashes @ [hash, ..] = list_change_hashes(cell);
    let mut hashes = hashes.into_iter().chain([compute_unchanged_cell_hash(hash)]);
    if !hashes.any(|hash| write.newer_assignments.contains_queued_cell(hash)) {
        return Ok(());
    }
    let (id, (table, _, name)) = (write.id, cell);
    let error = error!(
        InvalidArgument,
        "write {id} would overwrite {table}.{name}, which a queued later write of this device assigns: sync first"
    );
    Err(error.with_transaction_id(id))
}

/// Returns whether two runs have added the same amount to different old values.
fn is_same_increment([old, new]: [&Value; 2], [other_old, other_new]: &[Value; 2]) -> bool {
    old != other_old
        && crate::side_effects::is_same_increment([other_old, other_new, old, new].map(Some))
}

impl Supersession {
    /// Starts `write`, which has the stored recording `original`.
    fn begin_write(&mut self, write: &FailedWrite, original: &Recording) {
        self.accesses.get_or_insert(ScriptAccesses::EMPTY).add_accesses(&write.accesses);
        let changes = original.iterate_changes().filter(|it| it.source == ChangeSource::Trigger);
        let cells =
            changes.flat_map(|change| change.columns.iter().map(move |cell| (change, cell)));
        self.trigger_values =
            cells.map(|(it, (name, _, new))| (hash_cell(it, name), new.to_abbreviated())).collect();
        (self.exempt_cells, self.queried_cells, self.recorded_values) = Default::default();
        for change in iterate_primary_changes(original) {
            let statement = &original.script.statements[change.statement_index as usize];
            // In a derived script, this statement stands for the change of a trigger.
            let is_effect = matches!(statement.get_derivation().role, Some(RowRole::Effect(_)));
            for (name, old, new) in &change.columns {
                let hash = hash_cell(change, name);
                self.exempt_cells.extend(is_effect.then_some(hash));
                let values = [old, new].map(Value::to_abbreviated);
                self.recorded_values.entry(hash).or_insert(values);
            }
        }
    }

    /// Ends `write`, which has the stored recording `original`, and has run.
    pub fn end_write(&mut self, write: &FailedWrite, original: &Recording) {
        let mut dependences = ScriptDependences::new(&original.script);
        let changes = original.iterate_changes().filter(|it| it.source != ChangeSource::Index);
        for change in changes.filter(|change| change.assigned_rowid.is_none()) {
            for cell in iterate_assigned_cells(change) {
                if let Some(hash) = dependences.find_assignment_hash(change, cell, &write.accesses)
                {
                    let first_sequence = self.first_sequences.entry(hash).or_default();
                    *first_sequence = write.first_sequence.max(*first_sequence);
                }
            }
        }
        self.last_first_sequence = self.last_first_sequence.max(write.first_sequence);
    }

    fn has_newer_assignment(&self, write: &FailedWrite, assignment_hash: u64) -> bool {
        let first_sequence = self.first_sequences.get(&assignment_hash);
        write.newer_assignments.contains_cell(assignment_hash)
            || first_sequence.is_some_and(|sequence| *sequence > write.first_sequence)
    }

    /// Returns whether a trigger of a newer write than `write` has stored a value in a cell.
    pub fn has_newer_trigger_value(&self, write: &FailedWrite, (table, key, name): Cell) -> bool {
        let hash = compute_cell_hash(table, key, name);
        self.has_newer_assignment(write, compute_trigger_hash(hash))
            || (self.has_newer_assignment(write, compute_unchanged_cell_hash(hash))
                && self.triggers.is_always_assigned(table, name))
    }

    /// Returns whether a newer write than `write` has changed `cell` in any way.
    pub fn has_newer_change(&self, write: &FailedWrite, cell: Cell) -> bool {
        list_change_hashes(cell).into_iter().any(|hash| self.has_newer_assignment(write, hash))
    }

    /// Returns what the newer writes than `write` have done to a cell that `write` changes.
    pub fn find_newer_value(&self, write: &FailedWrite, (table, key, name): Cell) -> NewerValue {
        let hash = compute_cell_hash(table, key, name);
        let by_trigger = self.has_newer_trigger_value(write, (table, key, name));
        let accesses = self.accesses.as_ref().unwrap_or(&write.accesses);
        let is_chosen = self.has_newer_assignment(write, hash)
            || (by_trigger && self.triggers.replaces_earlier_value(table, name, accesses));
        if self.exempt_cells.contains(&hash) {
            NewerValue::None
        } else if is_chosen && !self.queried_cells.contains(&hash) {
            NewerValue::Chosen
        } else if is_chosen
            || by_trigger
            || self.has_newer_assignment(write, compute_modification_hash(hash))
        {
            NewerValue::Modified
        } else {
            NewerValue::None
        }
    }
}

/// Returns whether the refusal of `write` has reported the value that column `name` has before `row`.
/// No write that followed the refusal has then changed it.
fn is_value_of_refusal(write: &FailedWrite, row: &Transition, name: &str) -> bool {
    let conflict = write.get_conflict().filter(|it| it.table.as_ref() == Some(&row.table));
    let Some(Conflict { found, .. }) = conflict.filter(|_| !write.is_retry) else { return false };
    found.rows.iter().any(|values| {
        let get_value = |name: &str| values.get(found.columns.iter().position(|it| it == name)?);
        matches!(values.first(), Some(Value::Text(label)) if label == "before update")
            && row.key.iter().all(|(name, value)| get_value(name) == Some(value))
            && get_value(name) == find_value(&row.before, name)
    })
}

/// Iterates over the cells that the statements of `recording` assign themselves.
fn iterate_own_cells(
    recording: &Recording,
) -> impl Iterator<Item = (&RowChange, &(String, Value, Value))> {
    let changes = iterate_primary_changes(recording).filter(|it| it.assigned_rowid.is_none());
    changes.flat_map(|change| iterate_assigned_cells(change).map(move |cell| (change, cell)))
}

/// Iterates over the hashes of [`iterate_own_cells`].
pub(super) fn iterate_cell_hashes(recording: &Recording) -> impl Iterator<Item = u64> {
    iterate_own_cells(recording).map(|(change, cell)| hash_cell(change, &cell.0))
}

/// Returns `script` up to statement `index`, followed by that statement again and the queries that it
/// takes values from.
fn build_repetition(script: &Script, index: usize) -> Script {
    let mut statements = script.statements[..=index].to_vec();
    let is_repeated = |(position, statement): &(usize, &Statement)| {
        *position == index || (is_query(statement) && !statement.bind.is_empty())
    };
    for (position, statement) in script.statements[..=index].iter().enumerate().filter(is_repeated)
    {
        let mut origin = statement.origin.clone().unwrap_or_default();
        // Both runs draw the same random numbers.
        origin.seed_index = statement.origin.as_ref().map_or(position as i64, |it| it.seed_index);
        let (origin, rowid_count) = (Some(origin), None);
        statements.push(Statement { origin, rowid_count, optional: true, ..statement.clone() });
    }
    statements.iter_mut().for_each(|statement| statement.expect = None);
    Script { statements, based_on: None, ..script.clone() }
}

/// A retry that replaces no value of a newer write.
pub struct VerifiedRetry {
    /// The expectations that it must be sent with, if another run of it could replace one.
    pub recording: Option<Script>,
}

/// Returns the retry of `write`, if `database` shows that it replaces no value of a newer write.
pub fn verify_newer_values_of_retry(
    database: &mut dyn ScratchDatabase,
    write: &FailedWrite,
) -> Result<Option<VerifiedRetry>> {
    let scratch = &mut Scratch::new(database);
    let result = Recording::load(scratch, write.id)
        .and_then(|original| Rebase::start(scratch, None)?.verify_retry(write, original));
    match result {
        Err(error) if is_script_failure(&error) || is_page_miss(&error) => Ok(None),
        result => result,
    }
}

impl Rebase<'_, '_> {
    /// Starts `write`, which has the stored recording `original`.
    pub(super) fn begin_supersession(
        &mut self,
        write: &FailedWrite,
        original: &Recording,
    ) -> Result<()> {
        self.supersession.begin_write(write, original);
        if write.newer_assignments.has_cells()
            || self.supersession.last_first_sequence > write.first_sequence
        {
            self.load_triggers()?;
        }
        Ok(())
    }

    /// Sets [`Supersession::triggers`].
    pub(super) fn load_triggers(&mut self) -> Result<()> {
        match self.scratch.load_triggers() {
            // Without the schema's pages, the write cannot run either.
            Err(error) if is_page_miss(&error) => {}
            triggers => self.supersession.triggers = triggers?,
        }
        Ok(())
    }

    fn verify_retry(
        &mut self,
        write: &FailedWrite,
        original: Recording,
    ) -> Result<Option<VerifiedRetry>> {
        self.supersession.triggers = self.scratch.load_triggers()?;
        self.supersession.begin_write(write, &original);
        if write.mode != WriteMode::Script {
            // The server applies it only with the changes of its recording.
            let is_replaced = |change: &RowChange| {
                let is_derived = |name: &str| {
                    let value = self.supersession.triggers.find_value(&change.table, name);
                    !change.source.is_primary() && value != Some(TriggerValue::Chosen)
                };
                let is_assigned = |cell: Cell| {
                    self.supersession.has_newer_change(write, cell)
                        || self.supersession.has_newer_trigger_value(write, cell)
                };
                iterate_assigned_cells(change).any(|cell| {
                    !is_derived(&cell.0)
                        && write.newer_assignments.has_old_value(change, cell)
                        && is_assigned((&change.table, &change.key, &cell.0))
                })
            };
            let is_safe = !original.iterate_changes().any(is_replaced);
            return Ok(is_safe.then_some(VerifiedRetry { recording: None }));
        }
        let script = Script { based_on: None, ..original.script.clone() };
        let current =
            Recording::new(self.scratch.database.record_write(script, WriteMode::Script)?);
        self.exempt_relative_cells(write, &current)?;
        if current.statements.iter().any(|statement| !statement.record.has_primary_changes)
            || self.has_superseded_cell(write, &current)
        {
            return Ok(None);
        }
        self.check_overwritten_cells(write, &current)?;
        self.check_trigger_cells(write, &current)?;
        let recording = self.record_if_search_can_overwrite(write, original.script)?;
        Ok(Some(VerifiedRetry { recording }))
    }

    /// Returns `script` with the expectations of its run, if another commit could make its search reach
    /// the value of a newer write than `write`. The server then refuses it for any other changes.
    pub(super) fn record_if_search_can_overwrite(
        &mut self,
        write: &FailedWrite,
        script: Script,
    ) -> Result<Option<Script>> {
        let is_needed = write.newer_assignments.may_be_reached_by_search(&script, &write.accesses);
        is_needed
            .then(|| self.scratch.database.record_write(script, WriteMode::Checked))
            .transpose()
    }

    /// Returns whether `recording` of `write` assigns a superseded or modified cell.
    pub(super) fn has_superseded_cell(&self, write: &FailedWrite, recording: &Recording) -> bool {
        iterate_own_cells(recording).any(|(change, (name, ..))| {
            self.supersession.find_newer_value(write, (&change.table, &change.key, name))
                != NewerValue::None
        }) || !self.list_superseded_trigger_cells(write, recording).is_empty()
    }

    /// Exempts the cells whose new values the unchecked `write` derives from their current ones, as in
    /// `SET count = count + 1`. Either the expression reads its own column, or a second run of the
    /// statement changes the cell again. `current` is the recording of `write` on the rebased state.
    pub(super) fn exempt_relative_cells(
        &mut self,
        write: &FailedWrite,
        current: &Recording,
    ) -> Result<()> {
        let (state, mut indexes) = (&mut self.supersession, BTreeSet::new());
        let mut dependences = ScriptDependences::new(&current.script);
        // A cell is not relative if another statement of the write replaces its value.
        let (mut relative_cells, mut replaced_cells) = (BTreeSet::new(), BTreeSet::new());
        for (change, (name, old, new)) in iterate_own_cells(current) {
            let (hash, dependence) =
                (hash_cell(change, name), dependences.find_dependence(change, name));
            let is_queried = dependence == Dependence::Queried
                && write.accesses.may_read_column(hash_name(&change.table), hash_name(name));
            state.queried_cells.extend(is_queried.then_some(hash));
            match dependence {
                Dependence::Certain => relative_cells.insert(hash),
                Dependence::Fallback if old == new => relative_cells.insert(hash),
                _ => replaced_cells.insert(hash),
            };
        }
        state.exempt_cells.extend(relative_cells.difference(&replaced_cells));
        for change in iterate_primary_changes(current).filter(|it| it.kind == RowChangeKind::Update)
        {
            for (name, old, new) in iterate_assigned_cells(change) {
                let hash = hash_cell(change, name);
                let recorded = state.recorded_values.get(&hash);
                if recorded.is_some_and(|recorded| is_same_increment([old, new], recorded)) {
                    state.exempt_cells.insert(hash);
                } else if state.find_newer_value(write, (&change.table, &change.key, name))
                    != NewerValue::None
                    || write.newer_assignments.is_incomplete
                    || write.newer_assignments.may_contain_column(&change.table, name)
                {
                    indexes.insert(change.statement_index as usize);
                }
            }
        }
        for &index in indexes.iter().take(MAX_REPEATED_STATEMENT_COUNT) {
            let script = build_repetition(&current.script, index);
            let repeated = match self.scratch.database.record_write(script, WriteMode::Script) {
                Err(error) if is_script_failure(&error) => continue,
                recorded => Recording::new(recorded?),
            };
            let changes = repeated.statements.last().into_iter().flat_map(|it| &it.changes);
            for row in merge_listed_changes(changes).values().filter(|row| !row.is_delete()) {
                let names = row.iterate_overwritten_cells().map(|(name, _)| name);
                let hashes = names.map(|name| compute_cell_hash(&row.table, &row.key, name));
                self.supersession.exempt_cells.extend(hashes);
            }
        }
        Ok(())
    }

    /// Exempts the cells of `edited` whose values the choice supplies.
    fn exempt_supplied_cells(&mut self, EditedRow { row, listed_key, .. }: &EditedRow) {
        let listed = self.choice.zip(listed_key.as_ref());
        let listed = listed.and_then(|(choice, key)| choice.find_assigned_row(&row.table, key));
        if let Some((_, Resolution::Values(values))) = listed {
            let hashes = values.iter().map(|it| compute_cell_hash(&row.table, &row.key, &it.0));
            self.supersession.exempt_cells.extend(hashes);
        }
    }

    /// Marks the superseded and the modified cells of `edited_rows`. The former get their current values.
    pub(super) fn mark_superseded_cells(
        &mut self,
        write: &FailedWrite,
        edited_rows: &mut [EditedRow],
    ) {
        for edited in edited_rows {
            self.exempt_supplied_cells(edited);
            let RowConflict { table, key, columns, is_deleted_by_me, .. } = &mut edited.row;
            let find_newer_value =
                |name: &str| self.supersession.find_newer_value(write, (table, key, name));
            let is_superseded = |name: &str| find_newer_value(name) == NewerValue::Chosen;
            edited.is_superseded = match (edited.exists, *is_deleted_by_me) {
                // In their original order, a newer update would have matched no row.
                (true, true) => is_superseded(""),
                (false, false) if edited.can_be_restored => {
                    is_superseded("") || columns.iter().any(|column| is_superseded(&column.name))
                }
                _ => false,
            };
            *is_deleted_by_me &= !edited.is_superseded;
            let is_update = edited.exists && !*is_deleted_by_me;
            for column in columns {
                let is_unchanged = column.mine == column.theirs
                    && (edited.is_inserted || column.base == column.theirs);
                if edited.is_superseded
                    || (is_update && !is_unchanged && is_superseded(&column.name))
                {
                    column.mine = column.theirs.clone();
                    edited.superseded_names.insert(column.name.clone());
                } else if is_update
                    && column.mine != column.theirs
                    && find_newer_value(&column.name) == NewerValue::Modified
                {
                    edited.modified_names.insert(column.name.clone());
                }
            }
        }
    }

    /// Leaves out and lists each statement on a view or a virtual table that assigns only superseded cells.
    pub(super) fn drop_superseded_indirect_changes(
        &mut self,
        write: &FailedWrite,
        recording: &Recording,
        plan: &mut Plan,
        rebased: &mut RebasedWrite,
    ) -> Result<()> {
        let statements = recording.statements.iter().enumerate();
        for (index, statement) in statements.filter(|(_, it)| !it.is_direct() && it.is_pinnable) {
            let is_superseded = |change: &RowChange| {
                change.kind == RowChangeKind::Update
                    && iterate_assigned_cells(change)
                        .map(|it| (&*change.table, &*change.key, &*it.0))
                        .all(|it| {
                            self.supersession.find_newer_value(write, it) == NewerValue::Chosen
                        })
            };
            let has_cell = |change: &&RowChange| iterate_assigned_cells(change).next().is_some();
            let edits = Vec::from_iter(statement.iterate_primary().filter(has_cell));
            if edits.is_empty() || !statement.iterate_primary().all(is_superseded) {
                continue;
            }
            plan.forms.insert(index, Form::Dropped);
            plan.superseded_statements.insert(index);
            for change in edits {
                let key = change.key.clone();
                let mut row = RowConflict::new(&change.table, key, RowCause::SideEffect);
                for (name, old, _) in iterate_assigned_cells(change) {
                    row.add_column(name, [old, &Value::Null, &Value::Null]);
                }
                let values = self.read_current_row(&row)?;
                row.is_deleted_by_them = values.is_none();
                for (column, value) in row.columns.iter_mut().zip(values.unwrap_or_default()) {
                    (column.mine, column.theirs) = (value.clone(), value);
                }
                rebased.rows.push(row);
            }
        }
        Ok(())
    }

    /// Fails if `resolved`, which is to replace `write`, can change the value of a newer write.
    pub(super) fn verify_newer_values(
        &self,
        write: &FailedWrite,
        resolved: &Recording,
    ) -> Result<()> {
        match self.choice {
            Some(_) => self
                .check_overwritten_cells(write, resolved)
                .and_then(|()| self.check_trigger_cells(write, resolved)),
            None => Ok(()),
        }
    }

    fn check_overwritten_cells(&self, write: &FailedWrite, resolved: &Recording) -> Result<()> {
        let state = &self.supersession;
        let transitions = merge_listed_changes(iterate_primary_changes(resolved));
        let all_transitions = merge_listed_changes(resolved.iterate_changes());
        for (identity, row) in transitions.iter().filter(|(_, row)| !row.is_delete()) {
            // A statement that restores a value after a trigger's change overwrites nothing.
            let whole_row = &all_transitions[identity];
            let cells = row.iterate_overwritten_cells().filter(|it| whole_row.is_changed(&it.0));
            for (name, _) in cells {
                let newer_value = state.find_newer_value(write, (&row.table, &row.key, name));
                let hash = compute_cell_hash(&row.table, &row.key, name);
                let seen_value = state.recorded_values.get(&hash).map(|[old, _]| old);
                let may_be_newer = seen_value != find_value(&row.before, name)
                    && !self.history.written.contains(&hash)
                    && !state.exempt_cells.contains(&hash)
                    && (write.newer_assignments.may_contain_column(&row.table, name)
                        || (write.newer_assignments.is_incomplete
                            && !is_value_of_refusal(write, row, name)));
                let listed = self.choice.and_then(|it| it.find_assigned_row(&row.table, &row.key));
                // The expectations of any other write already make its conflict list the cell.
                let is_unlisted = write.is_unchecked()
                    && newer_value == NewerValue::Modified
                    && listed.is_none_or(|(listed, _)| listed.find_column(name).is_none());
                if may_be_newer || is_unlisted || newer_value == NewerValue::Chosen {
                    let error = error!(
                        InvalidArgument,
                        "write {} would overwrite {}.{name}, which a later write of this device may \
                         have assigned: sync first, keep theirs, supply the value, or force or discard the write",
                        write.id,
                        row.table
                    );
                    return Err(error.with_transaction_id(write.id));
                }
            }
        }
        Ok(())
    }
}
