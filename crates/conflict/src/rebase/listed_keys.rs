//! Follows a listed row through the writes that change its key, so that one choice covers all its edits.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::script::Value;

use super::RebasedWrite;
use crate::{RowCause, choice::Choice, edits::EditedRow, encode_row_key};

type Key = Vec<(String, Value)>;

/// All members are keyed by [`encode_row_key`].
#[derive(Default)]
pub(super) struct ListedKeys {
    /// The rows that are listed as [`RowCause::Assigned`] so far.
    assigned_rows: BTreeSet<Vec<u8>>,
    /// The table and [`EditedRow::listed_key`] of each key that a listed row has taken or left.
    keys: BTreeMap<Vec<u8>, (String, Option<Key>)>,
    /// The keys that a deleted row has taken only on the device. Another device's row may have them.
    untaken_keys: BTreeSet<Vec<u8>>,
}

impl ListedKeys {
    pub fn assign_keys(&self, edited_rows: &mut [EditedRow]) {
        for EditedRow { row, listed_key, exists, .. } in edited_rows {
            let identity = encode_row_key(&row.table, &row.key);
            if let Some((_, key)) = self.keys.get(&identity)
                && listed_key.is_some()
                && !(*exists && self.untaken_keys.contains(&identity))
            {
                listed_key.clone_from(key);
            }
        }
    }

    /// Returns `choice` with the current keys, if any has changed.
    pub fn translate_choice<'a>(&self, choice: &Choice<'a>) -> Option<Choice<'a>> {
        let keys = self.keys.iter().filter(|(key, _)| !self.untaken_keys.contains(*key));
        let moves = keys.map(|(key, (table, listed_key))| {
            (key.clone(), listed_key.as_ref().map(|it| encode_row_key(table, it)))
        });
        (!self.keys.is_empty()).then(|| choice.move_assigned_rows(moves))
    }

    /// Adds a write that has run.
    pub fn add_write(&mut self, rebased: &RebasedWrite) {
        let rows = rebased.rows.iter().filter(|it| it.cause == RowCause::Assigned);
        self.assigned_rows.extend(rows.map(|row| encode_row_key(&row.table, &row.key)));
        let (mut taken_keys, mut untaken_keys) = (Vec::new(), Vec::new());
        for EditedRow { row, listed_key, new_key, exists, can_be_restored, .. } in
            &rebased.edited_rows
        {
            let (Some(key), Some(new_key)) = (listed_key, new_key) else { continue };
            let [key, old_key, new_key] =
                [key, &row.key, new_key].map(|it| encode_row_key(&row.table, it));
            // A row that takes a listed key must not be listed by that key too.
            if [&key, &new_key]
                .iter()
                .any(|it| self.assigned_rows.contains(*it) || self.keys.contains_key(*it))
            {
                self.untaken_keys.remove(&old_key);
                self.keys.insert(old_key, (row.table.clone(), None));
                untaken_keys.extend((!exists && !can_be_restored).then(|| new_key.clone()));
                taken_keys.push((new_key, (row.table.clone(), listed_key.clone())));
            }
        }
        self.untaken_keys.extend(untaken_keys);
        self.keys.extend(taken_keys);
    }
}
