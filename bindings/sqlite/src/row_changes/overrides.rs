//! Refuses to derive a script whose run would store other results of a function than the COMMIT did.

use lazypage_client::{Replica, Value, params};
use lazypage_core::{Result, bail};

use crate::host_connection::HostConnection;
use crate::words::split_words;

/// The definitions of the table `?1` that store the result of an expression.
const DEFINITIONS_SQL: &str = "
    SELECT sql FROM sqlite_schema AS item WHERE tbl_name = ?1 COLLATE NOCASE AND CASE type
        WHEN 'table' THEN 1 < (SELECT max(hidden) FROM pragma_table_xinfo(?1))
        WHEN 'index' THEN sql LIKE '%WHERE%' OR -2 IN (SELECT cid FROM pragma_index_xinfo(item.name))
    END";

/// Fails if a generated column or an index of `table_name` may call a built-in function that
/// `connection` has replaced.
pub fn check_overridden_functions(
    replica: &Replica,
    table_name: &str,
    connection: HostConnection,
) -> Result<()> {
    let definitions = replica.query(DEFINITIONS_SQL, params![table_name])?.rows.rows.concat();
    if definitions.is_empty() {
        return Ok(());
    }
    let functions = connection.query_rows("PRAGMA function_list")?;
    let has_function = |name: &str, is_builtin: &str| {
        functions.iter().any(|[other, flag]| other.eq_ignore_ascii_case(name) && flag == is_builtin)
    };
    for definition in definitions {
        let Value::Text(sql) = definition else { continue };
        for [(name, _), (next, _)] in split_words(&sql).array_windows() {
            let is_call = next == "(" || ["like", "glob"].contains(&&*name.to_ascii_lowercase());
            if is_call && has_function(name, "0") && has_function(name, "1") {
                bail!(SqlError, "{table_name:?} needs the application's own function {name}");
            }
        }
    }
    Ok(())
}
