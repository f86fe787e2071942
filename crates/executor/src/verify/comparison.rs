//! Digests of the rows that one statement inserts, updates and deletes.
//!
//! A table's digest is a sum over its changes, so the order of rows does not matter. Each change covers
//! its position among the changes of its row,
//! its rowids and primary key, and the whole row, except that an update covers the old and new values
//! of its assigned columns. The key of a new row in a sequential table is replaced by its ordinal.
//!
//! Queued scripts depend on these digests: they must never change.

use std::collections::HashMap;
use std::rc::Rc;

use lazypage_core::script::{ColumnTag, TableExpectation};
use lazypage_patched_sqlite::ValueRef;

use crate::row_event::RowEvent;
use crate::schema::{CATALOG_NAME, Schema, Table};
use crate::statement::Step;
use crate::statement::lexer::has_wildcard_column;
use crate::verify::digest::{Projection, Sample, hash_column, hash_row};

const INSERT_SEED: u64 = 1;
const UPDATE_SEED: u64 = 2;
const DELETE_SEED: u64 = 3;

/// The rowids of a change as they are compared. NULL stands for none, and a real for an ordinal.
#[derive(Clone, Copy)]
pub struct ComparedRowids {
    pub old: ValueRef<'static>,
    pub new: ValueRef<'static>,
    /// Whether `old` may belong to another row than on the device.
    pub is_reused: bool,
}

/// How the changes of one statement are digested.
pub struct Comparison {
    pub uses_version2_rules: bool,
    /// Otherwise only the tables in `layouts` are verified, and the others are recorded.
    verifies_all_tables: bool,
    keeps_samples: bool,
    keeps_large_samples: bool,
    /// Whether the statement itself can store a value in a column that its SQL does not name.
    may_copy_added_column: bool,
    /// The recorded columns of each table that may have others now.
    layouts: Vec<(String, Vec<ColumnTag>)>,
}

impl Comparison {
    pub fn new(step: &Step<'_>, schema: &Schema, keeps_large_samples: bool) -> Self {
        let Step { expected, keeps_samples, .. } = *step;
        let is_changed = |recorded: &&TableExpectation| {
            schema.find_table(&recorded.table).is_none_or(|table| {
                !table.columns.iter().map(|column| &column.tag).eq(&recorded.columns)
            })
        };
        let verifies_all_tables = expected.is_some_and(|expected| !expected.is_partial);
        let tables = expected.iter().flat_map(|expected| &expected.tables);
        // The entries from the catalog's on describe DDL, and are not computed from changes.
        let tables = tables.take_while(|it| it.table != CATALOG_NAME);
        let tables = tables.filter(|it| !verifies_all_tables || is_changed(it));
        let layouts: Vec<_> = tables.map(|it| (it.table.clone(), it.columns.clone())).collect();
        let may_copy_added_column = !layouts.is_empty() && has_wildcard_column(&step.statement.sql);
        Self {
            uses_version2_rules: step.uses_version2_rules(),
            verifies_all_tables,
            keeps_samples,
            keeps_large_samples,
            may_copy_added_column,
            layouts,
        }
    }
}

/// The changes of one statement to one table.
pub struct TableDigest {
    pub table: Rc<Table>,
    digest: u64,
    projection: Projection,
    is_verified: bool,
    row_digest: Option<u64>,
    has_reused_rowid: bool,
    may_copy_added_column: bool,
    /// By a hash of the row's key. Absent if no row can change twice.
    change_counts: Option<HashMap<u64, u64>>,
    pub sample: Sample,
}

impl TableDigest {
    /// Covers the recorded columns, or else all.
    pub fn new(table: Rc<Table>, comparison: &Comparison, may_revisit_rows: bool) -> Self {
        let layout = comparison.layouts.iter().find(|(name, _)| *name == table.name);
        let tags = table.columns.iter().map(|column| column.tag);
        Self {
            projection: Projection::match_columns(layout.map(|(_, columns)| &columns[..]), tags),
            digest: 0,
            is_verified: comparison.verifies_all_tables || layout.is_some(),
            row_digest: None,
            has_reused_rowid: false,
            change_counts: may_revisit_rows.then(HashMap::new),
            sample: Sample::new(comparison.keeps_samples, comparison.keeps_large_samples),
            may_copy_added_column: comparison.may_copy_added_column,
            table,
        }
    }

    pub fn add_change(&mut self, event: &RowEvent<'_>, rowids: ComparedRowids) {
        let position = self.count_change(event, rowids);
        let hash_rowids =
            |seed| rowids.new.compute_hash(rowids.old.compute_hash(seed + 4 * position));
        let hash = match (&event.old, &event.new) {
            (Some(old), Some(new)) => {
                self.add_to_sample("before update", rowids.old, &old.values);
                self.add_to_sample("after update", rowids.new, &new.values);
                let seed = hash_rowids(UPDATE_SEED);
                if !self.table.is_identified_by_key(&old.values) {
                    let row_hash = hash_row(&self.projection, &old.values, seed);
                    self.row_digest = Some(self.row_digest.unwrap_or(0).wrapping_add(row_hash));
                    self.has_reused_rowid |= rowids.is_reused;
                }
                let is_compared = |index: usize| {
                    self.table.columns[index].is_primary_key || event.is_assigned(index)
                };
                let columns =
                    (0..).zip(self.projection.iter()).filter(|(_, it)| it.is_some_and(is_compared));
                columns.fold(seed, |hash, (position, column)| {
                    let hash = hash_column(column, &old.values, hash.wrapping_add(position));
                    hash_column(column, &new.values, hash)
                })
            }
            (Some(old), None) => {
                self.hash_whole_row("deleted", rowids.old, &old.values, hash_rowids(DELETE_SEED))
            }
            (None, Some(new)) if self.projection.iter().any(|index| index.is_none()) => {
                self.hash_migrated_insert(rowids.new, &new.values, hash_rowids(INSERT_SEED))
            }
            // Its added columns have their defaults, which may be expressions.
            (None, Some(new)) if event.is_direct && !self.may_copy_added_column => {
                self.add_to_sample("inserted", rowids.new, &new.values);
                hash_row(&self.projection, &new.values, hash_rowids(INSERT_SEED))
            }
            (None, Some(new)) => {
                self.hash_whole_row("inserted", rowids.new, &new.values, hash_rowids(INSERT_SEED))
            }
            (None, None) => 0,
        };
        self.digest = self.digest.wrapping_add(hash);
    }

    /// Samples an inserted or deleted row, and returns its hash. The hash differs from the recorded
    /// one if the row has a value that the device has never seen.
    fn hash_whole_row(
        &mut self,
        action: &str,
        rowid: ValueRef<'_>,
        values: &[ValueRef<'_>],
        seed: u64,
    ) -> u64 {
        let label = self
            .find_unseen_value(values)
            .map(|column| format!("{action}, with a value in the added column {column}"));
        self.add_to_sample(label.as_deref().unwrap_or(action), rowid, values);
        hash_row(&self.projection, values, seed).wrapping_add(label.is_some().into())
    }

    /// Like [`Self::hash_whole_row`], for a new row of a table that has lost a recorded column. The row
    /// is equal if a renamed column has its default, as recorded, and if a dropped one was NULL.
    fn hash_migrated_insert(
        &mut self,
        rowid: ValueRef<'_>,
        values: &[ValueRef<'_>],
        seed: u64,
    ) -> u64 {
        let mut indexes = Vec::from_iter(self.projection.iter());
        let mut next_index = 0;
        for position in 0..indexes.len() {
            // A rename keeps the position among the other columns. An unrelated column can take that
            // position too, so it must not receive a value from the statement.
            let column = self.table.columns.get(next_index).zip(values.get(next_index));
            let is_renamed = column.is_some_and(|(column, value)| column.is_default(*value))
                && !indexes.contains(&Some(next_index));
            indexes[position] = indexes[position].or(is_renamed.then_some(next_index));
            next_index = indexes[position].map_or(next_index, |index| index + 1);
        }
        let columns = self.table.columns.iter().zip(values).enumerate();
        let mut added = columns.filter(|(index, _)| !indexes.contains(&Some(*index)));
        let has_unseen_value = added.any(|(_, (column, value))| !column.is_default(*value));
        self.add_to_sample("inserted", rowid, values);
        let cells = indexes.into_iter().map(|index| index.map_or(ValueRef::Null, |it| values[it]));
        cells
            .fold(seed, |hash, value| value.compute_hash(hash))
            .wrapping_add(has_unseen_value.into())
    }

    /// Returns how often the statement has changed the row before. Without that, changes that form a
    /// cycle would have the same sum from each of their starting values.
    fn count_change(&mut self, event: &RowEvent<'_>, rowids: ComparedRowids) -> u64 {
        let (Some(counts), Some(image)) =
            (&mut self.change_counts, event.old.as_ref().or(event.new.as_ref()))
        else {
            return 0;
        };
        let rowid = if event.old.is_some() { rowids.old } else { rowids.new };
        let key = match self.table.key_column_count {
            0 if !self.table.has_rowid => return 0,
            _ => self
                .table
                .iterate_key(&image.values)
                .fold(rowid.compute_hash(0), |key, (_, it)| it.compute_hash(key)),
        };
        let count = counts.entry(key).or_default();
        std::mem::replace(count, *count + 1)
    }

    /// Returns a column that was added since the recording, and whose value is not its default.
    fn find_unseen_value(&self, values: &[ValueRef<'_>]) -> Option<&str> {
        let Projection::Matched(indexes) = &self.projection else { return None };
        let mut columns = self.table.columns.iter().zip(values).enumerate();
        let (_, (column, _)) = columns.find(|(index, (column, value))| {
            !indexes.contains(&Some(*index)) && !column.is_default(**value)
        })?;
        Some(&column.name)
    }

    fn add_to_sample(&mut self, label: &str, rowid: ValueRef<'_>, values: &[ValueRef<'_>]) {
        let values = self.projection.iter().flatten().map(|index| values[index]);
        self.sample.add_row([ValueRef::Text(label.as_bytes()), rowid].into_iter().chain(values));
    }

    /// When verifying, the result has no `columns`, and a `row_digest` only if that must be compared.
    pub fn into_expectation(self) -> TableExpectation {
        let iterate_columns =
            || self.projection.iter().flatten().map(|index| &self.table.columns[index]);
        let labels = ["(image)", self.table.get_rowid_label()].into_iter();
        let row_digest = self.row_digest.filter(|_| !self.is_verified || self.has_reused_rowid);
        TableExpectation {
            table: self.table.name.clone(),
            columns: iterate_columns().filter(|_| !self.is_verified).map(|it| it.tag).collect(),
            digest: self.digest,
            row_digest: row_digest.map(u64::to_le_bytes),
            sample: self
                .sample
                .into_rows(labels.chain(iterate_columns().map(|it| it.name.as_str()))),
        }
    }
}
