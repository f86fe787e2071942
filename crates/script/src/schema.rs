//! What the recorder needs to know about tables: column names, keys, and where a virtual table
//! keeps its rows.

use std::collections::{HashMap, HashSet};
use std::ffi::c_int;
use std::rc::Rc;

use lazypage_core::Result;
use lazypage_core::script::{ColumnTag, Value};

use crate::sqlite::{Handle, ValueRef};

/// `hidden` in `PRAGMA table_xinfo`.
const HIDDEN_COLUMN: i64 = 1;
const GENERATED_COLUMNS: [i64; 2] = [2, 3];

/// A stored column.
#[derive(Clone, Debug)]
pub struct Column {
    pub name: String,
    pub tag: ColumnTag,
    /// The position among all declared columns.
    pub position: c_int,
    pub is_primary_key: bool,
    /// The text of the DEFAULT clause, or `NULL`.
    pub default_sql: String,
}

impl Column {
    /// Returns whether `value` is the column's default. Only a plain literal is recognized.
    pub fn is_default(&self, value: ValueRef<'_>) -> bool {
        let sql = self.default_sql.to_ascii_uppercase();
        match value {
            ValueRef::Null => sql == "NULL",
            ValueRef::Integer(integer) => {
                sql.parse() == Ok(integer) || matches!((&*sql, integer), ("FALSE", 0) | ("TRUE", 1))
            }
            ValueRef::Real(real) => sql.parse() == Ok(real),
            ValueRef::Text(text) => str::from_utf8(text)
                .is_ok_and(|text| self.default_sql == format!("'{}'", text.replace('\'', "''"))),
            ValueRef::Blob(bytes) => bytes.is_empty() && sql == "X''",
        }
    }
}

/// A table as the application knows it.
#[derive(Debug)]
pub struct Table {
    pub name: String,
    /// Without the rowid's alias, which is tracked as the rowid, and without generated columns.
    pub columns: Vec<Column>,
    pub generated_columns: Vec<String>,
    pub has_rowid: bool,
    /// The column that is another name for the rowid.
    pub rowid_alias: Option<String>,
}

impl Table {
    /// Iterates over the tags that the rowid can have as a result column.
    pub fn iter_rowid_tags(&self) -> impl Iterator<Item = ColumnTag> {
        let name = self.has_rowid.then(|| self.rowid_alias.as_deref().unwrap_or("rowid"));
        name.into_iter().map(ColumnTag::from_name)
    }

    /// Returns whether the authorizer reports the rowid as `column`.
    pub fn is_rowid_column(&self, column: &str) -> bool {
        column == "ROWID" || self.rowid_alias.as_deref() == Some(column)
    }
}

#[derive(Debug, Default)]
pub struct Schema {
    /// By the application's name.
    pub tables: HashMap<String, Rc<Table>>,
    /// By the name that the preupdate hook reports. For full-text tables this is the shadow table
    /// with one row for each document. The other shadow tables depend on physical layout.
    pub tables_by_storage: HashMap<String, Rc<Table>>,
    /// R*Tree tables, by the name of their `_rowid` shadow table, which lacks the coordinates.
    pub spatial_tables: HashMap<String, Rc<Table>>,
    pub views: HashSet<String>,
}

pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

impl Schema {
    pub fn load(handle: &Handle) -> Result<Self> {
        let mut entries = HashMap::new();
        for row in handle.query_rows("PRAGMA main.table_list")? {
            if let [_, Value::Text(name), Value::Text(kind), _, Value::Integer(without_rowid), ..] =
                &row[..]
            {
                entries.insert(name.clone(), (kind.clone(), *without_rowid == 0));
            }
        }
        let mut schema = Self::default();
        for (name, (kind, has_rowid)) in &entries {
            let find_shadow = |suffix: &str| {
                let shadow = format!("{name}_{suffix}");
                entries.get(&shadow).is_some_and(|(kind, _)| kind == "shadow").then_some(shadow)
            };
            match kind.as_str() {
                "view" => _ = schema.views.insert(name.clone()),
                "table" if !name.starts_with("sqlite_") => {
                    let table = schema.add_table(load_table(handle, name, *has_rowid)?);
                    schema.tables_by_storage.insert(name.clone(), table);
                }
                "virtual" if let Some(shadow) = find_shadow("rowid") => {
                    let mut table = load_table(handle, name, true)?;
                    let id_column = (!table.columns.is_empty()).then(|| table.columns.remove(0));
                    table.rowid_alias = id_column.map(|column| column.name);
                    let table = schema.add_table(table);
                    schema.spatial_tables.insert(shadow, table);
                }
                "virtual"
                    if let Some(shadow) =
                        find_shadow("content").or_else(|| find_shadow("docsize")) =>
                {
                    let table = schema.add_table(load_full_text_table(handle, name, &shadow)?);
                    schema.tables_by_storage.insert(shadow, table);
                }
                _ => {}
            }
        }
        Ok(schema)
    }

    fn add_table(&mut self, table: Table) -> Rc<Table> {
        let table = Rc::new(table);
        self.tables.insert(table.name.clone(), table.clone());
        table
    }
}

fn load_table(handle: &Handle, name: &str, has_rowid: bool) -> Result<Table> {
    let mut columns = Vec::new();
    let mut generated_columns = Vec::new();
    let mut has_integer_key = false;
    let rows =
        handle.query_rows(&format!("PRAGMA main.table_xinfo({})", quote_identifier(name)))?;
    for (position, row) in (0..).zip(rows) {
        use Value::{Integer, Text};
        if let [
            _,
            Text(name),
            Text(declared_type),
            _,
            default,
            Integer(key_position),
            Integer(hidden),
        ] = &row[..]
            && *hidden != HIDDEN_COLUMN
        {
            if GENERATED_COLUMNS.contains(hidden) {
                generated_columns.push(name.clone());
                continue;
            }
            let (tag, is_primary_key) = (ColumnTag::from_name(name), *key_position > 0);
            has_integer_key |= is_primary_key && declared_type.eq_ignore_ascii_case("INTEGER");
            let default_sql = if let Text(sql) = default { sql.clone() } else { "NULL".to_owned() };
            columns.push(Column { name: name.clone(), tag, position, is_primary_key, default_sql });
        }
    }
    let key_indexes: Vec<usize> =
        (0..columns.len()).filter(|&i| columns[i].is_primary_key).collect();
    let rowid_alias = match key_indexes[..] {
        [index] if has_rowid && has_integer_key && !has_key_index(handle, name)? => {
            Some(columns.remove(index).name)
        }
        _ => None,
    };
    Ok(Table { name: name.to_owned(), columns, generated_columns, has_rowid, rowid_alias })
}

/// `INTEGER PRIMARY KEY DESC` is not an alias of the rowid, and has an index of its own.
fn has_key_index(handle: &Handle, name: &str) -> Result<bool> {
    let rows = handle.query_rows(&format!("PRAGMA main.index_list({})", quote_identifier(name)))?;
    Ok(rows.iter().any(|row| matches!(row.get(3), Some(Value::Text(origin)) if origin == "pk")))
}

/// Describes the full-text table `name` by its shadow table, whose columns are `c0`, `c1`, ...
fn load_full_text_table(handle: &Handle, name: &str, shadow: &str) -> Result<Table> {
    let declared_columns = load_table(handle, name, true)?.columns;
    let mut table = load_table(handle, shadow, true)?;
    for (index, (column, declared)) in table.columns.iter_mut().zip(declared_columns).enumerate() {
        if column.name.starts_with(&format!("c{index}")) {
            (column.name, column.tag) = (declared.name, declared.tag);
        }
    }
    Ok(Table { name: name.to_owned(), rowid_alias: Some("docid".to_owned()), ..table })
}
