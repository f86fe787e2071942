//! Carries integers that a JavaScript number cannot hold as `{"$bigint": "digits"}`.

use serde_json::{Value as Json, json};

const TAG: &str = "$bigint";
/// The largest integer that JavaScript receives as a `number`.
pub const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

fn visit_children(json: &mut Json, visit: fn(&mut Json)) {
    match json {
        Json::Array(items) => items.iter_mut().for_each(visit),
        Json::Object(fields) => fields.values_mut().for_each(visit),
        _ => {}
    }
}

pub fn wrap_big_integers(json: &mut Json) {
    match json.as_i64() {
        Some(integer) if integer.unsigned_abs() > MAX_SAFE_INTEGER => {
            *json = json!({ TAG: integer.to_string() })
        }
        _ => visit_children(json, wrap_big_integers),
    }
}

/// Leaves an integer beyond 64 bits wrapped, so that it is refused as a value.
pub fn unwrap_big_integers(json: &mut Json) {
    match json.get(TAG).and_then(|digits| digits.as_str()?.parse::<i64>().ok()) {
        Some(integer) => *json = integer.into(),
        // JavaScript prints a `number` from 2^63 to 2^64 without an exponent.
        None if json.is_u64() && !json.is_i64() => *json = json.as_f64().into(),
        None => visit_children(json, unwrap_big_integers),
    }
}
