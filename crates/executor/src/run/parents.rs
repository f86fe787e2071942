//! Records and compares the rows that a statement's new foreign key values name, or the keys of
//! the rows that it changes.
//!
//! A foreign key check accepts any row with the right rowid, also one that has replaced the parent.
//! Invariant: each such rowid is known not to be reused, or its row has the recorded values, or the
//! write conflicts.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lazypage_core::script::{
    ColumnTag, Conflict, ConflictKind, Expectation, ParentExpectation, Parents, ResultExpectation,
    RowFate, Value,
};
use lazypage_core::{ErrorKind, Result};
use lazypage_patched_sqlite::ValueRef;
use lazypage_sqlite_format::quote_identifier;

use crate::record::parent_rowids::ParentRowids;
use crate::schema::{Schema, Table};
use crate::session::Session;
use crate::statement::Step;
use crate::verify::digest::ResultDigest;

/// A first run reads a larger parent only if it is resident, so that a new child does not download it.
const MAX_FETCHED_ROW_BYTES: u32 = 16 << 10;
/// Larger parents, or more overflow pages of one foreign key, could exceed the sandbox's limits.
const MAX_ROW_BYTES: u32 = 8 << 20;
const MAX_OVERFLOW_BYTES: u64 = 64 << 20;

thread_local! {
    static IS_READ_OPTIONAL: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether a page source should answer its current read with `NotResident` rather than fetch.
pub fn is_read_optional() -> bool {
    IS_READ_OPTIONAL.get()
}

impl ParentRowids {
    fn read_generated_values(&mut self, session: &mut Session) -> Result<()> {
        for (table, key) in std::mem::take(&mut self.generated_rows) {
            let key_columns = table.columns.iter().filter(|column| column.is_primary_key);
            let names: Vec<_> = match table.has_rowid {
                true => vec![quote_identifier(table.get_rowid_name())],
                false => key_columns.map(|column| quote_identifier(&column.name)).collect(),
            };
            let (name, condition) = (quote_identifier(&table.name), names.join(" = ? AND "));
            for column in table.rowid_columns.iter().filter(|it| it.stored_column.is_none()) {
                let selected = quote_identifier(&column.name);
                let sql = format!("SELECT {selected} FROM main.{name} WHERE {condition} = ?");
                let prepared = session.prepare_statement(&sql)?;
                prepared.compiled.run(&session.handle, &Vec::from_iter(&key), |row| {
                    self.add_value(&table, column, row[0]);
                    Ok(())
                })?;
            }
        }
        for (key, query, value) in std::mem::take(&mut self.generated_keys) {
            session.prepare_statement(&query)?.compiled.run(&session.handle, &[&value], |row| {
                self.rowids.entry(key).or_default().extend(row[0].convert_to_rowid());
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Returns the first parent table with a rowid that may have been reused.
    fn find_reused_table<'a>(
        &self,
        session: &Session,
        schema: &'a Schema,
    ) -> Option<&'a Rc<Table>> {
        let tracker = session.tracker.borrow();
        self.direct_rows.iter().find_map(|(root_page, rowid)| {
            schema
                .find_table_by_root(*root_page)
                .filter(|table| tracker.get_fate(&table.name, *rowid) != RowFate::Kept)
        })
    }

    /// Returns the digest for [`Parents::StoredBytes`], unless it would omit overflow pages.
    fn digest_stored_bytes(&self, session: &Session) -> Result<Option<[u8; 8]>> {
        let mut digest = 0_u64;
        for &(root_page, rowid) in &self.direct_rows {
            session.check_cpu_time()?;
            let row = session.handle.find_stored_row(root_page, rowid, 0)?.unwrap_or_default();
            if row.overflow_bytes > 0 {
                return Ok(None);
            }
            digest = digest.wrapping_add(ValueRef::Integer(rowid).compute_hash(row.leaf_hash));
        }
        Ok(Some(digest.to_le_bytes()))
    }
}

/// Returns whether this transaction may give one of `rowids`, whose row is deleted, to a row of its
/// own in a sequential table, also later on.
fn may_reuse_number(
    session: &Session,
    schema: &Schema,
    table: &Table,
    rowids: &BTreeSet<i64>,
) -> Result<bool> {
    let tracker = session.tracker.borrow();
    for &rowid in rowids {
        if tracker.rowids.find_sequential_ordinal(table, rowid).is_some()
            || (schema.has_sequential_table
                && session.handle.find_stored_row(table.root_page, rowid, 0)?.is_none())
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn create_conflict(table: &Table, found: Option<ResultExpectation>) -> Box<Conflict> {
    Box::new(Conflict {
        kind: ConflictKind::ParentReplaced,
        table: Some(table.name.clone()),
        found: *found.and_then(|rows| rows.sample).unwrap_or_default(),
        ..Conflict::default()
    })
}

/// The value for [`Expectation::parents`], or a conflict that lacks its statement.
pub type ParentResult = Result<Parents, Box<Conflict>>;

/// Compares the parents of `step`, which has just run, or records those that it does not expect.
pub fn check_parents(session: &mut Session, step: &Step<'_>) -> Result<ParentResult> {
    let mut tracker = session.tracker.borrow_mut();
    let is_recording = tracker.recorder.is_some();
    let statement = tracker.statement.as_mut().filter(|_| !step.prepared.accesses.changes_schema);
    let Some(statement) = statement else { return Ok(Ok(Parents::None)) };
    let (mut found, schema) = (std::mem::take(&mut statement.parents), statement.schema.clone());
    drop(tracker);
    let is_listed_completely = step.expected.is_some_and(|expected| !expected.is_partial);
    if let Some(Expectation { parents: Parents::StoredBytes(digest), .. }) = step.expected
        && is_listed_completely
    {
        return Ok(match found.find_reused_table(session, &schema) {
            Some(table) if found.digest_stored_bytes(session)? != Some(*digest) => {
                Err(create_conflict(table, None))
            }
            _ => Ok(Parents::StoredBytes(*digest)),
        });
    }
    found.read_generated_values(session)?;
    let expected_parents = step.expected.map_or(&[][..], |expected| expected.parents.as_slice());
    let mut parents = Vec::new();
    for (&(tag, root_page), rowids) in &found.rowids {
        let Some(table) = schema.find_table_by_root(root_page) else { continue };
        // One column can reference several tables.
        let candidates = expected_parents.iter().filter(|parent| parent.reference.0 == tag);
        let expected = candidates.max_by_key(|parent| parent.table == table.name);
        let tracker = session.tracker.borrow();
        let fates = rowids.iter().map(|rowid| tracker.get_fate(&table.name, *rowid));
        let lost_fates = Vec::from_iter(fates.filter(|fate| *fate != RowFate::Kept));
        drop(tracker);
        // The foreign key is newer than the recording, or a partial run or release 0.2.0 omitted it.
        if expected.is_none() && step.expected.is_some() && (is_listed_completely || !is_recording)
        {
            if !lost_fates.is_empty() {
                return Ok(Err(create_conflict(table, None)));
            }
            continue;
        }
        let expected_rows = expected.and_then(|parent| parent.rows.as_ref());
        if is_recording {
            if let Some(recorder) = &mut session.tracker.borrow_mut().recorder {
                rowids.iter().for_each(|rowid| recorder.add_relied_row(table, *rowid));
            }
            let (reference, name) = (ColumnTag(tag), table.name.clone());
            parents.push(match expected.filter(|_| expected_rows.is_some()) {
                Some(expected) => ParentExpectation { table: name, ..expected.clone() },
                None => {
                    let is_first_run = step.expected.is_none();
                    let (rows, columns) =
                        digest_parents(session, table, rowids, None, is_first_run)?.unzip();
                    let column_digests = columns.into_iter().flatten().map(|it| it.1).collect();
                    ParentExpectation { reference, table: name, rows, column_digests }
                }
            });
        } else if !lost_fates.is_empty() || may_reuse_number(session, &schema, table, rowids)? {
            let (rows, columns) =
                digest_parents(session, table, rowids, expected_rows, false)?.unzip();
            let is_equal = rows
                .as_ref()
                .zip(expected_rows)
                .is_some_and(|(it, other)| it.digest == other.digest);
            let is_replaced = lost_fates.iter().any(|fate| matches!(fate, RowFate::Replaced(_)));
            let is_migrated = lost_fates.iter().all(|fate| *fate == RowFate::Rewritten)
                && expected
                    .zip(columns)
                    .is_some_and(|(expected, found)| differs_only_in_layout(expected, found));
            if is_replaced || !(is_equal || is_migrated) {
                return Ok(Err(create_conflict(table, rows)));
            }
        }
    }
    Ok(Ok(if parents.is_empty() { Parents::None } else { Parents::Values(parents) }))
}

/// The name and the digest of each column of some rows.
type ColumnDigests = Vec<(ColumnTag, [u8; 4])>;

/// Returns whether `found` is `expected` with some columns renamed or dropped. A column counts as
/// dropped only if no new one can be its successor, and if another besides the rowid remains.
fn differs_only_in_layout(expected: &ParentExpectation, mut found: ColumnDigests) -> bool {
    let tags = expected.rows.iter().flat_map(|rows| &rows.columns);
    let mut missing_digests = Vec::new();
    for (tag, digest) in tags.zip(&expected.column_digests) {
        match found.iter().position(|(other, _)| other == tag) {
            Some(index) if found[index].1 != *digest => return false,
            Some(index) => _ = found.remove(index),
            None => missing_digests.push(*digest),
        }
    }
    let has_missing_column = !missing_digests.is_empty();
    missing_digests.retain(|digest| {
        let index = found.iter().position(|(_, other)| other == digest);
        index.map(|index| found.remove(index)).is_none()
    });
    let compared_count = expected.column_digests.len() - missing_digests.len();
    has_missing_column && (missing_digests.is_empty() || (found.is_empty() && compared_count > 1))
}

/// Digests the `recorded` columns of the rows `rowids`, or else all. Returns `None` if it cannot.
fn digest_parents(
    session: &mut Session,
    table: &Table,
    rowids: &BTreeSet<i64>,
    recorded: Option<&ResultExpectation>,
    is_first_run: bool,
) -> Result<Option<(ResultExpectation, ColumnDigests)>> {
    if !can_read_rows(session, table, rowids, is_first_run)? {
        return Ok(None);
    }
    let [name, key] = [&table.name, table.get_rowid_name()].map(quote_identifier);
    let columns = table.columns.iter().map(|it| format!(", parent.{}", quote_identifier(&it.name)));
    let columns: String = columns.collect();
    let sql =
        format!("SELECT parent.{key}{columns} FROM main.{name} parent WHERE parent.{key} = ?");
    let prepared = match session.prepare_statement(&sql) {
        // A name is not UTF-8.
        Err(error) if error.kind == ErrorKind::SqlError => return Ok(None),
        prepared => prepared?,
    };
    let tags = Vec::from_iter(prepared.compiled.columns.iter().map(|it| ColumnTag::from_name(it)));
    let mut digest = ResultDigest::new(&tags, recorded, false, true);
    let mut sums = vec![0_u32; tags.len()];
    for &rowid in rowids {
        session.check_cpu_time()?;
        prepared.compiled.run(&session.handle, &[&Value::Integer(rowid)], |row| {
            digest.add_row(row);
            for (sum, value) in sums.iter_mut().zip(row) {
                *sum = sum.wrapping_add(value.compute_hash(rowid as u64) as u32);
            }
            Ok(())
        })?;
    }
    let columns = tags.into_iter().zip(sums.into_iter().map(u32::to_le_bytes)).collect();
    Ok(Some((digest.into_expectation(&prepared.compiled.columns), columns)))
}

/// Returns whether the rows `rowids` are small enough, and have all their pages.
fn can_read_rows(
    session: &Session,
    table: &Table,
    rowids: &BTreeSet<i64>,
    is_first_run: bool,
) -> Result<bool> {
    let fetches_large_rows = !is_first_run || session.tracker.borrow().keeps_large_samples;
    let read_row = |rowid| {
        let row = session.handle.find_stored_row(table.root_page, rowid, MAX_FETCHED_ROW_BYTES)?;
        if row.is_none_or(|row| row.byte_count <= MAX_FETCHED_ROW_BYTES) {
            return Ok(row);
        }
        IS_READ_OPTIONAL.set(!fetches_large_rows);
        let row = session.handle.find_stored_row(table.root_page, rowid, MAX_ROW_BYTES);
        IS_READ_OPTIONAL.set(false);
        row
    };
    let mut overflow_bytes = 0;
    for rowid in rowids {
        session.check_cpu_time()?;
        let row = match read_row(*rowid) {
            Err(error) if error.kind == ErrorKind::NotResident => return Ok(false),
            row => row?.unwrap_or_default(),
        };
        overflow_bytes += u64::from(row.overflow_bytes);
        if (row.overflow_bytes > 0 && row.byte_count > MAX_ROW_BYTES)
            || overflow_bytes > MAX_OVERFLOW_BYTES
        {
            return Ok(false);
        }
    }
    Ok(true)
}
