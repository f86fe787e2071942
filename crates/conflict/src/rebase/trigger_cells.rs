//! Keeps a newer write's value in a cell that a trigger of an older write assigns.
//!
//! A resolution cannot leave out a part of a trigger, so the resolved write stores the newer value
//! again after its last statement. It does so only for a copy: any other newer value may have been
//! computed from rows that lack the older write.

use lazypage_core::{
    Result, error,
    script::{ChangeSource, RowChange, Statement},
};
use lazypage_replica::{FailedWrite, TriggerValue};

use super::{Rebase, supersession::NewerValue};
use crate::{
    Layer, RowCause, RowConflict,
    edits::read_row,
    recording::Recording,
    transitions::{find_value, merge_listed_changes},
};

impl Rebase<'_, '_> {
    /// Returns the rows in which the triggers of `recording` replace a value that a newer write than
    /// `write` has chosen, with those columns.
    pub(super) fn list_superseded_trigger_cells(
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
            let mut has_chosen_value = false;
            for (name, newer) in transition.iterate_overwritten_cells() {
                let is_copy = state.triggers.is_copy(table, name);
                if (is_copy
                    || state.triggers.find_value(table, name) == Some(TriggerValue::Timestamp))
                    && find_value(&by_trigger.after, name) == find_value(&transition.after, name)
                    && state.find_newer_value(write, (table, key, name)) == NewerValue::Chosen
                {
                    // A timestamp stays with the values that it dates. Alone, it dates this write.
                    has_chosen_value |= is_copy;
                    row.add_column(name, [newer; 3]);
                }
            }
            rows.extend(has_chosen_value.then_some(row));
        }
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

    /// Fails if a trigger of `resolved`, which is to replace `write`, replaces such a value.
    pub(super) fn check_trigger_cells(
        &self,
        write: &FailedWrite,
        resolved: &Recording,
    ) -> Result<()> {
        let rows = self.list_superseded_trigger_cells(write, resolved);
        let Some(RowConflict { table, columns, .. }) = rows.first() else { return Ok(()) };
        let error = error!(
            InvalidArgument,
            "a trigger of write {} would overwrite {table}.{}, which a later write of this device has \
             assigned: keep theirs, or force or discard the write",
            write.id,
            columns[0].name
        );
        Err(error.with_transaction_id(write.id))
    }
}
