//! Parses each distinct table once, for all volumes of a connection.

use std::cell::OnceCell;
use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use lazypage_core::Result;
use lazypage_patched_sqlite::shared_schema::{ParsedTable, SchemaRow, TableRows};
use lazypage_patched_sqlite::{CompiledStatement, Handle, ValueRef};
use lazypage_sqlite_format::quote_identifier;

use crate::schema::{CatalogEntry, Schema, SchemaObject, uses_like};
use crate::session::Session;

/// A table or view, with its indexes and triggers.
pub struct SharedTable {
    /// Unique on the connection.
    pub id: u64,
    pub parsed: Rc<ParsedTable>,
    rows: Rc<TableRows>,
    /// Its lowercase name, if its definitions use LIKE.
    like_name: Option<String>,
    /// Loaded by pragmas, which need an active catalog.
    object: OnceCell<SchemaObject>,
}

#[derive(Default)]
pub struct TableCache {
    tables: HashMap<Rc<TableRows>, Rc<SharedTable>>,
    /// Those of the last load that failed. A schema that exceeds one run's CPU time continues here.
    unfinished_tables: Vec<Rc<SharedTable>>,
    /// The number of tables that it has parsed, plus those that it has described.
    pub step_count: u64,
}

impl TableCache {
    /// The caller must pass the result to `release_tables` or `keep_unfinished_tables` in the end.
    pub fn parse_table(&mut self, session: &Session, rows: TableRows) -> Result<Rc<SharedTable>> {
        if let Some(table) = self.tables.get(&rows) {
            return Ok(table.clone());
        }
        session.check_cpu_time()?;
        let parsed = Rc::new(session.handle.parse_table(&rows)?);
        let like_row = rows.iterate_rows().find(|row| uses_like(row.sql));
        let like_name = like_row.map(|row| row.table_name.to_ascii_lowercase());
        let (id, rows) = (self.step_count, Rc::new(rows));
        self.step_count += 1;
        let table =
            SharedTable { id, parsed, rows: rows.clone(), like_name, object: OnceCell::new() };
        Ok(self.tables.entry(rows).or_insert(Rc::new(table)).clone())
    }

    /// `tables` are those of the active catalog.
    pub fn create_schema(
        &mut self,
        session: &Session,
        tables: &[Rc<SharedTable>],
    ) -> Result<Schema> {
        for table in tables.iter().filter(|table| table.object.get().is_none()) {
            session.check_cpu_time()?;
            let object = session.run_unauthorized(|handle| load_object(handle, &table.rows))?;
            table.object.get_or_init(|| object);
            self.step_count += 1;
        }
        let like_tables =
            HashSet::from_iter(tables.iter().filter_map(|table| table.like_name.clone()));
        Ok(Schema::new(tables.iter().filter_map(|table| table.object.get().cloned()), like_tables))
    }

    /// Frees those of `tables` that no catalog has.
    pub fn release_tables(&mut self, tables: Vec<Rc<SharedTable>>) {
        for table in tables.into_iter().filter(|table| Rc::strong_count(table) == 2) {
            self.tables.remove(&table.rows);
        }
    }

    pub fn keep_unfinished_tables(&mut self, tables: Vec<Rc<SharedTable>>) {
        let previous = std::mem::replace(&mut self.unfinished_tables, tables);
        self.release_tables(previous);
    }
}

fn convert_row<'a>(values: &[ValueRef<'a>]) -> Option<SchemaRow<'a>> {
    let convert_text = |value| match value {
        ValueRef::Text(text) => str::from_utf8(text).ok(),
        _ => None,
    };
    let [kind, name, table_name, ValueRef::Integer(root_page), sql] = *values else { return None };
    Some(SchemaRow {
        kind: convert_text(kind)?,
        name: convert_text(name)?,
        table_name: convert_text(table_name)?,
        root_page: root_page.try_into().ok()?,
        sql: if sql == ValueRef::Null { "" } else { convert_text(sql)? },
    })
}

/// Returns the rows of `sqlite_schema` by table, in the order of the tables, and the highest root page.
/// Returns `None` for a virtual table, and for any row that SQLite would not have written.
pub fn read_table_rows(session: &Session) -> Result<Option<(Vec<TableRows>, u32)>> {
    let (mut tables, mut indexes_by_name) = (Vec::<TableRows>::new(), HashMap::new());
    let (mut highest_root_page, mut is_supported) = (0, true);
    let mut add_row = |row: SchemaRow<'_>| {
        highest_root_page = highest_root_page.max(row.root_page);
        let name = row.table_name.to_ascii_lowercase();
        let index = *indexes_by_name.entry(name).or_insert(tables.len());
        let is_first_row = index == tables.len();
        tables.extend(is_first_row.then(TableRows::default));
        is_first_row == matches!(row.kind, "table" | "view")
            && (!is_first_row || row.name == row.table_name)
            && tables[index].append_row(row)
    };
    let sql = "SELECT * FROM main.sqlite_schema ORDER BY rowid";
    CompiledStatement::compile(&session.handle, sql)?.run(&session.handle, &[], |values| {
        is_supported = is_supported && convert_row(values).is_some_and(&mut add_row);
        Ok(())
    })?;
    Ok(is_supported.then_some((tables, highest_root_page)))
}

fn load_object(handle: &Handle, rows: &TableRows) -> Result<SchemaObject> {
    let row = rows.iterate_rows().next().expect("a parsed table has a row");
    // Under the name of a table, this pragma lists only the key of a WITHOUT ROWID table.
    let sql = format!("PRAGMA main.index_info({})", quote_identifier(row.name));
    let entry = CatalogEntry {
        kind: row.kind.to_owned(),
        has_rowid: row.kind == "view" || handle.query_rows(&sql)?.is_empty(),
        root_page: row.root_page,
        sql: row.sql.to_owned(),
    };
    SchemaObject::load(handle, row.name, &entry)
}
