//! Compares the values that one write assigns with those that its rows have now.

use std::collections::BTreeMap;

use lazypage_core::{
    ErrorKind, Result,
    script::{ReusedRowids, RowChange, RowChangeKind, Script, Value, tokens::tokenize},
};

use super::{
    Layer, RowCause, RowConflict,
    database::{Scratch, format_key_condition, quote_identifier},
    encode_value,
};
use crate::dependencies::find_native_rowid;

/// One row that a write changes, with every cell that it assigns.
pub(super) struct EditedRow {
    pub is_inserted: bool,
    /// Whether the row exists now.
    pub exists: bool,
    pub row: RowConflict,
}

impl EditedRow {
    /// Returns the row with its conflicting columns and those for which `is_listed`, if it has any.
    pub fn select_conflict(&self, is_listed: impl Fn(&str) -> bool) -> Option<RowConflict> {
        let mut row = self.row.clone();
        if !self.exists {
            return (!self.is_inserted).then_some(RowConflict { is_deleted_by_them: true, ..row });
        }
        row.columns.retain(|column| {
            let expected = if self.is_inserted { &column.mine } else { &column.base };
            column.theirs != *expected || is_listed(&column.name)
        });
        row.is_inserted_by_them = self.is_inserted;
        (self.is_inserted || !row.columns.is_empty()).then_some(row)
    }
}

/// Removes from each update the unchanged columns that its statement does not name. A recording
/// also lists those that a trigger assigns.
pub(super) fn remove_unassigned_columns(script: &mut Script) {
    let changes = script.write_set.row_changes.iter_mut();
    for change in changes.filter(|change| change.kind == RowChangeKind::Update) {
        let statement = script.statements.get(change.statement_index as usize);
        let sql = statement.map_or("", |statement| &statement.sql);
        let is_named = |name: &str| {
            let mut words = tokenize(sql).map(|it| it.text.trim_matches(['"', '`', '[', ']']));
            words.any(|word| word.eq_ignore_ascii_case(name))
        };
        change.columns.retain(|(name, old, new)| old != new || is_named(name));
    }
}

/// Merges `changes` by row: the first old value of each cell, and its last new one.
pub(super) fn merge_changes<'a>(changes: impl Iterator<Item = &'a RowChange>) -> Vec<EditedRow> {
    let (mut rows, mut indexes) = (Vec::new(), BTreeMap::new());
    for change in changes {
        let index =
            *indexes.entry(encode_value(&(&change.table, &change.key))).or_insert(rows.len());
        if index == rows.len() {
            let row = RowConflict::new(&change.table, change.key.clone(), RowCause::Assigned);
            let is_inserted = change.kind == RowChangeKind::Insert;
            rows.push(EditedRow { is_inserted, exists: false, row });
        }
        let EditedRow { is_inserted, row, .. } = &mut rows[index];
        row.is_deleted_by_me = change.kind == RowChangeKind::Delete;
        for (name, old, new) in &change.columns {
            match row.columns.iter_mut().find(|column| column.name == *name) {
                Some(column) => column.mine = new.clone(),
                None if *is_inserted => row.add_column(name, [&Value::Null, new, &Value::Null]),
                None => row.add_column(name, [old, new, &Value::Null]),
            }
        }
    }
    rows
}

/// Returns the values of the columns of `row`, if it exists.
pub(super) fn read_row(
    scratch: &mut Scratch,
    row: &RowConflict,
    layer: Layer,
) -> Result<Option<Vec<Value>>> {
    let columns = row.columns.iter().map(|column| quote_identifier(&column.name));
    let columns = columns.chain(["1".to_owned()]).collect::<Vec<_>>().join(", ");
    let (table, condition) = (quote_identifier(&row.table), format_key_condition(&row.key));
    let sql = format!("SELECT {columns} FROM {table} WHERE {condition}");
    Ok(scratch.query_rows(sql, row.key.iter().map(|it| it.1.clone()).collect(), layer)?.pop())
}

/// Returns the rows that `script` changes, with their current values. A row whose rowid is listed in
/// `reused_rowids` counts as deleted.
pub(super) fn read_edited_rows(
    scratch: &mut Scratch,
    script: &Script,
    reused_rowids: Option<&ReusedRowids>,
) -> Result<Vec<EditedRow>> {
    let changes = &script.write_set.row_changes;
    // The row that has taken the rowid of a `strict` insert is not another version of its row.
    let native_inserts: Vec<_> =
        changes.iter().filter(|change| find_native_rowid(script, change).is_some()).collect();
    let is_final = |change: &&RowChange| {
        native_inserts.iter().all(|it| (&it.table, &it.key) != (&change.table, &change.key))
    };
    let mut edited_rows = Vec::new();
    for mut edited in merge_changes(changes.iter().filter(is_final)) {
        let row = &mut edited.row;
        let values = match read_row(scratch, row, Layer::Rebased) {
            Ok(values) => values,
            // The table or a column has been dropped, or the write itself creates it.
            Err(error) if error.kind == ErrorKind::SqlError => continue,
            // The run of the write finds out whether a new key is taken.
            Err(error) if error.kind == ErrorKind::NotResident && edited.is_inserted => continue,
            Err(error) => return Err(error),
        };
        let is_replaced = match (reused_rowids, &row.key[..]) {
            (Some(reused), [(_, Value::Integer(rowid))]) => reused.is_listed(&row.table, *rowid),
            _ => false,
        };
        if let Some(values) = values.filter(|_| edited.is_inserted || !is_replaced) {
            row.columns.iter_mut().zip(values).for_each(|(column, value)| column.theirs = value);
            edited.exists = true;
        }
        edited_rows.push(edited);
    }
    Ok(edited_rows)
}
