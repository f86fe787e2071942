//! Compares the changes that a statement makes itself, now and on the device.

use std::collections::BTreeSet;

use lazypage_core::script::{RowChange, RowChangeKind, Value};

use super::{RowCause, RowConflict, encode_value};

/// Returns whether `left` and `right` give the same rows the same values.
pub(super) fn are_changes_equal(left: &[RowChange], right: &[RowChange]) -> bool {
    let [left, right] = [left, right].map(|changes| {
        let describe = |change: &RowChange| {
            let columns = change.columns.iter().filter(|_| change.kind != RowChangeKind::Delete);
            let values: Vec<_> = columns.map(|(name, _, new)| (name, new)).collect();
            encode_value(&(&change.table, &change.key, change.kind, values))
        };
        changes.iter().map(describe).collect::<BTreeSet<_>>()
    });
    left == right
}

/// Describes what a statement would now do, and did not on the device: the existing rows that it
/// would change, and the other values that it would compute.
pub(super) fn describe_deviations(old: &[RowChange], new: &[RowChange]) -> Vec<RowConflict> {
    let describe = |change: &RowChange| {
        let mut row = RowConflict::new(&change.table, change.key.clone(), RowCause::Read);
        let recorded = old.iter().find(|it| row.has_key(&it.table, &it.key));
        row.is_inserted_by_them = recorded.is_none();
        for (name, current, computed) in &change.columns {
            match recorded.map(|it| it.columns.iter().find(|column| column.0 == *name)) {
                None => row.add_column(name, [&Value::Null, &Value::Null, current]),
                Some(Some((_, _, mine))) if mine != computed => {
                    row.add_column(name, [mine, mine, computed])
                }
                Some(_) => {}
            }
        }
        let is_phantom = recorded.is_none() && change.kind != RowChangeKind::Insert;
        (is_phantom || (recorded.is_some() && !row.columns.is_empty())).then_some(row)
    };
    new.iter().filter_map(describe).collect()
}

/// Returns whether a statement that inserted a row now deletes another, as REPLACE does.
pub(super) fn is_replacing(old: &[RowChange], new: &[RowChange]) -> bool {
    let is_new_delete = |it: &RowChange| {
        it.kind == RowChangeKind::Delete
            && !old.iter().any(|old| (&old.table, &old.key) == (&it.table, &it.key))
    };
    old.iter().any(|it| it.kind == RowChangeKind::Insert) && new.iter().any(is_new_delete)
}
