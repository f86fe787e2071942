//! What the recorder needs to know about tables: column names, keys, and where a virtual table
//! keeps its rows.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::c_int;
use std::rc::Rc;

use lazypage_core::Result;
use lazypage_core::script::tokens::tokenize;
use lazypage_core::script::{ColumnTag, Value};
use lazypage_patched_sqlite::{Handle, ValueRef};
use lazypage_sqlite_format::{quote_identifier, unquote_token};

mod rowid_columns;

/// The table that names the tables whose rowids are assigned at commit.
pub const SEQUENTIAL_TABLE: &str = "lazypage_sequential_table";
/// The table name in the expectation for definitions and header values.
pub const CATALOG_NAME: &str = "sqlite_schema";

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
    /// The one-based position in the primary key, or 0.
    key_position: i64,
    pub has_real_affinity: bool,
    /// Whether a foreign key references it.
    pub is_referenced: bool,
    /// Absent if the default is no constant.
    default_value: Option<Value>,
}

impl Column {
    fn new(name: &str, position: c_int) -> Self {
        let (tag, default_value) = (ColumnTag::from_name(name), Some(Value::Null));
        Self {
            name: name.to_owned(),
            tag,
            position,
            is_primary_key: false,
            key_position: 0,
            has_real_affinity: false,
            is_referenced: false,
            default_value,
        }
    }

    /// Returns whether `value` is the column's default, after any conversion by its affinity.
    pub fn is_default(&self, value: ValueRef<'_>) -> bool {
        match (&self.default_value, value) {
            (Some(Value::Integer(default)), ValueRef::Real(real)) => {
                self.has_real_affinity && *default as f64 == real
            }
            (default, _) => default.as_ref().is_some_and(|it| ValueRef::from(it) == value),
        }
    }
}

/// One column of a foreign key.
#[derive(Debug)]
pub struct Reference {
    /// The index in [`Table::columns`], or `None` for the rowid's alias.
    pub column: Option<usize>,
    /// As the foreign key spells it.
    pub parent_name: String,
    /// If it references the parent's rowid: the parent's root page.
    pub parent_root_page: Option<u32>,
}

/// A column that references a rowid, directly or through the columns that it references.
#[derive(Debug)]
pub struct RowidColumn {
    pub name: String,
    /// Like [`Reference::column`]. Absent for a generated column.
    pub stored_column: Option<Option<usize>>,
    /// Of the table that has the rowid.
    pub root_page: u32,
    /// Selects the rowids for a value, if it references a column that is generated from them.
    pub rowid_query: Option<Rc<str>>,
}

/// A table whose changes are compared.
#[derive(Debug, Default)]
pub struct Table {
    /// The name in expectations.
    pub name: String,
    /// The name that the application writes to.
    pub owner: String,
    pub is_virtual: bool,
    /// Of the B-tree in which its rowids are assigned, or 0.
    pub root_page: u32,
    /// Without the rowid's alias, which is tracked as the rowid, and without generated columns.
    pub columns: Vec<Column>,
    pub key_column_count: usize,
    pub has_rowid: bool,
    /// The column that is another name for the rowid.
    pub rowid_alias: Option<String>,
    pub is_rowid_referenced: bool,
    pub references: Vec<Reference>,
    /// The columns whose values are rowids of other rows.
    pub rowid_columns: Vec<RowidColumn>,
    /// The index of a column that changes with each write of the row, by a rule of SQLite's.
    pub version_column: Option<usize>,
}

impl Table {
    pub fn is_ordinary(&self) -> bool {
        !self.is_virtual
    }

    fn is_rowid_alias(&self, name: &str) -> bool {
        self.rowid_alias.as_ref().is_some_and(|alias| alias.eq_ignore_ascii_case(name))
    }

    /// Marks the column named `target`, or the primary key if that is NULL. Returns the table's root
    /// page if that is the rowid.
    fn mark_referenced(&mut self, target: &Value) -> Option<u32> {
        let name = if let Value::Text(name) = target { Some(name) } else { None };
        for column in &mut self.columns {
            column.is_referenced |=
                name.map_or(column.is_primary_key, |it| it.eq_ignore_ascii_case(&column.name));
        }
        let is_rowid = name.map_or(self.rowid_alias.is_some(), |name| self.is_rowid_alias(name));
        self.is_rowid_referenced |= is_rowid;
        is_rowid.then_some(self.root_page)
    }

    /// Returns the index in `columns` of the column `name`, or `Some(None)` for the rowid's alias.
    fn find_stored_column(&self, name: &str) -> Option<Option<usize>> {
        let index = self.columns.iter().position(|it| it.name.eq_ignore_ascii_case(name));
        (index.is_some() || self.is_rowid_alias(name)).then_some(index)
    }

    /// Returns the name of the column at the zero-based `index` of the primary key.
    fn find_key_name(&self, index: i64) -> Option<&String> {
        let column = self.columns.iter().find(|column| column.key_position == index + 1);
        column.map(|column| &column.name).or(self.rowid_alias.as_ref())
    }

    /// Returns the name of the rowid in a conflict's rows.
    pub fn get_rowid_label(&self) -> &str {
        self.rowid_alias.as_deref().unwrap_or("(rowid)")
    }

    /// Returns the name of the rowid in SQL.
    pub fn get_rowid_name(&self) -> &str {
        let is_free =
            |name: &&str| !self.columns.iter().any(|it| it.name.eq_ignore_ascii_case(name));
        self.rowid_alias
            .as_deref()
            .or(["rowid", "_rowid_"].into_iter().find(is_free))
            .unwrap_or("oid")
    }

    /// Iterates over the columns of the primary key, unless that is the rowid, with their `values`.
    pub fn iterate_key<'a>(
        &'a self,
        values: &'a [ValueRef<'a>],
    ) -> impl Iterator<Item = (&'a Column, ValueRef<'a>)> {
        self.columns.iter().zip(values.iter().copied()).filter(|(column, _)| column.is_primary_key)
    }

    /// Returns whether the row with `values` has a key that SQLite never assigns to another row.
    pub fn is_identified_by_key(&self, values: &[ValueRef<'_>]) -> bool {
        !self.has_rowid
            || (self.key_column_count > 0
                && self.iterate_key(values).all(|(_, it)| it != ValueRef::Null))
    }
}

/// An FTS table.
#[derive(Debug)]
pub struct FullTextTable {
    /// The name of its external content table or view.
    pub content_name: Option<String>,
    /// The index among the arguments of `xUpdate` of the hidden column that takes commands.
    pub command_index: usize,
    /// Has one column for each argument of `xUpdate`. Absent if the table stores all its columns.
    pub argument_table: Option<Rc<Table>>,
    /// Whether it is an FTS5 table whose documents are stored nowhere.
    pub is_contentless: bool,
    /// Of the `_data` table of FTS5, or 0.
    pub data_root_page: u32,
    /// Reads a document from the external content table, by its rowid.
    pub content_query: Option<String>,
}

#[derive(Debug, Default)]
pub struct Schema {
    /// By the name that the preupdate hook reports. For a full-text table these are the shadow tables
    /// with one row for each document or option. The other shadow tables depend on physical layout.
    pub tables_by_storage: HashMap<String, Rc<Table>>,
    /// The tables whose rowids the runner assigns. Every other B-tree keeps SQLite's rule:
    /// `sqlite_schema`, for example, is loaded in rowid order.
    pub tables_by_root: HashMap<u32, Rc<Table>>,
    /// R*Tree tables, by the name of their `_rowid` shadow table, which lacks the coordinates.
    pub spatial_tables: HashMap<String, Rc<Table>>,
    pub full_text_tables: HashMap<String, FullTextTable>,
    pub views: HashSet<String>,
    /// In lowercase: the tables and views whose definitions, indexes or triggers use LIKE.
    pub like_tables: HashSet<String>,
    pub has_sequential_table: bool,
}

/// One row of `PRAGMA table_list`, with its columns in `sqlite_schema`.
#[derive(Default)]
struct CatalogEntry {
    kind: String,
    has_rowid: bool,
    root_page: u32,
    sql: String,
}

struct Loader<'a> {
    handle: &'a Handle,
    entries: HashMap<String, CatalogEntry>,
}

impl Schema {
    pub fn load(handle: &Handle) -> Result<Self> {
        use Value::{Integer, Text};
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
        let (mut schema, loader) = (Self::default(), Loader { handle, entries });
        let sql = "SELECT lower(tbl_name), sql FROM main.sqlite_schema WHERE sql GLOB '*[Ll][Ii][Kk][Ee]*'";
        for row in handle.query_rows(sql)? {
            if let [Text(name), Text(sql)] = &row[..]
                && tokenize(sql).any(|it| {
                    !it.text.starts_with('\'')
                        && unquote_token(it.text).eq_ignore_ascii_case("LIKE")
                })
            {
                schema.like_tables.insert(name.clone());
            }
        }
        let mut ordinary_tables = HashMap::new();
        for (name, entry) in &loader.entries {
            match entry.kind.as_str() {
                "view" => _ = schema.views.insert(name.clone()),
                // The preupdate hook does not report the changes that AUTOINCREMENT makes.
                "table" if name == "sqlite_sequence" => {
                    let mut table = loader.load_table(name)?;
                    table.columns.iter_mut().take(1).for_each(|it| it.is_primary_key = true);
                    schema.add_table(
                        name,
                        Table { has_rowid: false, root_page: 0, key_column_count: 1, ..table },
                    );
                }
                "table" if !name.starts_with("sqlite_") => {
                    schema.has_sequential_table |= name.eq_ignore_ascii_case(SEQUENTIAL_TABLE);
                    ordinary_tables.insert(name.to_ascii_lowercase(), loader.load_table(name)?);
                }
                "virtual" if let Some(shadow) = loader.find_shadow(name, "rowid") => {
                    let mut table = loader.load_table(name)?;
                    let id_column = (!table.columns.is_empty()).then(|| table.columns.remove(0));
                    table.rowid_alias = id_column.map(|column| column.name);
                    table.root_page = loader.entries[&shadow].root_page;
                    let table = Rc::new(table);
                    schema.tables_by_root.insert(table.root_page, table.clone());
                    schema.spatial_tables.insert(shadow, table);
                }
                "virtual"
                    if ["data", "segdir"]
                        .iter()
                        .any(|it| loader.find_shadow(name, it).is_some()) =>
                {
                    schema.add_full_text_table(&loader, name)?;
                }
                _ => {}
            }
        }
        loader.load_references(&mut ordinary_tables)?;
        ordinary_tables
            .into_values()
            .for_each(|table| schema.add_table(&table.name.clone(), table));
        Ok(schema)
    }

    fn add_table(&mut self, storage_name: &str, table: Table) {
        let table = Rc::new(table);
        if table.has_rowid {
            self.tables_by_root.insert(table.root_page, table.clone());
        }
        self.tables_by_storage.insert(storage_name.to_owned(), table);
    }

    fn add_full_text_table(&mut self, loader: &Loader<'_>, name: &str) -> Result<()> {
        let declared_columns = loader.load_table(name)?.columns;
        let mut stores_all_columns = false;
        for suffix in ["content", "docsize", "config"] {
            let Some(shadow) = loader.find_shadow(name, suffix) else { continue };
            let mut table =
                Table { owner: name.to_owned(), is_virtual: true, ..loader.load_table(&shadow)? };
            match suffix {
                // Its columns are `c0`, `c1`, ... in FTS5, and `c0name`, `c1name`, ... in FTS4.
                "content"
                    if table.columns.len() >= declared_columns.len()
                        && !is_contentless(&loader.entries[name].sql) =>
                {
                    stores_all_columns = true;
                    for (column, declared) in table.columns.iter_mut().zip(&declared_columns) {
                        (column.name, column.tag) = (declared.name.clone(), declared.tag);
                    }
                    (table.name, table.rowid_alias) = (name.to_owned(), Some("docid".to_owned()));
                }
                "docsize" if stores_all_columns => continue,
                "docsize" => {
                    table.version_column = table.columns.iter().position(|it| it.name == "origin")
                }
                _ => {}
            }
            self.add_table(&shadow, table);
        }
        let declared_names = declared_columns.iter().map(|column| column.name.as_str());
        let names = ["(old rowid)", "(new rowid)"].into_iter().chain(declared_names);
        // FTS5 has two hidden columns, and FTS4 has three.
        let names = names.chain(["(command)", "(argument)", "(language)"]);
        let argument_table = Table {
            name: name.to_owned(),
            owner: name.to_owned(),
            is_virtual: true,
            columns: names.map(|name| Column::new(name, 0)).collect(),
            ..Table::default()
        };
        let sql = &loader.entries[name].sql;
        let content_name = find_option(sql, "content").filter(|it| !it.is_empty());
        let content_query = content_name.as_ref().map(|content| {
            let key =
                quote_identifier(find_option(sql, "content_rowid").as_deref().unwrap_or("rowid"));
            let columns =
                declared_columns.iter().map(|it| format!(", {}", quote_identifier(&it.name)));
            let (columns, content) = (String::from_iter(columns), quote_identifier(content));
            format!("SELECT {key}{columns} FROM main.{content} WHERE {key} = ?")
        });
        let table = FullTextTable {
            content_name,
            content_query,
            data_root_page: loader
                .find_shadow(name, "data")
                .map_or(0, |it| loader.entries[&it].root_page),
            command_index: 2 + declared_columns.len(),
            argument_table: (!stores_all_columns).then(|| Rc::new(argument_table)),
            is_contentless: loader.find_shadow(name, "data").is_some()
                && is_contentless(&loader.entries[name].sql),
        };
        self.full_text_tables.insert(name.to_owned(), table);
        Ok(())
    }
}

/// Returns whether the definition `sql` has the option `content=''`.
fn is_contentless(sql: &str) -> bool {
    find_option(sql, "content").is_some_and(|value| value.is_empty())
}

/// Returns the value of the option `name` in the definition of a full-text table.
fn find_option(sql: &str, name: &str) -> Option<String> {
    let tokens: Vec<_> = tokenize(sql).collect();
    let option = tokens.windows(3).find(|it| it[0].is_keyword(name) && it[1].text == "=")?;
    Some(if [",", ")"].contains(&option[2].text) {
        String::new()
    } else {
        unquote_token(option[2].text)
    })
}

/// Applies SQLite's rules for the affinity of a column.
fn has_real_affinity(declared_type: &str) -> bool {
    let name = declared_type.to_ascii_uppercase();
    let has_any = |parts: &[&str]| parts.iter().any(|part| name.contains(part));
    has_any(&["REAL", "FLOA", "DOUB"]) && !has_any(&["INT", "CHAR", "CLOB", "TEXT", "BLOB"])
}

impl Loader<'_> {
    fn find_shadow(&self, name: &str, suffix: &str) -> Option<String> {
        let shadow = format!("{name}_{suffix}");
        self.entries.get(&shadow).is_some_and(|entry| entry.kind == "shadow").then_some(shadow)
    }

    fn load_table(&self, name: &str) -> Result<Table> {
        use Value::{Integer, Text};
        let CatalogEntry { ref kind, has_rowid, root_page, .. } = self.entries[name];
        let (table_name, mut columns) = (name, Vec::new());
        let mut has_integer_key = false;
        let sql = format!("PRAGMA main.table_xinfo({})", quote_identifier(name));
        for (position, row) in (0..).zip(self.handle.query_rows(&sql)?) {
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
                    column.default_value = self.handle.find_default_value(table_name, position)?;
                }
                columns.push(column);
            }
        }
        let key_indexes: Vec<usize> =
            (0..columns.len()).filter(|&i| columns[i].is_primary_key).collect();
        let rowid_alias = match key_indexes[..] {
            [index] if has_rowid && has_integer_key && !self.has_key_index(name)? => {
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

    /// Fills in both sides of the foreign keys among `tables`, which are by lowercase name.
    fn load_references(&self, tables: &mut HashMap<String, Table>) -> Result<()> {
        let has_keys = |table: &&Table| {
            tokenize(&self.entries[&table.name].sql).any(|it| it.is_keyword("REFERENCES"))
        };
        let names: Vec<_> =
            tables.values().filter(has_keys).map(|it| it.name.to_ascii_lowercase()).collect();
        // From each table and column to those that it references, all in lowercase.
        let mut targets = BTreeMap::<[String; 2], Vec<[String; 2]>>::new();
        for name in names {
            let sql = format!("PRAGMA main.foreign_key_list({})", quote_identifier(&name));
            for row in self.handle.query_rows(&sql)? {
                let [
                    _,
                    Value::Integer(index),
                    Value::Text(parent_name),
                    Value::Text(source),
                    target,
                    ..,
                ] = &row[..]
                else {
                    continue;
                };
                let parent = tables.get_mut(&parent_name.to_ascii_lowercase());
                let target_name = match target {
                    Value::Text(target) => Some(target),
                    _ => parent.as_ref().and_then(|parent| parent.find_key_name(*index)),
                };
                let create_key = |names: [&String; 2]| names.map(|it| it.to_ascii_lowercase());
                (targets.entry(create_key([&name, source])).or_default())
                    .extend(target_name.map(|column| create_key([parent_name, column])));
                let parent_root_page = parent.and_then(|parent| parent.mark_referenced(target));
                let child = tables.get_mut(&name).expect("the name is a key of `tables`");
                if let Some(column) = child.find_stored_column(source) {
                    child.references.push(Reference {
                        column,
                        parent_name: parent_name.clone(),
                        parent_root_page,
                    });
                }
            }
        }
        for source @ [table_name, _] in targets.keys() {
            let columns = self.find_rowid_columns(tables, &targets, source)?;
            tables.get_mut(table_name).expect("the child exists").rowid_columns.extend(columns);
        }
        Ok(())
    }

    /// `INTEGER PRIMARY KEY DESC` is not an alias of the rowid, and has an index of its own.
    fn has_key_index(&self, name: &str) -> Result<bool> {
        let sql = format!("PRAGMA main.index_list({})", quote_identifier(name));
        let rows = self.handle.query_rows(&sql)?;
        Ok(rows.iter().any(|row| matches!(row.get(3), Some(Value::Text(origin)) if origin == "pk")))
    }
}
