//! Recognizes the `script` writes whose recorded rows can replace their SQL.
//!
//! Invariant: a script with a statement that is meant to run on the current rows is not one of them. Its
//! recorded result would overwrite the commits that have followed the recording.

use lazypage_core::script::{
    RowChange, RowChangeKind, Script, ScriptAccesses, hash_name,
    tokens::{Token, tokenize},
};

use super::{
    copies::has_query,
    expressions::{
        Assignment, Dependence, classify_expression, find_terminator, is_any_keyword,
        list_assignments, normalize_name,
    },
    iterate_assigned_cells,
    triggers::reads_other_column,
};

const AGGREGATES: [&str; 6] = ["avg", "count", "max", "min", "sum", "total"];

/// Returns whether `assignment` reads no column, or is one subquery that does not name an assigned column.
fn is_constant_or_copy(Assignment { target, columns, expression }: &Assignment) -> bool {
    if !has_query(expression) {
        return !reads_other_column(expression, "", true);
    }
    expression[0].text == "("
        && find_terminator(expression, &[")"]) + 1 == expression.len()
        && columns
            .iter()
            .all(|name| classify_expression(expression, name, target) == Dependence::Independent)
}

/// Returns whether the statement `tokens` computes a value, or selects its rows, from the current rows.
fn is_relative_statement(tokens: &[Token]) -> bool {
    let is_aggregate =
        |call: &[Token]| is_any_keyword(call.first(), &AGGREGATES) && call[1].text == "(";
    let has_relative_rows = match &tokens[find_terminator(tokens, &["INTO"])..] {
        [_, _, Token { text: ".", .. }, table, rest @ ..] | [_, table, rest @ ..] => {
            has_query(rest) && rest.iter().any(|it| normalize_name(it) == normalize_name(table))
        }
        _ => has_query(&tokens[find_terminator(tokens, &["FROM", "WHERE"])..]),
    };
    has_relative_rows
        || tokens.windows(2).any(is_aggregate)
        || !list_assignments(tokens).iter().all(is_constant_or_copy)
}

/// Returns whether a write with `accesses` may have read a column that `change` of `script` overwrites, also
/// through a view or a CTE.
fn may_read_overwritten_column(
    script: &Script,
    change: &RowChange,
    accesses: &ScriptAccesses,
) -> bool {
    let is_read = |name: &str| accesses.may_read_column(hash_name(&change.table), hash_name(name));
    match change.kind {
        RowChangeKind::Insert => false,
        // REPLACE deletes the row that it overwrites.
        RowChangeKind::Delete => script.write_set.iterate_changes().any(|other| {
            other.kind == RowChangeKind::Insert
                && (other.statement_index, &other.table) == (change.statement_index, &change.table)
        }),
        RowChangeKind::Update => iterate_assigned_cells(change).any(|(name, ..)| is_read(name)),
    }
}

/// Returns whether the recorded `script` has stored the result of a query, and otherwise only constants.
pub(crate) fn is_plain_copy(script: &Script, accesses: &ScriptAccesses) -> bool {
    let mut has_copy = false;
    for (index, statement) in script.statements.iter().enumerate() {
        let tokens = Vec::from_iter(tokenize(&statement.sql));
        if !statement.bind.is_empty() || is_relative_statement(&tokens) {
            return false;
        }
        if !has_query(&tokens) {
            continue;
        }
        for change in script.write_set.iterate_changes() {
            if change.statement_index as usize == index && change.source.is_primary() {
                if may_read_overwritten_column(script, change, accesses) {
                    return false;
                }
                has_copy = true;
            }
        }
    }
    has_copy
}
