//! Compares the changes of a statement with the digests that release 0.1.0 recorded.
//!
//! They cover the key and old image of each updated or deleted row, and every new value. They leave
//! out the rowids that this release's successors assign differently, and the copies of those.
//! Converted outboxes depend on these digests: they must never change.

use std::collections::{BTreeMap, HashSet};

use lazypage_core::script::{Script, Statement, TableExpectation};
use lazypage_core::version1::{TableDigest, TableDigests};
use lazypage_patched_sqlite::ValueRef;

use crate::row_event::RowEvent;
use crate::schema::CATALOG_NAME;
use crate::verify::digest::{Projection, hash_column, hash_row};

/// The changes of the running statement to one table.
struct FoundDigest {
    projection: Projection,
    insert_count: i64,
    digest: u64,
}

/// The state of one transaction.
#[derive(Default)]
pub struct Version1Comparison {
    /// The root page and rowid of each row that it has inserted.
    inserted_rows: HashSet<(u32, i64)>,
    /// The lowest and highest of those rowids, by table.
    inserted_ranges: BTreeMap<String, (i64, i64)>,
    /// Of the running statement.
    expected: Option<TableDigests>,
    /// By the name in `expected`, or else by the table's own.
    found: BTreeMap<String, FoundDigest>,
}

fn get_digests(statement: &Statement) -> Option<&TableDigests> {
    statement.expect.as_ref()?.version1_digests.as_ref()
}

impl Version1Comparison {
    /// Returns `None` unless a statement of `script` has such digests.
    pub fn from_script(script: &Script) -> Option<Self> {
        script.statements.iter().find_map(get_digests).map(|_| Self::default())
    }

    pub fn begin_statement(&mut self, statement: &Statement) {
        self.expected = get_digests(statement).cloned();
        self.found.clear();
    }

    pub fn add_change(&mut self, RowEvent { table, old, new, .. }: &RowEvent<'_>) {
        let Some(expected) = &self.expected else { return };
        // That release ignored a full-text table's options and the counters of AUTOINCREMENT.
        if !table.has_rowid && (!table.is_ordinary() || table.name == "sqlite_sequence") {
            return;
        }
        let default = TableDigest { table: table.name.clone(), ..TableDigest::default() };
        let mut row_tables = expected.tables.iter().take_while(|it| it.table != CATALOG_NAME);
        let expected = row_tables
            .find(|it| it.table == table.name || it.table == table.owner)
            .unwrap_or(&default);
        let found = self.found.entry(expected.table.clone()).or_insert_with(|| {
            let tags = table.columns.iter().map(|column| column.tag);
            FoundDigest {
                projection: Projection::match_columns(Some(&expected.columns), tags),
                insert_count: 0,
                digest: 0,
            }
        });
        if let (None, Some(new)) = (old, new) {
            self.inserted_rows.insert((table.root_page, new.rowid));
            found.insert_count += 1;
            let range = self
                .inserted_ranges
                .entry(expected.table.clone())
                .or_insert((new.rowid, new.rowid));
            *range = (range.0.min(new.rowid), range.1.max(new.rowid));
        }
        let hash_rowid = |rowid, seed| {
            let is_stable = table.has_rowid
                && !self.inserted_rows.contains(&(table.root_page, rowid))
                && expected.first_provisional_rowid.is_none_or(|first| rowid < first);
            if is_stable { ValueRef::Integer(rowid) } else { ValueRef::Null }.compute_hash(seed)
        };
        let mut row_hash = match old {
            Some(old) => hash_row(
                &found.projection,
                &old.values,
                hash_rowid(old.rowid, if new.is_some() { 2 } else { 3 }),
            ),
            None => ValueRef::Integer(found.insert_count).compute_hash(1),
        };
        if let Some(new) = new {
            row_hash = hash_rowid(new.rowid, row_hash);
            for (position, column) in (0..=u16::MAX).zip(found.projection.iter()) {
                if expected.reassignable_columns.binary_search(&position).is_err() {
                    let hash =
                        hash_column(column, &new.values, row_hash.wrapping_add(position.into()));
                    found.digest = found.digest.wrapping_add(hash);
                }
            }
        }
        found.digest = found.digest.wrapping_add(row_hash);
    }

    /// Returns a table whose changes differ. `tables` is the statement's current recording, whose
    /// digests of a schema change are still those of that release.
    pub fn find_differing_table(&self, tables: &[TableExpectation]) -> Option<String> {
        let TableDigests { tables: expected, inserted_ranges } = self.expected.as_ref()?;
        let mut ranges = inserted_ranges.iter();
        if let Some(range) =
            ranges.find(|it| self.inserted_ranges.get(&it.table) != Some(&(it.first, it.last)))
        {
            return Some(range.table.clone());
        }
        let row_table_count = expected.iter().take_while(|it| it.table != CATALOG_NAME).count();
        let (row_tables, schema_tables) = expected.split_at(row_table_count);
        let found_rows = self.found.iter().map(|(table, it)| (table, it.digest)).collect();
        let found_schema = tables.iter().skip_while(|it| it.table != CATALOG_NAME);
        let found_schema = found_schema.map(|it| (&it.table, it.digest)).collect();
        let find_difference = |(expected, found): (&[TableDigest], BTreeMap<&String, u64>)| {
            let expected: BTreeMap<_, _> =
                expected.iter().map(|it| (&it.table, it.digest)).collect();
            // An empty table has the digest 0.
            let is_different = |table: &&&String| {
                expected.get(*table).unwrap_or(&0) != found.get(*table).unwrap_or(&0)
            };
            expected.keys().chain(found.keys()).find(is_different).map(|table| String::clone(table))
        };
        [(row_tables, found_rows), (schema_tables, found_schema)]
            .into_iter()
            .find_map(find_difference)
    }
}
