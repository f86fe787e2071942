//! Compares the values that one write assigns with those that its rows have now.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::{
    ErrorKind, Result,
    script::{
        ChangeSource, ReuseCheck, RowChange, RowChangeKind, Rows, Value,
        write_set::{compute_bytes_key, compute_number_key, compute_rowid_key},
    },
};
use lazypage_replica::find_native_rowid;

use super::{
    Layer, RowCause, RowConflict, compute_cell_hash,
    database::{Scratch, quote_identifier},
    encode_row_key, encode_value,
    recording::{Recording, iterate_row_tables},
    replaced_rows::{Refusals, find_rowid},
};

/// One row that the statements of a write change themselves, with every cell that they assign.
#[derive(Clone)]
pub(super) struct EditedRow {
    pub is_inserted: bool,
    /// Whether the row exists now.
    pub exists: bool,
    /// Whether its key is a rowid that VACUUM or a rebuild of its table may have given to another row.
    pub may_be_renumbered: bool,
    /// Whether its key may be a rowid, and its values do not show that it is the row that the device saw.
    pub is_unproven: bool,
    /// Whether the write inserts the row, and no other row has its key.
    pub can_be_restored: bool,
    /// Whether the write has given another key to the row that had this one.
    has_vacated_key: bool,
    /// Whether the write inserts or deletes the row, and a newer write has decided whether it exists.
    pub is_superseded: bool,
    /// The columns that keep their current values, because a newer write has assigned them.
    pub superseded_names: BTreeSet<String>,
    /// The columns that conflict because a newer write has derived their values from the current ones.
    pub modified_names: BTreeSet<String>,
    /// Its key is the one before the write.
    pub row: RowConflict,
    /// Its key in the conflict, which an earlier write may have changed. It has none if it has taken
    /// the former key of a listed row.
    pub listed_key: Option<Vec<(String, Value)>>,
    /// Its key after the write, if that is another.
    pub new_key: Option<Vec<(String, Value)>>,
    /// Of all its changes, including those of triggers.
    pub ordinals: Vec<u32>,
}

impl EditedRow {
    /// Returns its entry in `unproven_rows` of a write set.
    pub fn compute_hash(&self) -> u64 {
        compute_cell_hash(&self.row.table, &self.row.key, "")
    }

    /// Returns [`RowConflict::encode_identity`] for `listed_key`.
    pub fn encode_listed_identity(&self) -> Option<Vec<u8>> {
        let row = RowConflict::new(&self.row.table, self.listed_key.clone()?, self.row.cause);
        Some(row.encode_identity())
    }

    /// Iterates over the dependency keys of the values that the write stores, and that its row has anyway.
    pub fn iterate_existing_keys(&self) -> impl Iterator<Item = u64> {
        let equal = self.row.columns.iter().filter(|column| column.mine == column.theirs);
        let values = self.row.key.iter().map(|(_, value)| value).chain(equal.map(|it| &it.mine));
        values.filter(|_| self.exists).filter_map(|value| match value {
            Value::Null => None,
            // The key of an allocated rowid also stands for the other rowids of its block.
            Value::Integer(integer) if compute_rowid_key(*integer).is_some() => None,
            Value::Integer(integer) => Some(compute_number_key(*integer as f64)),
            Value::Real(real) => Some(compute_number_key(*real)),
            Value::Text(text) => Some(compute_bytes_key(text.as_bytes())),
            Value::Blob(bytes) | Value::NonUtf8Text(bytes) => Some(compute_bytes_key(bytes)),
        })
    }

    /// Returns the row with its conflicting columns and those for which `is_listed`, if it has any.
    pub fn select_conflict(&self, is_listed: impl Fn(&str) -> bool) -> Option<RowConflict> {
        let mut row = self.row.clone();
        if !self.exists {
            let is_conflict = !self.is_inserted || self.is_superseded;
            return is_conflict.then_some(RowConflict { is_deleted_by_them: true, ..row });
        }
        row.columns.retain(|column| {
            let expected = if self.is_inserted { &column.mine } else { &column.base };
            column.theirs != *expected
                || (self.row.is_replaced && column.theirs != column.mine)
                || self.superseded_names.contains(&column.name)
                || self.modified_names.contains(&column.name)
                || is_listed(&column.name)
        });
        row.is_inserted_by_them = self.is_inserted || row.is_replaced;
        (row.is_inserted_by_them || self.is_superseded || !row.columns.is_empty()).then_some(row)
    }
}

/// Returns the key that `change` gives its row, if that is another.
pub(super) fn find_new_key(change: &RowChange) -> Option<Vec<(String, Value)>> {
    let mut key = (change.kind == RowChangeKind::Update).then(|| change.key.clone())?;
    for (name, value) in &mut key {
        let cell = change.columns.iter().find(|cell| cell.0 == *name);
        cell.inspect(|(_, _, new)| value.clone_from(new));
    }
    (key != change.key).then_some(key)
}

/// Merges `changes` by row, across changes of its key: the first old value of each cell, and its
/// last new one. A trigger or view can have made that first change.
pub(super) fn merge_changes<'a>(changes: impl Iterator<Item = &'a RowChange>) -> Vec<EditedRow> {
    // Each row has its directly assigned columns, once a statement has changed it.
    let mut rows = Vec::<(EditedRow, Option<BTreeSet<&String>>, bool)>::new();
    let (mut indexes, mut vacated_keys) = (BTreeMap::new(), BTreeSet::new());
    for change in changes {
        let (identity, is_direct) =
            (encode_row_key(&change.table, &change.key), change.source == ChangeSource::Statement);
        let index = *indexes.entry(identity.clone()).or_insert(rows.len());
        if index == rows.len() {
            let row = RowConflict::new(&change.table, change.key.clone(), RowCause::Assigned);
            let is_inserted = change.kind == RowChangeKind::Insert;
            let edited = EditedRow {
                is_inserted,
                exists: false,
                may_be_renumbered: false,
                is_unproven: false,
                can_be_restored: false,
                has_vacated_key: vacated_keys.contains(&identity),
                is_superseded: false,
                superseded_names: BTreeSet::new(),
                modified_names: BTreeSet::new(),
                row,
                listed_key: Some(change.key.clone()),
                new_key: None,
                ordinals: Vec::new(),
            };
            // No row of another device can be a version of this one.
            let is_private = is_inserted && (!is_direct || has_assigned_key(change));
            rows.push((edited, None, is_private));
        }
        let (EditedRow { is_inserted, can_be_restored, row, new_key, ordinals, .. }, names, _) =
            &mut rows[index];
        ordinals.push(change.ordinal);
        if is_direct {
            *can_be_restored |= change.kind == RowChangeKind::Insert;
            row.is_deleted_by_me = change.kind == RowChangeKind::Delete;
            names.get_or_insert_default().extend(change.columns.iter().map(|cell| &cell.0));
        }
        for (name, old, new) in &change.columns {
            match row.columns.iter_mut().find(|column| column.name == *name) {
                Some(column) if is_direct => column.mine = new.clone(),
                Some(_) => {}
                None if *is_inserted => row.add_column(name, [&Value::Null, new, &Value::Null]),
                None => row.add_column(name, [old, new, &Value::Null]),
            }
        }
        if let Some(key) = find_new_key(change) {
            indexes.remove(&identity);
            vacated_keys.insert(identity);
            indexes.insert(encode_row_key(&change.table, &key), index);
            *new_key = Some(key);
        }
    }
    let select_row = |(mut edited, names, is_private): (EditedRow, Option<BTreeSet<_>>, bool)| {
        let names = names.filter(|_| !is_private)?;
        edited.row.columns.retain(|column| names.contains(&column.name));
        Some(edited)
    };
    rows.into_iter().filter_map(select_row).collect()
}

/// Returns whether the key of the inserted row is a rowid that the database has chosen.
pub(super) fn has_assigned_key(change: &RowChange) -> bool {
    let is_column = |name: &String| change.columns.iter().any(|cell| cell.0 == *name);
    change.assigned_rowid.is_some() && !change.key.iter().any(|(name, _)| is_column(name))
}

/// Returns the values of the columns of `row`, if it exists.
pub(super) fn read_row(
    scratch: &mut Scratch,
    row: &RowConflict,
    layer: Layer,
) -> Result<Option<Vec<Value>>> {
    let columns = row.columns.iter().map(|column| quote_identifier(&column.name));
    let columns = columns.chain(["1".to_owned()]).collect::<Vec<_>>().join(", ");
    let (table, condition) =
        (quote_identifier(&row.table), scratch.format_key_condition(&row.table, &row.key)?);
    let sql = format!("SELECT {columns} FROM {table} WHERE {condition}");
    Ok(scratch.query_rows(sql, row.key.iter().map(|it| it.1.clone()).collect(), layer)?.pop())
}

/// A sample and one of its rows, by the encoding of the table and the rowid.
type Images<'a> = BTreeMap<Vec<u8>, (&'a Rows, &'a Vec<Value>)>;

fn collect_first_images(recording: &Recording) -> Images<'_> {
    let mut images = Images::new();
    for table in iterate_row_tables(&recording.script.statements) {
        let Some(sample) = table.sample.as_deref() else { continue };
        for row in sample.rows.iter().filter(|row| row.len() > 1) {
            images.entry(encode_value(&(&table.table, &row[1]))).or_insert((sample, row));
        }
    }
    images
}

/// Returns whether the columns of `edited` that the write does not assign are known to have the
/// values that the device saw.
fn has_unassigned_values(
    scratch: &mut Scratch,
    images: &Images,
    edited: &RowConflict,
) -> Result<bool> {
    let Some((sample, image)) = images.get(&encode_value(&(&edited.table, &edited.key[0].1)))
    else {
        return Ok(edited.is_deleted_by_me);
    };
    let mut row = RowConflict::new(&edited.table, edited.key.clone(), RowCause::Read);
    let cells = sample.columns.iter().zip(*image).skip(2);
    for (name, value) in
        cells.filter(|(name, it)| edited.find_column(name).is_none() && !it.may_be_abbreviated())
    {
        row.add_column(name, [value; 3]);
    }
    let values = match read_row(scratch, &row, Layer::Rebased) {
        Err(error) if matches!(error.kind, ErrorKind::SqlError | ErrorKind::NotResident) => None,
        values => values?,
    };
    Ok(values.is_some_and(|it| row.columns.iter().zip(it).all(|(column, it)| column.base == it)))
}

/// Returns whether one of `earlier_rows` removes the row that has the key of `inserted`. A collation
/// can make two different keys equal.
fn is_removed_by(
    scratch: &mut Scratch,
    inserted: &RowConflict,
    earlier_rows: &[EditedRow],
) -> Result<bool> {
    let mut row = RowConflict::new(&inserted.table, inserted.key.clone(), RowCause::Read);
    inserted.key.iter().for_each(|(name, value)| row.add_column(name, [value; 3]));
    let values = read_row(scratch, &row, Layer::Rebased)?.unwrap_or_default();
    row.key.iter_mut().zip(values).for_each(|((_, key_value), value)| *key_value = value);
    let is_removal = |it: &EditedRow| {
        (it.row.is_deleted_by_me || it.new_key.is_some())
            && (&it.row.table, &it.row.key) == (&row.table, &row.key)
    };
    Ok(row.key != inserted.key && earlier_rows.iter().any(is_removal))
}

/// Returns the rows that `recording` changes, with their current values. A key may be
/// a copy of one of `assigned_rowids`, which SQLite has chosen in this write or an earlier one.
pub(super) fn read_edited_rows(
    scratch: &mut Scratch,
    recording: &Recording,
    refusals: &Refusals,
    assigned_rowids: &BTreeSet<i64>,
) -> Result<Vec<EditedRow>> {
    // The row that has taken the rowid of a `strict` insert is not another version of its row.
    let encode_key = |change: &RowChange| encode_row_key(&change.table, &change.key);
    // A derived script and a pinned `INSERT OR ABORT` state the rowids that SQLite has chosen.
    let may_be_assigned = |change: &RowChange| {
        let syntax = recording.statements[change.statement_index as usize].syntax;
        has_assigned_key(change)
            || matches!(change.key[..], [(_, Value::Integer(it))] if assigned_rowids.contains(&it))
            || recording.script.is_derived()
            || syntax.is_some_and(|it| it.conflict_action == Some("ABORT"))
    };
    let native_inserts = (recording.iterate_changes())
        .filter(|it| may_be_assigned(it) && find_native_rowid(&recording.script, it).is_some());
    let native_keys: BTreeSet<_> = native_inserts.map(encode_key).collect();
    let changes = recording.iterate_changes().filter(|it| {
        !native_keys.contains(&encode_key(it))
            && !recording.has_created_table(&it.table, it.statement_index as usize)
    });
    let (images, mut edited_rows) = (collect_first_images(recording), Vec::new());
    let (script, details) = (&recording.script, &recording.script.write_set.details);
    let is_old_resolution =
        script.reuse_check == ReuseCheck::RefuseListed && details.statements.is_empty();
    let mut replaced_keys = BTreeSet::new();
    for mut edited in merge_changes(changes) {
        let was_unproven = is_old_resolution
            || details.unproven_rows.binary_search(&edited.compute_hash()).is_ok();
        let row = &mut edited.row;
        let values = match read_row(scratch, row, Layer::Rebased) {
            Ok(values) => values,
            // The table or a column has been dropped, or the write itself creates it.
            Err(error) if error.kind == ErrorKind::SqlError => continue,
            // The run of the write finds out whether a new key is taken.
            Err(error) if error.kind == ErrorKind::NotResident && edited.is_inserted => continue,
            Err(error) => return Err(error),
        };
        let is_own_row =
            edited.is_inserted && values.is_some() && is_removed_by(scratch, row, &edited_rows)?;
        let identity = encode_row_key(&row.table, &row.key);
        let is_vacated = edited.has_vacated_key && !replaced_keys.contains(&identity);
        edited.listed_key.take_if(|_| is_vacated);
        let values = values.filter(|_| !is_own_row && !is_vacated);
        let rowid = find_rowid(&row.key).filter(|_| !edited.is_inserted);
        let has_base_values = values.as_ref().is_some_and(|values| {
            row.columns.iter().zip(values).all(|(column, value)| column.base == *value)
        });
        let is_same_row = rowid.is_some_and(|rowid| !refusals.is_replaced(&row.table, rowid))
            && !was_unproven
            && has_base_values
            && has_unassigned_values(scratch, &images, row)?;
        edited.can_be_restored &= values.is_none();
        edited.is_unproven = rowid.is_some() && !is_same_row;
        edited.may_be_renumbered =
            edited.is_unproven && scratch.list_key_columns(&row.table)?.is_empty();
        let may_be_replaced =
            rowid.is_some_and(|rowid| refusals.may_be_replaced(&row.table, rowid));
        row.is_replaced = values.is_some() && may_be_replaced && !is_same_row;
        if let Some(values) = values {
            for (column, value) in row.columns.iter_mut().zip(values) {
                if column.base.may_be_abbreviated() && column.base == value.to_abbreviated() {
                    column.base = value.clone();
                }
                column.theirs = value;
            }
            edited.exists = true;
        }
        replaced_keys.extend(edited.row.is_replaced.then_some(identity));
        edited_rows.push(edited);
    }
    Ok(edited_rows)
}
