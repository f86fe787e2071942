//! The JSON forms of values, scripts and reports, shared by the command line and the bindings.
//!
//! A blob is `{"hex": "00ff"}`, and an infinite real is `{"real": "inf"}` or `{"real": "-inf"}`.
//! Text that is not UTF-8 is `{"text_hex": "4de4"}`.

mod report;
mod script;

use lazypage_core::{
    Result, bail, error,
    script::{Rows, Value},
};
pub use report::*;
pub use script::{convert_script, parse_script};
use serde_json::{Value as Json, json};

use crate::WriteMode;

/// Converts a SQLite value.
pub fn convert_value(value: &Value) -> Json {
    match value {
        Value::Null => Json::Null,
        Value::Integer(integer) => json!(integer),
        Value::Real(real) if real.is_infinite() => json!({ "real": real.to_string() }),
        Value::Real(real) => json!(real),
        Value::Text(text) => json!(text),
        Value::Blob(bytes) => json!({ "hex": hex::encode(bytes) }),
        Value::NonUtf8Text(bytes) => json!({ "text_hex": hex::encode(bytes) }),
    }
}

/// Converts a result set to `{columns, rows}`, with `last_insert_rowid` and `is_truncated` where
/// they apply.
pub fn convert_rows(rows: &Rows) -> Json {
    let convert_row = |row: &Vec<Value>| row.iter().map(convert_value).collect::<Json>();
    let Rows { columns, rows, last_insert_rowid, is_truncated, .. } = rows;
    let mut json =
        json!({ "columns": columns, "rows": rows.iter().map(convert_row).collect::<Json>() });
    if *last_insert_rowid != 0 {
        json["last_insert_rowid"] = (*last_insert_rowid).into();
    }
    if *is_truncated {
        json["is_truncated"] = true.into();
    }
    json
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

/// The inverse of [`convert_value`]. A boolean becomes 0 or 1.
pub fn parse_value(json: &Json) -> Result<Value> {
    let get_tagged_text = |tag| json.as_object().filter(|it| it.len() == 1)?.get(tag)?.as_str();
    let value = match json {
        Json::Null => Some(Value::Null),
        Json::Bool(boolean) => Some(Value::from(*boolean)),
        Json::Number(number) if number.is_f64() => number.as_f64().map(Value::Real),
        Json::Number(number) => number.as_i64().map(Value::Integer),
        Json::String(text) => Some(Value::Text(text.clone())),
        _ => match (get_tagged_text("hex"), get_tagged_text("text_hex"), get_tagged_text("real")) {
            (Some(digits), ..) => hex::decode(digits).ok().map(Value::Blob),
            (_, Some(digits), _) => hex::decode(digits).ok().map(|bytes| {
                String::from_utf8(bytes)
                    .map_or_else(|error| Value::NonUtf8Text(error.into_bytes()), Value::Text)
            }),
            (.., Some("inf")) => Some(Value::Real(f64::INFINITY)),
            (.., Some("-inf")) => Some(Value::Real(f64::NEG_INFINITY)),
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn values_round_trip_through_text(value in prop_oneof![
            Just(Value::Null),
            any::<i64>().prop_map(Value::Integer),
            (prop::num::f64::ANY.prop_filter("NaN", |real| !real.is_nan())).prop_map(Value::Real),
            any::<String>().prop_map(Value::Text),
            any::<Vec<u8>>().prop_map(Value::Blob),
            any::<u8>().prop_map(|byte| Value::NonUtf8Text(vec![byte, 0xff])),
        ]) {
            let json = serde_json::from_str(&convert_value(&value).to_string())?;
            prop_assert_eq!(parse_value(&json)?, value);
        }
    }
}
