//! Just enough of SQLite's tokenizer to find keywords and literals.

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
