//! Merges the changes of a statement by row, from their complete list or else from their samples.

use std::collections::BTreeMap;

use lazypage_core::script::{ChangeSource, RowChange, RowChangeKind, TableExpectation, Value};

use super::{database::extract_key, encode_row_key};

/// The values of a row, by column name. That of an update may have only its assigned columns.
type Image = Vec<(String, Value)>;

/// One row before its first change and after its last. `None` means that it does not exist.
pub(super) struct Transition {
    pub table: String,
    pub key: Vec<(String, Value)>,
    pub before: Option<Image>,
    pub after: Option<Image>,
    /// See [`ChangeSource::Index`].
    pub is_index: bool,
}

/// By [`encode_row_key`].
pub(super) type Transitions = BTreeMap<Vec<u8>, Transition>;

pub(super) fn find_value<'a>(image: &'a Option<Image>, name: &str) -> Option<&'a Value> {
    image.as_ref()?.iter().find(|(other, _)| other == name).map(|(_, value)| value)
}

impl Transition {
    pub fn is_changed(&self, name: &str) -> bool {
        find_value(&self.before, name) != find_value(&self.after, name)
    }

    pub fn is_delete(&self) -> bool {
        self.before.is_some() && self.after.is_none()
    }

    /// Iterates over the old values that it changes or deletes.
    pub fn iterate_overwritten_cells(&self) -> impl Iterator<Item = &(String, Value)> {
        self.before.iter().flatten().filter(|(name, _)| self.is_changed(name))
    }

    /// Adds the columns that an update has not assigned, from the `sampled` transition of its row.
    pub fn add_unassigned_columns(&mut self, sampled: &Self) {
        let (Some(before), Some(after)) = (&mut self.before, &mut self.after) else { return };
        for cell in sampled.before.iter().flatten() {
            if before.iter().all(|(name, _)| *name != cell.0) {
                before.push(cell.clone());
                after.push(cell.clone());
            }
        }
    }
}

pub(super) fn merge_listed_changes<'a>(
    changes: impl Iterator<Item = &'a RowChange>,
) -> Transitions {
    let mut transitions = Transitions::new();
    for RowChange { table, key, kind, columns, source, .. } in changes {
        let transition =
            transitions.entry(encode_row_key(table, key)).or_insert_with(|| Transition {
                table: table.clone(),
                key: key.clone(),
                before: (*kind != RowChangeKind::Insert).then(Vec::new),
                after: None,
                is_index: *source == ChangeSource::Index,
            });
        let mut after = transition.after.take().unwrap_or_default();
        for (name, old, new) in columns {
            if let Some(before) =
                transition.before.as_mut().filter(|it| it.iter().all(|it| it.0 != *name))
            {
                before.push((name.clone(), old.to_abbreviated()));
            }
            after.retain(|(other, _)| other != name);
            after.push((name.clone(), new.to_abbreviated()));
        }
        transition.after = (*kind != RowChangeKind::Delete).then_some(after);
    }
    transitions
}

/// Adds the sample rows of `table` to `transitions`. Returns whether they cover all its changes.
pub(super) fn merge_sampled_changes(
    transitions: &mut Transitions,
    TableExpectation { table, sample, .. }: &TableExpectation,
    key_columns: &[String],
) -> bool {
    let Some(sample) = sample else { return false };
    let mut updated_key = None;
    for row in &sample.rows {
        let [Value::Text(label), rowid, values @ ..] = &row[..] else { continue };
        let key = extract_key(key_columns, &sample.columns[1..], &row[1..]);
        // The arguments of a full-text table without content are no row.
        let key = key
            .or_else(|| (*rowid != Value::Null).then(|| vec![("rowid".to_owned(), rowid.clone())]));
        let Some(key) = updated_key.take().or(key) else { continue };
        let image = Some(sample.columns[2..].iter().cloned().zip(values.to_vec()).collect());
        let is_old = label == "before update" || label.starts_with("deleted");
        updated_key = (label == "before update").then(|| key.clone());
        let transition = transitions.entry(encode_row_key(table, &key)).or_insert_with(|| {
            let before = image.clone().filter(|_| is_old);
            Transition { table: table.clone(), key, before, after: None, is_index: false }
        });
        // A sample can end between the two images of an update.
        transition.after = image.filter(|_| !label.starts_with("deleted"));
    }
    !sample.is_truncated
}
