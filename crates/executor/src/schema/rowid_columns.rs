//! Follows a foreign key column to the rowids that its values depend on.

use std::collections::{BTreeMap, HashMap, HashSet};

use lazypage_core::Result;
use lazypage_core::script::tokens::tokenize;
use lazypage_sqlite_format::{quote_identifier, unquote_token};

use super::{Loader, RowidColumn, Table};

/// The names of a table and of its column, in lowercase.
type ColumnPath = [String; 2];

impl Loader<'_> {
    /// Returns an entry for each rowid that `source` reaches through `targets`, which are the columns
    /// that each column references, and through the expressions of generated parent columns.
    pub(super) fn find_rowid_columns(
        &self,
        tables: &HashMap<String, Table>,
        targets: &BTreeMap<ColumnPath, Vec<ColumnPath>>,
        source @ [child_name, name]: &ColumnPath,
    ) -> Result<Vec<RowidColumn>> {
        // Each column has the query for its values, unless they are those of `source`.
        let mut pending = Vec::from_iter(targets[source].iter().map(|it| (it.clone(), None)));
        let (mut visited, mut columns) = (HashSet::from([source.clone()]), Vec::new());
        while let Some((ref target @ [ref parent_name, ref column], query)) = pending.pop() {
            self.handle.callbacks.check_cpu_time()?;
            let Some(parent) = tables.get(parent_name).filter(|_| visited.insert(target.clone()))
            else {
                continue;
            };
            let next_targets = targets.get(target).into_iter().flatten();
            pending.extend(next_targets.map(|it| (it.clone(), query.clone())));
            if parent.is_rowid_alias(column) {
                columns.push(RowidColumn {
                    name: name.clone(),
                    stored_column: tables[child_name].find_stored_column(name),
                    root_page: parent.root_page,
                    rowid_query: query,
                });
            } else if parent.find_stored_column(column).is_none() {
                let values = query.as_deref().unwrap_or("?");
                for input in list_stored_inputs(parent, &self.entries[&parent.name].sql, column) {
                    let [selected, table, key] =
                        [&input, parent_name, column].map(|it| quote_identifier(it));
                    let sql =
                        format!("SELECT {selected} FROM main.{table} WHERE {key} IN ({values})");
                    pending.push(([parent_name.clone(), input], Some(sql.into())));
                }
            }
        }
        Ok(columns)
    }
}

/// Returns the stored columns from which the definition `sql` of `table` generates `column`.
fn list_stored_inputs(table: &Table, sql: &str, column: &str) -> Vec<String> {
    let mut expressions = parse_generated_columns(sql);
    let (mut pending, mut inputs) = (vec![column.to_owned()], Vec::new());
    while let Some(name) = pending.pop() {
        pending.extend(expressions.remove(&name).into_iter().flatten());
        inputs.extend(table.find_stored_column(&name).map(|_| name));
    }
    inputs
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
