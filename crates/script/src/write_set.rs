//! Records a script's [`WriteSet`] from its changes.

use std::collections::HashMap;

use lazypage_core::script::write_set::{
    VOLUME_KEY, add_rowid_keys, compute_bytes_key, compute_number_key, compute_rowid_key,
    find_rowid_keys, sort_keys,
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
/// The outbox would hold the photo of a larger row twice.
const MAX_KEYED_INSERT_BYTES: usize = 16 << 10;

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

/// Returns the key by which a row can name another whose key has `value`.
fn compute_value_key(value: ValueRef<'_>) -> Option<u64> {
    match value {
        ValueRef::Null => None,
        ValueRef::Integer(integer) => Some(compute_number_key(integer as f64)),
        ValueRef::Real(real) => Some(compute_number_key(real)),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => Some(compute_bytes_key(bytes)),
    }
}

/// Returns the key that takes the place of `value_key` in a foreign key to the table with `table_key`.
fn compute_parent_key(table_key: u64, value_key: u64) -> u64 {
    ValueRef::Blob(&value_key.to_le_bytes()).compute_hash(table_key)
}

#[derive(Default)]
pub struct WriteSetRecorder {
    written_keys: Vec<u64>,
    used_keys: Vec<u64>,
    /// By table key.
    change_counts: HashMap<u64, usize>,
    /// Of each table that a statement reads or writes.
    table_keys: Vec<u64>,
    row_changes: Vec<RowChange>,
    row_change_bytes: usize,
    statement_start_bytes: usize,
    lacks_row_changes: bool,
    statement_index: u32,
    /// Whether the running statement has exceeded a limit of `row_changes`.
    is_statement_unlisted: bool,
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
        (self.statement_start_bytes, self.is_statement_unlisted) = (self.row_change_bytes, false);
        add_rowid_keys(&mut self.used_keys, sql, arguments.iter().copied());
        let names = accesses.read_tables.iter().chain(&accesses.written_tables);
        self.table_keys.extend(names.chain(&accesses.contexts).map(|name| compute_table_key(name)));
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
        self.row_change_bytes = self.statement_start_bytes;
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
            MAX_KEYED_CHANGE_COUNT => self.written_keys.push(table_key),
            _ => {}
        }
        if *count < MAX_KEYED_CHANGE_COUNT {
            self.add_row_keys(event, table_key);
            self.add_value_keys(event, table_key, is_allocated);
        }
        if event.is_direct && event.table.is_ordinary() && !self.is_statement_unlisted {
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
        }
        for (index, column) in table.columns.iter().enumerate() {
            if is_same_row && !event.is_assigned(index) {
                continue;
            }
            let cell_key = old_key.map(|key| compute_cell_key(key, &column.name));
            self.used_keys.extend(cell_key);
            self.written_keys.extend(cell_key.filter(|_| is_same_row));
        }
    }

    /// A new value of a key is written, and every new value is used. A column without a foreign key
    /// may name a row of any table.
    fn add_value_keys(&mut self, event: &RowEvent<'_>, table_key: u64, is_allocated: bool) {
        let (table, Some(new)) = (event.table, &event.new) else { return };
        let has_alias = table.is_ordinary() && table.rowid_alias.is_some();
        let columns = (0..table.columns.len()).filter(|&index| event.is_assigned(index)).map(Some);
        for column in columns.chain(has_alias.then_some(None)) {
            let value = new.get_value(column);
            let is_changed = event.old.as_ref().is_none_or(|old| old.get_value(column) != value);
            let Some(value_key) =
                compute_value_key(value).filter(|_| is_changed || column.is_some())
            else {
                continue;
            };
            let references = table.references.iter().filter(|reference| reference.column == column);
            let has_reference = references.clone().next().is_some();
            self.used_keys.extend(
                references
                    .map(|it| compute_parent_key(compute_table_key(&it.parent_name), value_key)),
            );
            match value {
                ValueRef::Text(text) => self.used_keys.extend(find_rowid_keys(text)),
                ValueRef::Integer(integer) => self.used_keys.extend(compute_rowid_key(integer)),
                _ => {}
            }
            self.used_keys.extend((!has_reference).then_some(value_key));
            let (is_key, is_referenced) = match column.map(|index| &table.columns[index]) {
                Some(it) => (it.is_primary_key && table.key_column_count == 1, it.is_referenced),
                None => (true, table.is_rowid_referenced),
            };
            // A trigger's summary row, or a row whose key is a foreign key, takes another row's key.
            let is_own_key = is_key && !has_reference && event.is_direct && table.is_ordinary();
            if is_changed && (is_referenced || is_own_key || (is_key && is_allocated)) {
                self.written_keys.extend([value_key, compute_parent_key(table_key, value_key)]);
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
        // Another device can insert the same primary key, but not the same allocated rowid.
        let may_collide = || {
            let byte_count: usize = image.values.iter().map(|value| value.get_byte_count()).sum();
            table.is_identified_by_key(&image.values) && byte_count <= MAX_KEYED_INSERT_BYTES
        };
        let lists_insert = kind == RowChangeKind::Insert && (!is_allocated || may_collide());
        let is_listed = |index: &usize| match kind {
            RowChangeKind::Update => event.is_assigned(*index),
            RowChangeKind::Insert => lists_insert,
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
            self.roll_back_statement();
            self.is_statement_unlisted = true;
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
    pub fn into_write_set(mut self, reserved_keys: Vec<u64>, has_placeholder: bool) -> WriteSet {
        // The keys of a large write are incomplete, so it uses every row of its tables.
        if self.change_counts.values().any(|count| *count >= MAX_KEYED_CHANGE_COUNT) {
            self.used_keys.extend(self.table_keys.iter().copied().map(compute_any_row_key));
        }
        self.used_keys.extend(self.table_keys.into_iter().chain([VOLUME_KEY]));
        self.written_keys.extend(reserved_keys);
        WriteSet {
            written_keys: sort_keys(self.written_keys),
            used_keys: sort_keys(self.used_keys),
            row_changes: self.row_changes,
            has_all_row_changes: !self.lacks_row_changes,
            has_placeholder,
        }
    }
}
