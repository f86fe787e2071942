//! Refuses to derive a script whose run would store other results of a function than the COMMIT did.

use std::cell::OnceCell;

use lazypage_client::{Replica, Value, params};
use lazypage_core::{Result, bail};

use crate::host_connection::HostConnection;
use crate::math::is_math_function;
use crate::words::split_words;

/// The definitions of the table `?1` that store the result of an expression.
const DEFINITIONS_SQL: &str = "
    SELECT sql FROM sqlite_schema AS item WHERE tbl_name = ?1 COLLATE NOCASE AND CASE type
        WHEN 'table' THEN 1 < (SELECT max(hidden) FROM pragma_table_xinfo(?1))
        WHEN 'index' THEN sql LIKE '%WHERE%' OR -2 IN (SELECT cid FROM pragma_index_xinfo(item.name))
    END";

/// The built-in functions that a connection has replaced.
pub struct Overrides {
    connection: HostConnection,
    /// Whether the replacement of `like` is that of a pragma, which a script runs with too.
    has_like_pragma: bool,
    names: OnceCell<Result<Vec<String>>>,
}

impl Overrides {
    pub fn new(connection: HostConnection, has_like_pragma: bool) -> Self {
        Self { connection, has_like_pragma, names: OnceCell::new() }
    }

    fn list_names(&self) -> Result<Vec<String>> {
        let mut functions = self.connection.query_rows("PRAGMA function_list")?;
        functions.retain(|[name, _, _, encoding]| !is_math_function(name, encoding));
        let iterate_names = |is_builtin: &'static str| {
            functions.iter().filter(move |[_, flag, ..]| flag == is_builtin).map(|[name, ..]| name)
        };
        let is_override = |name: &&String| {
            iterate_names("1").any(|other| other.eq_ignore_ascii_case(name))
                && !(self.has_like_pragma && *name == "like")
        };
        Ok(iterate_names("0").filter(is_override).cloned().collect())
    }

    /// Returns one that `sql` may call.
    pub fn find_call(&self, sql: &str) -> Result<Option<String>> {
        for [(name, _), (next, _)] in split_words(sql).array_windows() {
            if next == "(" || ["like", "glob"].contains(&&*name.to_ascii_lowercase()) {
                let names = self.names.get_or_init(|| self.list_names());
                if names
                    .as_ref()
                    .map_err(Clone::clone)?
                    .iter()
                    .any(|it| it.eq_ignore_ascii_case(name))
                {
                    return Ok(Some(name.clone()));
                }
            }
        }
        Ok(None)
    }

    /// Fails if a generated column or an index of `table_name` may call one.
    pub fn check_table(&self, replica: &Replica, table_name: &str) -> Result<()> {
        for definition in replica.query(DEFINITIONS_SQL, params![table_name])?.rows.rows.concat() {
            if let Value::Text(sql) = definition
                && let Some(name) = self.find_call(&sql)?
            {
                bail!(SqlError, "{table_name:?} needs the application's own function {name}");
            }
        }
        Ok(())
    }
}
