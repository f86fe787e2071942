//! Lists the rows that each statement changes, in bounded memory.
//!
//! Invariant: a statement has all of its primary changes or none, and likewise its secondary ones.
//! Its [`StatementRecord`] says which.

use std::collections::HashSet;

use lazypage_core::script::{
    AssignedRowid, ChangeDetails, ChangeSource, Counters, RowChange, RowChangeKind,
    StatementRecord, Value, abbreviate_bytes,
};
use lazypage_core::wire::LARGE_PARAMETER_BYTES;
use lazypage_patched_sqlite::ValueRef;

use crate::row_event::RowEvent;

/// Each limit applies to a script's primary changes, and separately to its secondary ones.
const MAX_CHANGE_COUNT: usize = 5000;
const MAX_CHANGE_BYTES: usize = 4 << 20;

/// What an INSERT, UPDATE or DELETE names.
#[derive(Clone, Default, PartialEq)]
pub enum Target {
    #[default]
    OrdinaryTable,
    View,
    VirtualTable(String),
}

/// The primary changes of a script, or the secondary ones.
#[derive(Default)]
struct ChangeList {
    /// Each with the size of the list up to and including it.
    changes: Vec<(RowChange, usize)>,
}

impl ChangeList {
    fn get_byte_count(&self) -> usize {
        self.changes.last().map_or(0, |(_, byte_count)| *byte_count)
    }

    fn has_changes_since(&self, ordinal: u32) -> bool {
        self.changes.last().is_some_and(|(change, _)| change.ordinal >= ordinal)
    }

    fn remove_changes_since(&mut self, ordinal: u32) {
        self.changes.truncate(self.changes.partition_point(|it| it.0.ordinal < ordinal));
    }
}

#[derive(Default)]
pub struct RowChangeRecorder {
    /// The value for [`ChangeDetails::schema_cookie`].
    pub schema_cookie: Option<u32>,
    primary: ChangeList,
    secondary: ChangeList,
    statements: Vec<StatementRecord>,
    /// The hashes of the large parameters. The outbox would otherwise hold each of them twice.
    parameter_hashes: HashSet<u64>,
    target: Target,
    next_ordinal: u32,
    /// The next ordinal at the last COMMIT, and at the start of the running statement.
    committed_ordinal: u32,
    statement_ordinal: u32,
    /// The lowercase name of each open savepoint, with the next ordinal and the length of `row_keys` at
    /// its start.
    savepoints: Vec<(String, u32, usize)>,
    /// The written keys of the rows that it has inserted or deleted. A rollback removes them, because
    /// the last writer of such a key counts as the origin of its row.
    pub row_keys: Vec<u64>,
    /// The length of `row_keys` at the last COMMIT.
    committed_key_count: usize,
}

fn abbreviate_value(value: ValueRef<'_>) -> Value {
    let abbreviated = match value {
        ValueRef::Text(bytes) => abbreviate_bytes(bytes).map(|it| ValueRef::Text(&it).to_value()),
        ValueRef::Blob(bytes) => abbreviate_bytes(bytes).map(Value::Blob),
        _ => None,
    };
    abbreviated.unwrap_or_else(|| value.to_value())
}

/// Returns the name, the old value and the new value of each column that `event` assigns.
fn list_cells<'a>(event: &'a RowEvent<'_>) -> Vec<(&'a str, [ValueRef<'a>; 2])> {
    let RowEvent { table, old, new, .. } = event;
    let mut cells: Vec<_> = (0..table.columns.len())
        .filter(|index| event.is_assigned(*index))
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
    cells
}

impl RowChangeRecorder {
    pub fn add_parameters<'a>(&mut self, values: impl Iterator<Item = &'a Value>) {
        let large_values =
            values.map(ValueRef::from).filter(|it| it.get_byte_count() >= LARGE_PARAMETER_BYTES);
        self.parameter_hashes.extend(large_values.map(|value| value.compute_hash(0)));
    }

    /// `counters` are those that the statement can read.
    pub fn begin_statement(&mut self, index: usize, target: Target, counters: Option<Counters>) {
        // A statement that does not begin here, such as COMMIT, changes no row.
        let complete = StatementRecord {
            has_primary_changes: true,
            has_secondary_changes: true,
            counters: None,
        };
        self.statements.resize(index, complete);
        self.statements.push(StatementRecord { counters, ..complete });
        (self.target, self.statement_ordinal) = (target, self.next_ordinal);
    }

    /// A view of a view, or an index without content, has no change that counts as primary.
    pub fn end_statement(&mut self) {
        if self.target != Target::OrdinaryTable
            && !self.primary.has_changes_since(self.statement_ordinal)
            && let Some(record) = self.statements.last_mut()
        {
            record.has_primary_changes = false;
        }
    }

    fn remove_changes_since(&mut self, ordinal: u32) {
        self.primary.remove_changes_since(ordinal);
        self.secondary.remove_changes_since(ordinal);
    }

    pub fn roll_back_statement(&mut self) {
        self.remove_changes_since(self.statement_ordinal);
    }

    pub fn end_transaction(&mut self, is_commit: bool) {
        if !is_commit {
            self.remove_changes_since(self.committed_ordinal);
            self.row_keys.truncate(self.committed_key_count);
        }
        self.committed_key_count = self.row_keys.len();
        self.committed_ordinal = self.next_ordinal;
        self.savepoints.clear();
    }

    /// `operation` is `BEGIN`, `RELEASE` or `ROLLBACK`, as the authorizer reports it.
    pub fn handle_savepoint(&mut self, operation: &str, name: &str) {
        let name = name.to_ascii_lowercase();
        match (operation, self.savepoints.iter().rposition(|(other, ..)| *other == name)) {
            ("BEGIN", _) => self.savepoints.push((name, self.next_ordinal, self.row_keys.len())),
            ("RELEASE", Some(index)) => self.savepoints.truncate(index),
            (_, Some(index)) => {
                self.remove_changes_since(self.savepoints[index].1);
                self.row_keys.truncate(self.savepoints[index].2);
                self.savepoints.truncate(index + 1);
            }
            _ => {}
        }
    }

    fn find_source(&self, event: &RowEvent<'_>) -> ChangeSource {
        match (&self.target, event.table.is_ordinary()) {
            (Target::VirtualTable(name), false) if *name == event.table.name => {
                ChangeSource::VirtualTable
            }
            (_, false) => ChangeSource::Index,
            _ if event.is_direct => ChangeSource::Statement,
            (Target::View, _) if event.is_from_outermost_trigger => ChangeSource::View,
            _ => ChangeSource::Trigger,
        }
    }

    /// `assigned_rowid` is that of the new row, if its insert did not supply it.
    pub fn add_change(&mut self, event: &RowEvent<'_>, assigned_rowid: Option<AssignedRowid>) {
        let (source, table) = (self.find_source(event), event.table);
        let statement_index = self.statements.len().saturating_sub(1) as u32;
        let (kind, image) = match (&event.old, &event.new) {
            (Some(old), Some(_)) => (RowChangeKind::Update, old),
            (Some(old), None) => (RowChangeKind::Delete, old),
            (None, Some(new)) => (RowChangeKind::Insert, new),
            (None, None) => return,
        };
        let Some(record) = self.statements.last_mut() else { return };
        let (list, is_complete) = match source.is_primary() {
            true => (&mut self.primary, &mut record.has_primary_changes),
            false => (&mut self.secondary, &mut record.has_secondary_changes),
        };
        if !*is_complete {
            return;
        }
        let (mut byte_count, mut abbreviated_parameter_count) = (list.get_byte_count(), 0);
        let mut copy_value = |name: &str, value: ValueRef<'_>, is_abbreviated: bool| {
            let copy = is_abbreviated.then(|| abbreviate_value(value));
            byte_count += name.len() + copy.as_ref().map_or(value, ValueRef::from).get_byte_count();
            let is_kept = byte_count <= MAX_CHANGE_BYTES;
            copy.unwrap_or_else(|| if is_kept { value.to_value() } else { Value::Null })
        };
        let mut columns = Vec::new();
        for (name, [old, new]) in list_cells(event) {
            let is_parameter = source.is_primary()
                && new.get_byte_count() >= LARGE_PARAMETER_BYTES
                && self.parameter_hashes.contains(&new.compute_hash(0));
            abbreviated_parameter_count += u16::from(is_parameter);
            let old = copy_value(name, old, !source.is_primary());
            let new = copy_value("", new, !source.is_primary() || is_parameter);
            columns.push((name.to_owned(), old, new));
        }
        let key = match table.is_identified_by_key(&image.values) {
            true => (table.iterate_key(&image.values))
                .map(|(it, value)| (it.name.clone(), copy_value(&it.name, value, false)))
                .collect(),
            false => {
                // Every full-text table has this name for its `docid`.
                let is_document = !table.is_ordinary() && table.get_rowid_name() == "docid";
                let name = if is_document { "rowid" } else { table.get_rowid_name() };
                vec![(name.to_owned(), Value::Integer(image.rowid))]
            }
        };
        byte_count += table.name.len();
        if list.changes.len() >= MAX_CHANGE_COUNT || byte_count > MAX_CHANGE_BYTES {
            *is_complete = false;
            return list.remove_changes_since(self.statement_ordinal);
        }
        let change = RowChange {
            statement_index,
            table: table.name.clone(),
            key,
            kind,
            columns,
            ordinal: self.next_ordinal,
            source,
            assigned_rowid: assigned_rowid.filter(|_| kind == RowChangeKind::Insert),
            abbreviated_parameter_count,
        };
        list.changes.push((change, byte_count));
        self.next_ordinal += 1;
    }

    /// Returns the values for `row_changes` and `details` of a write set.
    pub fn into_lists(self) -> (Vec<RowChange>, ChangeDetails) {
        let lists = self.primary.changes.into_iter().chain(self.secondary.changes);
        let mut changes: Vec<_> = lists.map(|(change, _)| change).collect();
        changes.sort_by_key(|change| change.ordinal);
        let (row_changes, indirect_changes) =
            changes.into_iter().partition(|it| it.source == ChangeSource::Statement);
        (
            row_changes,
            ChangeDetails {
                statements: self.statements,
                indirect_changes,
                schema_cookie: self.schema_cookie,
                ..ChangeDetails::default()
            },
        )
    }
}
