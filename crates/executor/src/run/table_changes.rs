//! Finds the tables that one statement creates, drops, renames or renumbers, by comparing the
//! database before and after it. The preupdate hook reports none of that.

use std::collections::BTreeMap;

use lazypage_core::script::{RowidSet, Value};
use lazypage_core::{ErrorKind, Result};
use lazypage_patched_sqlite::ValueRef;
use lazypage_sqlite_format::quote_identifier;

use crate::record::keys::{KeyRecorder, TableOperation};
use crate::schema::Table;
use crate::session::Session;
use crate::statement::Step;
use crate::statement::lexer::Verb;

/// The names of tables by their rowids in `sqlite_schema`, which a rename keeps.
type TableNames = BTreeMap<i64, String>;

/// The state before a statement that can change tables as a whole.
pub enum TableWatch {
    Definitions {
        /// A lower rowid of `sqlite_schema` is not compared.
        first_schema_rowid: i64,
        names: TableNames,
        /// Of the tables that the statement drops, if a rebuild may have copied them.
        rowids: BTreeMap<String, RowidSet>,
    },
    /// The result of [`digest_hidden_rowids`].
    Vacuum(BTreeMap<String, Option<u64>>),
}

fn read_table_names(session: &Session, first_rowid: i64) -> Result<TableNames> {
    let sql = format!(
        "SELECT rowid, name FROM main.sqlite_schema WHERE rowid >= {first_rowid} AND type = 'table'"
    );
    let convert_row = |row: &Vec<Value>| match &row[..] {
        [Value::Integer(rowid), Value::Text(name)] if !name.starts_with("sqlite_") => {
            Some((*rowid, name.clone()))
        }
        _ => None,
    };
    Ok(session.handle.query_rows(&sql)?.iter().filter_map(convert_row).collect())
}

/// Calls `visit_row` with the rowid and the first `column_count` stored values of each row of `table`.
/// Returns `false` if SQL cannot name the table, a column or the rowid.
fn scan_table(
    session: &mut Session,
    table: &Table,
    column_count: usize,
    mut visit_row: impl FnMut(&[ValueRef<'_>]),
) -> Result<bool> {
    let rowid_name = table.get_rowid_name();
    if table.columns.iter().any(|column| column.name.eq_ignore_ascii_case(rowid_name)) {
        return Ok(false);
    }
    let names = table.columns.iter().take(column_count).map(|column| column.name.as_str());
    let names = Vec::from_iter([rowid_name].into_iter().chain(names).map(quote_identifier));
    let (names, table) = (names.join(", "), quote_identifier(&table.name));
    let sql = format!("SELECT {names} FROM main.{table} NOT INDEXED");
    let prepared = match session.prepare_statement(&sql) {
        Err(error) if error.kind == ErrorKind::SqlError => return Ok(false),
        prepared => prepared?,
    };
    prepared.compiled.run(&session.handle, &[], |row| {
        visit_row(row);
        Ok(())
    })?;
    Ok(true)
}

/// Returns a digest of the rows and rowids of each table that has no INTEGER PRIMARY KEY, or `None`
/// if it cannot be read. VACUUM may change those rowids (<https://sqlite.org/lang_vacuum.html>).
fn digest_hidden_rowids(session: &mut Session) -> Result<BTreeMap<String, Option<u64>>> {
    let (schema, mut digests) = (session.load_schema()?, BTreeMap::new());
    let tables = schema.iterate_hidden_rowid_tables();
    for (name, table) in BTreeMap::from_iter(tables.map(|table| (table.name.clone(), table))) {
        let mut digest = 0;
        let is_read = scan_table(session, table, usize::MAX, |row| {
            digest = row.iter().fold(digest, |hash, value| value.compute_hash(hash));
        })?;
        digests.insert(name, is_read.then_some(digest));
    }
    Ok(digests)
}

fn with_recorder<T>(session: &Session, operation: impl FnOnce(&mut KeyRecorder) -> T) -> Option<T> {
    session.tracker.borrow_mut().keys.as_mut().map(operation)
}

/// Returns the rowids of the tables that `step` drops, if the transaction has copied rows.
fn read_dropped_rowids(
    session: &mut Session,
    step: &Step<'_>,
) -> Result<BTreeMap<String, RowidSet>> {
    let (accesses, mut tables) = (&step.prepared.accesses, BTreeMap::new());
    if !accesses.drops_table || with_recorder(session, |keys| keys.has_copied_rows()) != Some(true)
    {
        return Ok(tables);
    }
    for name in &accesses.discarded_tables {
        let table = step.schema.as_ref().and_then(|schema| schema.find_table(name));
        let mut rowids = RowidSet::default();
        let add_row = |row: &[ValueRef<'_>]| {
            row[0].convert_to_rowid().into_iter().for_each(|rowid| rowids.insert(rowid));
        };
        if let Some(table) = table.filter(|table| table.has_rowid)
            && scan_table(session, table, 0, add_row)?
        {
            tables.insert(name.clone(), rowids);
        }
    }
    Ok(tables)
}

/// Records the table `name`, which `step` has created. CREATE TABLE AS numbers its rows from 1.
fn record_created_table(session: &Session, step: &Step<'_>, name: &str) -> Result<()> {
    let accesses = &step.prepared.accesses;
    let sql = format!("SELECT count(*) FROM main.{}", quote_identifier(name));
    let is_filled = accesses.has_select && accesses.created_tables.contains(name);
    let last_key = if is_filled { session.handle.query_integer(&sql)? } else { 0 };
    with_recorder(session, |keys| keys.add_created_table(name, last_key));
    Ok(())
}

impl TableWatch {
    /// Returns `None` unless keys are recorded, and `step` can change a table as a whole.
    pub fn capture_state(session: &mut Session, step: &Step<'_>) -> Result<Option<Self>> {
        let (verb, accesses) = (step.prepared.verb, &step.prepared.accesses);
        let removes_name = accesses.drops_table || verb == Verb::Rename;
        let changes_table = removes_name || verb == Verb::Vacuum || accesses.creates_table;
        if !changes_table || with_recorder(session, |_| ()).is_none() {
            return Ok(None);
        }
        if verb == Verb::Vacuum {
            return Ok(Some(Self::Vacuum(digest_hidden_rowids(session)?)));
        }
        let sql = "SELECT coalesce(max(rowid), 0) FROM main.sqlite_schema";
        let first_schema_rowid =
            if removes_name { 0 } else { session.handle.query_integer(sql)? };
        Ok(Some(Self::Definitions {
            first_schema_rowid,
            names: read_table_names(session, first_schema_rowid)?,
            rowids: read_dropped_rowids(session, step)?,
        }))
    }

    /// Records what the successful `step` has changed.
    pub fn record_changes(self, session: &mut Session, step: &Step<'_>) -> Result<()> {
        let add_entry = |session: &Session, name: &str, operation| {
            with_recorder(session, |keys| keys.add_table_entry(name, operation));
        };
        match self {
            Self::Vacuum(old_digests) => {
                for (name, digest) in digest_hidden_rowids(session)? {
                    if digest.is_none() || old_digests.get(&name) != Some(&digest) {
                        add_entry(session, &name, TableOperation::Renumber);
                    }
                }
            }
            Self::Definitions { first_schema_rowid, names, mut rowids } => {
                let mut new_names = read_table_names(session, first_schema_rowid)?;
                for (schema_rowid, name) in names {
                    let operation = match new_names.remove(&schema_rowid) {
                        Some(new_name) if new_name == name => continue,
                        Some(new_name) => TableOperation::RenameTo(new_name),
                        None => TableOperation::Drop(rowids.remove(&name)),
                    };
                    add_entry(session, &name, operation);
                }
                new_names
                    .values()
                    .try_for_each(|name| record_created_table(session, step, name))?;
            }
        }
        Ok(())
    }
}
