//! Finds the keys whose rows the earlier statements of one run have given other keys.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    RowCause, choice::Choice, edits::find_new_key, encode_row_key, statement_run::StatementRun,
    transitions::Transition,
};

/// Its keys are those of [`encode_row_key`].
#[derive(Default)]
pub(super) struct VacatedKeys {
    /// By its current key: the key that a row had before the run, if that is another.
    original_keys: BTreeMap<Vec<u8>, Vec<u8>>,
    keys: BTreeSet<Vec<u8>>,
}

impl VacatedKeys {
    pub fn add_statement(&mut self, run: &StatementRun) {
        for change in run.iterate_new_changes() {
            let Some(new_key) = find_new_key(change) else { continue };
            let [old_key, new_key] =
                [&change.key, &new_key].map(|it| encode_row_key(&change.table, it));
            let was_moved = self.original_keys.contains_key(&old_key);
            let original_key = self.original_keys.remove(&old_key).unwrap_or(old_key);
            if original_key == new_key {
                self.keys.remove(&original_key);
            } else if self.keys.insert(original_key.clone()) || was_moved {
                self.original_keys.insert(new_key, original_key);
            }
        }
    }

    /// Like [`Choice::is_violated_by`], but an assigned row protects no other row that has its former key.
    pub fn is_violation(&self, choice: &Choice, transition: &Transition) -> bool {
        let Transition { table, key, .. } = transition;
        choice.is_violated_by(transition)
            && !(self.keys.contains(&encode_row_key(table, key))
                && choice
                    .iterate_rows(table, key)
                    .all(|(row, _)| row.cause != RowCause::SideEffect))
    }
}
