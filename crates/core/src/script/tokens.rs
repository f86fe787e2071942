//! Just enough of SQLite's tokenizer to find keywords, and the integers that an application wrote.

use std::collections::BTreeSet;

use super::Value;

/// A token that is neither white space nor a comment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token<'a> {
    /// Includes any quotes, so a quoted word never equals a keyword.
    pub text: &'a str,
    /// In bytes from the start of the SQL.
    pub offset: usize,
}

impl Token<'_> {
    /// Returns whether it is `keyword`, in any case.
    pub fn is_keyword(&self, keyword: &str) -> bool {
        self.text.eq_ignore_ascii_case(keyword)
    }
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$') || !byte.is_ascii()
}

/// Iterates over the tokens of `sql`. An unterminated literal or comment extends to the end.
pub fn tokenize(sql: &str) -> impl Iterator<Item = Token<'_>> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        loop {
            let rest = &sql[offset..];
            let find_end = |start: usize, terminator: &str| {
                let position = rest[start..].find(terminator);
                position.map_or(rest.len(), |position| start + position + terminator.len())
            };
            let (length, is_token) = match rest.as_bytes() {
                [] => return None,
                [b'-', b'-', ..] => (find_end(2, "\n"), false),
                [b'/', b'*', ..] => (find_end(2, "*/"), false),
                [0xEF, 0xBB, 0xBF, ..] => (3, false),
                // A doubled quote yields two adjacent tokens, which no caller distinguishes.
                [b'\'' | b'"' | b'`', ..] => (find_end(1, &rest[..1]), true),
                [b'[', ..] => (find_end(1, "]"), true),
                [first, tail @ ..] if is_word_byte(*first) || b"?:@".contains(first) => {
                    (1 + tail.iter().take_while(|&&byte| is_word_byte(byte)).count(), true)
                }
                [first, ..] => (1, !first.is_ascii_whitespace()),
            };
            offset += length;
            if is_token {
                return Some(Token { text: &rest[..length], offset: offset - length });
            }
        }
    })
}

/// Iterates over the unsigned decimal numbers in `text`.
fn find_integers(text: &str) -> impl Iterator<Item = i64> {
    text.split(|character: char| !character.is_ascii_digit())
        .filter_map(|digits| digits.parse().ok())
}

/// Iterates over the integers in the numeric and string literals of `sql`.
pub fn find_integer_literals(sql: &str) -> impl Iterator<Item = i64> {
    let is_literal =
        |text: &str| text.starts_with(|first: char| first.is_ascii_digit() || first == '\'');
    tokenize(sql)
        .filter(move |token| is_literal(token.text))
        .flat_map(|token| find_integers(token.text))
}

/// Adds the integers in `values` to `integers`, also those inside text.
pub fn add_value_integers<'a>(
    integers: &mut BTreeSet<i64>,
    values: impl Iterator<Item = &'a Value>,
) {
    for value in values {
        match value {
            Value::Integer(integer) => _ = integers.insert(*integer),
            Value::Real(real) if real.fract() == 0.0 => _ = integers.insert(*real as i64),
            Value::Text(text) => integers.extend(find_integers(text)),
            _ => {}
        }
    }
}
