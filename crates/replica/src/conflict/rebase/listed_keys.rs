//! Follows a listed row through the writes that change its key, so that one choice covers all its edits.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::script::Value;

use super::RebasedWrite;
use crate::conflict::{RowCause, choice::Choice, edits::EditedRow, encode_row_key};

type Key = Vec<(String, Value)>;

/// Both members are keyed by [`encode_row_key`].
#[derive(Default)]
pub(super) struct ListedKeys {
    /// The rows that are listed as [`RowCause::Assigned`] so far.
    assigned_rows: BTreeSet<Vec<u8>>,
    /// The table and [`EditedRow::listed_key`] of each key that a listed row has taken or left.
    keys: BTreeMap<Vec<u8>, (String, Option<Key>)>,
}

impl ListedKeys {
    pub fn assign_keys(&self, edited_rows: &mut [EditedRow]) {
        for EditedRow { row, listed_key, .. } in edited_rows {
            if let Some((_, key)) = self.keys.get(&encode_row_key(&row.table, &row.key)) {
                listed_key.clone_from(key);
            }
        }
    }

    /// Returns `choice` with the current keys, if any has changed.
    pub fn translate_choice<'a>(&self, choice: &Choice<'a>) -> Option<Choice<'a>> {
        let moves = self.keys.iter().map(|(key, (table, listed_key))| {
            (key.clone(), listed_key.as_ref().map(|it| encode_row_key(table, it)))
        });
        (!self.keys.is_empty()).then(|| choice.move_assigned_rows(moves))
    }

    /// Adds a write that has run.
    pub fn add_write(&mut self, rebased: &RebasedWrite) {
        let rows = rebased
            .rows
            .iter()
            .filter(|it| it.cause == RowCause::Assigned && !it.is_deleted_by_them);
        self.assigned_rows.extend(rows.map(|row| encode_row_key(&row.table, &row.key)));
        let mut taken_keys = Vec::new();
        for EditedRow { row, listed_key, new_key, .. } in &rebased.edited_rows {
            if let (Some(key), Some(new_key)) = (listed_key, new_key)
                && self.assigned_rows.contains(&encode_row_key(&row.table, key))
            {
                self.keys.insert(encode_row_key(&row.table, &row.key), (row.table.clone(), None));
                taken_keys.push((
                    encode_row_key(&row.table, new_key),
                    (row.table.clone(), listed_key.clone()),
                ));
            }
        }
        self.keys.extend(taken_keys);
    }
}
