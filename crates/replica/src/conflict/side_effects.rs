//! Describes by row and column how the changes of a statement differ between two recordings.
//!
//! It compares their sample rows, which also cover triggers, cascades, REPLACE and virtual tables.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::{
    Result,
    script::{RowChange, TableExpectation, Value},
};

use super::{
    RowCause, RowConflict,
    database::{Scratch, extract_key},
    encode_value,
};

/// The values of a row, by column name.
type Image = Vec<(String, Value)>;

/// One row before its first change and after its last. `None` means that it does not exist.
struct Transition {
    key: Vec<(String, Value)>,
    before: Option<Image>,
    after: Option<Image>,
}

fn find_value<'a>(image: &'a Option<Image>, name: &str) -> Option<&'a Value> {
    image.as_ref()?.iter().find(|(other, _)| other == name).map(|(_, value)| value)
}

impl Transition {
    fn is_changed(&self, name: &str) -> bool {
        find_value(&self.before, name) != find_value(&self.after, name)
    }
}

/// The differences of one statement.
#[derive(Default)]
pub(super) struct Differences {
    /// The existing rows that it now changes, or changes from other values.
    pub overwritten: Vec<RowConflict>,
    /// Those that harm no value of another device. They explain a statement that has no others.
    pub harmless: Vec<RowConflict>,
    /// A table in which it changes more rows than can be listed.
    pub unlisted_table: Option<String>,
}

/// Merges the sample rows of `tables` by row. Also returns whether they cover every change.
fn collect_transitions(
    tables: &[&TableExpectation],
    key_columns: &[String],
) -> (BTreeMap<Vec<u8>, Transition>, bool) {
    let (mut transitions, mut is_complete) = (BTreeMap::new(), true);
    for sample in tables.iter().map(|table| table.sample.as_deref()) {
        is_complete &= sample.is_some_and(|sample| !sample.is_truncated);
        // The samples of DDL have other columns.
        let Some(sample) = sample.filter(|it| it.columns.first().is_some_and(|it| it == "(image)"))
        else {
            continue;
        };
        let mut updated_key = None;
        for row in &sample.rows {
            let [Value::Text(label), rowid, values @ ..] = &row[..] else { continue };
            let key = extract_key(key_columns, &sample.columns[1..], &row[1..]);
            let key = key.unwrap_or_else(|| vec![("rowid".to_owned(), rowid.clone())]);
            let key = updated_key.take().unwrap_or(key);
            let image = Some(sample.columns[2..].iter().cloned().zip(values.to_vec()).collect());
            let is_old = label == "before update" || label.starts_with("deleted");
            updated_key = (label == "before update").then(|| key.clone());
            let transition = transitions.entry(encode_value(&key)).or_insert_with(|| Transition {
                key,
                before: image.clone().filter(|_| is_old),
                after: None,
            });
            // A sample can end between the two images of an update.
            transition.after = image.filter(|_| !label.starts_with("deleted"));
        }
    }
    (transitions, is_complete)
}

impl Differences {
    /// Compares the changes of one row. With `is_assigned`, the statement itself changed it.
    fn add_row(
        &mut self,
        table: &str,
        old: Option<&Transition>,
        new: &Transition,
        is_assigned: bool,
    ) {
        let mut row = RowConflict::new(table, new.key.clone(), RowCause::SideEffect);
        let mut read_row = RowConflict::new(table, new.key.clone(), RowCause::Read);
        row.is_deleted_by_me = new.before.is_some() && new.after.is_none();
        row.is_inserted_by_them = new.before.is_some() && old.is_none_or(|it| it.before.is_none());
        for (name, _) in new.before.as_ref().or(new.after.as_ref()).into_iter().flatten() {
            let [base, old_mine] = [old.map(|it| &it.before), old.map(|it| &it.after)]
                .map(|image| image.and_then(|image| find_value(image, name)));
            let [theirs, mine] = [&new.before, &new.after].map(|image| find_value(image, name));
            let is_changed = new.is_changed(name)
                || old.is_some_and(|it| it.before.is_some() && it.is_changed(name));
            let [base_value, mine_value, theirs_value] =
                [base, mine, theirs].map(|value| value.unwrap_or(&Value::Null));
            if is_changed && (base, old_mine) != (theirs, mine) {
                row.add_column(name, [base_value, mine_value, theirs_value]);
            } else if base.is_some() && base != theirs {
                read_row.add_column(name, [base_value, base_value, theirs_value]);
            }
        }
        self.harmless.extend((!read_row.columns.is_empty()).then_some(read_row));
        match new.before {
            _ if row.columns.is_empty() && !(row.is_deleted_by_me && row.is_inserted_by_them) => {}
            // The comparison of the assigned values covers it.
            Some(_) if row.is_inserted_by_them && is_assigned => {}
            Some(_) => self.overwritten.push(row),
            None => self.harmless.push(row),
        }
    }
}

/// Compares the recorded changes `old` with those of the statements that replace them.
/// `assigned_changes` are the changes that those statements make literally.
pub(super) fn compare_changes(
    scratch: &mut Scratch,
    [old, new]: [&[&TableExpectation]; 2],
    assigned_changes: &[RowChange],
) -> Result<Differences> {
    let mut differences = Differences::default();
    for table in old.iter().chain(new).map(|it| &it.table).collect::<BTreeSet<_>>() {
        let [old, new] = [old, new]
            .map(|tables| Vec::from_iter(tables.iter().copied().filter(|it| it.table == *table)));
        let [old_digests, new_digests] = [&old, &new].map(|tables| {
            let row_digests = tables.iter().map(|it| it.row_digest.map_or(0, u64::from_le_bytes));
            let digests = tables.iter().map(|it| it.digest);
            [digests.fold(0, u64::wrapping_add), row_digests.fold(0, u64::wrapping_add)]
        });
        if old_digests == new_digests {
            continue;
        }
        let key_columns = scratch.list_key_columns(table)?;
        let (old, is_old_complete) = collect_transitions(&old, &key_columns);
        let (new, is_new_complete) = collect_transitions(&new, &key_columns);
        let row_count = differences.overwritten.len() + differences.harmless.len();
        for (key, transition) in &new {
            let is_assigned =
                assigned_changes.iter().any(|it| it.table == *table && it.key == transition.key);
            differences.add_row(table, old.get(key), transition, is_assigned);
        }
        for (_, transition) in old.iter().filter(|it| is_new_complete && !new.contains_key(it.0)) {
            let mut row = RowConflict::new(table, transition.key.clone(), RowCause::Read);
            row.is_deleted_by_them = true;
            differences.harmless.extend(transition.before.is_some().then_some(row));
        }
        let unlisted_rows = RowConflict::new(table, Vec::new(), RowCause::SideEffect);
        if old_digests[0] != new_digests[0] && !is_new_complete {
            differences.unlisted_table = Some(table.clone());
            differences.overwritten.push(unlisted_rows);
        } else if row_count == differences.overwritten.len() + differences.harmless.len()
            || !is_old_complete
        {
            differences.harmless.push(unlisted_rows);
        }
    }
    Ok(differences)
}
