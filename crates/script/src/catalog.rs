//! Digests of what a schema change alters, which the preupdate hook does not report.
//!
//! Only the difference is compared, so a concurrent change of another object causes no conflict.

use std::collections::BTreeSet;

use lazypage_core::script::{TableExpectation, Value};
use lazypage_core::{ErrorKind, Result};

use crate::digest::ResultDigest;
use crate::schema::quote_identifier;
use crate::session::{PreparedStatement, Session};
use crate::sqlite::ValueRef;

/// The table name in the expectation for definitions and header values.
const CATALOG_NAME: &str = "sqlite_schema";
const CATALOG_COLUMNS: [&str; 4] = ["(image)", "type", "name", "definition"];
/// SQLite's own tables and indexes follow from the other definitions, or hold statistics.
const CATALOG_QUERY: &str = r"
    SELECT type, name, sql FROM main.sqlite_schema WHERE name NOT LIKE 'sqlite\_%' ESCAPE '\'
    UNION ALL SELECT 'pragma', 'user_version', user_version || '' FROM pragma_user_version
    UNION ALL SELECT 'pragma', 'application_id', application_id || '' FROM pragma_application_id";

/// The type, name and definition of each schema object and header value.
type Catalog = BTreeSet<Vec<String>>;

/// The state before a statement that changes the schema.
pub struct SchemaChange {
    catalog: Catalog,
    /// The rows of the tables that the statement drops, or drops a column of.
    tables: Vec<TableExpectation>,
}

impl SchemaChange {
    /// Reads what `statement` is about to replace or discard.
    pub fn capture_state(session: &mut Session, statement: &PreparedStatement) -> Result<Self> {
        let catalog = read_catalog(session)?;
        let tables = digest_tables(session, &catalog, &statement.accesses.discarded_tables)?;
        Ok(Self { catalog, tables })
    }

    /// Describes the effects of `statement`, which has run.
    pub fn describe_effects(
        mut self,
        session: &mut Session,
        statement: &PreparedStatement,
    ) -> Result<Vec<TableExpectation>> {
        let catalog = read_catalog(session)?;
        let mut digest = ResultDigest::for_columns(&CATALOG_COLUMNS);
        let removed = self.catalog.difference(&catalog).map(|entry| ("before", entry));
        let added = catalog.difference(&self.catalog).map(|entry| ("after", entry));
        for (label, entry) in removed.chain(added) {
            let fields = [label].into_iter().chain(entry.iter().map(String::as_str));
            digest.add_row(&fields.map(|text| ValueRef::Text(text.as_bytes())).collect::<Vec<_>>());
        }
        let columns = CATALOG_COLUMNS.map(str::to_owned);
        self.tables.insert(0, create_expectation(CATALOG_NAME, digest, &columns));
        // CREATE TABLE ... AS SELECT fills a table. With IF NOT EXISTS, it may have existed.
        let added = &catalog - &self.catalog;
        self.tables.extend(digest_tables(session, &added, &statement.accesses.created_tables)?);
        Ok(self.tables)
    }
}

fn read_catalog(session: &Session) -> Result<Catalog> {
    let convert_field = |value| if let Value::Text(text) = value { text } else { String::new() };
    let rows = session.run_unauthorized(|handle| handle.query_rows(CATALOG_QUERY))?;
    Ok(rows.into_iter().map(|row| row.into_iter().map(convert_field).collect()).collect())
}

/// Digests all rows of those of `names` that are tables in `catalog`.
fn digest_tables(
    session: &mut Session,
    catalog: &Catalog,
    names: &BTreeSet<String>,
) -> Result<Vec<TableExpectation>> {
    let is_listed = |entry: &&Vec<String>| entry[0] == "table" && names.contains(&entry[1]);
    let digest_table = |entry: &Vec<String>| {
        let sql = format!("SELECT * FROM main.{}", quote_identifier(&entry[1]));
        let prepared = session.prepare_statement(&sql)?;
        let mut digest = ResultDigest::new(&prepared.column_tags, None, false);
        session.digest_rows(&prepared, &[], &mut digest)?;
        Ok(create_expectation(&entry[1], digest, &prepared.compiled.columns))
    };
    // A full-text table whose content table is gone has no readable row, and can still be dropped.
    let is_readable =
        |result: &Result<_>| !matches!(result, Err(it) if it.kind == ErrorKind::SqlError);
    catalog.iter().filter(is_listed).map(digest_table).filter(is_readable).collect()
}

fn create_expectation(table: &str, rows: ResultDigest, columns: &[String]) -> TableExpectation {
    let result = rows.into_expectation(columns);
    TableExpectation {
        table: table.to_owned(),
        digest: result.digest,
        sample: result.sample,
        ..TableExpectation::default()
    }
}
