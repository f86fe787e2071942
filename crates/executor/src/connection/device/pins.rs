//! Touches the pages that an offline edit of a pinned row needs, besides those of its query.
//!
//! These are the pages that find and read the row: its table leaf behind a covering index, its
//! entries in unique indexes, and its overflow pages. A partial write does without all others.
//! While rows are observed, SQLite also reads the right edge of each b-tree of the query.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::script::tokens::tokenize;
use lazypage_core::script::{Script, Statement, Value};
use lazypage_core::{ErrorKind, Result};
use lazypage_sqlite_format::quote_identifier;
use lazypage_sqlite_format::record::decode_record;
use lazypage_vfs::{PageSource, RowKey};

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

const DEFINITION_SQL: &str = "SELECT sql FROM main.sqlite_schema WHERE type = 'index' AND name = ?";

/// A column of an index. An expression has no name.
struct IndexColumn {
    name: Option<String>,
    collation: String,
    is_key: bool,
}

fn get_text(value: &Value) -> Option<String> {
    if let Value::Text(text) = value { Some(text.clone()) } else { None }
}

/// Decodes text of a database in which the letter `a` has the hexadecimal bytes `encoded_letter`.
fn decode_text(bytes: &[u8], encoded_letter: &str) -> Option<String> {
    let decode_unit = match encoded_letter {
        "6100" => u16::from_le_bytes,
        "0061" => u16::from_be_bytes,
        _ => return String::from_utf8(bytes.to_vec()).ok(),
    };
    char::decode_utf16(bytes.as_chunks().0.iter().copied().map(decode_unit))
        .map(|it| it.ok())
        .collect()
}

/// The statements that touch rows, in the order in which they use up the page budget.
#[derive(Default)]
struct Lookups {
    rows: Vec<Statement>,
    /// One list for each partial or expression index, since its expressions can fail.
    computed_keys: Vec<Vec<Statement>>,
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
        let mut unread_rows = std::mem::take(&mut self.get_partial_state().visited_rows);
        unread_rows.retain(|row| !rows.contains(row));
        let overlay = self.get_overlay();
        let length = overlay.trace.as_ref().map_or(0, |trace| trace.len());
        overlay.max_trace_length = 2 * length - initial_length + MIN_EXTRA_PAGE_COUNT;
        let result =
            result.and_then(|execution| match self.touch_rows(rows, unread_rows, options) {
                Err(error) if !is_terminal_error(&error) => Err(error),
                _ => Ok(execution),
            });
        let overlay = self.get_overlay();
        overlay.max_trace_length = u64::MAX;
        overlay.trace.take_if(|_| !was_tracing);
        result
    }

    /// `unread_rows`, such as those of `count(*)`, get the part of the page budget that `rows` leave.
    fn touch_rows(
        &mut self,
        rows: BTreeSet<(u32, RowKey)>,
        unread_rows: BTreeSet<(u32, RowKey)>,
        options: &RunOptions,
    ) -> Result<()> {
        let options = RunOptions { sandbox: options.sandbox, ..RunOptions::default() };
        for row in self.query_catalog(SUPPORT_TABLES_SQL, &options)? {
            // Compiling a trigger connects to its virtual tables, which reads their settings.
            let filter = if row[1] == Value::Integer(1) { "WHERE 0" } else { "" };
            let table = quote_identifier(&get_text(&row[0]).unwrap_or_default());
            match self.query_catalog(&format!("SELECT * FROM {table} {filter}"), &options) {
                Err(error) if !is_terminal_error(&error) => return Err(error),
                _ => {}
            }
        }
        [rows, unread_rows].into_iter().try_for_each(|rows| self.run_lookups(rows, &options))
    }

    fn run_lookups(&mut self, rows: BTreeSet<(u32, RowKey)>, options: &RunOptions) -> Result<()> {
        let mut keys_by_root = BTreeMap::<i64, Vec<RowKey>>::new();
        rows.into_iter()
            .for_each(|(root, key)| keys_by_root.entry(root.into()).or_default().push(key));
        let mut trees_by_table = BTreeMap::<String, Vec<(String, Vec<RowKey>)>>::new();
        for tree in self.query_catalog(TREES_SQL, options)? {
            if let [Value::Integer(root), Value::Text(table), Value::Text(name)] = &tree[..]
                && let Some(keys) = keys_by_root.remove(root)
            {
                trees_by_table.entry(table.clone()).or_default().push((name.clone(), keys));
            }
        }
        let mut lookups = Lookups::default();
        for (table, trees) in trees_by_table {
            self.add_lookups(&table, trees, options, &mut lookups)?;
        }
        let options = RunOptions { discard_rows: true, ..options.clone() };
        for statements in
            [lookups.rows].into_iter().chain(lookups.computed_keys).chain([lookups.overflow_pages])
        {
            match self.run_script(&Script { statements, ..Script::default() }, &options) {
                Err(error) if error.kind != ErrorKind::SqlError => return Err(error),
                _ => {}
            }
        }
        Ok(())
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
        let encoded_letter = self.query_catalog("SELECT hex('a')", options)?.concat();
        let encoded_letter = encoded_letter.first().and_then(get_text).unwrap_or_default();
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
                    let values =
                        decode_record(&record, |bytes| decode_text(bytes, &encoded_letter));
                    fields.iter().map(|field| values.get((*field)?).cloned()).collect()
                }
            };
            // A value has no order, so its text removes the duplicates.
            keys.extend(
                tree_keys.into_iter().filter_map(decode_key).map(|it| (format!("{it:?}"), it)),
            );
        }
        let create_lookups = |sql: &str| {
            Vec::from_iter(
                keys.values()
                    .map(|key| Statement { parameters: key.clone(), ..Statement::new(sql) }),
            )
        };
        let filter = match primary_key.is_empty() {
            true => Some("pinned._rowid_ = ?1".to_owned()),
            false => {
                format_equalities("pinned", &primary_key, |index, _| format!("?{}", index + 1))
            }
        };
        let Some(filter) = filter else { return Ok(()) };
        let table = quote_identifier(table);
        let mut results = vec!["1".to_owned()];
        for index in self.query_catalog(&format!("PRAGMA index_list({table})"), options)? {
            if let [_, Value::Text(name), Value::Integer(1), _, Value::Integer(is_partial)] =
                &index[..]
            {
                let mut columns = self.list_index_columns(name, options)?;
                columns.retain(|column| column.is_key);
                let equalities =
                    format_equalities("other", &columns, |_, it| format!("pinned.{it}"));
                let equalities = equalities.filter(|_| *is_partial == 0);
                if equalities.is_none() {
                    let query = Statement {
                        parameters: vec![Value::Text(name.clone())],
                        ..Statement::new(DEFINITION_SQL)
                    };
                    let script = Script { statements: vec![query], ..Script::default() };
                    let definition = self.run_script(&script, options)?.rows.rows.concat();
                    let definition = definition.first().and_then(get_text).unwrap_or_default();
                    let conditions = format_index_conditions(
                        &definition,
                        &columns,
                        &format!("{table} AS pinned WHERE {filter}"),
                    );
                    let sql = format!(
                        "SELECT 1 FROM {table} INDEXED BY {} WHERE {conditions}",
                        quote_identifier(name)
                    );
                    lookups.computed_keys.push(create_lookups(&sql));
                }
                let name = quote_identifier(name);
                results.extend(equalities.map(|equalities| {
                    format!("(SELECT 1 FROM {table} AS other INDEXED BY {name} WHERE {equalities})")
                }));
            }
        }
        for (statements, results) in
            [(&mut lookups.rows, &*results.join(", ")), (&mut lookups.overflow_pages, "*")]
        {
            let sql = format!("SELECT {results} FROM {table} AS pinned WHERE {filter}");
            statements.extend(create_lookups(&sql));
        }
        Ok(())
    }

    fn list_index_columns(&mut self, name: &str, options: &RunOptions) -> Result<Vec<IndexColumn>> {
        let rows = self
            .query_catalog(&format!("PRAGMA index_xinfo({})", quote_identifier(name)), options)?;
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
    format_operand: impl Fn(usize, &str) -> String,
) -> Option<String> {
    let format_equality = |(index, column): (usize, &IndexColumn)| {
        let (name, collation) =
            (quote_identifier(column.name.as_ref()?), quote_identifier(&column.collation));
        Some(format!("{alias}.{name} = {} COLLATE {collation}", format_operand(index, &name)))
    };
    Some(columns.iter().enumerate().map(format_equality).collect::<Option<Vec<_>>>()?.join(" AND "))
}

/// Returns the conditions that find the row of the FROM clause `source` in the index with the SQL
/// `definition` and the key `columns`.
fn format_index_conditions(definition: &str, columns: &[IndexColumn], source: &str) -> String {
    let mut tokens = tokenize(definition).skip_while(|token| token.text != "(");
    let (mut terms, mut depth, mut term) = (Vec::new(), 0, 0..0);
    for token in tokens.by_ref() {
        let end = token.offset + token.text.len();
        depth += i32::from(token.text == "(") - i32::from(token.text == ")");
        match (token.text, depth) {
            ("(", 1) => term = end..end,
            (",", 1) | (")", 0) => terms.push(&definition[std::mem::replace(&mut term, end..end)]),
            (_, 1) if !term.is_empty() && (token.is_keyword("ASC") || token.is_keyword("DESC")) => {
            }
            _ => term.end = end,
        }
        if depth == 0 {
            break;
        }
    }
    let equalities = terms.into_iter().zip(columns).map(|(term, column)| {
        format!(
            "({term}) = (SELECT {term} FROM {source}) COLLATE {}",
            quote_identifier(&column.collation)
        )
    });
    // The line break ends a trailing comment.
    let predicate = tokens.nth(1).map(|first| format!("({}\n)", &definition[first.offset..]));
    Vec::from_iter(equalities.chain(predicate)).join(" AND ")
}
