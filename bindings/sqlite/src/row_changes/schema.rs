//! The objects of a volume.

use lazypage_client::{Replica, Value};
use lazypage_core::{PageSet, Result, bail};

use crate::words::{Names, has_subquery};

const SCHEMA_SQL: &str = "
    SELECT 'table', 'sqlite_schema', 1, NULL
    UNION ALL SELECT type, tbl_name, rootpage, iif(type IN ('view', 'trigger'), sql, NULL)
    FROM sqlite_schema";

#[derive(Default)]
pub struct Schema {
    pub table_names: Vec<String>,
    pub table_roots: Vec<u32>,
    pub index_roots: Vec<u32>,
    virtual_table_names: Vec<String>,
    /// The name and the SQL of each view.
    views: Vec<(String, String)>,
    /// The table and the SQL of each trigger.
    pub triggers: Vec<(String, String)>,
    /// The application's tables that the connection may have read.
    pub accessed_table_names: Vec<String>,
}

impl Schema {
    /// `read_pages` includes every page that the connection has read.
    pub fn read(replica: &Replica, read_pages: &PageSet) -> Result<Self> {
        let mut schema = Self::default();
        for row in replica.query(SCHEMA_SQL, &[])?.rows.rows {
            let [Value::Text(kind), Value::Text(name), root, sql] = &row[..] else {
                bail!(Corrupt, "sqlite_schema has the malformed row {row:?}");
            };
            let sql = match sql {
                Value::Text(sql) => sql.clone(),
                Value::NonUtf8Text(bytes) => String::from_utf8_lossy(bytes).into(),
                _ => String::new(),
            };
            match (&**kind, root) {
                ("view", _) => schema.views.push((name.clone(), sql)),
                ("trigger", _) => schema.triggers.push((name.clone(), sql)),
                ("index", Value::Integer(root)) => schema.index_roots.push(*root as u32),
                (_, Value::Integer(root @ 1..)) => {
                    schema.table_names.push(name.clone());
                    schema.table_roots.push(*root as u32);
                    if read_pages.contains((root - 1) as u32) && !name.starts_with("sqlite_") {
                        schema.accessed_table_names.push(name.clone());
                    }
                }
                _ => schema.virtual_table_names.push(name.clone()),
            }
        }
        Ok(schema)
    }

    /// Returns the virtual table that may keep its data in `table_name`.
    pub fn find_virtual_table(&self, table_name: &str) -> Option<&String> {
        let (owner_name, _) = table_name.rsplit_once('_')?;
        self.virtual_table_names.iter().find(|name| name.eq_ignore_ascii_case(owner_name))
    }

    fn is_internal_table(&self, name: &str) -> bool {
        name.starts_with("sqlite_") || self.find_virtual_table(name).is_some()
    }

    /// Returns the exact name of the application's ordinary table `name`.
    pub fn find_table(&self, name: &str) -> Option<&str> {
        let name = self.table_names.iter().find(|other| other.eq_ignore_ascii_case(name))?;
        (!self.is_internal_table(name)).then_some(name)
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
        let tables = self.table_names.iter().chain(&self.virtual_table_names).map(String::as_str);
        let tables = tables.filter(|name| names.has_name(name) && !self.is_internal_table(name));
        let tables = if has_subquery(sql) { tables.collect() } else { Vec::new() };
        (names, tables)
    }
}
