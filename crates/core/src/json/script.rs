//! The JSON form of a script.

use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Map, Value as Json, json};

use super::{convert_value, parse_value};
use crate::{
    Result, bail, error,
    limits::{MAX_SCRIPT_BYTES, check_limit},
    script::{Script, Setting, Statement, Value},
};

/// The inverse of [`parse_script`].
pub fn convert_script(script: &Script) -> Json {
    let convert_named = |values: &[(String, Value)]| {
        values.iter().map(|(name, value)| (name, convert_value(value))).collect::<Json>()
    };
    let convert_statement = |statement: &Statement| {
        let mut json = json!({
            "sql": statement.sql,
            "parameters": statement.parameters.iter().map(convert_value).collect::<Json>(),
            "bind": statement.bind,
            "optional": statement.optional,
        });
        if !statement.named_parameters.is_empty() {
            json["named_parameters"] = convert_named(&statement.named_parameters);
        }
        json
    };
    let mut json = json!({
        "statements": script.statements.iter().map(convert_statement).collect::<Json>(),
        "parameters": convert_named(&script.parameters),
        "user_version": script.user_version,
    });
    for setting in Setting::ALL.into_iter().filter(|it| script.settings.is_specified(*it)) {
        json[setting.get_name()] = script.settings.get(setting).into();
    }
    json
}

#[derive(Default, Deserialize)]
#[serde(expecting = "an object with a \"statements\" array")]
struct ScriptFile {
    statements: Vec<Json>,
    #[serde(default)]
    parameters: Map<String, Json>,
    user_version: Option<i32>,
    #[serde(flatten)]
    other_fields: Map<String, Json>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a string of SQL, or an object with \"sql\"")]
struct StatementEntry {
    sql: String,
    #[serde(default)]
    parameters: Vec<Json>,
    #[serde(default)]
    named_parameters: Map<String, Json>,
    #[serde(default)]
    bind: Vec<String>,
    #[serde(default)]
    optional: bool,
}

/// Parses `{statements, parameters?, user_version?}`, or an array of statements. The object may
/// also have a boolean for each [`Setting`], such as `foreign_keys`. A statement is a string of SQL
/// or `{sql, parameters?, named_parameters?, bind?, optional?}`.
///
/// The script's time and seed are left at zero.
pub fn parse_script(text: &str) -> Result<Script> {
    parse_script_with_options(text).map(|(script, NoOptions {})| script)
}

/// The options of a script that has only its own fields.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoOptions {}

/// Like [`parse_script`]. The fields that do not belong to the script are parsed as `Options`.
pub fn parse_script_with_options<Options: DeserializeOwned>(
    text: &str,
) -> Result<(Script, Options)> {
    check_limit("the script size in bytes", text.len(), 2 * MAX_SCRIPT_BYTES)?;
    let convert_cause = |cause| error!(InvalidArgument, "invalid script: {cause}");
    let text = text.trim_start_matches('\u{feff}');
    let file: ScriptFile = if text.trim_start().starts_with('[') {
        let statements = serde_json::from_str(text).map_err(convert_cause)?;
        ScriptFile { statements, ..ScriptFile::default() }
    } else {
        serde_json::from_str(text).map_err(convert_cause)?
    };
    if file.statements.is_empty() {
        bail!(InvalidArgument, "invalid script: it has no statement");
    }
    let mut script = Script { user_version: file.user_version, ..Script::default() };
    let mut options = Map::new();
    for (name, json) in file.other_fields {
        match (Setting::ALL.into_iter().find(|setting| setting.get_name() == name), json) {
            (Some(setting), Json::Bool(value)) => script.settings.set(setting, value),
            (Some(_), Json::Null) => {}
            (Some(_), _) => bail!(InvalidArgument, "invalid script: `{name}` is not a boolean"),
            (None, json) => _ = options.insert(name, json),
        }
    }
    let options = serde_json::from_value(options.into()).map_err(convert_cause)?;
    for (index, entry) in file.statements.into_iter().enumerate() {
        let statement = parse_statement(entry).map_err(|cause| {
            error!(InvalidArgument, "invalid script: statement {index}: {}", cause.message)
        })?;
        script.statements.push(statement);
    }
    script.parameters = parse_named_values(&file.parameters)?;
    Ok((script, options))
}

fn parse_named_values(values: &Map<String, Json>) -> Result<Vec<(String, Value)>> {
    values.iter().map(|(name, it)| Ok((remove_parameter_prefix(name), parse_value(it)?))).collect()
}

fn parse_statement(entry: Json) -> Result<Statement> {
    if let Json::String(sql) = entry {
        return Ok(Statement::new(sql));
    }
    let entry: StatementEntry =
        serde_json::from_value(entry).map_err(|cause| error!(InvalidArgument, "{cause}"))?;
    Ok(Statement {
        parameters: entry.parameters.iter().map(parse_value).collect::<Result<_>>()?,
        named_parameters: parse_named_values(&entry.named_parameters)?,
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

    const SCRIPT: &str = r#"{"parameters": {":id": 7}, "user_version": 2,
        "foreign_keys": false, "statements": [
        {"sql": "SELECT ?", "parameters": [{"hex": "00ff"}], "bind": ["x"], "optional": true},
        "DELETE FROM job", {"sql": "SELECT :a", "named_parameters": {":a": 1}}]}"#;

    #[test]
    fn parses_every_field_of_a_script() {
        let script = parse_script(&format!("\u{feff}{SCRIPT}")).unwrap();
        assert_eq!(script.parameters, [("id".to_owned(), Value::Integer(7))]);
        assert_eq!(
            (script.user_version, script.settings.get(Setting::ForeignKeys)),
            (Some(2), false)
        );
        let first_statement = Statement {
            parameters: vec![Value::Blob(vec![0, 255])],
            bind: vec!["x".into()],
            optional: true,
            ..Statement::new("SELECT ?")
        };
        assert_eq!(script.statements[..2], [first_statement, Statement::new("DELETE FROM job")]);
        assert_eq!(script.statements[2].named_parameters, [("a".to_owned(), Value::Integer(1))]);
        assert_eq!(parse_script(&convert_script(&script).to_string()), Ok(script));
    }

    #[test]
    fn names_the_mistake_in_a_script() {
        for (text, expected_cause) in [
            (r#"[{"sql": "SELECT 1", "optinal": true}]"#, "statement 0: unknown field `optinal`"),
            (r#"[{"sql": "SELECT ?", "parameters": [[1]]}]"#, "64-bit"),
            (r#"{"statements": ["SELECT 1"], "foreign_key": true}"#, "unknown field `foreign_key`"),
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
