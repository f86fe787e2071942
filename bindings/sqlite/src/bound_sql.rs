//! A statement of the application with its parameters, as far as `sqlite3_expanded_sql` shows them.
//!
//! That function rounds a REAL to 15 digits, and ends a text at its first NUL. Some builds also truncate
//! each text and blob.

use std::sync::Arc;

use lazypage_client::{Statement, Value};
use lazypage_core::script::Counters;
use lazypage_core::script::tokens::{Token, tokenize};

/// Exceeds the relative error of [`Parameter::Rounded`].
pub const ROUNDING_ERROR: f64 = 1e-14;

pub fn get_text_bytes(value: &Value) -> Option<&[u8]> {
    match value {
        Value::Text(text) => Some(text.as_bytes()),
        Value::NonUtf8Text(bytes) => Some(bytes),
        _ => None,
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Parameter {
    Exact(Value),
    /// The whole text, or its part before a NUL.
    TextUntilNul(Value),
    Rounded(f64),
    /// The start of a text or blob, and the length of all of it.
    Truncated {
        prefix: Vec<u8>,
        byte_count: usize,
        is_text: bool,
    },
    Unknown,
}

impl Parameter {
    /// Removes the literal at the start of `text`. A longer value than `max_bytes` is truncated.
    fn take_literal(text: &mut &[u8], max_bytes: usize) -> Option<Self> {
        if let Some(rest) = text.strip_prefix(b"zeroblob(") {
            let (digits, rest) = rest.split_at(rest.iter().position(|&byte| byte == b')')?);
            let byte_count: usize = str::from_utf8(digits).ok()?.parse().ok()?;
            *text = &rest[1..];
            return Some(Self::from_bytes(vec![0; byte_count.min(max_bytes)], byte_count, false));
        }
        let is_text = text.starts_with(b"'");
        let mut rest = text.strip_prefix(if is_text { &b"'"[..] } else { b"x'" })?;
        let mut bytes = Vec::new();
        loop {
            let length = rest.iter().position(|&byte| byte == b'\'')?;
            let is_escape = is_text && rest.get(length + 1) == Some(&b'\'');
            bytes.extend(&rest[..length + usize::from(is_escape)]);
            rest = &rest[length + 1 + usize::from(is_escape)..];
            if !is_escape {
                break;
            }
        }
        let mut byte_count = if is_text { bytes.len() } else { bytes.len() / 2 };
        if !is_text {
            let parse_byte = |digits| u8::from_str_radix(str::from_utf8(digits).ok()?, 16).ok();
            bytes = bytes.chunks(2).take(max_bytes).map(parse_byte).collect::<Option<_>>()?;
        }
        if let Some(comment) = rest.strip_prefix(b"/*+") {
            let (digits, end) = comment.split_at(comment.iter().position(|&byte| byte == b' ')?);
            byte_count += str::from_utf8(digits).ok()?.parse::<u32>().ok()? as usize;
            rest = end.strip_prefix(b" bytes*/")?;
        }
        *text = rest;
        Some(Self::from_bytes(bytes[..bytes.len().min(max_bytes)].into(), byte_count, is_text))
    }

    fn from_bytes(prefix: Vec<u8>, byte_count: usize, is_text: bool) -> Self {
        match (prefix.len() < byte_count, is_text) {
            (true, _) => Self::Truncated { prefix, byte_count, is_text },
            (false, false) => Self::Exact(Value::Blob(prefix)),
            (false, true) => Self::Exact(
                String::from_utf8(prefix)
                    .map_or_else(|error| Value::NonUtf8Text(error.into_bytes()), Value::Text),
            ),
        }
    }

    /// Removes the expansion of one parameter from the start of `text`.
    fn take_expansion(text: &mut &[u8], max_bytes: usize) -> Option<Self> {
        if let Some(rest) = text.strip_prefix(b"NULL") {
            *text = rest;
            return Some(Self::Exact(Value::Null));
        }
        let is_in_number = |(index, byte): &(usize, &u8)| match byte {
            b'-' | b'+' => *index == 0 || text[index - 1] == b'e',
            _ => byte.is_ascii_digit() || b".e".contains(byte),
        };
        let length = text.iter().enumerate().take_while(is_in_number).count();
        if length == 0 {
            return Self::take_literal(text, max_bytes);
        }
        let number = str::from_utf8(text.split_off(..length)?).ok()?;
        let integer = number.parse().ok().map(|integer| Self::Exact(Value::Integer(integer)));
        integer.or_else(|| number.parse().ok().map(Self::Rounded))
    }

    /// Returns whether it may be `value`.
    pub fn matches_value(&self, value: &Value) -> bool {
        let (prefix, byte_count, bytes) = match (self, value) {
            (Self::Exact(own), _) => return own == value,
            (Self::TextUntilNul(own), _) => {
                let parts = get_text_bytes(value).map(|bytes| bytes.split(|&byte| byte == 0));
                return parts.and_then(|mut parts| parts.next()) == get_text_bytes(own);
            }
            (Self::Rounded(own), Value::Real(real)) => {
                return (own - real).abs() <= own.abs() * ROUNDING_ERROR;
            }
            // A REAL column stores a whole number as an integer.
            (Self::Rounded(own), Value::Integer(integer)) => return *own == *integer as f64,
            (Self::Truncated { prefix, byte_count, is_text: true }, Value::Text(text)) => {
                (prefix, byte_count, text.as_bytes())
            }
            (Self::Truncated { prefix, byte_count, is_text: true }, Value::NonUtf8Text(bytes))
            | (Self::Truncated { prefix, byte_count, is_text: false }, Value::Blob(bytes)) => {
                (prefix, byte_count, &bytes[..])
            }
            _ => return false,
        };
        bytes.len() == *byte_count && bytes.starts_with(prefix)
    }

    pub fn get_exact_value(&self) -> Option<Value> {
        if let Self::Exact(value) = self { Some(value.clone()) } else { None }
    }

    /// Returns its exact value, or else the only one of `stored_values` that it may be. A REAL that
    /// matches none stays rounded, and such a text is taken to have no NUL.
    pub fn restore_value<'a>(
        &self,
        stored_values: impl Iterator<Item = &'a Value>,
    ) -> Option<Value> {
        if let Self::Exact(value) = self {
            return Some(value.clone());
        }
        let mut candidates = stored_values.filter(|value| self.matches_value(value));
        let first = candidates.next();
        match (self, first) {
            _ if candidates.any(|other| Some(other) != first) => None,
            (Self::Rounded(real), None | Some(Value::Integer(_))) => Some(Value::Real(*real)),
            (Self::TextUntilNul(text), None) => Some(text.clone()),
            _ => first.cloned(),
        }
    }

    fn count_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::TextUntilNul(text) => get_text_bytes(text).map_or(0, <[u8]>::len),
                Self::Exact(Value::Blob(bytes)) | Self::Truncated { prefix: bytes, .. } => {
                    bytes.len()
                }
                _ => 0,
            }
    }
}

fn is_parameter(token: &Token) -> bool {
    token.text.starts_with(['?', ':', '@', '$'])
}

/// Returns `sql` without comments and semicolons, and with `?1`, `?2`... for its parameters in order.
pub fn normalize_sql(sql: &str) -> String {
    let (mut normalized, mut end, mut parameter_count) = (String::new(), 0, 0);
    for token in tokenize(sql).filter(|token| token.text != ";") {
        normalized.extend((token.offset > end && end > 0).then_some(' '));
        end = token.offset + token.text.len();
        if is_parameter(&token) {
            parameter_count += 1;
            normalized += &format!("?{parameter_count}");
        } else {
            normalized += token.text;
        }
    }
    normalized
}

/// Returns the value of each use of a parameter in `sql`, whose expansion is `expanded_sql`.
pub fn parse_parameters(
    sql: &str,
    mut expanded_sql: &[u8],
    max_bytes: usize,
) -> Option<Vec<Parameter>> {
    let (mut parameters, mut end) = (Vec::new(), 0);
    for token in tokenize(sql).filter(is_parameter) {
        expanded_sql = expanded_sql.strip_prefix(&sql.as_bytes()[end..token.offset])?;
        parameters.push(match Parameter::take_expansion(&mut expanded_sql, max_bytes)? {
            Parameter::Exact(text @ (Value::Text(_) | Value::NonUtf8Text(_))) => {
                Parameter::TextUntilNul(text)
            }
            parameter => parameter,
        });
        end = token.offset + token.text.len();
    }
    (*expanded_sql == sql.as_bytes()[end..]).then_some(parameters)
}

#[derive(Clone, Default)]
pub struct BoundSql {
    /// A result of [`normalize_sql`].
    pub sql: Arc<str>,
    /// Those past its end are unknown.
    pub parameters: Vec<Parameter>,
    /// At the start of the statement, if they are known.
    pub counters: Option<Counters>,
}

impl BoundSql {
    pub fn count_parameter_bytes(&self) -> usize {
        self.parameters.iter().map(Parameter::count_bytes).sum()
    }

    /// Returns the value of `expression`, if that is a literal or one of the parameters.
    pub fn evaluate_constant(&self, expression: &str) -> Parameter {
        if let Some(number) = expression.strip_prefix('?').and_then(|it| it.parse::<usize>().ok()) {
            return self
                .parameters
                .get(number.wrapping_sub(1))
                .cloned()
                .unwrap_or(Parameter::Unknown);
        }
        let is_null = expression.eq_ignore_ascii_case("null");
        let text = &mut if is_null { "NULL" } else { expression }.as_bytes();
        let literal = Parameter::take_expansion(text, usize::MAX);
        literal.filter(|_| text.is_empty()).unwrap_or(Parameter::Unknown)
    }

    /// Returns `sql`, which consists of parts of this statement, with the values of its parameters
    /// and counters. Returns `None` if `get_value` does for one of them.
    pub fn bind_parameters(
        &self,
        sql: &str,
        get_value: impl Fn(&Parameter) -> Option<Value>,
    ) -> Option<Statement> {
        let (mut statement, mut end) = (Statement::default(), 0);
        for token in tokenize(sql) {
            let is_call =
                |name| token.is_keyword(name) && sql[token.offset + name.len()..].starts_with("()");
            let value = match () {
                () if is_parameter(&token) => get_value(&self.evaluate_constant(token.text))?,
                () if is_call("last_insert_rowid") => self.counters?.last_insert_rowid.into(),
                () if is_call("changes") => self.counters?.changes.into(),
                () if is_call("total_changes") => self.counters?.total_changes.into(),
                () => continue,
            };
            statement.sql.extend([&sql[end..token.offset], "?"]);
            statement.parameters.push(value);
            end = token.offset + token.text.len() + if is_parameter(&token) { 0 } else { 2 };
        }
        statement.sql += &sql[end..];
        Some(statement)
    }
}
