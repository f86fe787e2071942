//! Converts what an INSERT, UPDATE or DELETE reads into queries.
//!
//! The columns that it reads from a row that it updates are left to a query of that row.

use super::constraints::build_key_scan;
use super::table::{Table, quote_name};
use crate::words::{Names, has_subquery, list_equalities};
use crate::write_statement::{Verb, WriteStatement};

/// The table of a write statement.
pub struct Target {
    pub table: Table,
    /// The columns of each unique key in lowercase, with their collations. One that is an
    /// expression, or of a partial index, has an empty name.
    pub unique_keys: Vec<Vec<(String, String)>>,
    /// The columns that declare a collation, each with that. Both are in lowercase.
    pub column_collations: Vec<(String, String)>,
    pub columns_with_default: Names,
    /// Whether a constraint or trigger can make any statement keep only some of its rows.
    pub may_skip_rows: bool,
    /// Whether a constraint has ON CONFLICT REPLACE.
    pub may_replace_rows: bool,
    /// Whether a CHECK constraint or a trigger's RAISE can depend on any column of a row.
    pub has_row_check: bool,
}

/// Returns whether the name `rowid` refers to the rowid of `table`, and to no declared column.
pub fn has_default_rowid_name(table: &Table) -> bool {
    table.get_rowid_name().is_some()
        && !table.all_names.iter().any(|name| name.eq_ignore_ascii_case("rowid"))
}

/// Returns `keyword` and `content`, or nothing if `content` is empty.
pub fn format_clause(keyword: &str, content: &str) -> String {
    if content.trim().is_empty() { String::new() } else { format!(" {keyword} {}", content.trim()) }
}

/// Returns the query of the rows that an UPDATE or DELETE matches, and of the values that it computes
/// from other cells. There is none if it has changed the one row that its key selects.
fn build_match_query(
    write: &WriteStatement,
    target: Option<&Target>,
    row_count: usize,
) -> Option<String> {
    let values = || write.assignments.iter().map(|(_, value)| *value);
    let mut clauses = values().chain([write.with_clause, write.condition, write.result_columns]);
    let reads_other_rows = !write.joined_tables.is_empty() || clauses.any(has_subquery);
    let equalities = list_equalities(write.condition);
    // With the column's own collation, an equality can match rows that differ in the key's.
    let is_compared = |(name, key_collation): &(String, String)| {
        let collations = target.iter().flat_map(|target| &target.column_collations);
        let mut collations = collations.filter(|it| it.0 == *name).map(|it| &it.1);
        equalities.iter().any(|it| it.0 == *name)
            && collations.all(|it| it == "binary" || it.eq_ignore_ascii_case(key_collation))
    };
    let mut keys = target.iter().flat_map(|target| &target.unique_keys);
    if !reads_other_rows && row_count > 0 && keys.any(|key| key.iter().all(is_compared)) {
        return None;
    }
    let key_names = target.map_or(vec!["*".to_owned()], |it| it.table.list_quoted_key_names());
    let mut columns =
        Vec::from_iter(key_names.iter().map(|it| quote_name(&write.alias) + "." + it));
    for (name, value) in &write.assignments {
        let names = Names::from_sql(value);
        let is_other_column =
            |it: &String| names.has_name(it) && (row_count == 0 || !it.eq_ignore_ascii_case(name));
        let reads_other_cell = has_subquery(value)
            || (!write.joined_tables.is_empty() && !value.starts_with('?'))
            || target.is_some_and(|it| it.table.all_names.iter().any(is_other_column));
        columns.extend(reads_other_cell.then(|| value.to_string()));
    }
    let clauses = [
        format!("{}SELECT {}", write.with_clause, columns.join(", ")),
        format_clause(",", write.result_columns),
        format_clause("FROM", write.target),
        format_clause(",", write.joined_tables),
        format_clause("WHERE", write.condition),
        format_clause("", write.limit_clause),
    ];
    Some(clauses.concat())
}

/// Returns the query of the values that the INSERT `write` supplies for `columns`, if it supplies all.
pub fn format_inserted_values<'a>(
    write: &WriteStatement,
    table: &Table,
    columns: impl Iterator<Item = &'a String>,
) -> Option<String> {
    let find_position = |name: &String| {
        let index = table.columns.iter().position(|it| it.name.eq_ignore_ascii_case(name))?;
        write.find_position(index, name)
    };
    let positions = columns.map(find_position).collect::<Option<Vec<_>>>()?;
    let select_values = |row: &[&str]| {
        Vec::from_iter(positions.iter().filter_map(|&it| row.get(it).copied())).join(", ")
    };
    Some(match write.list_value_rows() {
        Some(rows) => {
            let rows = Vec::from_iter(rows.iter().map(|row| select_values(row)));
            format!("SELECT * FROM (VALUES ({}))", rows.join("), ("))
        }
        None => {
            let count = Some(write.inserted_columns.len()).filter(|&count| count > 0);
            let names = Vec::from_iter(
                (0..count.unwrap_or(table.columns.len())).map(|it| format!("c{it}")),
            );
            let selection = select_values(&Vec::from_iter(names.iter().map(String::as_str)));
            let (names, source) = (names.join(", "), write.source);
            format!(
                "WITH lazypage_source({names}) AS ({source}) SELECT {selection} FROM lazypage_source"
            )
        }
    })
}

/// Returns the query of the existing rows that have a new row's values of the unique `key`.
pub fn build_collision_query(
    write: &WriteStatement,
    table: &Table,
    key: &[(String, String)],
) -> Option<String> {
    let is_read = |name: &str| {
        write.read_names.has_column(name) || key.iter().any(|it| it.0.eq_ignore_ascii_case(name))
    };
    format_collision_query(write, table, key, &table.format_selection(is_read).0)
}

/// Like [`build_collision_query`], with the result `columns`.
pub fn format_collision_query(
    write: &WriteStatement,
    table: &Table,
    key: &[(String, String)],
    columns: &str,
) -> Option<String> {
    let values = format_inserted_values(write, table, key.iter().map(|(name, _)| name))?;
    let names = Vec::from_iter(key.iter().map(|(name, _)| quote_name(name)));
    let terms =
        names.iter().zip(key).map(|(name, it)| format!("{name} COLLATE {}", quote_name(&it.1)));
    let (terms, table) = (Vec::from_iter(terms).join(", "), quote_name(&table.name));
    let with_clause = write.with_clause;
    Some(format!("{with_clause}SELECT {columns} FROM {table} WHERE ({terms}) IN ({values})"))
}

/// Returns the queries of `write`, which has changed at least `row_count` rows. `target` is absent for
/// a view, and for a table of another database.
pub fn list_queries(
    write: &WriteStatement,
    target: Option<&Target>,
    row_count: usize,
) -> Vec<String> {
    if write.verb != Verb::Insert {
        return Vec::from_iter(build_match_query(write, target, row_count));
    }
    let (with_clause, mut queries) = (write.with_clause, Vec::new());
    if has_subquery(write.source) {
        // A bound value that is only stored need not be known.
        let values = write.list_value_rows().map(|rows| rows.concat()).map(|values| {
            Vec::from_iter(values.into_iter().filter(|value| has_subquery(value))).join(", ")
        });
        let source = values.map_or(write.source.to_owned(), |values| format!("SELECT {values}"));
        queries.push(format!("{with_clause}{source}"));
    }
    if has_subquery(write.upsert_clauses) || has_subquery(write.result_columns) {
        // This is no valid query, so the tables that it names are compared.
        queries.push([with_clause, write.upsert_clauses, write.result_columns].join(" "));
    }
    let may_skip_row = match write.list_value_rows() {
        Some(rows) => row_count < rows.len(),
        None => {
            row_count == 0
                || write.is_ignoring
                || !write.upsert_clauses.is_empty()
                || target.is_some_and(|it| it.may_skip_rows)
        }
    };
    if let Some(target @ Target { table, unique_keys, .. }) = target.filter(|_| may_skip_row) {
        // The key "rowid" repeats an INTEGER PRIMARY KEY.
        let has_alias = table.rowid_name.is_none() && has_default_rowid_name(table);
        for key in &unique_keys[..unique_keys.len() - usize::from(has_alias)] {
            let query = build_collision_query(write, table, key);
            queries.extend(query.or_else(|| build_key_scan(write, target, key)));
        }
    }
    queries
}
