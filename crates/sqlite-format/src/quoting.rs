//! Quotes and unquotes the names and strings of SQL.

/// Returns `name` in double quotes.
pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Removes the quotes of an identifier or string literal, if it has any.
pub fn unquote_token(text: &str) -> String {
    match text.as_bytes() {
        [b'[', .., b']'] => text[1..text.len() - 1].to_owned(),
        [first @ (b'\'' | b'"' | b'`'), .., last] if first == last => {
            text[1..text.len() - 1].replace(&text[..1].repeat(2), &text[..1])
        }
        _ => text.to_owned(),
    }
}
