//! What the recorder needs to know about tables: column names, keys, and where a virtual table
//! keeps its rows.

mod definition;
mod ordinary_tables;
mod table;
mod virtual_tables;

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use lazypage_core::Result;
use lazypage_core::script::Value::{Integer, Text};
use lazypage_patched_sqlite::Handle;

pub use self::definition::{CatalogEntry, uses_like};
use self::definition::{TableDefinition, load_table};
use self::ordinary_tables::OrdinaryTables;
pub use self::table::{Column, FullTextTable, RowidColumn, Table};
use self::virtual_tables::Loader;
pub use self::virtual_tables::find_option;

/// The table that names the tables whose rowids are assigned at commit.
pub const SEQUENTIAL_TABLE: &str = "lazypage_sequential_table";
/// The table name in the expectation for definitions and header values.
pub const CATALOG_NAME: &str = "sqlite_schema";

/// The part of a [`Schema`] that follows from one table or view alone.
#[derive(Clone)]
pub enum SchemaObject {
    Table(Rc<TableDefinition>),
    /// `sqlite_sequence`.
    SequenceTable(Rc<Table>),
    View(String),
    /// A table whose changes are not compared, or a part of a virtual table.
    Other,
}

impl SchemaObject {
    pub fn load(handle: &Handle, name: &str, entry: &CatalogEntry) -> Result<Self> {
        Ok(match entry.kind.as_str() {
            "view" => Self::View(name.to_owned()),
            // The preupdate hook does not report the changes that AUTOINCREMENT makes.
            "table" if name == "sqlite_sequence" => {
                let mut table = load_table(handle, name, entry)?;
                table.columns.iter_mut().take(1).for_each(|column| column.is_primary_key = true);
                let table = Table { has_rowid: false, root_page: 0, key_column_count: 1, ..table };
                Self::SequenceTable(Rc::new(table))
            }
            "table" if !name.starts_with("sqlite_") => {
                Self::Table(Rc::new(TableDefinition::load(handle, name, entry)?))
            }
            _ => Self::Other,
        })
    }
}

#[derive(Debug, Default)]
pub struct Schema {
    ordinary_tables: OrdinaryTables,
    /// `sqlite_sequence`, and the shadow tables of full-text tables that have one row for each
    /// document or option. The other shadow tables depend on physical layout.
    internal_tables: HashMap<String, Rc<Table>>,
    internal_tables_by_root: HashMap<u32, Rc<Table>>,
    /// R*Tree tables, by the name of their `_rowid` shadow table, which lacks the coordinates.
    pub spatial_tables: HashMap<String, Rc<Table>>,
    pub full_text_tables: HashMap<String, FullTextTable>,
    pub views: HashSet<String>,
    /// In lowercase: the tables and views whose definitions, indexes or triggers use LIKE.
    pub like_tables: HashSet<String>,
    pub has_sequential_table: bool,
}

impl Schema {
    /// Creates a schema without virtual tables.
    pub fn new(
        objects: impl IntoIterator<Item = SchemaObject>,
        like_tables: HashSet<String>,
    ) -> Self {
        let (mut schema, mut definitions) = (Self { like_tables, ..Self::default() }, Vec::new());
        for object in objects {
            match object {
                SchemaObject::Table(definition) => definitions.push(definition),
                SchemaObject::SequenceTable(table) => {
                    schema.add_internal_table(&table.name, table.clone())
                }
                SchemaObject::View(name) => _ = schema.views.insert(name),
                SchemaObject::Other => {}
            }
        }
        schema.ordinary_tables = OrdinaryTables::new(definitions);
        schema.has_sequential_table = schema.find_ordinary_name(SEQUENTIAL_TABLE).is_some();
        schema
    }

    pub fn load(handle: &Handle) -> Result<Self> {
        let mut entries = HashMap::<String, CatalogEntry>::new();
        for row in handle.query_rows("PRAGMA main.table_list")? {
            if let [_, Text(name), Text(kind), _, Integer(without_rowid), ..] = &row[..] {
                let entry = entries.entry(name.clone()).or_default();
                (entry.kind, entry.has_rowid) = (kind.clone(), *without_rowid == 0);
            }
        }
        let sql = "SELECT name, rootpage, sql FROM main.sqlite_schema WHERE type = 'table'";
        for row in handle.query_rows(sql)? {
            if let [Text(name), Integer(root_page), Text(sql)] = &row[..]
                && let Some(entry) = entries.get_mut(name)
            {
                (entry.root_page, entry.sql) = (*root_page as u32, sql.clone());
            }
        }
        let mut like_tables = HashSet::new();
        let sql = "SELECT lower(tbl_name), sql FROM main.sqlite_schema WHERE sql GLOB '*[Ll][Ii][Kk][Ee]*'";
        for row in handle.query_rows(sql)? {
            if let [Text(name), Text(sql)] = &row[..]
                && uses_like(sql)
            {
                like_tables.insert(name.clone());
            }
        }
        let objects = entries.iter().map(|(name, entry)| SchemaObject::load(handle, name, entry));
        let mut schema = Self::new(objects.collect::<Result<Vec<_>>>()?, like_tables);
        let loader = Loader { handle, entries: &entries };
        for (name, _) in entries.iter().filter(|(_, entry)| entry.kind == "virtual") {
            schema.add_virtual_table(&loader, name)?;
        }
        Ok(schema)
    }

    fn add_internal_table(&mut self, storage_name: &str, table: Rc<Table>) {
        if table.has_rowid {
            self.internal_tables_by_root.insert(table.root_page, table.clone());
        }
        self.internal_tables.insert(storage_name.to_owned(), table);
    }

    /// Returns the table whose changes the preupdate hook reports under `storage_name`.
    pub fn find_table(&self, storage_name: &str) -> Option<&Rc<Table>> {
        (self.ordinary_tables.find_table(storage_name))
            .or_else(|| self.internal_tables.get(storage_name))
    }

    /// Returns the table at `root_page`, if the runner assigns its rowids. Every other b-tree keeps
    /// SQLite's rule: `sqlite_schema`, for example, is loaded in rowid order.
    pub fn find_table_by_root(&self, root_page: u32) -> Option<&Rc<Table>> {
        (self.ordinary_tables.find_table_by_root(root_page))
            .or_else(|| self.internal_tables_by_root.get(&root_page))
    }

    /// Returns the spelling that the ordinary table `name` has in its definition.
    pub fn find_ordinary_name(&self, name: &str) -> Option<&str> {
        Some(&self.ordinary_tables.find_definition(name)?.table.name)
    }

    /// Iterates over the tables that have rowids and no name for them, without their foreign keys.
    pub fn iterate_hidden_rowid_tables(&self) -> impl Iterator<Item = &Table> {
        let tables = self.ordinary_tables.iterate_definitions().map(|definition| &definition.table);
        (tables.chain(self.internal_tables_by_root.values().map(Rc::as_ref)))
            .filter(|table| table.has_rowid && table.rowid_alias.is_none())
    }
}
