//! The JSON form of a script.

use lazypage_core::{
    Result, bail, error,
    limits::{MAX_SCRIPT_BYTES, check_limit},
    script::{Script, Statement},
};
use serde::Deserialize;
use serde_json::{Map, Value as Json, json};

use super::{convert_value, parse_value};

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
    use crate::Value;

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
        fn mutated_scripts_never_panic(offset in 0..SCRIPT.len(), inserted_text: String) {
            let text = format!("{}{inserted_text}{}", &SCRIPT[..offset], &SCRIPT[offset + 1..]);
            prop_assert!(parse_script(&text).map_or(true, |script| !script.statements.is_empty()));
        }
    }
}
