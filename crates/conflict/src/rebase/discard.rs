//! Finds the later edits of the values that discarded writes have assigned.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::script::{ChangeSource, RowChange, RowChangeKind};

use super::Rebase;
use crate::{
    encode_row_key,
    recording::Recording,
    rewrite::{Form, Plan},
    transitions::merge_listed_changes,
};

/// A view or a virtual table also assigns the columns that its statement leaves alone.
fn iterate_edited_names(change: &RowChange) -> impl Iterator<Item = &String> {
    let is_direct = change.source == ChangeSource::Statement;
    change.columns.iter().filter(move |(_, old, new)| is_direct || old != new).map(|cell| &cell.0)
}

impl Rebase<'_, '_> {
    pub(super) fn add_discarded_write(&mut self, recording: &Recording) {
        self.history.add_recorded(&merge_listed_changes(recording.iterate_changes()));
        for change in recording.iterate_changes().filter(|change| change.source.is_primary()) {
            let key = encode_row_key(&change.table, &change.key);
            let names = self.discarded_cells.entry(key).or_insert_with(|| Some(BTreeSet::new()));
            names.take_if(|_| change.kind != RowChangeKind::Update);
            names.iter_mut().for_each(|it| it.extend(iterate_edited_names(change).cloned()));
        }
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
    discarded_cells: &BTreeMap<Vec<u8>, Option<BTreeSet<String>>>,
    recording: &Recording,
) -> bool {
    recording.iterate_changes().filter(|change| change.source.is_primary()).any(|change| {
        discarded_cells.get(&encode_row_key(&change.table, &change.key)).is_some_and(|names| {
            names.as_ref().is_none_or(|it| change.columns.iter().any(|cell| it.contains(&cell.0)))
        })
    })
}
