//! Finds the later edits of the values that discarded writes have assigned.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::script::{ChangeSource, RowChange, RowChangeKind};

use super::Rebase;
use crate::conflict::{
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

    /// Leaves out each statement on a view or a virtual table that edits only discarded values, in
    /// the tables that have any.
    pub(super) fn drop_discarded_indirect_changes(&self, recording: &Recording, plan: &mut Plan) {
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
            let tables: BTreeSet<_> = statement
                .iterate_primary()
                .filter(|it| is_discarded(it))
                .map(|it| &it.table)
                .collect();
            let mut changes = statement.iterate_primary().filter(|it| tables.contains(&it.table));
            if !tables.is_empty() && changes.all(is_discarded) {
                plan.forms.insert(index, Form::Dropped);
            }
        }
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
