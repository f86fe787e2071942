//! Recognizes the trigger statements whose effect does not depend on the stored rows.
//!
//! Invariant: a form that is not recognized here does not count as a copy.

use lazypage_core::script::tokens::Token;

use super::{
    expressions::{find_terminator, normalize_name},
    triggers::reads_other_column,
};

/// Returns whether `tokens` contain a subquery, or `IN` with a table.
pub(super) fn has_query(tokens: &[Token]) -> bool {
    tokens.iter().any(|token| token.is_keyword("SELECT"))
        || tokens.windows(2).any(|pair| pair[0].is_keyword("IN") && pair[1].text != "(")
}

/// Returns whether the trigger `body` has a DELETE, or can end before its last statement.
pub(super) fn deletes_or_skips(body: &[Token]) -> bool {
    let skips_statements =
        |call: &[Token]| call[0].is_keyword("RAISE") && call[2].is_keyword("IGNORE");
    body.iter().any(|token| token.is_keyword("DELETE")) || body.windows(3).any(skips_statements)
}

/// Returns whether the trigger with `header` and `body` fires on an INSERT, and only the inserted row
/// decides which of its statements run. The `new` row of an UPDATE can hold a counter.
pub(super) fn is_unconditional_insert_trigger(header: &[Token], body: &[Token]) -> bool {
    header.iter().any(|token| token.is_keyword("INSERT"))
        && !has_query(header)
        && !deletes_or_skips(body)
}

/// Returns `expression` without the column names of the `new` row, which are no stored columns.
pub(super) fn remove_new_columns<'a>(expression: &[Token<'a>]) -> Vec<Token<'a>> {
    let is_kept = |index: &usize| match &expression[..*index] {
        [.., row, Token { text: ".", .. }] => !row.is_keyword("new"),
        _ => true,
    };
    (0..expression.len()).filter(is_kept).map(|index| expression[index]).collect()
}

/// Returns `column` if its equality with `value` selects a row by a key.
fn parse_key_column(column: &[Token], value: &[Token]) -> Option<String> {
    let name = match column {
        [name] | [_, Token { text: ".", .. }, name] => normalize_name(name),
        _ => return None,
    };
    let is_key = match value {
        [row, Token { text: ".", .. }, _] => row.is_keyword("new"),
        [_] => name == "id" || name == "rowid",
        _ => false,
    };
    (is_key && !reads_other_column(value, "", false)).then_some(name)
}

/// Returns the stored columns that the WHERE clause of `statement` reads, if they only select rows by
/// their keys. Returns `None` for any other condition, and for a FROM clause.
pub(super) fn list_key_columns(statement: &[Token]) -> Option<Vec<String>> {
    let condition = match &statement[find_terminator(statement, &["FROM", "WHERE"])..] {
        [] => return Some(Vec::new()),
        [keyword, rest @ ..] if keyword.is_keyword("WHERE") && !has_query(rest) => rest,
        _ => return None,
    };
    let terms = condition.split(|token| token.is_keyword("AND"));
    let parse_term = |term: &[Token]| {
        let index = term.iter().position(|token| token.text == "=")?;
        let (left, right) = (&term[..index], &term[index + 1..]);
        parse_key_column(left, right).or_else(|| parse_key_column(right, left))
    };
    terms.filter(|term| reads_other_column(term, "", false)).map(parse_term).collect()
}
