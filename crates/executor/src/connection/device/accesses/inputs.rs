//! Finds the reads of a statement that the keys of its changed rows do not cover.

use std::collections::BTreeSet;

use lazypage_core::TableAction;
use lazypage_core::script::tokens::{Token, tokenize};
use lazypage_core::script::{Statement, TableAccess, TablePart, hash_name};
use lazypage_patched_sqlite::authorizer::Accesses;
use lazypage_sqlite_format::unquote_token;

use crate::schema::{Schema, Table};

/// The parts of [`RowInputs`](lazypage_core::script::RowInputs), for the statements so far.
#[derive(Default)]
pub struct InputSets {
    pub searched: BTreeSet<TableAccess>,
    pub copied: BTreeSet<TableAccess>,
    pub assigns_key: bool,
}

/// Returns whether the write `sql` has a subquery, or a join of its own.
fn has_query(sql: &str, action: TableAction) -> bool {
    let sources = tokenize(sql).filter(|it| it.is_keyword("SELECT") || it.is_keyword("FROM"));
    sources.count() > usize::from(action == TableAction::Delete)
}

/// Returns the column that `term` compares with a literal or a parameter, as in `job.id = ?`.
fn find_compared_column<'a>(term: &[Token<'a>]) -> Option<&'a str> {
    let term = if term.get(1)?.text == "." { &term[2..] } else { term };
    let [column, operators @ .., value] = term else { return None };
    let is_constant =
        value.text.starts_with(|it: char| it.is_ascii_digit() || "'?:@$".contains(it));
    let is_equality = matches!(operators.len(), 1 | 2) && operators.iter().all(|it| it.text == "=");
    (is_constant && is_equality).then_some(column.text)
}

/// Returns whether the WHERE clause of `sql`, which has no subquery, states a primary key of `table`.
fn has_key_condition(sql: &str, table: &Table) -> bool {
    let is_any = |token: &Token, words: &[&str]| words.iter().any(|it| token.is_keyword(it));
    let tokens = tokenize(sql).skip_while(|token| !token.is_keyword("WHERE")).skip(1);
    let tokens = tokens.take_while(|token| !is_any(token, &["RETURNING", "ORDER", "LIMIT", ";"]));
    let tokens = Vec::from_iter(tokens.filter(|token| !is_any(token, &["(", ")"])));
    if tokens.iter().any(|token| is_any(token, &["OR", "NOT", "BETWEEN", "CASE", ","])) {
        return false;
    }
    let is_compared = |name: &str| {
        let terms = tokens.split(|token| token.is_keyword("AND"));
        terms
            .filter_map(find_compared_column)
            .any(|it| unquote_token(it).eq_ignore_ascii_case(name))
    };
    let mut key_columns = table.columns.iter().filter(|column| column.is_primary_key);
    (table.has_rowid && is_compared(table.get_rowid_name()))
        || (table.key_column_count > 0 && key_columns.all(|column| is_compared(&column.name)))
}

/// Returns whether another row with the same unique value changes what `sql` does to `table`.
fn resolves_conflicts(sql: &str, table: &Table) -> bool {
    let is_clause = |(token, next): (Token, Token)| {
        token.is_keyword("CONFLICT")
            || token.is_keyword("IGNORE")
            || (token.is_keyword("REPLACE") && next.text != "(")
    };
    table.has_conflict_clause || tokenize(sql).zip(tokenize(sql).skip(1)).any(is_clause)
}

/// Returns whether a read of `column` of `table` is what a foreign key of a written table needs.
fn is_parent_key(schema: &Schema, accesses: &Accesses, table: &str, column: &str) -> bool {
    let children = accesses.written_tables.iter().filter_map(|name| schema.find_table(name));
    let mut references = children.flat_map(|child| &child.references);
    references.any(|reference| reference.parent_name.eq_ignore_ascii_case(table))
        && schema.find_table(table).is_some_and(|parent| {
            let stored = parent.columns.iter().find(|it| it.name == column);
            stored.map_or(parent.rowid_alias.as_deref() == Some(column), |it| it.is_referenced)
        })
}

impl InputSets {
    /// Adds `statement`. Each of `reads` has the names of its table and column.
    pub fn add_statement(
        &mut self,
        schema: &Schema,
        statement: &Statement,
        accesses: &Accesses,
        reads: &[(&str, &str, TableAccess)],
    ) {
        let sql = &statement.sql;
        self.assigns_key |= accesses.assigned_columns.iter().any(|(table, names)| {
            schema.find_table(table).is_some_and(|table| {
                let mut columns = table.unique_keys.iter().flatten().map(|it| &table.columns[*it]);
                columns.any(|column| names.contains(&column.name))
            })
        });
        let Some((action, target_name)) = &accesses.target else {
            self.searched.extend(reads.iter().map(|read| read.2));
            self.copied.extend(reads.iter().map(|it| it.2).filter(|_| !statement.bind.is_empty()));
            return;
        };
        let target = schema.find_table(target_name).filter(|table| table.is_ordinary());
        let (target_hash, is_insert) = (hash_name(target_name), *action == TableAction::Insert);
        let has_query = has_query(sql, *action);
        let is_search =
            has_query || !(is_insert || target.is_some_and(|it| has_key_condition(sql, it)));
        // An optional statement may have changed no row, and then has no keys.
        let may_skip_row = statement.optional && !is_insert;
        let has_trigger_query = accesses.has_select && !accesses.contexts.is_empty();
        for &(table, column, access) in reads {
            if access.1 == TablePart::ParentRows
                || (!has_query && is_parent_key(schema, accesses, table, column))
            {
                continue;
            }
            if is_search || may_skip_row || has_trigger_query || table != target_name {
                self.searched.insert(access);
            }
            if is_search || !accesses.written_tables.contains(table) {
                self.copied.insert(access);
            }
        }
        let rows = (target_hash, TablePart::Rows);
        if is_search && !is_insert {
            self.searched.insert(rows);
            self.copied.insert(rows);
        }
        if let Some(table) = target.filter(|table| resolves_conflicts(sql, table)) {
            let columns = table.unique_keys.iter().flatten().map(|it| &table.columns[*it].name);
            let parts = columns.map(|name| (target_hash, TablePart::Column(hash_name(name))));
            self.searched.extend(parts.chain([rows]));
        }
    }
}
