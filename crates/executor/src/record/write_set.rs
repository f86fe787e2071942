//! Records a script's [`WriteSet`] from its changes.

mod row_changes;

use std::collections::HashMap;

use lazypage_core::script::tokens::tokenize;
use lazypage_core::script::write_set::{
    ReliedKeys, VOLUME_KEY, add_rowid_keys, compute_bytes_key, compute_number_key,
    compute_pair_key, compute_part_key, compute_rowid_key, find_rowid_keys, sort_keys,
};
use lazypage_core::script::{AssignedRowid, TableRowids, Value, WriteSet};
use lazypage_patched_sqlite::ValueRef;
use lazypage_patched_sqlite::authorizer::Accesses;
use lazypage_sqlite_format::unquote_token;
use row_changes::RowChangeRecorder;
pub use row_changes::Target;
use xxhash_rust::xxh3::xxh3_64;

use crate::row_event::{RowEvent, RowImage};
use crate::schema::{CATALOG_NAME, Table};

/// Beyond this many changes of a table, the whole table counts as written.
const MAX_KEYED_CHANGE_COUNT: usize = 4096;

/// Every statement uses the keys of its tables. DDL and large writes write them.
fn compute_table_key(name: &str) -> u64 {
    xxh3_64(name.to_ascii_lowercase().as_bytes())
}

/// Every change writes this key. Only a large write, and a DROP or RENAME of the table or a column,
/// use it. Keys are hashes of names, so a write after a RENAME depends on earlier ones only through it.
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
pub fn compute_value_key(value: ValueRef<'_>) -> Option<u64> {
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

/// Adds the row of `table` that has `rowid` to `keys`. Returns whether there is room for further rows.
fn add_relied_row(keys: &mut ReliedKeys, table: &str, rowid: i64) -> bool {
    let table_key = compute_table_key(table);
    let has_room = keys.row_keys.len() < MAX_KEYED_CHANGE_COUNT;
    keys.row_keys.extend(has_room.then(|| ValueRef::Integer(rowid).compute_hash(table_key)));
    let table_key = if has_room { table_key } else { compute_any_row_key(table_key) };
    if !keys.table_keys.contains(&table_key) {
        keys.table_keys.push(table_key);
    }
    has_room
}

/// Returns the keys of the rows `rowids`.
pub fn list_relied_keys(rowids: &TableRowids) -> ReliedKeys {
    let mut keys = ReliedKeys::default();
    for (table, set) in rowids {
        set.iter_ranges().flatten().all(|rowid| add_relied_row(&mut keys, table, rowid));
    }
    keys
}

#[derive(Default)]
pub struct WriteSetRecorder {
    relied_keys: ReliedKeys,
    written_keys: Vec<u64>,
    used_keys: Vec<u64>,
    /// The written keys that are only one column of a composite key.
    part_keys: Vec<u64>,
    /// The table and name of each column that the current statement's own text reads in rows that it updates.
    read_columns: Vec<(String, String)>,
    /// Whether the write has no expectations, so that only its keys notice a changed input.
    is_unchecked: bool,
    /// If so: like `read_columns`, with the reads of triggers.
    all_read_columns: Vec<(String, String)>,
    /// By table key.
    change_counts: HashMap<u64, usize>,
    /// Of each table that a statement reads or writes.
    table_keys: Vec<u64>,
    pub row_changes: RowChangeRecorder,
    lacks_row_changes: bool,
    /// By root page: the last rowid that SQLite's own rule has chosen, until its row is inserted.
    native_rowids: HashMap<u32, i64>,
}

impl WriteSetRecorder {
    /// `parameters` are those of the whole script.
    pub fn new(parameters: &[(String, Value)], is_unchecked: bool) -> Self {
        let mut recorder = Self { is_unchecked, ..Self::default() };
        recorder.row_changes.add_parameters(parameters.iter().map(|(_, value)| value));
        recorder
    }

    pub fn begin_statement(&mut self, sql: &str, arguments: &[&Value], accesses: &Accesses) {
        self.native_rowids.clear();
        add_rowid_keys(&mut self.used_keys, sql, arguments.iter().copied());
        let is_own_read = |(table, column): &&(String, String)| {
            accesses.assigned_columns.contains_key(table)
                && tokenize(sql).any(|it| unquote_token(it.text).eq_ignore_ascii_case(column))
        };
        self.read_columns = accesses.read_columns.iter().filter(is_own_read).cloned().collect();
        if self.is_unchecked {
            let columns = accesses.read_columns.iter();
            let updated =
                columns.filter(|(table, _)| accesses.assigned_columns.contains_key(table));
            self.all_read_columns = updated.cloned().collect();
        }
        let names = accesses.read_tables.iter().chain(&accesses.written_tables);
        self.table_keys.extend(names.chain(&accesses.contexts).map(|name| compute_table_key(name)));
        let renamed_table = (accesses.altered_table.as_ref())
            .filter(|_| tokenize(sql).any(|token| token.is_keyword("RENAME")));
        let names = accesses.discarded_tables.iter().chain(renamed_table);
        self.used_keys.extend(names.map(|name| compute_any_row_key(compute_table_key(name))));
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
    /// With `is_converted`, release 0.1.0 has stored which do.
    pub fn add_native_rowid(&mut self, root_page: u32, rowid: i64, is_converted: bool) {
        self.written_keys.extend((!is_converted).then_some(VOLUME_KEY));
        self.native_rowids.insert(root_page, rowid);
    }

    /// Notes that the write means the row of `table` that has `rowid` now.
    pub fn add_relied_row(&mut self, table: &Table, rowid: i64) {
        add_relied_row(&mut self.relied_keys, &table.owner, rowid);
    }

    /// `allocated_rowid` is the new rowid, if it is from the script's allocator.
    pub fn add_change(&mut self, event: &RowEvent<'_>, allocated_rowid: Option<AssignedRowid>) {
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
            self.add_value_keys(event, table_key, allocated_rowid.is_some());
            self.add_unique_keys(event);
        }
        if let Some(old) = &event.old
            && !event.table.is_identified_by_key(&old.values)
        {
            self.add_relied_row(event.table, old.rowid);
        }
        let inserted = event.new.as_ref().filter(|_| event.old.is_none());
        let native_rowid = inserted.and_then(|new| {
            let rowid = self.native_rowids.remove(&event.table.root_page)?;
            (rowid == new.rowid).then_some(AssignedRowid { row_index: 0, rowid })
        });
        self.row_changes.add_change(event, allocated_rowid.or(native_rowid));
    }

    fn add_row_keys(&mut self, event: &RowEvent<'_>, table_key: u64) {
        let table = event.table;
        let [old_key, new_key] = [&event.old, &event.new]
            .map(|image| image.as_ref().map(|image| compute_row_key(table, table_key, image)));
        self.used_keys.extend(old_key.into_iter().chain(new_key));
        self.used_keys.extend(event.old.as_ref().and_then(|old| compute_rowid_key(old.rowid)));
        let is_same_row = old_key == new_key;
        if !is_same_row {
            self.row_changes.row_keys.extend(old_key.into_iter().chain(new_key));
        }
        for (_, name) in self.all_read_columns.iter().filter(|(name, _)| *name == table.name) {
            let is_rowid = ["", "ROWID", table.get_rowid_label()].contains(&name.as_str());
            // A generated column can have any stored one as its input.
            let is_generated = !is_rowid && table.columns.iter().all(|column| column.name != *name);
            let inputs = table.columns.iter().filter(|column| is_generated || column.name == *name);
            self.used_keys
                .extend(inputs.filter_map(|it| Some(compute_cell_key(old_key?, &it.name))));
        }
        for (index, column) in table.columns.iter().enumerate() {
            // After `SET a = b`, an assignment of `b` must neither be missing nor come first.
            let is_read = |(name, read): &(String, String)| {
                event.is_direct
                    && !column.is_primary_key
                    && *read == column.name
                    && *name == table.name
            };
            if is_same_row && !event.is_assigned(index) && !self.read_columns.iter().any(is_read) {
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

    /// Writes one value of each unique key that the change creates. A row that refers to that key without
    /// a foreign key stores all its values, and so uses this one.
    fn add_unique_keys(&mut self, event: &RowEvent<'_>) {
        let (table, Some(new), true) = (event.table, &event.new, event.is_direct) else { return };
        for columns in &table.unique_keys {
            let is_changed = |&index: &usize| {
                event.old.as_ref().is_none_or(|old| old.values[index] != new.values[index])
            };
            let has_reference =
                |index| table.references.iter().any(|reference| reference.column == Some(index));
            // An integer is the most likely to equal an unrelated value.
            let own_columns = columns.iter().copied().filter(|index| !has_reference(*index));
            let selected =
                own_columns.max_by_key(|index| !matches!(new.values[*index], ValueRef::Integer(_)));
            let find_key = |index: usize| compute_value_key(new.values[index]);
            let Some(value_key) =
                selected.and_then(find_key).filter(|_| columns.iter().any(is_changed))
            else {
                continue;
            };
            let mut other_columns =
                columns.iter().copied().filter(|index| Some(*index) != selected);
            match other_columns.find_map(find_key) {
                Some(other_key) => {
                    self.part_keys.push(value_key);
                    self.written_keys.push(compute_pair_key(value_key, other_key));
                }
                None => self.written_keys.push(value_key),
            }
        }
    }

    /// `reserved_keys` are those of the script's own rowids.
    pub fn into_write_set(mut self, reserved_keys: Vec<u64>, has_placeholder: bool) -> WriteSet {
        // The keys of a large write are incomplete, so it uses every row of its tables.
        if self.change_counts.values().any(|count| *count >= MAX_KEYED_CHANGE_COUNT) {
            self.used_keys.extend(self.table_keys.iter().copied().map(compute_any_row_key));
        }
        self.used_keys.extend(self.table_keys.into_iter().chain([VOLUME_KEY]));
        self.written_keys.extend(reserved_keys);
        self.written_keys.append(&mut self.row_changes.row_keys);
        if !self.part_keys.is_empty() {
            self.written_keys.sort_unstable();
            self.part_keys.retain(|key| self.written_keys.binary_search(key).is_err());
            self.written_keys
                .extend(self.part_keys.iter().flat_map(|it| [*it, compute_part_key(*it)]));
        }
        let (row_changes, mut details) = self.row_changes.into_lists();
        details.relied_keys = self.relied_keys;
        let is_complete = details.statements.iter().all(|it| it.has_primary_changes);
        WriteSet {
            written_keys: sort_keys(self.written_keys),
            used_keys: sort_keys(self.used_keys),
            row_changes,
            has_all_row_changes: is_complete && !self.lacks_row_changes,
            has_placeholder,
            details: details.into(),
        }
    }
}
