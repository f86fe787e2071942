//! Refuses to derive a script whose run would store other results of a function than the COMMIT did.

use std::cell::OnceCell;

use lazypage_client::{Replica, Value, params};
use lazypage_core::script::tokens::{Token, tokenize};
use lazypage_core::{Result, bail};

use crate::host_connection::HostConnection;
use crate::math::is_math_function;
use crate::words::{Names, split_words};

/// The definitions of the table `?1` that store the result of an expression.
const DEFINITIONS_SQL: &str = "
    SELECT sql FROM sqlite_schema AS item WHERE tbl_name = ?1 COLLATE NOCASE AND CASE type
        WHEN 'table' THEN 1 < (SELECT max(hidden) FROM pragma_table_xinfo(?1))
        WHEN 'index' THEN sql LIKE '%WHERE%' OR -2 IN (SELECT cid FROM pragma_index_xinfo(item.name))
    END";

/// SQLite's full-text modules register these as an application would. Each can also name a column.
const MODULE_FUNCTIONS: [&str; 5] = ["highlight", "match", "offsets", "optimize", "snippet"];

/// Returns false only if the INSERT, UPDATE or DELETE `sql` itself calls no function.
pub fn may_have_call(sql: &str) -> bool {
    /// SQLite calls a function for each of these.
    const OPERATORS: [&str; 7] =
        ["like", "glob", "regexp", "match", "current_date", "current_time", "current_timestamp"];
    /// These are reserved, so none is the name of a function.
    const KEYWORDS: [&str; 7] = ["values", "in", "and", "or", "not", "where", "set"];
    let tokens = Vec::from_iter(tokenize(sql));
    let is_any = |token: &Token, words: &[&str]| words.iter().any(|word| token.is_keyword(word));
    let is_call = |[previous, name, next]: &[Token; 3]| {
        next.text == "("
            && !(name.text == "," || is_any(name, &KEYWORDS) || previous.is_keyword("into"))
    };
    sql.contains("->")
        || tokens.iter().any(|token| is_any(token, &OPERATORS))
        || tokens.array_windows().any(is_call)
}

/// The built-in functions that a connection has replaced.
pub struct Overrides {
    connection: HostConnection,
    /// Whether the replacement of `like` is that of a pragma, which a script runs with too.
    has_like_pragma: bool,
    names: OnceCell<Result<Vec<String>>>,
    /// The name of each function of the connection, "1" if it is built in, its type and its encoding.
    functions: OnceCell<Result<Vec<[String; 4]>>>,
}

impl Overrides {
    pub fn new(connection: HostConnection, has_like_pragma: bool) -> Self {
        Self { connection, has_like_pragma, names: OnceCell::new(), functions: OnceCell::new() }
    }

    fn list_functions(&self) -> Result<&[[String; 4]]> {
        let query_functions = || {
            let mut functions = self.connection.query_rows("PRAGMA function_list")?;
            functions.retain(|[name, _, _, encoding]| !is_math_function(name, encoding));
            Ok(functions)
        };
        self.functions.get_or_init(query_functions).as_deref().map_err(Clone::clone)
    }

    /// Returns whether SQL with `names` may call a function that is not built in.
    pub fn may_call_application(&self, names: &Names) -> bool {
        let is_called = |[name, flag, ..]: &[String; 4]| {
            flag == "0" && names.has_name(name) && !MODULE_FUNCTIONS.contains(&&**name)
        };
        self.list_functions().map_or(true, |functions| functions.iter().any(is_called))
    }

    pub(super) fn list_names(&self) -> Result<Vec<String>> {
        let functions = self.list_functions()?;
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
        for definition in replica.query_catalog(DEFINITIONS_SQL, params![table_name])?.concat() {
            if let Value::Text(sql) = definition
                && let Some(name) = self.find_call(&sql)?
            {
                bail!(SqlError, "{table_name:?} needs the application's own function {name}");
            }
        }
        Ok(())
    }
}
