//! Reads `sqlite_schema`, and matches the tables of two snapshots.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::{
    script::Value,
    wire::{SchemaChange, SchemaObject},
};
use xxhash_rust::xxh3::Xxh3Default;

use super::{Database, Failure, PageSource, definition::keeps_stored_columns};
use crate::{cells::PageNumber, header::HEADER_BYTES};

/// A larger schema counts as [`Failure::TooLarge`].
const MAX_SCHEMA_BYTES: usize = 32 << 20;

/// One row of `sqlite_schema`.
#[derive(Debug, PartialEq)]
pub struct SchemaEntry {
    rowid: Option<i64>,
    object_type: String,
    /// A byte that is not UTF-8 is replaced by U+FFFD.
    pub object: SchemaObject,
    /// The stored CREATE statement, if it is not UTF-8. `object` must then not be listed.
    pub non_utf8_sql: Option<Vec<u8>>,
    /// 0 unless it has a b-tree.
    pub root: PageNumber,
}

impl SchemaEntry {
    /// Returns whether it is a table with rows of its own. A virtual table has them in others.
    pub fn is_stored_table(&self) -> bool {
        self.object_type == "table" && self.root != 0
    }

    /// Returns the name as SQLite compares it.
    fn get_name_key(&self) -> String {
        self.object.name.to_ascii_lowercase()
    }

    pub fn is_virtual_table(&self) -> bool {
        self.object_type == "table" && self.root == 0
    }
}

/// Returns a text with U+FFFD for the bytes that are not UTF-8, and its stored bytes if it has such.
fn decode_text(value: Value) -> Result<(String, Option<Vec<u8>>), Failure> {
    match value {
        Value::Text(text) => Ok((text, None)),
        Value::NonUtf8Text(bytes) => Ok((String::from_utf8_lossy(&bytes).into(), Some(bytes))),
        _ => Err(Failure::Malformed),
    }
}

/// The objects of a database, without those of SQLite itself.
#[derive(Debug, Default)]
pub struct Schema {
    pub entries: Vec<SchemaEntry>,
    overflow_pages: Vec<PageNumber>,
    overflow_hash: u128,
}

/// The leaves of `sqlite_schema`.
pub struct SchemaPages {
    numbers: Vec<PageNumber>,
    /// Identifies the schema, together with [`Database::has_schema`].
    pub hash: u128,
}

/// A table of the new snapshot, with the table of the old one whose rows it continues.
pub type TablePair<'a> = (Option<&'a SchemaEntry>, &'a SchemaEntry);

impl<S: PageSource> Database<S> {
    async fn hash_schema_pages(&self, numbers: &[PageNumber]) -> Result<u128, Failure> {
        if numbers.len() * self.page_bytes > MAX_SCHEMA_BYTES {
            return Err(Failure::TooLarge);
        }
        let mut hasher = Xxh3Default::new();
        for (&number, page) in numbers.iter().zip(self.read_pages(numbers).await?) {
            hasher.update(&page[if number == 1 { HEADER_BYTES } else { 0 }..]);
        }
        Ok(hasher.digest128())
    }

    pub async fn find_schema_pages(&self) -> Result<SchemaPages, Failure> {
        let numbers = self.list_record_pages(self.header.is_some().into(), None).await?;
        Ok(SchemaPages { hash: self.hash_schema_pages(&numbers).await?, numbers })
    }

    /// Returns whether `schema`, which was read from leaves with the same hash, is this database's.
    pub async fn has_schema(&self, schema: &Schema) -> Result<bool, Failure> {
        Ok(self.hash_schema_pages(&schema.overflow_pages).await? == schema.overflow_hash)
    }

    pub async fn read_schema(&self, pages: &SchemaPages) -> Result<Schema, Failure> {
        let (mut entries, mut overflow_pages) = (Vec::new(), BTreeSet::new());
        let cells = self.read_cells(&pages.numbers, None).await?;
        let byte_count =
            cells.iter().fold(0, |sum: usize, cell| sum.saturating_add(cell.payload_bytes));
        if byte_count > MAX_SCHEMA_BYTES {
            return Err(Failure::TooLarge);
        }
        for cell in cells {
            let record = self.read_record(&cell, &mut overflow_pages).await?;
            let Ok([Value::Text(object_type), name, _, root, sql]) =
                <[Value; 5]>::try_from(record.values)
            else {
                return Err(Failure::Malformed);
            };
            let (name, _) = decode_text(name)?;
            if name.get(..7).is_some_and(|prefix| prefix.eq_ignore_ascii_case("sqlite_")) {
                continue;
            }
            let root = match root {
                Value::Integer(root) => root.try_into().unwrap_or(u32::MAX),
                Value::Null => 0,
                _ => return Err(Failure::Malformed),
            };
            let (sql, non_utf8_sql) = decode_text(sql)?;
            let object = SchemaObject { name, sql };
            entries.push(SchemaEntry {
                rowid: record.rowid,
                object_type,
                object,
                non_utf8_sql,
                root,
            });
        }
        // Otherwise one large tree could be compared once for each of many tables.
        let mut roots = BTreeSet::new();
        if !entries.iter().all(|entry| entry.root == 0 || roots.insert(entry.root)) {
            return Err(Failure::Malformed);
        }
        let overflow_pages = Vec::from_iter(overflow_pages);
        let overflow_hash = self.hash_schema_pages(&overflow_pages).await?;
        Ok(Schema { entries, overflow_pages, overflow_hash })
    }
}

impl Schema {
    /// Returns the changes from this schema to `new`, and its stored tables.
    ///
    /// A table continues one with the same definition. Unless `is_replaced` holds for its name, it also
    /// continues one with its row of `sqlite_schema` and its root, if ALTER TABLE has only renamed or
    /// appended columns. Any other table counts as created, and one that is not continued as dropped.
    /// A rename precedes the change that takes its old name.
    ///
    /// Fails with [`Failure::Malformed`] if the statement of a changed object is not UTF-8.
    pub fn compare_entries<'a>(
        &'a self,
        new: &'a Self,
        is_replaced: impl Fn(&str) -> bool,
    ) -> Result<(Vec<SchemaChange>, Vec<TablePair<'a>>), Failure> {
        let get_key = |entry: &'a SchemaEntry| {
            (&entry.object_type, &entry.object.name, &entry.object.sql, &entry.non_utf8_sql)
        };
        let mut unmatched =
            BTreeMap::from_iter(self.entries.iter().map(|entry| (get_key(entry), entry)));
        let mut pairs = Vec::from_iter(
            new.entries.iter().map(|entry| (unmatched.remove(&get_key(entry)), entry)),
        );
        let mut by_position = BTreeMap::from_iter(
            unmatched.into_values().map(|entry| ((entry.rowid, entry.root), entry)),
        );
        let mut changes = Vec::new();
        let describe_change =
            |entry: &SchemaEntry, old: Option<&SchemaEntry>, new: Option<&SchemaEntry>| {
                if old.into_iter().chain(new).any(|entry| entry.non_utf8_sql.is_some()) {
                    return Err(Failure::Malformed);
                }
                let [old, new] = [old, new].map(|entry| entry.map(|entry| entry.object.clone()));
                Ok(SchemaChange { object_type: entry.object_type.clone(), old, new })
            };
        let changed_indexes = Vec::from_iter((0..pairs.len()).filter(|&it| pairs[it].0.is_none()));
        let mut indexes_by_old_name = BTreeMap::new();
        for &index in &changed_indexes {
            let (old, entry) = &mut pairs[index];
            let position = (entry.rowid, entry.root);
            if entry.is_stored_table()
                && !is_replaced(&entry.object.name)
                && by_position.get(&position).is_some_and(|old| {
                    old.is_stored_table()
                        && keeps_stored_columns(&old.object.sql, &entry.object.sql)
                })
            {
                *old = by_position.remove(&position);
            }
            indexes_by_old_name.extend(old.map(|old| (old.get_name_key(), index)));
        }
        let mut is_listed = vec![false; pairs.len()];
        for first_index in changed_indexes {
            // Each change in `chain` takes the name that the next one releases.
            let (mut chain, mut next_index) = (Vec::new(), Some(first_index));
            while let Some(index) = next_index.filter(|&index| !is_listed[index]) {
                is_listed[index] = true;
                chain.push(index);
                // Triggers have a namespace of their own.
                let entry = Some(pairs[index].1).filter(|entry| entry.object_type != "trigger");
                next_index =
                    entry.and_then(|it| indexes_by_old_name.get(&it.get_name_key())).copied();
            }
            // No order applies a cycle of renames, so one of its tables is dropped and created.
            if chain.len() > 1 && next_index == Some(first_index) {
                let old = pairs[first_index].0.take();
                by_position.extend(old.map(|old| ((old.rowid, old.root), old)));
            }
            for (old, entry) in chain.into_iter().rev().map(|index| pairs[index]) {
                changes.push(describe_change(entry, old, Some(entry)));
            }
        }
        let dropped =
            by_position.into_values().rev().map(|entry| describe_change(entry, Some(entry), None));
        pairs.retain(|(_, entry)| entry.is_stored_table());
        Ok((dropped.chain(changes).collect::<Result<_, _>>()?, pairs))
    }
}
