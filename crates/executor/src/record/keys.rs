//! Records the [`KeyList`] of a transaction. See `journal/decisions/row-identity.md`.
//!
//! The recorder logs each change of a key or a table. A rollback truncates the log, and the commit
//! reduces it to its net effect.

mod net_effect;

use std::collections::{BTreeMap, HashMap};

use lazypage_core::script::{KeyList, Value};

use crate::row_event::{RowEvent, RowImage};
use crate::schema::Table;

/// Beyond this many log entries, only the bounds of a table's changed rowids are kept.
const MAX_ROW_ENTRY_COUNT: usize = 1 << 20;
/// Beyond this size of primary keys, any key of a changed WITHOUT ROWID table counts as changed.
const MAX_PRIMARY_KEY_BYTES: usize = 1 << 20;

/// Where the key of an inserted row comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum KeyOrigin {
    /// SQLite or the replica has chosen it, or an UPDATE has moved another row to it.
    Assigned,
    /// The statement has supplied it.
    Explicit,
    /// It is a hidden rowid that was chosen for the row of a SELECT. That row may have had the same one.
    Renumbered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum RowOperation {
    Insert(KeyOrigin),
    Update,
    Delete,
}

/// One operation on consecutive keys.
#[derive(Clone, Copy)]
struct RowEntry {
    /// The index in [`KeyRecorder::names`] of the table's name at that time.
    name_index: u32,
    /// Otherwise the keys are indexes in [`KeyRecorder::primary_keys`].
    has_rowids: bool,
    operation: RowOperation,
    /// If the source rows of these inserts have the same rowids: an index in [`KeyRecorder::copy_sources`].
    sources_index: Option<u32>,
    first_key: i64,
    last_key: i64,
}

/// A change of a table as a whole.
pub enum TableOperation {
    Create,
    /// It has the table's rowids if another table has copies of its rows.
    Drop(Option<lazypage_core::script::RowidSet>),
    RenameTo(String),
    /// VACUUM has changed its hidden rowids.
    Renumber,
}

struct TableEntry {
    /// The number of row entries that precede it.
    position: usize,
    name: String,
    operation: TableOperation,
}

/// The lengths of both logs.
#[derive(Clone, Copy, Default)]
struct LogPosition {
    row_count: usize,
    table_count: usize,
}

/// Whether the running INSERT ... SELECT copies rows with their rowids. One equal rowid can be a
/// coincidence, so all its rows must have one.
#[derive(Default)]
enum CopyState {
    #[default]
    NotCopying,
    BeforeFirstRow,
    Copying {
        target_index: u32,
        /// Each b-tree whose cursor has had all new rowids, with its table's index in [`KeyRecorder::names`].
        sources: Vec<(u32, u32)>,
    },
}

#[derive(Default)]
pub struct KeyRecorder {
    names: Vec<String>,
    row_entries: Vec<RowEntry>,
    table_entries: Vec<TableEntry>,
    /// For each statement that has copied rows: the indexes in `names` of their source tables.
    copy_sources: Vec<Vec<u32>>,
    /// The bounds of the keys that `row_entries` had no room for. No rollback undoes them.
    excess_entries: BTreeMap<(u32, RowOperation), RowEntry>,
    primary_keys: Vec<Vec<Value>>,
    /// The indexes in `primary_keys`, by two hashes of the key.
    primary_key_indexes: HashMap<[u64; 2], i64>,
    primary_key_bytes: usize,
    /// Whether a statement has written `sqlite_schema` directly.
    pub has_edited_schema: bool,
    /// By root page: the last rowid that SQLite's own rule has chosen in the running statement.
    native_rowids: BTreeMap<u32, i64>,
    /// Whether the running statement is an INSERT ... SELECT.
    inserts_selected_rows: bool,
    copy_state: CopyState,
    transaction_start: LogPosition,
    statement_start: LogPosition,
    savepoints: Vec<(String, LogPosition)>,
}

impl KeyRecorder {
    fn get_position(&self) -> LogPosition {
        LogPosition { row_count: self.row_entries.len(), table_count: self.table_entries.len() }
    }

    fn truncate_logs(&mut self, position: LogPosition) {
        self.row_entries.truncate(position.row_count);
        self.table_entries.truncate(position.table_count);
    }

    /// `inserts_selected_rows` is true for an INSERT ... SELECT.
    pub fn begin_statement(&mut self, inserts_selected_rows: bool) {
        self.statement_start = self.get_position();
        self.inserts_selected_rows = inserts_selected_rows;
        self.native_rowids.clear();
        self.copy_state =
            if inserts_selected_rows { CopyState::BeforeFirstRow } else { CopyState::NotCopying };
    }

    /// Keeps the statement's changes. `savepoint` is its operation (`BEGIN`, `RELEASE` or `ROLLBACK`)
    /// and name, as the authorizer reports them.
    pub fn end_statement(&mut self, savepoint: Option<&(String, String)>) {
        if let CopyState::Copying { target_index, sources } = std::mem::take(&mut self.copy_state) {
            let entries = self.row_entries[self.statement_start.row_count..].iter_mut();
            for entry in entries.filter(|entry| entry.name_index == target_index) {
                entry.sources_index = Some(self.copy_sources.len() as u32);
            }
            self.copy_sources.push(sources.into_iter().map(|(_, name_index)| name_index).collect());
        }
        let Some((operation, name)) = savepoint else { return };
        if operation == "BEGIN" {
            self.savepoints.push((name.clone(), self.get_position()));
        } else if let Some(index) =
            self.savepoints.iter().rposition(|(other, _)| other.eq_ignore_ascii_case(name))
        {
            let is_rollback = operation == "ROLLBACK";
            if is_rollback {
                self.truncate_logs(self.savepoints[index].1);
            }
            self.savepoints.truncate(index + usize::from(is_rollback));
        }
    }

    pub fn roll_back_statement(&mut self) {
        self.truncate_logs(self.statement_start);
    }

    pub fn end_transaction(&mut self, is_commit: bool) {
        match is_commit {
            true => self.transaction_start = self.get_position(),
            false => self.truncate_logs(self.transaction_start),
        }
        self.savepoints.clear();
    }

    fn intern_name(&mut self, name: &str) -> u32 {
        let index = self.names.iter().rposition(|other| other == name).unwrap_or_else(|| {
            self.names.push(name.to_owned());
            self.names.len() - 1
        });
        index as u32
    }

    /// Returns the rowid of `image`, or the index of its primary key. Keys beyond the limit share the
    /// index past the end.
    fn intern_key(&mut self, table: &Table, image: &RowImage<'_>) -> i64 {
        if table.has_rowid {
            return image.rowid;
        }
        let iterate_values = || table.iterate_key(&image.values).map(|(_, value)| value);
        let hashes =
            [1, 2].map(|seed| iterate_values().fold(seed, |hash, value| value.compute_hash(hash)));
        if let Some(index) = self.primary_key_indexes.get(&hashes) {
            return *index;
        }
        let index = self.primary_keys.len() as i64;
        let byte_counts = iterate_values().map(|value| size_of::<Value>() + value.get_byte_count());
        self.primary_key_bytes = self.primary_key_bytes.saturating_add(byte_counts.sum());
        if self.primary_key_bytes <= MAX_PRIMARY_KEY_BYTES {
            self.primary_keys.push(iterate_values().map(|value| value.to_value()).collect());
            self.primary_key_indexes.insert(hashes, index);
        }
        index
    }

    /// Returns whether the statement's next insert needs [`Self::add_source_rows`].
    pub fn may_copy_rows(&self) -> bool {
        !matches!(self.copy_state, CopyState::NotCopying)
    }

    /// Precedes the statement's own insert into `target`. The read cursors on `root_pages` stand on
    /// rows that have the new rowid. `find_name` returns the table of such a b-tree.
    pub fn add_source_rows(
        &mut self,
        target: &Table,
        root_pages: &[u32],
        find_name: impl Fn(u32) -> Option<String>,
    ) {
        let (target_index, mut sources) = match std::mem::take(&mut self.copy_state) {
            CopyState::NotCopying => return,
            CopyState::Copying { target_index, sources } => (target_index, sources),
            CopyState::BeforeFirstRow => {
                let target_index = self.intern_name(&target.name);
                // A BEFORE trigger has already changed the target.
                let entries = &self.row_entries[self.statement_start.row_count..];
                if entries.iter().any(|entry| entry.name_index == target_index) {
                    return;
                }
                let find_source = |page: &u32| Some((*page, self.intern_name(&find_name(*page)?)));
                (target_index, root_pages.iter().filter_map(find_source).collect())
            }
        };
        sources.retain(|(root_page, _)| root_pages.contains(root_page));
        if !sources.is_empty() {
            self.copy_state = CopyState::Copying { target_index, sources };
        }
    }

    /// Receives a rowid that SQLite's own rule has chosen.
    pub fn add_native_rowid(&mut self, root_page: u32, rowid: i64) {
        self.native_rowids.insert(root_page, rowid);
    }

    /// `is_allocated` is true if the runner has chosen the new rowid.
    pub fn add_change(&mut self, event: &RowEvent<'_>, is_allocated: bool) {
        let (table, name_index) = (event.table, self.intern_name(&event.table.name));
        if matches!(self.copy_state, CopyState::Copying { target_index, .. } if target_index == name_index)
            && (!event.is_direct || event.old.is_some())
        {
            self.copy_state = CopyState::NotCopying;
        }
        let [old_key, new_key] = [&event.old, &event.new]
            .map(|image| image.as_ref().map(|image| self.intern_key(table, image)));
        let origin = if old_key.is_some() {
            KeyOrigin::Assigned
        } else if !is_allocated && self.native_rowids.get(&table.root_page) != new_key.as_ref() {
            KeyOrigin::Explicit
        } else if self.inserts_selected_rows && table.rowid_alias.is_none() {
            KeyOrigin::Renumbered
        } else {
            KeyOrigin::Assigned
        };
        let operations = match old_key == new_key {
            true => [(RowOperation::Update, old_key), (RowOperation::Update, None)],
            false => [(RowOperation::Delete, old_key), (RowOperation::Insert(origin), new_key)],
        };
        for (operation, key) in operations {
            let (Some(key), has_rowids) = (key, table.has_rowid) else { continue };
            self.add_entry(RowEntry {
                name_index,
                has_rowids,
                operation,
                sources_index: None,
                first_key: key,
                last_key: key,
            });
        }
    }

    fn add_entry(&mut self, entry: RowEntry) {
        let kind = (entry.name_index, entry.operation);
        if let Some(last) = self.row_entries[self.statement_start.row_count..].last_mut()
            && (last.name_index, last.operation) == kind
            && last.sources_index.is_none()
            && last.last_key.checked_add(1) == Some(entry.first_key)
        {
            last.last_key = entry.last_key;
        } else if self.row_entries.len() < MAX_ROW_ENTRY_COUNT {
            self.row_entries.push(entry);
        } else {
            let bounds = self.excess_entries.entry(kind).or_insert(entry);
            bounds.first_key = bounds.first_key.min(entry.first_key);
            bounds.last_key = bounds.last_key.max(entry.last_key);
        }
    }

    /// Records the creation of the table `name`, with the rowids from 1 to `last_key`.
    pub fn add_created_table(&mut self, name: &str, last_key: i64) {
        self.add_table_entry(name, TableOperation::Create);
        if last_key > 0 {
            let name_index = self.intern_name(name);
            self.add_entry(RowEntry {
                name_index,
                has_rowids: true,
                operation: RowOperation::Insert(KeyOrigin::Renumbered),
                sources_index: None,
                first_key: 1,
                last_key,
            });
        }
    }

    pub fn add_table_entry(&mut self, name: &str, operation: TableOperation) {
        let position = self.row_entries.len();
        self.table_entries.push(TableEntry { position, name: name.to_owned(), operation });
    }

    /// Returns whether a statement has copied rows, with their rowids, from any table.
    pub fn has_copied_rows(&self) -> bool {
        self.row_entries.iter().any(|entry| entry.sources_index.is_some())
    }

    /// Returns the name that the table `name` had before the transaction, unless that has created it.
    pub fn find_original_name<'a>(&'a self, mut name: &'a str) -> Option<&'a str> {
        for entry in self.table_entries.iter().rev() {
            match &entry.operation {
                TableOperation::Create if entry.name == name => return None,
                TableOperation::RenameTo(new_name) if new_name == name => name = &entry.name,
                _ => {}
            }
        }
        Some(name)
    }

    /// Returns the net effect of the transaction.
    pub fn into_list(self) -> KeyList {
        net_effect::compute_key_list(self)
    }
}
