//! The JSON forms of values, errors and scripts, shared by the command line and the bindings.
//!
//! A blob is `{"hex": "00ff"}`, and an infinite real is `{"real": "inf"}` or `{"real": "-inf"}`.

use lazypage_core::{
    Error, Result, bail, error,
    limits::{MAX_SCRIPT_BYTES, check_limit},
    script::{Conflict, Rows, Script, Statement, Value},
};
use serde::Deserialize;
use serde_json::{Map, Value as Json, json};

use crate::{OutboxWrite, Replica, Statistics, WriteMode, WriteStatus};

/// Converts a SQLite value.
pub fn convert_value(value: &Value) -> Json {
    match value {
        Value::Null => Json::Null,
        Value::Integer(integer) => json!(integer),
        Value::Real(real) if real.is_infinite() => json!({ "real": real.to_string() }),
        Value::Real(real) => json!(real),
        Value::Text(text) => json!(text),
        Value::Blob(bytes) => json!({ "hex": hex::encode(bytes) }),
    }
}

/// Converts a result set to `{columns, rows}`.
pub fn convert_rows(rows: &Rows) -> Json {
    let convert_row = |row: &Vec<Value>| row.iter().map(convert_value).collect::<Json>();
    json!({ "columns": rows.columns, "rows": rows.rows.iter().map(convert_row).collect::<Json>() })
}

/// Converts an error to `{error, message}`, with `transaction_id`, `retry_after_ms` and `conflict`
/// where they apply.
pub fn convert_error(error: &Error) -> Json {
    let mut json = json!({ "error": error.kind.to_string(), "message": error.message });
    if let Some(transaction_id) = error.transaction_id {
        json["transaction_id"] = transaction_id.to_string().into();
    }
    if let Some(retry_after_ms) = error.retry_after_ms {
        json["retry_after_ms"] = retry_after_ms.into();
    }
    if let Some(conflict) = &error.conflict {
        json["conflict"] = convert_conflict(conflict);
    }
    json
}

/// Converts the details of a `Conflict` error.
pub fn convert_conflict(conflict: &Conflict) -> Json {
    json!({
        "kind": format!("{:?}", conflict.kind),
        "statement_index": conflict.statement_index,
        "sql": conflict.sql,
        "table": conflict.table,
        "expected": convert_rows(&conflict.expected),
        "found": convert_rows(&conflict.found),
    })
}

/// Converts an outbox entry. `error` is the kind, and `script` is in the form of [`parse_script`].
pub fn convert_outbox_write(write: &OutboxWrite) -> Json {
    let mut json = write.error.as_ref().map_or_else(|| json!({ "error": null }), convert_error);
    let statements = write.script.iter().flat_map(|script| &script.statements);
    json["transaction_id"] = write.transaction_id.to_string().into();
    json["state"] = write.state.as_str().into();
    json["mode"] = format!("{:?}", write.mode).to_lowercase().into();
    json["statements"] = statements.map(|statement| statement.sql.as_str()).collect();
    json["script"] = write.script.as_ref().map(convert_script).into();
    json
}

/// The inverse of [`parse_script`].
pub fn convert_script(script: &Script) -> Json {
    let convert_statement = |statement: &Statement| {
        json!({
            "sql": statement.sql,
            "parameters": statement.parameters.iter().map(convert_value).collect::<Json>(),
            "bind": statement.bind,
            "optional": statement.optional,
        })
    };
    let parameters = script.parameters.iter().map(|(name, value)| (name, convert_value(value)));
    json!({
        "statements": script.statements.iter().map(convert_statement).collect::<Json>(),
        "parameters": parameters.collect::<Json>(),
        "foreign_keys": script.foreign_keys,
        "user_version": script.user_version,
    })
}

/// Adds the network use to the object `json`.
pub fn add_statistics(mut json: Json, statistics: Statistics) -> Json {
    json["pages_fetched"] = statistics.pages_fetched.into();
    json["bytes_down"] = statistics.bytes_down.into();
    json["round_trips"] = statistics.round_trips.into();
    json
}

/// Returns the status of `replica`, with its network use so far.
pub fn describe_status(replica: &Replica) -> Json {
    let status = replica.get_status();
    let json = json!({
        "lsn": status.snapshot.map(|snapshot| snapshot.id.lsn),
        "page_count": status.snapshot.map(|snapshot| snapshot.page_count),
        "resident_page_count": status.resident_page_count,
        "queued_write_count": status.queued_write_count,
        "refused_write_count": status.refused_write_count,
        "is_offline": status.is_offline,
    });
    add_statistics(json, replica.get_statistics())
}

/// Parses `strict`, `checked` or `script`.
pub fn parse_write_mode(text: &str) -> Result<WriteMode> {
    match text {
        "strict" => Ok(WriteMode::Strict),
        "checked" => Ok(WriteMode::Checked),
        "script" => Ok(WriteMode::Script),
        _ => bail!(InvalidArgument, "write mode {text:?} is not strict, checked or script"),
    }
}

/// Returns `read`, `queued` or `committed`. A write that changed nothing counts as committed.
pub fn format_write_status(status: WriteStatus) -> &'static str {
    match status {
        WriteStatus::Read => "read",
        WriteStatus::Queued => "queued",
        WriteStatus::Committed(_) | WriteStatus::Unchanged => "committed",
    }
}

/// The inverse of [`convert_value`]. A boolean becomes 0 or 1.
pub fn parse_value(json: &Json) -> Result<Value> {
    let get_tagged_text = |tag| json.as_object().filter(|it| it.len() == 1)?.get(tag)?.as_str();
    let value = match json {
        Json::Null => Some(Value::Null),
        Json::Bool(boolean) => Some(Value::from(*boolean)),
        Json::Number(number) if number.is_f64() => number.as_f64().map(Value::Real),
        Json::Number(number) => number.as_i64().map(Value::Integer),
        Json::String(text) => Some(Value::Text(text.clone())),
        _ => match (get_tagged_text("hex"), get_tagged_text("real")) {
            (Some(digits), _) => hex::decode(digits).ok().map(Value::Blob),
            (_, Some("inf")) => Some(Value::Real(f64::INFINITY)),
            (_, Some("-inf")) => Some(Value::Real(f64::NEG_INFINITY)),
            _ => None,
        },
    };
    value.ok_or_else(|| {
        error!(
            InvalidArgument,
            "{json} is not null, a signed 64-bit integer, a real, a string or {{\"hex\": \"...\"}}"
        )
    })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with a \"statements\" array")]
struct ScriptFile {
    statements: Vec<Json>,
    #[serde(default)]
    parameters: Map<String, Json>,
    foreign_keys: Option<bool>,
    user_version: Option<i32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a string of SQL, or an object with \"sql\"")]
struct StatementEntry {
    sql: String,
    #[serde(default)]
    parameters: Vec<Json>,
    #[serde(default)]
    bind: Vec<String>,
    #[serde(default)]
    optional: bool,
}

/// Parses `{statements, parameters?, foreign_keys?, user_version?}`, or an array of statements.
/// A statement is a string of SQL or `{sql, parameters?, bind?, optional?}`.
///
/// The script's time and seed are left at zero.
pub fn parse_script(text: &str) -> Result<Script> {
    check_limit("the script size in bytes", text.len(), 2 * MAX_SCRIPT_BYTES)?;
    let convert_cause = |cause| error!(InvalidArgument, "invalid script: {cause}");
    let text = text.trim_start_matches('\u{feff}');
    let file: ScriptFile = if text.trim_start().starts_with('[') {
        let statements = serde_json::from_str(text).map_err(convert_cause)?;
        ScriptFile { statements, parameters: Map::new(), foreign_keys: None, user_version: None }
    } else {
        serde_json::from_str(text).map_err(convert_cause)?
    };
    if file.statements.is_empty() {
        bail!(InvalidArgument, "invalid script: it has no statement");
    }
    let mut script = Script { user_version: file.user_version, ..Script::default() };
    script.foreign_keys = file.foreign_keys.unwrap_or(script.foreign_keys);
    for (index, entry) in file.statements.into_iter().enumerate() {
        let statement = parse_statement(entry).map_err(|cause| {
            error!(InvalidArgument, "invalid script: statement {index}: {}", cause.message)
        })?;
        script.statements.push(statement);
    }
    for (name, json) in &file.parameters {
        script.parameters.push((remove_parameter_prefix(name), parse_value(json)?));
    }
    Ok(script)
}

fn parse_statement(entry: Json) -> Result<Statement> {
    if let Json::String(sql) = entry {
        return Ok(Statement::new(sql));
    }
    let entry: StatementEntry =
        serde_json::from_value(entry).map_err(|cause| error!(InvalidArgument, "{cause}"))?;
    Ok(Statement {
        parameters: entry.parameters.iter().map(parse_value).collect::<Result<_>>()?,
        bind: entry.bind.iter().map(|name| remove_parameter_prefix(name)).collect(),
        optional: entry.optional,
        ..Statement::new(entry.sql)
    })
}

fn remove_parameter_prefix(name: &str) -> String {
    name.strip_prefix([':', '@', '$']).unwrap_or(name).to_owned()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SCRIPT: &str = r#"{"parameters": {":id": 7}, "user_version": 2, "statements": [
        {"sql": "SELECT ?", "parameters": [{"hex": "00ff"}], "bind": ["x"], "optional": true},
        "DELETE FROM job"]}"#;

    #[test]
    fn parses_every_field_of_a_script() {
        let script = parse_script(&format!("\u{feff}{SCRIPT}")).unwrap();
        assert_eq!(script.parameters, [("id".to_owned(), Value::Integer(7))]);
        assert_eq!((script.user_version, script.foreign_keys), (Some(2), true));
        let first_statement = Statement {
            parameters: vec![Value::Blob(vec![0, 255])],
            bind: vec!["x".into()],
            optional: true,
            ..Statement::new("SELECT ?")
        };
        assert_eq!(script.statements, [first_statement, Statement::new("DELETE FROM job")]);
        assert_eq!(parse_script(&convert_script(&script).to_string()), Ok(script));
    }

    #[test]
    fn names_the_mistake_in_a_script() {
        for (text, expected_cause) in [
            (r#"[{"sql": "SELECT 1", "optinal": true}]"#, "statement 0: unknown field `optinal`"),
            (r#"[{"sql": "SELECT ?", "parameters": [9223372036854775808]}]"#, "64-bit"),
            ("[]", "no statement"),
            ("SELECT 1", "line 1"),
        ] {
            let message = parse_script(text).unwrap_err().message;
            assert!(message.contains(expected_cause), "{message}");
        }
    }

    proptest! {
        #[test]
        fn values_round_trip_through_text(value in prop_oneof![
            Just(Value::Null),
            any::<i64>().prop_map(Value::Integer),
            (prop::num::f64::ANY.prop_filter("NaN", |real| !real.is_nan())).prop_map(Value::Real),
            any::<String>().prop_map(Value::Text),
            any::<Vec<u8>>().prop_map(Value::Blob),
        ]) {
            let json = serde_json::from_str(&convert_value(&value).to_string())?;
            prop_assert_eq!(parse_value(&json)?, value);
        }

        #[test]
        fn mutated_scripts_never_panic(offset in 0..SCRIPT.len(), inserted_text: String) {
            let text = format!("{}{inserted_text}{}", &SCRIPT[..offset], &SCRIPT[offset + 1..]);
            prop_assert!(parse_script(&text).map_or(true, |script| !script.statements.is_empty()));
        }
    }
}
