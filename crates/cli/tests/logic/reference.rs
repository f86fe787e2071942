//! Writes a file in the sqllogictest format, with the results that plain SQLite gives.

use lazypage_client::Value;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rusqlite::{Connection, types::ValueRef};

use crate::grammar::{SCHEMA, expand_template};

/// The queries of this connection run on a new replica, after the device has synced.
const SECOND_CONNECTION: &str = "connection second_device\n";
const TABLES: [&str; 7] = ["t1", "t2", "t3", "t4", "log", "search", "area"];

/// Formats `value` with its type, and without white space. A long one is replaced by its digest.
pub fn format_value(value: &Value) -> String {
    let text = format!("{value:?}").replace(' ', "·");
    match text.len() {
        ..100 => text,
        _ => lazypage_core::Digest::hash_bytes(text.as_bytes()).to_string(),
    }
}

fn convert_value(value: ValueRef<'_>) -> Value {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => Value::Integer(integer),
        ValueRef::Real(real) => Value::Real(real),
        ValueRef::Text(bytes) => {
            str::from_utf8(bytes).map_or_else(|_| Value::NonUtf8Text(bytes.into()), Value::from)
        }
        ValueRef::Blob(bytes) => Value::from(bytes),
    }
}

/// Returns a regular expression for SQLite's message.
fn format_error(error: &rusqlite::Error) -> String {
    let message = match error {
        rusqlite::Error::SqlInputError { msg, .. } => msg.clone(),
        error => error.to_string(),
    };
    message.replace(|it: char| !it.is_ascii_alphanumeric(), ".")
}

/// A failure ends the statement's transaction, as in one call of a replica.
fn record_statement(connection: &Connection, sql: &str) -> String {
    // A volume's SQLite is built without STAT4, whose samples could change the order of a scan.
    let cleanup =
        if sql == "ANALYZE" { "; DELETE FROM sqlite_stat4; ANALYZE sqlite_schema" } else { "" };
    let Err(error) = connection.execute_batch(&format!("{sql}{cleanup}")) else {
        return format!("statement ok\n{sql}\n\n");
    };
    if !connection.is_autocommit() {
        connection.execute_batch("ROLLBACK").unwrap();
    }
    format!("statement error {}\n{sql}\n\n", format_error(&error))
}

fn record_query(connection: &Connection, sql: &str) -> String {
    let result = connection.prepare(sql).and_then(|mut statement| {
        let column_count = statement.column_count();
        let rows = statement.query_map([], |row| {
            Ok(Vec::from_iter(
                (0..column_count).map(|it| format_value(&convert_value(row.get_ref_unwrap(it)))),
            ))
        })?;
        Ok((column_count, rows.collect::<Result<Vec<_>, _>>()?))
    });
    match result {
        Ok((column_count, mut rows)) => {
            rows.sort();
            let lines: String = rows.iter().map(|row| row.join(" ") + "\n").collect();
            format!("query {} rowsort\n{sql}\n----\n{lines}\n", "T".repeat(column_count))
        }
        Err(error) => format!("query error {}\n{sql}\n\n", format_error(&error)),
    }
}

/// Returns the file of `seed`, with `record_count` random records.
pub fn generate_file(seed: u64, record_count: usize) -> String {
    let (connection, random) =
        (Connection::open_in_memory().unwrap(), &mut StdRng::seed_from_u64(seed));
    let mut file = String::new();
    for template in SCHEMA {
        file += &record_statement(&connection, &expand_template(template, random));
    }
    for _ in 0..record_count {
        file += &match random.random_ratio(3, 5) {
            true => record_statement(&connection, &expand_template("{statement}", random)),
            false => record_query(&connection, &expand_template("{query}", random)),
        };
    }
    let queries = TABLES.map(|table| format!("SELECT * FROM {table}"));
    for sql in queries.iter().map(String::as_str).chain(["PRAGMA integrity_check"]) {
        file += SECOND_CONNECTION;
        file += &record_query(&connection, sql);
    }
    file
}
