//! Shortens a script to what the server needs in order to find its pages.

use lazypage_core::script::{Script, Statement, Value};

/// A longer parameter is cut for a prefetch. Its start says which pages it needs.
pub const MAX_QUERY_PARAMETER_BYTES: usize = 1 << 10;
/// The same limit for a complete request (`query.rs`).
pub(super) const MAX_COMPLETE_PARAMETER_BYTES: usize = 1 << 20;
/// A larger script is sent only in a complete request.
pub(super) const MAX_QUERY_BYTES: usize = 256 << 10;

/// Returns what the server runs to find the pages of `script`, unless that is too large to send.
pub fn create_prefetch_script(script: &Script) -> Option<Script> {
    let script = shorten_script(script, MAX_QUERY_PARAMETER_BYTES);
    (lazypage_core::count_message_bytes(&script) <= MAX_QUERY_BYTES).then_some(script)
}

/// Returns whether one of `values` exceeds [`MAX_QUERY_PARAMETER_BYTES`].
pub(super) fn has_longer_parameter<'a>(mut values: impl Iterator<Item = &'a Value>) -> bool {
    values.any(|value| match value {
        Value::Text(text) => text.len() > MAX_QUERY_PARAMETER_BYTES,
        Value::Blob(bytes) | Value::NonUtf8Text(bytes) => bytes.len() > MAX_QUERY_PARAMETER_BYTES,
        _ => false,
    })
}

fn shorten_value(value: &Value, byte_limit: usize) -> Value {
    let shorten_bytes = |bytes: &[u8]| bytes[..bytes.len().min(byte_limit)].to_vec();
    match value {
        Value::Text(text) => text[..text.floor_char_boundary(byte_limit)].into(),
        Value::Blob(bytes) => Value::Blob(shorten_bytes(bytes)),
        Value::NonUtf8Text(bytes) => Value::NonUtf8Text(shorten_bytes(bytes)),
        value => value.clone(),
    }
}

fn shorten_named_values(named: &[(String, Value)], byte_limit: usize) -> Vec<(String, Value)> {
    named.iter().map(|(name, value)| (name.clone(), shorten_value(value, byte_limit))).collect()
}

/// Returns `statement` without its expectation, and with each parameter cut to `byte_limit` bytes.
pub fn shorten_statement(statement: &Statement, byte_limit: usize) -> Statement {
    Statement {
        derivation: None,
        sql: statement.sql.clone(),
        parameters: statement.parameters.iter().map(|it| shorten_value(it, byte_limit)).collect(),
        named_parameters: shorten_named_values(&statement.named_parameters, byte_limit),
        bind: statement.bind.clone(),
        expect: None,
        origin: None,
        ..*statement
    }
}

/// Returns the uploaded form of `script`, with each parameter cut to `byte_limit` bytes.
pub fn shorten_script(script: &Script, byte_limit: usize) -> Script {
    let shortened = Script {
        derivation: None,
        statements: script.statements.iter().map(|it| shorten_statement(it, byte_limit)).collect(),
        parameters: shorten_named_values(&script.parameters, byte_limit),
        time_zone: script.time_zone.clone(),
        based_on: script.based_on.clone(),
        rowids: script.rowids.clone(),
        write_set: Box::default(),
        basis: script.basis.clone(),
        replaced_builtins: String::new(),
        ..*script
    };
    shortened.to_wire()
}
