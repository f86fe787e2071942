//! Keeps a newer write's value in a cell that a trigger of an older write assigns.
//!
//! A resolution cannot leave out a part of a trigger, so the resolved write stores the newer value
//! again after its last statement. It does so only if the older write cannot have affected that value. Otherwise
//! the trigger's value stays if it is derived from the current rows, and the resolution fails if it is not.

use lazypage_core::{
    Result, error,
    script::{ChangeSource, RowChange, ScriptAccesses, Statement, TablePart, hash_name},
};
use lazypage_replica::{FailedWrite, TriggerValue};

use super::{
    Rebase,
    supersession::{Cell, NewerValue, check_newer_value_is_applied},
};
use crate::{
    ColumnConflict, Layer, RowCause, RowConflict, compute_cell_hash,
    edits::read_row,
    recording::Recording,
    transitions::{find_value, merge_listed_changes},
};

impl Rebase<'_, '_> {
    /// Returns whether a newer write than `write` may have fired a trigger that assigns `cell` on a version
    /// of a row which lacked `change`.
    fn is_shared_firing_row(&self, write: &FailedWrite, change: &RowChange, cell: Cell) -> bool {
        let state = &self.supersession;
        let mut names = state.triggers.list_firing_columns(cell.0, cell.2, &change.table).iter();
        names.any(|name| state.has_newer_change(write, (&change.table, &change.key, name)))
    }

    /// Returns whether the trigger of a newer write would have stored the same value in `cell` if `write`,
    /// whose run is `recording`, had preceded it. The columns `restored` of that row do not count as changed.
    fn is_newer_trigger_independent(
        &self,
        (write, recording): (&FailedWrite, &Recording),
        cell @ (table, _, name): Cell,
        restored: &[ColumnConflict],
    ) -> bool {
        let state = &self.supersession;
        let mut accesses = state.accesses.as_ref().unwrap_or(&write.accesses).clone();
        if let ScriptAccesses::Listed { written, .. } = &mut accesses {
            for column in restored {
                let access = (hash_name(table), TablePart::Column(hash_name(&column.name)));
                written.retain(|it| *it != access);
            }
        }
        state.triggers.has_unchanged_inputs(table, name, &accesses)
            && !recording.iterate_changes().any(|it| self.is_shared_firing_row(write, it, cell))
    }

    /// Returns whether `write` cannot have affected the newer value of `cell`.
    fn is_newer_value_final(&self, write: &FailedWrite, recording: &Recording, cell: Cell) -> bool {
        self.supersession.triggers.is_copy(cell.0, cell.2)
            || !self.supersession.has_newer_trigger_value(write, cell)
            || self.is_newer_trigger_independent((write, recording), cell, &[])
    }

    /// Returns whether a trigger that assigns `cell` has fired on a cell in which `recording` of `write`
    /// changes a newer value. The conflict has listed that change, or it builds on the newer value.
    /// That also holds if the newer trigger has copied a value that `write` replaces in their common firing row.
    fn follows_resolved_cell(
        &self,
        write: &FailedWrite,
        recording: &Recording,
        cell: Cell,
        column: &ColumnConflict,
    ) -> bool {
        let ((table, _, name), state) = (cell, &self.supersession);
        recording.iterate_changes().filter(|change| change.source.is_primary()).any(|change| {
            !state.triggers.list_firing_columns(table, name, &change.table).is_empty()
                && change.columns.iter().any(|(name, old, new)| {
                    let is_copied = old.to_abbreviated() == column.theirs
                        && new.to_abbreviated() == column.mine
                        && self.is_shared_firing_row(write, change, cell);
                    is_copied
                        || (old != new
                            && state.has_newer_change(write, (&change.table, &change.key, name)))
                })
        })
    }

    /// Returns the rows in which the triggers of `recording` replace a value that a newer write than
    /// `write` has chosen or its trigger has stored, with those columns. Each column has the triggers' value as `mine`.
    fn list_replaced_trigger_cells(
        &self,
        write: &FailedWrite,
        recording: &Recording,
    ) -> Vec<RowConflict> {
        let is_trigger = |change: &&RowChange| change.source == ChangeSource::Trigger;
        let by_triggers = merge_listed_changes(recording.iterate_changes().filter(is_trigger));
        if by_triggers.is_empty() {
            return Vec::new();
        }
        let (mut rows, state) = (Vec::new(), &self.supersession);
        for (identity, transition) in merge_listed_changes(recording.iterate_changes()) {
            let Some(by_trigger) = by_triggers.get(&identity).filter(|_| !transition.is_delete())
            else {
                continue;
            };
            let (table, key) = (&transition.table, &transition.key);
            let mut row = RowConflict::new(table, key.clone(), RowCause::SideEffect);
            for (name, newer) in transition.iterate_overwritten_cells() {
                let cell = (&**table, &**key, &**name);
                let is_chosen = match state.find_newer_value(write, cell) {
                    NewerValue::None => false,
                    NewerValue::Chosen if !self.is_derived_column(table, name) => true,
                    _ => state.has_newer_trigger_value(write, cell),
                };
                if let Some(stored) = find_value(&by_trigger.after, name)
                    && Some(stored) == find_value(&transition.after, name)
                    && is_chosen
                    && state.triggers.find_value(table, name).is_some()
                {
                    row.add_column(name, [newer, stored, newer]);
                }
            }
            rows.extend((!row.columns.is_empty()).then_some(row));
        }
        rows
    }

    fn is_derived_column(&self, table: &str, name: &str) -> bool {
        self.supersession.triggers.find_value(table, name) == Some(TriggerValue::Derived)
    }

    fn is_timestamp_column(&self, table: &str, name: &str) -> bool {
        self.supersession.triggers.find_value(table, name) == Some(TriggerValue::Timestamp)
    }

    /// Returns those of [`Self::list_replaced_trigger_cells`] that get their newer values again.
    pub(super) fn list_superseded_trigger_cells(
        &self,
        write: &FailedWrite,
        recording: &Recording,
    ) -> Vec<RowConflict> {
        let mut rows = self.list_replaced_trigger_cells(write, recording);
        rows.retain_mut(|RowConflict { table, key, columns, .. }| {
            let (mut remaining, triggers) = (std::mem::take(columns), &self.supersession.triggers);
            // A column that is computed from restored ones is restored with them.
            let is_restored = |name: &str, restored: &[ColumnConflict]| {
                let (cell, may_read) =
                    ((&**table, &**key, name), |it| triggers.may_read_column(table, name, it));
                match triggers.find_value(table, name) {
                    Some(TriggerValue::Timestamp) => true,
                    Some(TriggerValue::Derived) => {
                        !may_read(name)
                            && !may_read(table)
                            && self.is_newer_trigger_independent((write, recording), cell, restored)
                    }
                    _ => self.is_newer_value_final(write, recording, cell),
                }
            };
            while let Some(index) = remaining.iter().position(|it| is_restored(&it.name, columns)) {
                columns.push(remaining.remove(index));
            }
            // A timestamp stays with the values that it dates. Alone, it dates this write.
            columns.iter().any(|column| !self.is_timestamp_column(table, &column.name))
        });
        rows
    }

    /// Returns the UPDATEs that give the cells of `rows` their values on the rebased state. A recording
    /// has only abbreviations of those.
    pub(super) fn build_restoring_updates(
        &mut self,
        rows: &[RowConflict],
    ) -> Result<Vec<Statement>> {
        let mut updates = Vec::new();
        for row in rows {
            if let Some(values) = read_row(self.scratch, row, Layer::Rebased)? {
                let names = row.columns.iter().map(|column| column.name.as_str());
                updates.push(self.scratch.build_update(row, names.zip(values))?);
            }
        }
        Ok(updates)
    }

    /// Fails if a trigger of `resolved` has computed a cell from an older value of `restored_rows`, and
    /// their UPDATEs, which are its last statements, have not computed it again. Also fails if they would
    /// store a value that is not committed.
    pub(super) fn check_restored_inputs(
        &self,
        write: &FailedWrite,
        resolved: &Recording,
        restored_rows: &[RowConflict],
    ) -> Result<()> {
        for RowConflict { table, key, columns, .. } in restored_rows {
            columns
                .iter()
                .try_for_each(|it| check_newer_value_is_applied(write, (table, key, &it.name)))?;
        }
        let triggers = &self.supersession.triggers;
        let restored_columns = || restored_rows.iter().flat_map(|row| &row.columns);
        let updates = resolved.statements.iter().rev().take(restored_rows.len());
        let recomputed = merge_listed_changes(updates.flat_map(|statement| &statement.changes));
        for (identity, row) in merge_listed_changes(resolved.iterate_changes()) {
            for (name, _) in row.iterate_overwritten_cells().filter(|_| !row.is_delete()) {
                let may_read = |input: &str| triggers.may_read_column(&row.table, name, input);
                // A counter adds the older value, as it would have in the original order.
                if let Some(input) = restored_columns().find(|column| may_read(&column.name))
                    && !may_read(name)
                    && !self.is_timestamp_column(&row.table, name)
                    && !recomputed.get(&identity).is_some_and(|it| it.is_changed(name))
                {
                    let error = error!(
                        InvalidArgument,
                        "a trigger of write {} would compute {}.{name} from an older {} than a later write of \
                         this device has assigned: force or discard the write",
                        write.id,
                        row.table,
                        input.name
                    );
                    return Err(error.with_transaction_id(write.id));
                }
            }
        }
        Ok(())
    }

    /// Fails if a trigger of `resolved`, which is to replace `write`, replaces a newer value, unless it
    /// derives its own from the current rows. It then stores another value than on the device, or an
    /// extremum, or follows a resolved cell.
    pub(super) fn check_trigger_cells(
        &self,
        write: &FailedWrite,
        resolved: &Recording,
    ) -> Result<()> {
        let state = &self.supersession;
        let is_outdated = |(row, column): &(&RowConflict, &ColumnConflict)| {
            let (table, key, name) = (&*row.table, &*row.key, &*column.name);
            let recorded = state.trigger_values.get(&compute_cell_hash(table, key, name));
            let is_derived = recorded.is_some_and(|value| *value != column.mine)
                || state.triggers.selects_extremum(table, name)
                || self.follows_resolved_cell(write, resolved, (table, key, name), column);
            !self.is_timestamp_column(table, name)
                && !self.is_derived_column(table, name)
                && !is_derived
        };
        let rows = self.list_replaced_trigger_cells(write, resolved);
        let mut cells = rows.iter().flat_map(|row| row.columns.iter().map(move |it| (row, it)));
        // A restoring UPDATE can fire the trigger again.
        let unrestored = self.list_superseded_trigger_cells(write, resolved);
        let unrestored = unrestored.first().map(|row| (row, &row.columns[0]));
        let Some((RowConflict { table, .. }, column)) = cells.find(is_outdated).or(unrestored)
        else {
            return Ok(());
        };
        let error = error!(
            InvalidArgument,
            "a trigger of write {} would overwrite {table}.{}, which a later write of this device has \
             assigned: force or discard the write",
            write.id,
            column.name
        );
        Err(error.with_transaction_id(write.id))
    }
}
