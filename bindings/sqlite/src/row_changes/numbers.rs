//! Finds the numbers that may mean a row.

use std::collections::BTreeSet;

use lazypage_client::{Statement, Value};
use lazypage_core::script::tokens::tokenize;

use super::events::StatementRun;

/// Returns the integer that `value` equals, after a conversion.
pub fn convert_to_integer(value: &Value) -> Option<i64> {
    match value {
        Value::Integer(integer) => Some(*integer),
        // A column without INTEGER affinity stores the rowid of its parent in another form.
        Value::Text(text) => text.parse().ok().filter(|it: &i64| it.to_string() == *text),
        Value::Real(real) => Some(*real as i64).filter(|it| *it as f64 == *real),
        _ => None,
    }
}

/// Also returns the integers within a text, such as JSON or a path. A part of a word, a date, a time
/// or a decimal fraction is none.
pub fn list_integers(value: &Value) -> Vec<i64> {
    let (None, Value::Text(text)) = (convert_to_integer(value), value) else {
        return Vec::from_iter(convert_to_integer(value));
    };
    let is_joiner = |character: char| "-:.".contains(character);
    let parse_word = |word: &str| {
        let mut parts =
            word.split(is_joiner).filter(|it| it.contains(|it: char| it.is_ascii_digit()));
        convert_to_integer(&parts.next()?.into()).filter(|_| parts.next().is_none())
    };
    text.split(|it: char| !it.is_alphanumeric() && !is_joiner(it)).filter_map(parse_word).collect()
}

/// Returns the integers in the literals of `sql`.
pub fn list_literal_integers(sql: &str) -> Vec<i64> {
    let literals = tokenize(sql)
        .filter(|it| it.text.starts_with(|it: char| it.is_ascii_digit() || it == '\''));
    literals.flat_map(|token| list_integers(&token.text.into())).collect()
}

/// Returns the integers by which `runs` have selected rows.
pub fn list_named_integers(runs: &[StatementRun]) -> Vec<i64> {
    let mut integers = BTreeSet::new();
    for run in runs {
        let text = &run.logged.text;
        let clauses =
            run.write.map(|it| [it.with_clause, it.joined_tables, it.condition].join(" "));
        let sql = clauses.as_deref().unwrap_or(&text.sql);
        let Statement { sql, parameters, .. } = text
            .bind_parameters(sql, |parameter| Some(parameter.restore_value([].iter()).into()))
            .unwrap_or_default();
        integers
            .extend(parameters.iter().flat_map(list_integers).chain(list_literal_integers(&sql)));
    }
    Vec::from_iter(integers)
}
