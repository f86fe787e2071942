//! Lets a recorded INSERT without a column list run after its table has gained columns.
//!
//! Its expectation still decides whether it stores the recorded values under the recorded names.

use lazypage_core::script::Value;
use lazypage_core::script::tokens::tokenize;
use lazypage_core::{Error, ErrorKind, Result};
use lazypage_sqlite_format::{quote_identifier, unquote_token};

use crate::session::Session;

/// Returns the number of values in SQLite's message "table t has 4 columns but 3 values were supplied".
fn parse_value_count(error: &Error) -> Option<usize> {
    let (start, _) = error.message.split_once(" values were supplied")?;
    start.rsplit_once(" columns but ")?.1.parse().ok().filter(|_| error.kind == ErrorKind::SqlError)
}

/// Returns `sql` with a list of its table's first columns, if `error` says that it has too few values.
pub fn add_column_list(session: &Session, sql: &str, error: &Error) -> Result<Option<String>> {
    let Some(value_count) = parse_value_count(error) else { return Ok(None) };
    let tokens =
        Vec::from_iter(tokenize(sql).skip_while(|it| !it.is_keyword("INTO")).skip(1).take(6));
    let (table, source) = match &tokens[..] {
        [_, dot, table, rest @ ..] if dot.text == "." => (table, rest),
        [table, rest @ ..] => (table, rest),
        [] => return Ok(None),
    };
    let source = match source {
        [keyword, _, source, ..] if keyword.is_keyword("AS") => source,
        [source, ..] if source.text != "(" => source,
        _ => return Ok(None),
    };
    let query = format!("PRAGMA main.table_info({})", quote_identifier(&unquote_token(table.text)));
    let quote_name = |row: &Vec<Value>| match row.get(1)? {
        Value::Text(name) => Some(quote_identifier(name)),
        _ => None,
    };
    let names = Vec::from_iter(session.handle.query_rows(&query)?.iter().map_while(quote_name));
    let (start, end) = sql.split_at(source.offset);
    Ok((value_count < names.len())
        .then(|| format!("{start}({}) {end}", names[..value_count].join(", "))))
}
