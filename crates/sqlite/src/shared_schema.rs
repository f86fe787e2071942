//! The Rust side of `patches/shared_schema.c`, which lets one connection serve many databases.

use std::ffi::{c_int, c_void};
use std::ptr::NonNull;
use std::rc::Rc;

use lazypage_core::{Result, error};

use crate::authorizer::SchemaSharing;
use crate::{Handle, ffi};

unsafe extern "C" {
    fn lazypage_sqlite3_share_schema(db: *mut ffi::sqlite3) -> c_int;
    fn lazypage_sqlite3_is_schema_shared(db: *mut ffi::sqlite3) -> c_int;
    fn lazypage_sqlite3_parse_table(
        db: *mut ffi::sqlite3,
        rows: *const u8,
        row_count: c_int,
        result: &mut Option<NonNull<c_void>>,
    ) -> c_int;
    fn lazypage_sqlite3_free_parsed_table(table: NonNull<c_void>);
    fn lazypage_sqlite3_create_catalog(
        db: *mut ffi::sqlite3,
        tables: *const NonNull<c_void>,
        table_count: c_int,
        result: &mut Option<NonNull<c_void>>,
    ) -> c_int;
    fn lazypage_sqlite3_select_catalog(db: *mut ffi::sqlite3, catalog: NonNull<c_void>) -> c_int;
    fn lazypage_sqlite3_free_catalog(catalog: NonNull<c_void>);
    fn lazypage_sqlite3_get_catalog_state(
        catalog: NonNull<c_void>,
        byte_count: &mut c_int,
    ) -> *const u8;
    fn lazypage_sqlite3_find_statistics_root(db: *mut ffi::sqlite3) -> u32;
}

/// How SQLite stores each kind of definition that a [`ParsedTable`] can have. The prefixes exclude
/// temporary objects and virtual tables, which leave state outside their table.
const DEFINITION_PREFIXES: [(&str, &str); 6] = [
    ("table", "CREATE TABLE "),
    ("view", "CREATE VIEW "),
    ("index", "CREATE INDEX "),
    ("index", "CREATE UNIQUE INDEX "),
    ("trigger", "CREATE TRIGGER "),
    ("index", ""),
];

/// A row of `sqlite_schema`.
#[derive(Clone, Copy)]
pub struct SchemaRow<'a> {
    pub kind: &'a str,
    pub name: &'a str,
    pub table_name: &'a str,
    pub root_page: u32,
    /// Empty for the index of a constraint.
    pub sql: &'a str,
}

/// The rows of one table or view, and of its indexes and triggers. Equal rows parse to equal objects.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct TableRows {
    /// Five fields for each row, each terminated by NUL.
    fields: String,
    row_count: c_int,
}

impl TableRows {
    /// Appends `row`, unless a shared schema cannot have it. Returns whether it did.
    pub fn append_row(&mut self, row: SchemaRow<'_>) -> bool {
        let is_supported = DEFINITION_PREFIXES.iter().any(|(kind, prefix)| {
            row.kind == *kind
                && row.sql.starts_with(prefix)
                && row.sql.is_empty() == prefix.is_empty()
        });
        let fields = [row.kind, row.name, row.table_name, &row.root_page.to_string(), row.sql];
        if !is_supported || fields.iter().any(|field| field.contains('\0')) {
            return false;
        }
        self.fields.reserve(fields.iter().map(|field| field.len() + 1).sum());
        fields.into_iter().for_each(|field| self.fields.extend([field, "\0"]));
        self.row_count += 1;
        true
    }

    pub fn iterate_rows(&self) -> impl Iterator<Item = SchemaRow<'_>> {
        let mut fields = self.fields.split_terminator('\0');
        std::iter::from_fn(move || {
            Some(SchemaRow {
                kind: fields.next()?,
                name: fields.next()?,
                table_name: fields.next()?,
                root_page: fields.next()?.parse().ok()?,
                sql: fields.next()?,
            })
        })
    }
}

/// SQLite's objects for one [`TableRows`], on one connection.
pub struct ParsedTable(NonNull<c_void>);

impl Drop for ParsedTable {
    fn drop(&mut self) {
        // SAFETY: each catalog that has the table also owns it, so none is left.
        unsafe { lazypage_sqlite3_free_parsed_table(self.0) }
    }
}

/// The tables and statistics of one database, on one connection.
pub struct Catalog {
    raw: NonNull<c_void>,
    _tables: Vec<Rc<ParsedTable>>,
}

impl Catalog {
    /// Returns the statistics as the planner sees them. Two catalogs of the same tables compile each
    /// statement alike if these bytes are equal.
    pub fn get_statistics(&self) -> &[u8] {
        let mut byte_count = 0;
        // SAFETY: the bytes are part of the catalog, and change only during its creation.
        unsafe {
            let bytes = lazypage_sqlite3_get_catalog_state(self.raw, &mut byte_count);
            std::slice::from_raw_parts(bytes, byte_count as usize)
        }
    }
}

impl Drop for Catalog {
    fn drop(&mut self) {
        // SAFETY: its tables are alive, and it is inactive if its connection has closed.
        unsafe { lazypage_sqlite3_free_catalog(self.raw) }
    }
}

impl Handle {
    /// Makes a new connection take its schema from catalogs, and refuse each statement that could
    /// change or enumerate that schema. All its databases must have the current one's page size,
    /// text encoding and schema format, and present the same schema cookie.
    pub fn share_schema(&self) -> Result<()> {
        self.callbacks.authorizer.borrow_mut().sharing = SchemaSharing::Enabled;
        // SAFETY: the connection is open.
        Ok(self.check_code(unsafe { lazypage_sqlite3_share_schema(self.raw) })?)
    }

    /// Returns false before [`Self::share_schema`], and once SQLite has reset the schema.
    pub fn is_schema_shared(&self) -> bool {
        // SAFETY: the connection is open.
        unsafe { lazypage_sqlite3_is_schema_shared(self.raw) != 0 }
    }

    /// Fails with an error that has a `sqlite_code`, unless `rows` define exactly one table or view.
    pub fn parse_table(&self, rows: &TableRows) -> Result<ParsedTable> {
        let mut raw = None;
        // SAFETY: the connection is open, and `append_row` has checked each row.
        let code = unsafe {
            lazypage_sqlite3_parse_table(self.raw, rows.fields.as_ptr(), rows.row_count, &mut raw)
        };
        let table = raw.map(ParsedTable);
        self.check_code(code)?;
        table.ok_or_else(|| error!(Internal, "SQLite has parsed no table"))
    }

    /// Creates and activates the catalog of the current database, which has `tables` in this order.
    ///
    /// # Safety
    /// `tables` are distinct, and this connection has parsed them. See also [`Self::activate_catalog`].
    pub unsafe fn create_catalog(&self, tables: Vec<Rc<ParsedTable>>) -> Result<Catalog> {
        let (pointers, mut raw) = (Vec::from_iter(tables.iter().map(|table| table.0)), None);
        let table_count = pointers.len() as c_int;
        // SAFETY: guaranteed by the caller.
        let code = unsafe {
            lazypage_sqlite3_create_catalog(self.raw, pointers.as_ptr(), table_count, &mut raw)
        };
        let catalog = raw.map(|raw| Catalog { raw, _tables: tables });
        self.check_code(code)?;
        catalog.ok_or_else(|| error!(Internal, "SQLite has created no catalog"))
    }

    /// Makes `catalog` the connection's schema. It takes constant time.
    ///
    /// # Safety
    /// This connection has created `catalog`, and runs no statement. A statement points into the
    /// catalog that was active at its compilation, so it may run only while that one is active.
    pub unsafe fn activate_catalog(&self, catalog: &Catalog) -> Result<()> {
        // SAFETY: guaranteed by the caller.
        Ok(self.check_code(unsafe { lazypage_sqlite3_select_catalog(self.raw, catalog.raw) })?)
    }

    /// Returns the root page of `sqlite_stat1` in the connection's own schema, or in the catalog that
    /// [`Self::create_catalog`] has just returned.
    pub fn find_statistics_root(&self) -> Option<u32> {
        // SAFETY: the connection is open.
        Some(unsafe { lazypage_sqlite3_find_statistics_root(self.raw) }).filter(|root| *root != 0)
    }
}
