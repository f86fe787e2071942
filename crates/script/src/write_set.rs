//! Records a script's [`WriteSet`] from its changes.

use std::collections::HashMap;

use lazypage_core::script::write_set::{
    VOLUME_KEY, add_named_keys, compute_bytes_key, compute_rowid_key, find_text_keys, sort_keys,
};
use lazypage_core::script::{RowChange, RowChangeKind, Value, WriteSet};
use xxhash_rust::xxh3::xxh3_64;

use crate::authorizer::Accesses;
use crate::catalog::CATALOG_NAME;
use crate::changes::{RowEvent, RowImage};
use crate::schema::Table;
use crate::sqlite::ValueRef;

/// Beyond this many changes of a table, the whole table counts as written.
const MAX_KEYED_CHANGE_COUNT: usize = 4096;
const MAX_ROW_CHANGE_COUNT: usize = 1000;
const MAX_ROW_CHANGE_BYTES: usize = 4 << 20;

/// Every statement uses the keys of its tables. DDL and large writes write them.
fn compute_table_key(name: &str) -> u64 {
    xxh3_64(name.to_ascii_lowercase().as_bytes())
}

/// Every change writes this key. Only a large write uses it.
fn compute_any_row_key(table_key: u64) -> u64 {
    ValueRef::Null.compute_hash(table_key)
}

fn compute_row_key(table: &Table, table_key: u64, image: &RowImage<'_>) -> u64 {
    match table.is_identified_by_key(&image.values) {
        true => {
            table.iterate_key(&image.values).fold(table_key, |key, (_, it)| it.compute_hash(key))
        }
        false => ValueRef::Integer(image.rowid).compute_hash(table_key),
    }
}

fn compute_cell_key(row_key: u64, column: &str) -> u64 {
    ValueRef::Text(column.as_bytes()).compute_hash(row_key)
}

/// Returns the key by which other rows can name the primary key `value`.
fn compute_value_key(value: ValueRef<'_>) -> Option<u64> {
    match value {
        ValueRef::Integer(integer) => compute_rowid_key(integer),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => compute_bytes_key(bytes),
        _ => None,
    }
}

#[derive(Default)]
pub struct WriteSetRecorder {
    written_keys: Vec<u64>,
    used_keys: Vec<u64>,
    /// By table key.
    change_counts: HashMap<u64, usize>,
    row_changes: Vec<RowChange>,
    row_change_bytes: usize,
    lacks_row_changes: bool,
    statement_index: u32,
    /// The length of `row_changes` at the last COMMIT, and at the start of the running statement.
    committed_count: usize,
    statement_start_count: usize,
    /// The lowercase name of each open savepoint, with that length.
    savepoints: Vec<(String, usize)>,
}

impl WriteSetRecorder {
    pub fn begin_statement(
        &mut self,
        index: usize,
        sql: &str,
        arguments: &[&Value],
        accesses: &Accesses,
    ) {
        (self.statement_index, self.statement_start_count) = (index as u32, self.row_changes.len());
        add_named_keys(&mut self.used_keys, sql, arguments.iter().copied());
        let names = accesses.read_tables.iter().chain(&accesses.written_tables);
        self.used_keys.extend(names.chain(&accesses.contexts).map(|name| compute_table_key(name)));
    }

    /// Notes a write that `row_changes` cannot describe.
    pub fn mark_incomplete(&mut self) {
        self.lacks_row_changes = true;
    }

    /// Notes that the definition of `table`, or of an index or trigger on it, has changed.
    pub fn add_definition_change(&mut self, table: &str) {
        let key = if table == CATALOG_NAME { VOLUME_KEY } else { compute_table_key(table) };
        self.written_keys.push(key);
        self.used_keys.push(key);
        self.mark_incomplete();
    }

    /// Notes that SQLite's own rule has chosen a row's key. If the write is refused, another row will
    /// get that key. No value shows whether a later write refers to it, so all depend on this one.
    pub fn add_native_rowid(&mut self) {
        self.written_keys.push(VOLUME_KEY);
    }

    pub fn roll_back_statement(&mut self) {
        self.row_changes.truncate(self.statement_start_count);
    }

    pub fn end_transaction(&mut self, is_commit: bool) {
        if !is_commit {
            self.row_changes.truncate(self.committed_count);
        }
        self.committed_count = self.row_changes.len();
        self.savepoints.clear();
    }

    /// `operation` is `BEGIN`, `RELEASE` or `ROLLBACK`, as the authorizer reports it.
    pub fn handle_savepoint(&mut self, operation: &str, name: &str) {
        let name = name.to_ascii_lowercase();
        match (operation, self.savepoints.iter().rposition(|(other, _)| *other == name)) {
            ("BEGIN", _) => self.savepoints.push((name, self.row_changes.len())),
            ("RELEASE", Some(index)) => self.savepoints.truncate(index),
            (_, Some(index)) => {
                self.row_changes.truncate(self.savepoints[index].1);
                self.savepoints.truncate(index + 1);
            }
            _ => {}
        }
    }

    /// `is_allocated` tells whether the rowid of an insert is from the script's allocator.
    pub fn add_change(&mut self, event: &RowEvent<'_>, is_allocated: bool) {
        let table_key = compute_table_key(&event.table.owner);
        let count = self.change_counts.entry(table_key).or_default();
        *count += 1;
        match *count {
            1 => self.written_keys.push(compute_any_row_key(table_key)),
            MAX_KEYED_CHANGE_COUNT => {
                self.written_keys.push(table_key);
                self.used_keys.push(compute_any_row_key(table_key));
            }
            _ => {}
        }
        if *count < MAX_KEYED_CHANGE_COUNT {
            self.add_row_keys(event, table_key);
        }
        if event.is_direct && event.table.is_ordinary() && !self.lacks_row_changes {
            self.add_row_change(event, is_allocated);
        }
    }

    fn add_row_keys(&mut self, event: &RowEvent<'_>, table_key: u64) {
        let table = event.table;
        let [old_key, new_key] = [&event.old, &event.new]
            .map(|image| image.as_ref().map(|image| compute_row_key(table, table_key, image)));
        self.used_keys.extend(old_key.into_iter().chain(new_key));
        self.used_keys.extend(event.old.as_ref().and_then(|old| compute_rowid_key(old.rowid)));
        let is_same_row = old_key == new_key;
        if !is_same_row {
            self.written_keys.extend(old_key.into_iter().chain(new_key));
            self.written_keys
                .extend(event.new.as_ref().and_then(|new| compute_rowid_key(new.rowid)));
        }
        for (index, column) in table.columns.iter().enumerate() {
            if is_same_row && !event.is_assigned(index) {
                continue;
            }
            let cell_key = old_key.map(|key| compute_cell_key(key, &column.name));
            self.used_keys.extend(cell_key);
            self.written_keys.extend(cell_key.filter(|_| is_same_row));
            let Some(value) = event.new.as_ref().map(|new| new.values[index]) else { continue };
            match value {
                ValueRef::Text(text) => self.used_keys.extend(find_text_keys(text)),
                _ => self.used_keys.extend(compute_value_key(value)),
            }
            if table.key_column_count == 1 && column.is_primary_key && !is_same_row {
                self.written_keys.extend(compute_value_key(value));
            }
        }
    }

    fn add_row_change(&mut self, event: &RowEvent<'_>, is_allocated: bool) {
        let RowEvent { table, old, new, .. } = event;
        let (kind, image) = match (old, new) {
            (Some(old), Some(_)) => (RowChangeKind::Update, old),
            (Some(old), None) => (RowChangeKind::Delete, old),
            (None, Some(new)) => (RowChangeKind::Insert, new),
            (None, None) => return,
        };
        let is_listed = |index: &usize| match kind {
            RowChangeKind::Update => event.is_assigned(*index),
            RowChangeKind::Insert => !is_allocated,
            RowChangeKind::Delete => true,
        };
        let mut cells: Vec<_> = (0..table.columns.len())
            .filter(is_listed)
            .map(|index| {
                let values =
                    [old, new].map(|it| it.as_ref().map_or(ValueRef::Null, |it| it.values[index]));
                (table.columns[index].name.as_str(), values)
            })
            .collect();
        if let (Some(old), Some(new)) = (old, new)
            && table.has_rowid
            && old.rowid != new.rowid
        {
            cells.push((table.get_rowid_name(), [old.rowid, new.rowid].map(ValueRef::Integer)));
        }
        let values = cells.iter().flat_map(|(_, values)| values);
        self.row_change_bytes += values.map(|value| value.get_byte_count()).sum::<usize>();
        if self.row_changes.len() >= MAX_ROW_CHANGE_COUNT
            || self.row_change_bytes > MAX_ROW_CHANGE_BYTES
        {
            return self.mark_incomplete();
        }
        let key = match table.is_identified_by_key(&image.values) {
            true => (table.iterate_key(&image.values))
                .map(|(column, value)| (column.name.clone(), value.to_value()))
                .collect(),
            false => vec![(table.get_rowid_name().to_owned(), Value::Integer(image.rowid))],
        };
        let convert_cell = |(name, [old, new]): (&str, [ValueRef<'_>; 2])| {
            (name.to_owned(), old.to_value(), new.to_value())
        };
        self.row_changes.push(RowChange {
            statement_index: self.statement_index,
            table: table.name.clone(),
            key,
            kind,
            columns: cells.into_iter().map(convert_cell).collect(),
        });
    }

    /// `reserved_keys` are those of the script's own rowids.
    pub fn into_write_set(mut self, reserved_keys: Vec<u64>) -> WriteSet {
        self.used_keys.push(VOLUME_KEY);
        self.written_keys.extend(reserved_keys);
        WriteSet {
            written_keys: sort_keys(self.written_keys),
            used_keys: sort_keys(self.used_keys),
            row_changes: self.row_changes,
            has_all_row_changes: !self.lacks_row_changes,
        }
    }
}
