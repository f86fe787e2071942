//! Finds the later edits of the values that discarded writes have assigned.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::script::{RowChange, RowChangeKind};
use lazypage_replica::iterate_assigned_cells;

use super::Rebase;
use crate::{
    encode_row_key,
    recording::Recording,
    rewrite::{Form, Plan},
    transitions::merge_listed_changes,
};

fn iterate_edited_names(change: &RowChange) -> impl Iterator<Item = &String> {
    iterate_assigned_cells(change).map(|cell| &cell.0)
}

/// By row: the columns that discarded writes assigned, or `None` for an insert or delete.
pub(crate) type DiscardedCells = BTreeMap<Vec<u8>, Option<BTreeSet<String>>>;

pub(crate) fn add_discarded_cells(discarded_cells: &mut DiscardedCells, recording: &Recording) {
    for change in recording.iterate_changes().filter(|change| change.source.is_primary()) {
        let key = encode_row_key(&change.table, &change.key);
        let names = discarded_cells.entry(key).or_insert_with(|| Some(BTreeSet::new()));
        names.take_if(|_| change.kind != RowChangeKind::Update);
        names.iter_mut().for_each(|it| it.extend(iterate_edited_names(change).cloned()));
    }
}

impl Rebase<'_, '_> {
    pub(super) fn add_discarded_write(&mut self, recording: &Recording) {
        self.history.add_recorded(&merge_listed_changes(recording.iterate_changes()));
        add_discarded_cells(&mut self.discarded_cells, recording);
    }

    /// Leaves out each statement on a view or a virtual table that edits only discarded values.
    /// Returns `false` if one edits both such values and others, which no rewriting can separate.
    pub(super) fn drop_discarded_indirect_changes(
        &self,
        recording: &Recording,
        plan: &mut Plan,
    ) -> bool {
        let has_discarded_value = |change: &RowChange| {
            let names = self.discarded_cells.get(&encode_row_key(&change.table, &change.key));
            names.is_some_and(|it| {
                it.as_ref()
                    .is_none_or(|it| iterate_edited_names(change).any(|name| it.contains(name)))
            })
        };
        let is_discarded = |change: &RowChange| {
            self.discarded_cells.get(&encode_row_key(&change.table, &change.key)).is_some_and(
                |names| {
                    let names = names.as_ref().filter(|_| change.kind == RowChangeKind::Update);
                    names.is_none_or(|names| {
                        iterate_edited_names(change).all(|it| names.contains(it))
                    })
                },
            )
        };
        for (index, statement) in recording
            .statements
            .iter()
            .enumerate()
            .filter(|it| !it.1.is_direct() && it.1.is_pinnable)
        {
            let is_edit = |change: &&RowChange| {
                change.kind != RowChangeKind::Update
                    || iterate_edited_names(change).next().is_some()
            };
            let mut edits = statement.iterate_primary().filter(is_edit).peekable();
            if edits.peek().is_some() && edits.all(is_discarded) {
                plan.forms.insert(index, Form::Dropped);
            } else if statement.iterate_primary().filter(is_edit).any(has_discarded_value) {
                return false;
            }
        }
        true
    }
}

/// Returns whether `recording` has a later edit of one of `discarded_cells`.
pub(super) fn is_discarded_value_changed(
    discarded_cells: &DiscardedCells,
    recording: &Recording,
) -> bool {
    recording.iterate_changes().filter(|change| change.source.is_primary()).any(|change| {
        discarded_cells.get(&encode_row_key(&change.table, &change.key)).is_some_and(|names| {
            names.as_ref().is_none_or(|it| change.columns.iter().any(|cell| it.contains(&cell.0)))
        })
    })
}
