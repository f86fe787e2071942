//! Digests of the rows that one statement inserts, updates and deletes.
//!
//! A table's digest covers the key and old image of each updated or deleted row, as a multiset, and
//! every new value. It leaves out what SQLite may assign differently on the server: the rowids of
//! provisional rows, and new values that are copies of such rowids. New values are summed by column,
//! so a column can be left out after the statement has run.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lazypage_core::script::{RowidCopy, RowidRange, TableExpectation, WriteSet};

use crate::derivation::Derivation;
use crate::digest::{Projection, Sample, hash_column, hash_row, match_columns};
use crate::schema::{Schema, Table};
use crate::sqlite::ValueRef;

/// Above this, a write set is marked as unbounded.
const MAX_WRITE_SET_ROW_COUNT: usize = 4096;

const INSERT_SEED: u64 = 1;
const UPDATE_SEED: u64 = 2;
const DELETE_SEED: u64 = 3;

/// A row before or after a change. `values` follow [`Table::columns`].
pub struct RowImage<'a> {
    pub rowid: i64,
    pub values: Vec<ValueRef<'a>>,
}

/// The state that the trackers of one transaction pass on.
#[derive(Clone, Default)]
pub struct TransactionWrites {
    pub inserted: Vec<RowidRange>,
    pub copies: Vec<RowidCopy>,
    pub write_set: WriteSet,
    /// The exact rowids in each range of `inserted`, if a statement needs row values.
    pub inserted_runs: BTreeMap<String, RowidRuns>,
}

/// A set of rowids, as a map from the first to the last of each run of consecutive insertions.
#[derive(Clone, Default)]
pub struct RowidRuns(BTreeMap<i64, i64>);

impl RowidRuns {
    fn contains(&self, rowid: i64) -> bool {
        self.0.range(..=rowid).next_back().is_some_and(|(_, last)| rowid <= *last)
    }

    fn insert(&mut self, rowid: i64) {
        match self.0.range_mut(..=rowid).next_back() {
            Some((_, last)) if rowid <= last.saturating_add(1) => *last = rowid.max(*last),
            _ => _ = self.0.insert(rowid, rowid),
        }
    }

    pub fn is_sparse(&self) -> bool {
        self.0.len() > 1
    }
}

/// What is needed only when a device first runs a statement.
pub struct RecordingInputs {
    /// The rowids of earlier unconfirmed writes.
    pub earlier_ranges: Rc<[RowidRange]>,
    /// The tables whose rowids the statement can read, and so copy.
    pub readable_tables: BTreeSet<String>,
    pub derivation: Derivation,
    /// By table, the rowid from which all rows were inserted by unconfirmed writes.
    pub provisional_starts: BTreeMap<String, i64>,
}

/// The changes of one statement to one table.
pub struct TableChanges {
    table: Rc<Table>,
    expectation: TableExpectation,
    projection: Projection,
    /// Whether `expectation.first_provisional_rowid` had an effect.
    has_provisional_row: bool,
    is_recorded: bool,
    insert_count: i64,
    old_digest: u64,
    new_digests: Vec<u64>,
    pub sample: Sample,
}

/// Receives the changes of one statement.
#[derive(Default)]
pub struct ChangeTracker {
    /// `None` ignores all changes.
    schema: Option<Rc<Schema>>,
    pub writes: TransactionWrites,
    pub recording: Option<RecordingInputs>,
    /// `None` tracks rowids only. An empty list records from scratch.
    pub expected_tables: Option<Vec<TableExpectation>>,
    pub tables: Vec<TableChanges>,
    /// Whether changes to R*Tree tables are worth a second run of the statement.
    pub needs_spatial_rows: bool,
    /// Ids that the statement touched in R*Tree tables, by the name of the `_rowid` shadow table.
    pub spatial_ids: BTreeSet<(String, i64)>,
}

impl ChangeTracker {
    pub fn new(schema: Option<Rc<Schema>>, writes: TransactionWrites) -> Self {
        Self { schema, writes, ..Self::default() }
    }

    /// Returns the table whose rows are stored in `storage_name`, if the hook can report them.
    pub fn resolve_table(&mut self, storage_name: &str, rowid: i64) -> Option<Rc<Table>> {
        let schema = self.schema.as_ref()?;
        if self.needs_spatial_rows && schema.spatial_tables.contains_key(storage_name) {
            self.spatial_ids.insert((storage_name.to_owned(), rowid));
        }
        schema.tables_by_storage.get(storage_name).cloned()
    }

    /// Returns whether [`RowImage::values`] must be filled in.
    pub fn needs_values(&self) -> bool {
        self.recording.is_some() || self.expected_tables.is_some()
    }

    pub fn record_change(
        &mut self,
        table: &Rc<Table>,
        old: Option<&RowImage<'_>>,
        new: Option<&RowImage<'_>>,
    ) {
        let copied_columns = new.map(|new| self.record_copies(table, old, new)).unwrap_or_default();
        if let (None, Some(new), true) = (old, new, table.has_rowid) {
            extend_range(&mut self.writes.inserted, &table.name, new.rowid);
            if self.needs_values() {
                self.writes.inserted_runs.entry(table.name.clone()).or_default().insert(new.rowid);
            }
        }
        if self.recording.is_some() {
            old.iter().chain(&new).for_each(|image| self.add_to_write_set(table, image));
        }
        if self.expected_tables.is_some() {
            let index = self.find_or_add_table(table);
            let own_rowids = self.writes.inserted_runs.get(&table.name);
            self.tables[index].add_change(old, new, own_rowids, &copied_columns);
        }
    }

    /// Records the columns whose new value may be a provisional rowid, or be computed from one.
    /// Returns the indexes of the former.
    fn record_copies(
        &mut self,
        table: &Table,
        old: Option<&RowImage<'_>>,
        new: &RowImage<'_>,
    ) -> Vec<usize> {
        let Some(recording) = &self.recording else { return Vec::new() };
        let mut indexes = Vec::new();
        let ranges = recording.earlier_ranges.iter().chain(&self.writes.inserted);
        let ranges: Vec<_> =
            ranges.filter(|range| recording.readable_tables.contains(&range.table)).collect();
        for (index, (column, &value)) in table.columns.iter().zip(&new.values).enumerate() {
            if ranges.is_empty() || old.is_some_and(|old| old.values[index] == value) {
                continue;
            }
            let is_copy_of = |range: &RowidRange| matches!(value, ValueRef::Integer(integer) if range.contains(integer));
            let is_derived = !ranges.iter().any(|range| is_copy_of(range));
            if !is_derived {
                indexes.push(index);
            } else if recording.derivation.is_known_value(column, value) {
                continue;
            }
            let is_source = |range: &RowidRange| match is_derived {
                true => recording.derivation.can_read_range(range, table, old),
                false => is_copy_of(range),
            };
            for range in ranges.iter().filter(|range| is_source(range)) {
                let copy = RowidCopy {
                    source_table: range.table.clone(),
                    table: table.name.clone(),
                    column: column.name.clone(),
                    is_derived,
                };
                if !self.writes.copies.contains(&copy) {
                    self.writes.copies.push(copy);
                }
            }
        }
        indexes
    }

    fn add_to_write_set(&mut self, table: &Table, image: &RowImage<'_>) {
        let WriteSet { row_hashes, is_unbounded } = &mut self.writes.write_set;
        *is_unbounded |= row_hashes.len() >= MAX_WRITE_SET_ROW_COUNT;
        if *is_unbounded {
            return row_hashes.clear();
        }
        let seed = ValueRef::Text(table.name.as_bytes()).compute_hash(0);
        let hash = if table.has_rowid {
            ValueRef::Integer(image.rowid).compute_hash(seed)
        } else {
            let key =
                table.columns.iter().zip(&image.values).filter(|(column, _)| column.is_primary_key);
            key.fold(seed, |hash, (_, value)| value.compute_hash(hash))
        };
        if let Err(position) = row_hashes.binary_search(&hash) {
            row_hashes.insert(position, hash);
        }
    }

    fn find_or_add_table(&mut self, table: &Rc<Table>) -> usize {
        if let Some(index) =
            self.tables.iter().position(|changes| Rc::ptr_eq(&changes.table, table))
        {
            return index;
        }
        let tags = table.columns.iter().map(|column| column.tag);
        let recorded =
            self.expected_tables.iter().flatten().find(|recorded| recorded.table == table.name);
        let expectation = recorded.cloned().unwrap_or_else(|| {
            let start = self
                .recording
                .as_ref()
                .and_then(|recording| recording.provisional_starts.get(&table.name));
            TableExpectation {
                table: table.name.clone(),
                columns: tags.clone().collect(),
                first_provisional_rowid: start.copied(),
                ..TableExpectation::default()
            }
        });
        self.tables.push(TableChanges {
            table: table.clone(),
            projection: match_columns(&expectation.columns, tags),
            has_provisional_row: false,
            is_recorded: recorded.is_some(),
            insert_count: 0,
            old_digest: 0,
            new_digests: vec![0; expectation.columns.len()],
            sample: Sample::default(),
            expectation,
        });
        self.tables.len() - 1
    }
}

fn extend_range(ranges: &mut Vec<RowidRange>, table: &str, rowid: i64) {
    match ranges.iter_mut().find(|range| range.table == table) {
        Some(range) => (range.first, range.last) = (range.first.min(rowid), range.last.max(rowid)),
        None => ranges.push(RowidRange {
            table: table.to_owned(),
            first: rowid,
            last: rowid,
            is_derived: false,
        }),
    }
}

impl TableChanges {
    /// `own_rowids` holds the rowids that this transaction has inserted into the table.
    fn add_change(
        &mut self,
        old: Option<&RowImage<'_>>,
        new: Option<&RowImage<'_>>,
        own_rowids: Option<&RowidRuns>,
        copied_columns: &[usize],
    ) {
        let (old_label, new_label, seed) = match (old, new) {
            (Some(_), Some(_)) => ("before update", "after update", UPDATE_SEED),
            (Some(_), None) => ("deleted", "", DELETE_SEED),
            _ => ("", "inserted", INSERT_SEED),
        };
        let mut row_hash = seed;
        if let Some(old) = old {
            let key = self.get_stable_rowid(old.rowid, own_rowids);
            row_hash = hash_row(&self.projection, &old.values, key.compute_hash(seed));
            match new.is_none().then(|| self.find_unseen_value(old)).flatten() {
                // Deleting the row would discard a value that the device has never seen.
                Some(column) => {
                    let label = format!("deleted, with a value in the added column {column}");
                    row_hash = ValueRef::Text(label.as_bytes()).compute_hash(row_hash);
                    self.add_to_sample(&label, key, old);
                }
                None => self.add_to_sample(old_label, key, old),
            }
        } else {
            self.insert_count += 1;
            row_hash = ValueRef::Integer(self.insert_count).compute_hash(row_hash);
        }
        if let Some(new) = new {
            let key = self.get_stable_rowid(new.rowid, own_rowids);
            row_hash = key.compute_hash(row_hash);
            for (position, (digest, &column)) in
                (0..).zip(self.new_digests.iter_mut().zip(&self.projection))
            {
                *digest = digest.wrapping_add(hash_column(
                    column,
                    &new.values,
                    row_hash.wrapping_add(position),
                ));
            }
            self.add_to_sample(new_label, key, new);
        }
        self.old_digest = self.old_digest.wrapping_add(row_hash);

        // While recording, the projection is the identity, so indexes are positions.
        let reassignable = &mut self.expectation.reassignable_columns;
        for &index in copied_columns.iter().filter(|_| !self.is_recorded) {
            if !reassignable.contains(&(index as u16)) {
                reassignable.push(index as u16);
            }
        }
    }

    /// Returns a column that was added since the recording, in which `image` has no default value.
    fn find_unseen_value(&self, image: &RowImage<'_>) -> Option<&str> {
        let mut columns = self.table.columns.iter().zip(&image.values).enumerate();
        let (_, (column, _)) = columns.find(|(index, (column, value))| {
            self.is_recorded
                && !self.projection.contains(&Some(*index))
                && !column.is_default(**value)
        })?;
        Some(&column.name)
    }

    /// Returns `rowid`, or NULL if it may differ between the device and the server.
    fn get_stable_rowid(
        &mut self,
        rowid: i64,
        own_rowids: Option<&RowidRuns>,
    ) -> ValueRef<'static> {
        if !self.table.has_rowid || own_rowids.is_some_and(|runs| runs.contains(rowid)) {
            return ValueRef::Null;
        }
        if self.expectation.first_provisional_rowid.is_some_and(|first| rowid >= first) {
            self.has_provisional_row = true;
            return ValueRef::Null;
        }
        ValueRef::Integer(rowid)
    }

    fn add_to_sample(&mut self, label: &str, key: ValueRef<'_>, image: &RowImage<'_>) {
        let values = self.projection.iter().flatten().map(|&index| image.values[index]);
        self.sample.add_row([ValueRef::Text(label.as_bytes()), key].into_iter().chain(values));
    }

    fn compute_digest(&self) -> u64 {
        let reassignable = &self.expectation.reassignable_columns;
        let digests = self.new_digests.iter().enumerate();
        digests
            .filter(|&(position, _)| {
                !reassignable.iter().any(|&other| usize::from(other) == position)
            })
            .fold(self.old_digest, |sum, (_, digest)| sum.wrapping_add(*digest))
    }

    pub fn into_expectation(self) -> TableExpectation {
        let digest = self.compute_digest();
        let key_name = self.table.rowid_alias.as_deref().unwrap_or("(rowid)");
        let names =
            self.projection.iter().flatten().map(|&index| self.table.columns[index].name.as_str());
        let columns = ["(image)", key_name].into_iter().chain(names).map(str::to_owned).collect();
        TableExpectation {
            first_provisional_rowid: self
                .expectation
                .first_provisional_rowid
                .filter(|_| self.has_provisional_row),
            digest,
            sample: Some(Box::new(self.sample.into_rows(columns))),
            ..self.expectation
        }
    }
}
