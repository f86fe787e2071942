//! The objects of a volume.

use std::collections::BTreeMap;
use std::sync::Arc;

use lazypage_client::{Replica, Value};
use lazypage_core::{PageSet, Result, bail, locks::Mutex};

use super::target::Target;
use crate::words::{Names, has_keyword, has_subquery, split_before};

const BUILTIN_MODULES: [&str; 6] = ["fts3", "fts4", "fts5", "rtree", "rtree_i32", "geopoly"];
/// Those modules keep their data in tables with these suffixes.
const SHADOW_SUFFIXES: [&str; 11] = [
    "config", "content", "data", "docsize", "idx", "node", "parent", "rowid", "segdir", "segments",
    "stat",
];

const SCHEMA_SQL: &str = "
    SELECT 'table', 'sqlite_schema', 1, NULL, NULL
    UNION ALL SELECT type, tbl_name, rootpage, iif(ifnull(rootpage, 0) = 0, sql, NULL), name
    FROM sqlite_schema";

pub struct Index {
    pub name: String,
    pub table_name: String,
    pub root: u32,
}

#[derive(Default)]
pub struct Schema {
    pub table_names: Vec<String>,
    pub table_roots: Vec<u32>,
    pub indexes: Vec<Index>,
    /// The name of each virtual table, and whether its module is one of SQLite's own.
    virtual_tables: Vec<(String, bool)>,
    /// The name and the SQL of each view.
    views: Vec<(String, String)>,
    /// The table and the SQL of each trigger.
    pub triggers: Vec<(String, String)>,
    pub trigger_names: Vec<String>,
    /// A cache, by table name.
    pub(super) targets: Mutex<BTreeMap<String, Arc<Target>>>,
}

impl Schema {
    pub fn read(replica: &Replica) -> Result<Arc<Self>> {
        replica.parse_catalog(SCHEMA_SQL, &[], Self::parse)
    }

    fn parse(rows: Vec<Vec<Value>>) -> Result<Self> {
        let mut schema = Self::default();
        for row in rows {
            let [Value::Text(kind), Value::Text(name), root, sql, own_name] = &row[..] else {
                bail!(Corrupt, "sqlite_schema has the malformed row {row:?}");
            };
            let sql = match sql {
                Value::Text(sql) => sql.clone(),
                Value::NonUtf8Text(bytes) => String::from_utf8_lossy(bytes).into(),
                _ => String::new(),
            };
            // `name` is that of the table, also for an index.
            match (&**kind, root) {
                ("view", _) => schema.views.push((name.clone(), sql)),
                ("trigger", _) => {
                    schema.triggers.push((name.clone(), sql));
                    if let Value::Text(own_name) = own_name {
                        schema.trigger_names.push(own_name.clone());
                    }
                }
                ("index", Value::Integer(root @ 1..)) => {
                    let Value::Text(own_name) = own_name else {
                        bail!(Corrupt, "sqlite_schema has the malformed row {row:?}");
                    };
                    let (name, table_name) = (own_name.clone(), name.clone());
                    schema.indexes.push(Index { name, table_name, root: *root as u32 });
                }
                (_, Value::Integer(root @ 1..)) => {
                    schema.table_names.push(name.clone());
                    schema.table_roots.push(*root as u32);
                }
                _ => {
                    let module = split_before(split_before(&sql, &["using"]).1, &["("]).0;
                    schema
                        .virtual_tables
                        .push((name.clone(), has_keyword(module, &BUILTIN_MODULES)));
                }
            }
        }
        Ok(schema)
    }

    /// Returns the virtual table that may keep its data in `table_name`.
    pub fn find_virtual_table(&self, table_name: &str) -> Option<&String> {
        let (owner_name, suffix) = table_name.rsplit_once('_')?;
        let (name, is_builtin) =
            self.virtual_tables.iter().find(|it| it.0.eq_ignore_ascii_case(owner_name))?;
        (!is_builtin || has_keyword(suffix, &SHADOW_SUFFIXES)).then_some(name)
    }

    /// Iterates over SQLite's own tables and the shadow tables that SQL with `names` can read, except
    /// for the schema.
    pub fn iterate_internal_tables(&self, names: &Names) -> impl Iterator<Item = &str> {
        self.table_names.iter().skip(1).map(String::as_str).filter(|name| {
            (names.has_name(name) && self.is_internal_table(name))
                || self.find_virtual_table(name).is_some_and(|owner| names.has_name(owner))
        })
    }

    /// Iterates over the name and the SQL of each view among `names`.
    pub fn iterate_views(&self, names: &Names) -> impl Iterator<Item = (&str, &str)> {
        self.views
            .iter()
            .filter(|(name, _)| names.has_name(name))
            .map(|(name, sql)| (&**name, &**sql))
    }

    /// Iterates over the b-trees whose roots are in `pages`, each as its table and its root's index.
    pub fn iterate_accessed_trees(&self, pages: &PageSet) -> impl Iterator<Item = (&str, u32)> {
        let indexes = self.indexes.iter().map(|index| (&index.table_name, &index.root));
        let trees = self.table_names.iter().zip(&self.table_roots).chain(indexes);
        trees.map(|(name, root)| (&**name, root - 1)).filter(|(_, index)| pages.contains(*index))
    }

    /// `name` is a result of [`Self::find_table`].
    pub fn get_table_root(&self, name: &str) -> u32 {
        let index = self.table_names.iter().position(|other| other == name);
        self.table_roots[index.expect("the schema has the table")]
    }

    fn is_internal_table(&self, name: &str) -> bool {
        name.starts_with("sqlite_") || self.find_virtual_table(name).is_some()
    }

    /// Returns the exact name of the application's ordinary table `name`.
    pub fn find_table(&self, name: &str) -> Option<&str> {
        let name = self.table_names.iter().find(|other| other.eq_ignore_ascii_case(name))?;
        (!self.is_internal_table(name)).then_some(name)
    }

    pub fn has_trigger(&self, table_name: &str) -> bool {
        self.triggers.iter().any(|(name, _)| name.eq_ignore_ascii_case(table_name))
    }

    pub fn has_view(&self, name: &str) -> bool {
        self.views.iter().any(|(other, _)| other.eq_ignore_ascii_case(name))
    }

    /// Returns the words of the query `sql` and of its views, and the tables among them.
    pub fn resolve_names(&self, sql: &str) -> (Names, Vec<&str>) {
        let (mut names, mut views) = (Names::from_sql(sql), Vec::from_iter(&self.views));
        while let Some(index) = views.iter().position(|(name, _)| names.has_name(name)) {
            names.add_sql(&views.swap_remove(index).1);
        }
        if names.has_name("natural") {
            names.add_name("*");
        }
        let tables = self
            .table_names
            .iter()
            .chain(self.virtual_tables.iter().map(|it| &it.0))
            .map(String::as_str);
        let tables = tables.filter(|name| names.has_name(name) && !self.is_internal_table(name));
        let tables = if has_subquery(sql) { tables.collect() } else { Vec::new() };
        (names, tables)
    }
}
