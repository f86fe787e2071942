//! Loads what follows from the definition of one table alone.

use std::collections::{BTreeMap, HashMap};

use lazypage_core::Result;
use lazypage_core::script::Value;
use lazypage_core::script::tokens::tokenize;
use lazypage_patched_sqlite::Handle;
use lazypage_sqlite_format::{quote_identifier, unquote_token};

use super::table::{Column, Table};

/// `hidden` in `PRAGMA table_xinfo`.
const HIDDEN_COLUMN: i64 = 1;
const GENERATED_COLUMNS: [i64; 2] = [2, 3];

/// One row of `PRAGMA table_list`, with its columns in `sqlite_schema`.
#[derive(Default)]
pub struct CatalogEntry {
    pub kind: String,
    pub has_rowid: bool,
    pub root_page: u32,
    pub sql: String,
}

/// One column of a foreign key.
#[derive(Debug)]
pub struct ForeignKeyColumn {
    /// Its zero-based index in the key.
    pub index: i64,
    pub name: String,
    pub parent_name: String,
    /// `None` stands for the parent's primary key.
    pub target: Option<String>,
}

/// An ordinary table of the application.
#[derive(Debug)]
pub struct TableDefinition {
    pub lowercase_name: String,
    /// The result of [`hash_lowercase_name`].
    pub name_hash: u32,
    /// Lacks the fields that describe foreign keys, which depend on other tables.
    pub table: Table,
    pub foreign_keys: Vec<ForeignKeyColumn>,
    /// Indexes in `foreign_keys`, by the lowercase name of the column.
    pub foreign_key_indexes: BTreeMap<String, Vec<usize>>,
    /// The result of [`parse_generated_columns`].
    pub generated_columns: HashMap<String, Vec<String>>,
}

impl TableDefinition {
    pub fn load(handle: &Handle, name: &str, entry: &CatalogEntry) -> Result<Self> {
        use Value::{Integer, Text};
        let has_keyword = |keyword| tokenize(&entry.sql).any(|token| token.is_keyword(keyword));
        let mut definition = Self {
            lowercase_name: name.to_ascii_lowercase(),
            name_hash: hash_lowercase_name(name),
            table: load_table(handle, name, entry)?,
            foreign_keys: Vec::new(),
            foreign_key_indexes: BTreeMap::new(),
            generated_columns: HashMap::new(),
        };
        definition.table.unique_keys = load_unique_keys(handle, &definition.table)?;
        definition.table.has_conflict_clause = has_keyword("CONFLICT");
        if has_keyword("AS") {
            definition.generated_columns = parse_generated_columns(&entry.sql);
        }
        if !has_keyword("REFERENCES") {
            return Ok(definition);
        }
        let sql = format!("PRAGMA main.foreign_key_list({})", quote_identifier(name));
        for row in handle.query_rows(&sql)? {
            let [_, Integer(index), Text(parent_name), Text(name), target, ..] = &row[..] else {
                continue;
            };
            let indexes = definition.foreign_key_indexes.entry(name.to_ascii_lowercase());
            indexes.or_default().push(definition.foreign_keys.len());
            definition.foreign_keys.push(ForeignKeyColumn {
                index: *index,
                name: name.clone(),
                parent_name: parent_name.clone(),
                target: if let Text(target) = target { Some(target.clone()) } else { None },
            });
        }
        Ok(definition)
    }
}

/// FNV-1a.
pub fn hash_lowercase_name(name: &str) -> u32 {
    let bytes = name.bytes().map(|byte| u32::from(byte.to_ascii_lowercase()));
    bytes.fold(0x811C_9DC5, |hash, byte| (hash ^ byte).wrapping_mul(0x0100_0193))
}

/// Returns whether the definition `sql` uses the operator or the function LIKE.
pub fn uses_like(sql: &str) -> bool {
    sql.as_bytes().windows(4).any(|bytes| bytes.eq_ignore_ascii_case(b"LIKE"))
        && tokenize(sql).any(|token| {
            !token.text.starts_with('\'') && unquote_token(token.text).eq_ignore_ascii_case("LIKE")
        })
}

/// Applies SQLite's rules for the affinity of a column.
fn has_real_affinity(declared_type: &str) -> bool {
    let name = declared_type.to_ascii_uppercase();
    let has_any = |parts: &[&str]| parts.iter().any(|part| name.contains(part));
    has_any(&["REAL", "FLOA", "DOUB"]) && !has_any(&["INT", "CHAR", "CLOB", "TEXT", "BLOB"])
}

pub fn load_table(handle: &Handle, name: &str, entry: &CatalogEntry) -> Result<Table> {
    use Value::{Integer, Text};
    let CatalogEntry { ref kind, has_rowid, root_page, .. } = *entry;
    let (table_name, mut columns) = (name, Vec::new());
    let mut has_integer_key = false;
    let sql = format!("PRAGMA main.table_xinfo({})", quote_identifier(name));
    for (position, row) in (0..).zip(handle.query_rows(&sql)?) {
        if let [_, Text(name), Text(declared_type), _, default, Integer(key), Integer(hidden)] =
            &row[..]
            && *hidden != HIDDEN_COLUMN
            && !GENERATED_COLUMNS.contains(hidden)
        {
            let mut column = Column {
                is_primary_key: *key > 0,
                key_position: *key,
                ..Column::new(name, position)
            };
            column.has_real_affinity = kind == "table" && has_real_affinity(declared_type);
            has_integer_key |= *key > 0 && declared_type.eq_ignore_ascii_case("INTEGER");
            if *default != Value::Null {
                column.default_value = handle.find_default_value(table_name, position)?;
            }
            columns.push(column);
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
    Ok(Table {
        name: name.to_owned(),
        owner: name.to_owned(),
        is_virtual: kind == "virtual",
        root_page,
        key_column_count: if rowid_alias.is_some() { 0 } else { key_indexes.len() },
        columns,
        has_rowid,
        rowid_alias,
        ..Table::default()
    })
}

/// Returns [`Table::unique_keys`]. They omit the rowid, expressions and generated columns.
fn load_unique_keys(handle: &Handle, table: &Table) -> Result<Vec<Vec<usize>>> {
    let mut keys = Vec::new();
    let sql = format!("PRAGMA main.index_list({})", quote_identifier(&table.name));
    for row in handle.query_rows(&sql)? {
        let [_, Value::Text(index_name), Value::Integer(1), ..] = &row[..] else { continue };
        let sql = format!("PRAGMA main.index_info({})", quote_identifier(index_name));
        let find_column = |row: &Vec<Value>| match row.get(2)? {
            Value::Text(name) => table.find_stored_column(name)?,
            _ => None,
        };
        keys.push(handle.query_rows(&sql)?.iter().filter_map(find_column).collect());
    }
    Ok(keys)
}

/// `INTEGER PRIMARY KEY DESC` is not an alias of the rowid, and has an index of its own.
fn has_key_index(handle: &Handle, name: &str) -> Result<bool> {
    let sql = format!("PRAGMA main.index_list({})", quote_identifier(name));
    let rows = handle.query_rows(&sql)?;
    Ok(rows.iter().any(|row| matches!(row.get(3), Some(Value::Text(origin)) if origin == "pk")))
}

/// Returns the tokens of each generated column's expression by its name, unquoted and in lowercase.
fn parse_generated_columns(sql: &str) -> HashMap<String, Vec<String>> {
    let mut expressions = HashMap::<String, Vec<String>>::new();
    let (mut depth, mut column, mut is_expression) = (0, None, false);
    for token in tokenize(sql) {
        let name = unquote_token(token.text).to_ascii_lowercase();
        match (token.text, depth, &column) {
            ("(", ..) => depth += 1,
            (")", ..) => depth -= 1,
            (",", 1, _) => (column, is_expression) = (None, false),
            (_, 1, None) => column = Some(name),
            (_, 1, Some(_)) => is_expression = token.is_keyword("AS"),
            (text, 2.., Some(column)) if is_expression && !text.starts_with('\'') => {
                expressions.entry(column.clone()).or_default().push(name)
            }
            _ => {}
        }
    }
    expressions
}
