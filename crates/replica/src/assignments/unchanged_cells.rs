//! Finds the cells in which a trigger may have stored the value that they already had.
//!
//! A trigger's recorded UPDATE has all columns of its row. Only
//! [`TriggerAssignments::is_always_assigned`](super::TriggerAssignments::is_always_assigned) shows that it
//! has assigned an unchanged one.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::script::{
    ChangeSource, RowChange, RowChangeKind, Script, ScriptAccesses, TablePart, hash_name,
};

/// Returns the hash that stands for a trigger's UPDATE that has not changed the cell with this
/// [`compute_cell_hash`](super::compute_cell_hash).
pub fn compute_unchanged_cell_hash(cell_hash: u64) -> u64 {
    cell_hash ^ 2
}

/// Returns whether a statement or trigger of a write with `accesses` assigns `column` of `table` by name.
pub(super) fn is_named_column(accesses: &ScriptAccesses, table: &str, column: &str) -> bool {
    let access = (hash_name(table), TablePart::Column(hash_name(column)));
    matches!(accesses, ScriptAccesses::Listed { written, .. } if written.contains(&access))
}

/// Returns the ordinals of the updates in `script` whose rows a trigger of another table has updated for an INSERT.
///
/// A table's own trigger can update a second row. So it omits a table in which one statement changes several rows.
pub(super) fn list_triggered_updates(script: &Script) -> BTreeSet<u32> {
    let mut excluded_indexes = BTreeSet::new();
    let mut first_changes = BTreeMap::<_, Option<&RowChange>>::new();
    for change in script.write_set.iterate_changes() {
        if change.source.is_primary() && change.kind != RowChangeKind::Insert {
            excluded_indexes.insert(change.statement_index);
        }
        let first = first_changes.entry((change.statement_index, &change.table));
        first.or_insert(Some(change)).take_if(|first| {
            change.source != ChangeSource::Trigger
                || change.kind != RowChangeKind::Update
                || change.key != first.key
        });
    }
    let changes = first_changes.into_values().flatten();
    let changes = changes.filter(|change| !excluded_indexes.contains(&change.statement_index));
    changes.map(|change| change.ordinal).collect()
}
