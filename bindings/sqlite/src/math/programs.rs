//! Finds the b-trees that a statement opens, and the math indexes of a database.

use lazypage_core::{PageSet, Result};
use lazypage_vfs::{SchemaRow, list_math_roots};

use crate::host_connection::{HostConnection, HostSchema, RunningStatement};
use crate::page_inspections::CHECK_PRAGMAS;
use crate::trace::run_untraced;
use crate::words::{Names, strip_keyword};

/// In P5 of `OpenWrite`: P2 is the register that receives the root of a new b-tree.
const OPFLAG_P2ISREG: u32 = 0x10;

pub struct OpenedTree {
    /// The position of its database in `HostConnection::list_schemas`.
    pub schema_index: usize,
    /// `None` if it may be any b-tree of that database.
    pub root_number: Option<u32>,
    pub is_written: bool,
}

/// Lists the b-trees whose entries `statement` or its triggers can use. If SQLite cannot explain
/// `statement`, those are all b-trees of the locked `schemas`.
pub fn list_opened_trees(
    connection: HostConnection,
    statement: RunningStatement,
    schemas: &[HostSchema],
) -> Vec<OpenedTree> {
    // A parameter's value can select a partial index.
    let expanded_sql = statement.expand_sql().and_then(|bytes| String::from_utf8(bytes).ok());
    let sql = expanded_sql.unwrap_or_else(|| statement.read_sql());
    let has_prefix = |keyword: &&str| strip_keyword(&sql, keyword).is_some();
    // EXPLAIN would apply most pragmas again. ANALYZE compares no entries of two indexes.
    let is_check = || CHECK_PRAGMAS.iter().any(|name| Names::from_sql(&sql).has_name(name));
    if statement.is_blob_handle()
        || ["analyze", "explain"].iter().any(has_prefix)
        || (has_prefix(&"pragma") && !is_check())
    {
        return Vec::new();
    }
    let Ok(rows) = run_untraced(|| connection.query_rows::<7>(&format!("EXPLAIN {sql}"))) else {
        let locked_schemas = schemas.iter().enumerate().filter(|(_, schema)| schema.has_lock);
        return Vec::from_iter(locked_schemas.map(|(schema_index, schema)| OpenedTree {
            schema_index,
            root_number: None,
            is_written: schema.has_write_lock && !statement.is_read_only(),
        }));
    };
    let mut trees = Vec::new();
    for (position, [_, opcode, cursor, root, schema, _, flags]) in rows.iter().enumerate() {
        let is_only_counted = (rows.get(position + 1))
            .is_some_and(|[_, opcode, next_cursor, ..]| opcode == "Count" && next_cursor == cursor);
        if ["OpenRead", "OpenWrite", "ReopenIdx"].contains(&opcode.as_str())
            && !is_only_counted
            && let Ok(schema_index) = schema.parse()
        {
            let is_new = flags.parse::<u32>().is_ok_and(|flags| flags & OPFLAG_P2ISREG != 0);
            let root_number = root.parse().ok().filter(|_| !is_new);
            trees.push(OpenedTree { schema_index, root_number, is_written: opcode == "OpenWrite" });
        }
    }
    trees
}

/// Returns the root page numbers of the math indexes of `schema`, including uncommitted ones.
pub fn query_math_roots(connection: HostConnection, schema: &HostSchema) -> Result<PageSet> {
    let name = schema.get_name().replace('"', "\"\"");
    let sql = format!("SELECT type, tbl_name, rootpage, sql FROM \"{name}\".sqlite_schema");
    let rows = run_untraced(|| connection.query_rows(&sql))?;
    let convert_row = |[kind, table_name, root, sql]: [String; 4]| SchemaRow {
        kind,
        table_name,
        root_number: root.parse().unwrap_or(0),
        sql,
    };
    Ok(list_math_roots(&Vec::from_iter(rows.into_iter().map(convert_row))))
}
