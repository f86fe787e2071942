//! Touches the pages that an offline edit of a pinned row needs, besides those of its query.
//!
//! These are the pages that find and read the row: its table leaf behind a covering index, its
//! entries in unique indexes, and its overflow pages. A partial write does without all others.
//! While rows are observed, SQLite also reads the right edge of each b-tree of the query.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::Result;
use lazypage_core::script::{Script, Statement, Value};
use lazypage_vfs::{PageSource, RowKey, decode_record};

use crate::{Connection, Execution, RunOptions, is_terminal_error};

/// The extra pages of one pin, plus as many as its query reads.
const MIN_EXTRA_PAGE_COUNT: u64 = 256;

/// The ordinary b-trees, each with its root page, table and name. Page 1 is `sqlite_schema`.
const TREES_SQL: &str =
    "SELECT rootpage, tbl_name, name FROM main.sqlite_schema WHERE rootpage > 1";
/// The tables that a write reads whatever rows it changes, and the virtual tables.
const SUPPORT_TABLES_SQL: &str = "SELECT name, rootpage = 0 FROM main.sqlite_schema
    WHERE type = 'table'
    AND (rootpage = 0 OR name COLLATE NOCASE IN ('sqlite_sequence', 'lazypage_sequential_table')
        OR name GLOB '*_config' AND EXISTS (SELECT 1 FROM main.sqlite_schema AS parent
            WHERE parent.rootpage = 0 AND parent.name || '_config' = sqlite_schema.name))";

/// A column of an index. An expression has no name.
struct IndexColumn {
    name: Option<String>,
    collation: String,
    is_key: bool,
}

fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn get_text(value: &Value) -> Option<String> {
    if let Value::Text(text) = value { Some(text.clone()) } else { None }
}

/// The statements that touch rows, in the order in which they use up the page budget.
#[derive(Default)]
struct Lookups {
    rows: Vec<Statement>,
    overflow_pages: Vec<Statement>,
}

impl<S: PageSource + 'static> Connection<S> {
    /// Runs a pinned `script`, and then touches what an edit of the rows that it read needs.
    pub fn trace_pinned_script(
        &mut self,
        script: &Script,
        options: &RunOptions,
    ) -> Result<Execution> {
        let was_tracing = self.get_overlay().trace.is_some();
        let initial_length = self.get_overlay().trace.get_or_insert_default().len();
        self.get_partial_state().observed_rows = Some(BTreeSet::new());
        let result = self.run_script(script, options);
        let rows = self.get_partial_state().observed_rows.take().unwrap_or_default();
        let overlay = self.get_overlay();
        let length = overlay.trace.as_ref().map_or(0, |trace| trace.len());
        overlay.max_trace_length = 2 * length - initial_length + MIN_EXTRA_PAGE_COUNT;
        let result = result.and_then(|execution| match self.touch_rows(rows, options) {
            Err(error) if !is_terminal_error(&error) => Err(error),
            _ => Ok(execution),
        });
        let overlay = self.get_overlay();
        overlay.max_trace_length = u64::MAX;
        overlay.trace.take_if(|_| !was_tracing);
        result
    }

    fn touch_rows(&mut self, rows: BTreeSet<(u32, RowKey)>, options: &RunOptions) -> Result<()> {
        let options = RunOptions { sandbox: options.sandbox, ..RunOptions::default() };
        for row in self.query_catalog(SUPPORT_TABLES_SQL, &options)? {
            // Compiling a trigger connects to its virtual tables, which reads their settings.
            let filter = if row[1] == Value::Integer(1) { "WHERE 0" } else { "" };
            let table = quote_name(&get_text(&row[0]).unwrap_or_default());
            match self.query_catalog(&format!("SELECT * FROM {table} {filter}"), &options) {
                Err(error) if !is_terminal_error(&error) => return Err(error),
                _ => {}
            }
        }
        let mut keys_by_root = BTreeMap::<i64, Vec<RowKey>>::new();
        rows.into_iter()
            .for_each(|(root, key)| keys_by_root.entry(root.into()).or_default().push(key));
        let mut trees_by_table = BTreeMap::<String, Vec<(String, Vec<RowKey>)>>::new();
        for tree in self.query_catalog(TREES_SQL, &options)? {
            if let [Value::Integer(root), Value::Text(table), Value::Text(name)] = &tree[..]
                && let Some(keys) = keys_by_root.remove(root)
            {
                trees_by_table.entry(table.clone()).or_default().push((name.clone(), keys));
            }
        }
        let mut lookups = Lookups::default();
        for (table, trees) in trees_by_table {
            self.add_lookups(&table, trees, &options, &mut lookups)?;
        }
        lookups.rows.append(&mut lookups.overflow_pages);
        let script = Script { statements: lookups.rows, ..Script::default() };
        self.run_script(&script, &RunOptions { discard_rows: true, ..options }).map(drop)
    }

    /// Adds the lookups of the rows of `table` that have the keys of `trees` in those b-trees.
    fn add_lookups(
        &mut self,
        table: &str,
        trees: Vec<(String, Vec<RowKey>)>,
        options: &RunOptions,
        lookups: &mut Lookups,
    ) -> Result<()> {
        // Only a WITHOUT ROWID table is an index, whose key columns are the primary key.
        let mut primary_key = self.list_index_columns(table, options)?;
        primary_key.retain(|column| column.is_key);
        let mut keys = BTreeMap::new();
        for (name, tree_keys) in trees {
            let columns = self.list_index_columns(&name, options)?;
            let find_field = |key: &IndexColumn| columns.iter().position(|it| it.name == key.name);
            let fields: Vec<Option<usize>> = match primary_key.is_empty() {
                true => vec![columns.len().checked_sub(1)],
                false => primary_key.iter().map(find_field).collect(),
            };
            let decode_key = |key| match key {
                RowKey::Rowid(rowid) => Some(vec![Value::Integer(rowid)]),
                RowKey::Record(record) => {
                    let values = decode_record(&record);
                    fields.iter().map(|field| values.get((*field)?).cloned()).collect()
                }
            };
            // A value has no order, so its text removes the duplicates.
            keys.extend(
                tree_keys.into_iter().filter_map(decode_key).map(|it| (format!("{it:?}"), it)),
            );
        }
        let filter = match primary_key.is_empty() {
            true => Some("pinned._rowid_ = ?".to_owned()),
            false => format_equalities("pinned", &primary_key, |_| "?".to_owned()),
        };
        let Some(filter) = filter else { return Ok(()) };
        let table = quote_name(table);
        let mut results = vec!["1".to_owned()];
        for index in self.query_catalog(&format!("PRAGMA index_list({table})"), options)? {
            if let [_, Value::Text(name), Value::Integer(1), _, Value::Integer(0)] = &index[..] {
                let mut columns = self.list_index_columns(name, options)?;
                columns.retain(|column| column.is_key);
                let equalities = format_equalities("other", &columns, |it| format!("pinned.{it}"));
                let name = quote_name(name);
                results.extend(equalities.map(|equalities| {
                    format!("(SELECT 1 FROM {table} AS other INDEXED BY {name} WHERE {equalities})")
                }));
            }
        }
        for (statements, results) in
            [(&mut lookups.rows, &*results.join(", ")), (&mut lookups.overflow_pages, "*")]
        {
            let sql = format!("SELECT {results} FROM {table} AS pinned WHERE {filter}");
            let create_lookup =
                |key: &Vec<_>| Statement { parameters: key.clone(), ..Statement::new(&sql) };
            statements.extend(keys.values().map(create_lookup));
        }
        Ok(())
    }

    fn list_index_columns(&mut self, name: &str, options: &RunOptions) -> Result<Vec<IndexColumn>> {
        let rows =
            self.query_catalog(&format!("PRAGMA index_xinfo({})", quote_name(name)), options)?;
        let describe_column = |row: Vec<Value>| IndexColumn {
            name: get_text(&row[2]),
            collation: get_text(&row[4]).unwrap_or_default(),
            is_key: row[5] == Value::Integer(1),
        };
        Ok(rows.into_iter().map(describe_column).collect())
    }

    fn query_catalog(&mut self, sql: &str, options: &RunOptions) -> Result<Vec<Vec<Value>>> {
        let script = Script { statements: vec![Statement::new(sql)], ..Script::default() };
        Ok(self.run_script(&script, options)?.rows.rows)
    }
}

/// Returns the condition that each of `columns` in `alias` equals its operand, or `None` if one is
/// an expression.
fn format_equalities(
    alias: &str,
    columns: &[IndexColumn],
    format_operand: impl Fn(&str) -> String,
) -> Option<String> {
    let format_equality = |column: &IndexColumn| {
        let (name, collation) = (quote_name(column.name.as_ref()?), quote_name(&column.collation));
        Some(format!("{alias}.{name} = {} COLLATE {collation}", format_operand(&name)))
    };
    Some(columns.iter().map(format_equality).collect::<Option<Vec<_>>>()?.join(" AND "))
}
