//! Checks the assumed keys of partial writes ahead of time, for a SQLite that lacks the patches.

use std::collections::BTreeSet;

use lazypage_core::script::{Script, Value};
use lazypage_core::{ErrorKind, Result};
use lazypage_patched_sqlite::Handle;
use lazypage_sqlite_format::quote_identifier;
use lazypage_vfs::PageSource;

use crate::{Connection, RunOptions};

/// Returns whether a scan of the resident pages of `table` or of its indexes fails a key check.
fn has_resident_duplicate(handle: &Handle, table: &str) -> Result<bool> {
    let table = quote_identifier(table);
    let mut clauses = vec!["NOT INDEXED".to_owned()];
    for row in handle.query_rows(&format!("PRAGMA main.index_list({table})"))? {
        if let [_, Value::Text(index), ..] = &row[..] {
            clauses.push(format!("INDEXED BY {}", quote_identifier(index)));
        }
    }
    let mut scans = Vec::new();
    for clause in clauses {
        let scan = format!("SELECT sum(1) FROM main.{table} {clause}");
        match handle.query_rows(&format!("{scan} LIMIT 0")) {
            Ok(_) => scans.push(format!("({scan})")),
            // No replayed write has changed an index that needs a definition of the application.
            Err(error) if error.kind == ErrorKind::SqlError => {}
            Err(error) => return Err(error),
        }
    }
    // Only the loops of one statement combine the parts of a key.
    match handle.query_rows(&format!("SELECT {}", scans.join(", "))) {
        Ok(_) => Ok(false),
        Err(error) if matches!(error.kind, ErrorKind::NotResident | ErrorKind::SqlError) => {
            Ok(!scans.is_empty())
        }
        Err(error) => Err(error),
    }
}

fn list_duplicated_tables(handle: &Handle) -> Result<Vec<String>> {
    let mut candidates = BTreeSet::new();
    for row in handle.query_rows("SELECT tbl_name, rootpage FROM main.sqlite_schema")? {
        if let [Value::Text(table), Value::Integer(root_page)] = &row[..]
            // SAFETY: the query has begun the read transaction.
            && unsafe { handle.has_assumptions(*root_page as u32) }
        {
            candidates.insert(table.clone());
        }
    }
    let mut tables = Vec::new();
    for table in candidates {
        tables.extend(has_resident_duplicate(handle, &table)?.then(|| quote_identifier(&table)));
    }
    Ok(tables)
}

impl<S: PageSource + 'static> Connection<S> {
    /// Returns the quoted name of each table in which a resident row has a key that a partial write
    /// has assumed to be unused. The source must fetch no page.
    pub fn list_duplicated_tables(&mut self) -> Result<Vec<String>> {
        self.begin_transaction(&Script::default(), &RunOptions::default())?;
        let tables = self.run_in_environment(|connection| {
            let handle = &connection.session.handle;
            handle.skip_missing_pages(|| list_duplicated_tables(handle))
        });
        self.rollback_transaction();
        tables
    }
}
