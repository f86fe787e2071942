//! The JSON forms of values, scripts and errors, shared by the command line, the bindings and the HTTP API.
//!
//! A blob is `{"hex": "00ff"}`, and an infinite real is `{"real": "inf"}` or `{"real": "-inf"}`.
//! Text that is not UTF-8 is `{"text_hex": "4de4"}`.

mod script;

pub use script::{convert_script, parse_script, parse_script_with_options};
use serde_json::{Value as Json, json};

use crate::{
    Error, Result, error,
    script::{Conflict, Rows, Value},
};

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

/// Converts an error to `{error, message}`, with `transaction_id`, `is_queued`, `may_be_applied`,
/// `retry_after_ms` and `conflict` where they apply.
pub fn convert_error(error: &Error) -> Json {
    let mut json = json!({ "error": error.kind.to_string(), "message": error.message });
    if let Some(transaction_id) = error.transaction_id {
        json["transaction_id"] = transaction_id.to_string().into();
    }
    if error.is_queued {
        json["is_queued"] = true.into();
    }
    if error.may_be_applied {
        json["may_be_applied"] = true.into();
    }
    if let Some(retry_after_ms) = error.retry_after_ms {
        json["retry_after_ms"] = retry_after_ms.into();
    }
    if let Some(sqlite_code) = error.sqlite_code {
        json["sqlite_code"] = sqlite_code.into();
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
        "is_replaced": conflict.concerns_replaced_row(),
        "expected": convert_rows(&conflict.expected),
        "found": convert_rows(&conflict.found),
    })
}

/// The inverse of [`convert_value`]. A boolean becomes 0 or 1, and an integer from 2^63 on a real, as in SQL.
pub fn parse_value(json: &Json) -> Result<Value> {
    let get_tagged_text = |tag| json.as_object().filter(|it| it.len() == 1)?.get(tag)?.as_str();
    let value = match json {
        Json::Null => Some(Value::Null),
        Json::Bool(boolean) => Some(Value::from(*boolean)),
        Json::Number(number) => {
            number.as_i64().map(Value::Integer).or(number.as_f64().map(Value::Real))
        }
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

    #[test]
    fn integers_above_the_signed_range_are_reals() {
        let parse_text = |text| parse_value(&serde_json::from_str(text).unwrap()).unwrap();
        assert_eq!(parse_text("9223372036854775807"), Value::Integer(i64::MAX));
        assert_eq!(parse_text("9223372036854775808"), Value::Real(2f64.powi(63)));
        assert_eq!(parse_text("10000000000000000000"), Value::Real(1e19));
    }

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
