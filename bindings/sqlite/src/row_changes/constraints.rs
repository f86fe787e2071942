//! Converts the constraints that may have made a statement skip a row, or fail, into queries.
//!
//! A constraint that a row has met is checked again when the derived script writes that row.

use super::foreign_keys::{ForeignKey, KeyColumns};
use super::queries::{Target, format_clause, format_collision_query, format_inserted_values};
use super::table::quote_name;
use crate::write_statement::{Verb, WriteStatement};

fn format_scan<'a>(table: &str, columns: impl Iterator<Item = &'a String>) -> String {
    let format_column = |name: &String| if name.is_empty() { "*".into() } else { quote_name(name) };
    let columns = Vec::from_iter(columns.map(format_column)).join(", ");
    format!("SELECT {columns} FROM {}", quote_name(table))
}

/// Returns whether `write`, acting as `verb`, may give a row new values of the key `names`, none of which is NULL.
fn may_store_key(write: &WriteStatement, verb: Verb, target: &Target, names: &[&String]) -> bool {
    let table = &target.table;
    let is_column = |name: &str| table.columns.iter().any(|it| it.name.eq_ignore_ascii_case(name));
    let is_rowid = |name: &str| {
        table.get_rowid_name().is_some_and(|it| it.eq_ignore_ascii_case(name))
            || (["rowid", "_rowid_", "oid"].contains(&name) && !is_column(name))
    };
    let is_same = |left: &str, right: &str| {
        left.eq_ignore_ascii_case(right) || (is_rowid(left) && is_rowid(right))
    };
    let is_computed = |name: &str| !is_column(name) && !is_rowid(name);
    match verb {
        Verb::Insert => names.iter().all(|name| {
            is_computed(name)
                || target.columns_with_default.has_name(name)
                || write.inserted_columns.iter().any(|it| is_same(it, name))
                || (write.inserted_columns.is_empty() && is_column(name))
        }),
        _ => (names.iter()).any(|name| {
            write.assignments.iter().any(|it| is_computed(name) || is_same(&it.0, name))
        }),
    }
}

/// Returns the query of all values of the unique `key`, if a row of `write` can collide in it.
pub fn build_key_scan(
    write: &WriteStatement,
    target: &Target,
    key: &[(String, String)],
) -> Option<String> {
    let names = Vec::from_iter(key.iter().map(|(name, _)| name));
    may_store_key(write, write.verb, target, &names)
        .then(|| format_scan(&target.table.name, names.into_iter()))
}

/// Returns the query of `results` for the rows that the UPDATE or DELETE `write` matches.
pub fn format_row_query(write: &WriteStatement, results: &str) -> String {
    let clauses = [
        format!("{}SELECT {results} FROM {}", write.with_clause, write.target),
        format_clause(",", write.joined_tables),
        format_clause("WHERE", write.condition),
    ];
    clauses.concat()
}

/// Returns the queries of an UPDATE or DELETE that may have left a matching row as it was.
pub fn list_skipped_row_queries(write: &WriteStatement, target: &Target) -> Vec<String> {
    let scans = target.unique_keys.iter().filter_map(|key| build_key_scan(write, target, key));
    let format_query = || format_row_query(write, &(quote_name(&write.alias) + ".*"));
    scans.chain(target.has_row_check.then(format_query)).collect()
}

/// Returns the queries of the constraints that can have made the DO UPDATE of `write` fail.
pub fn list_failed_upsert_queries(write: &WriteStatement, target: &Target) -> Vec<String> {
    let (table, mut queries) = (&target.table, Vec::new());
    let has_alias = table.rowid_name.is_none() && table.get_rowid_name().is_some();
    let may_check_row = target.has_row_check && !write.assignments.is_empty();
    for key in &target.unique_keys {
        let names = Vec::from_iter(key.iter().map(|(name, _)| name));
        if may_check_row && may_store_key(write, Verb::Insert, target, &names) {
            // The key `rowid` repeats that of the rowid's column.
            let scan = (names != ["rowid"] || !has_alias)
                .then(|| format_scan(&table.name, [String::new()].iter()));
            queries.extend(format_collision_query(write, table, key, "*").or(scan));
        }
        if may_store_key(write, Verb::Update, target, &names) {
            queries.push(format_scan(&table.name, names.into_iter()));
        }
    }
    queries
}

/// Returns the queries of the parents and children that can have made `write` fail, and the names of
/// the tables that its cascades can reach.
pub fn list_foreign_key_queries(
    write: &WriteStatement,
    target: &Target,
    keys: &[ForeignKey],
) -> (Vec<String>, Vec<String>) {
    let format_side = |side: &KeyColumns| format_scan(&side.table, side.columns.iter());
    let is_assigned = |side: &KeyColumns| {
        let mut names = write.assignments.iter().map(|it| &it.0);
        (write.verb == Verb::Update
            && may_store_key(write, write.verb, target, &Vec::from_iter(&side.columns)))
            || names.any(|name| side.columns.iter().any(|it| it.eq_ignore_ascii_case(name)))
    };
    let mut queries = Vec::new();
    for ForeignKey { child, parent } in
        keys.iter().filter(|key| key.child.table.eq_ignore_ascii_case(&write.table))
    {
        if is_assigned(child) {
            queries.extend([child, parent].map(format_side));
        } else if may_store_key(write, write.verb, target, &Vec::from_iter(&child.columns)) {
            let values = format_inserted_values(write, &target.table, child.columns.iter());
            let names = Vec::from_iter(parent.columns.iter().map(|it| quote_name(it))).join(", ");
            let scan = format_side(parent);
            let format_lookup =
                |it| format!("{}{scan} WHERE ({names}) IN ({it})", write.with_clause);
            queries.push(values.map(format_lookup).unwrap_or(scan));
        }
    }
    let mut other_keys = Vec::from_iter(keys);
    let loses_parent = |key: &mut &ForeignKey| {
        key.parent.table.eq_ignore_ascii_case(&write.table)
            && (write.verb == Verb::Delete || write.is_replace || is_assigned(&key.parent))
    };
    let mut pending_keys = Vec::from_iter(other_keys.extract_if(.., loses_parent));
    let mut descendants = Vec::new();
    // A cascade can fail at any descendant.
    while let Some(ForeignKey { child, .. }) = pending_keys.pop() {
        queries.push(format_side(child));
        descendants.push(child.table.clone());
        let is_next = |key: &mut &ForeignKey| key.parent.table.eq_ignore_ascii_case(&child.table);
        pending_keys.extend(other_keys.extract_if(.., is_next));
    }
    (queries, descendants)
}
