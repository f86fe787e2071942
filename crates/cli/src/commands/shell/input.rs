//! Collects lines of input into complete statements, in time that is linear in their size.

use std::io::{BufRead, Read};

use anyhow::{Context, Result};
use lazypage_core::{limits::check_limit, script::tokens::tokenize};
use lazypage_executor::is_complete_sql;

/// Holds the hexadecimal literal of a 128 MiB blob.
const MAX_STATEMENT_BYTES: usize = 257 << 20;

/// The lines of statements that are not yet complete.
#[derive(Default)]
pub struct StatementBuffer {
    text: String,
    /// The characters that began the literal or comment in which `text` ends, if it does.
    open_delimiter: String,
    has_token: bool,
    ends_with_semicolon: bool,
}

impl StatementBuffer {
    /// Returns whether it has only white space and closed comments.
    pub fn is_empty(&self) -> bool {
        !self.has_token && self.open_delimiter.is_empty()
    }

    /// Adds `line`, with its line break. Returns the statements if that completes the last one.
    pub fn push_line(&mut self, line: &str) -> Result<Option<String>> {
        check_limit(
            "a statement's size in bytes",
            self.text.len() + line.len(),
            MAX_STATEMENT_BYTES,
        )?;
        self.text += line;
        // The final dot is a token of its own only if no literal or comment is open. The space
        // keeps the delimiter from combining with the line's first character.
        let probe = format!("{} {line}\n.", self.open_delimiter);
        self.open_delimiter = "/*".into();
        for token in tokenize(&probe) {
            if token.offset + 1 == probe.len() {
                self.open_delimiter.clear();
                break;
            }
            (self.has_token, self.ends_with_semicolon) = (true, token.text == ";");
            if token.offset + token.text.len() == probe.len() {
                self.open_delimiter = token.text[..1].into();
            }
        }
        let is_complete = self.open_delimiter.is_empty()
            && self.ends_with_semicolon
            && (is_complete_sql(&self.text) || tokenize(&self.text).all(|it| it.text == ";"));
        Ok(is_complete.then(|| self.take_text()))
    }

    /// Removes and returns all lines.
    pub fn take_text(&mut self) -> String {
        std::mem::take(self).text
    }
}

/// Iterates over the lines of `input`, each with its line break.
pub fn read_lines(mut input: impl BufRead) -> impl Iterator<Item = Result<String>> {
    (1_u64..).map_while(move |line_number| {
        let mut bytes = Vec::new();
        let result =
            (&mut input).take(MAX_STATEMENT_BYTES as u64 + 1).read_until(b'\n', &mut bytes);
        let decode_line = || {
            result.context("cannot read standard input")?;
            check_limit("a line's size in bytes", bytes.len(), MAX_STATEMENT_BYTES)?;
            String::from_utf8(bytes)
                .with_context(|| format!("line {line_number} of standard input is not UTF-8 text"))
        };
        Some(decode_line()).filter(|line| !line.as_ref().is_ok_and(String::is_empty))
    })
}

#[cfg(test)]
mod tests {
    use lazypage_executor::split_statements;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn line_breaks_do_not_change_the_statements(
            sql in r#"(a|;|;\n|\n|'|"|\[|\]|/|\*|/\*|\*/|--| END |CREATE TRIGGER ){0,24}"#
        ) {
            let (mut buffer, mut blocks) = (StatementBuffer::default(), Vec::new());
            for line in read_lines(sql.as_bytes()) {
                blocks.extend(buffer.push_line(&line.unwrap()).unwrap());
            }
            blocks.push(buffer.take_text());
            let statements: Vec<_> = blocks.iter().flat_map(|it| split_statements(it)).collect();
            prop_assert_eq!(statements, split_statements(&sql));
        }
    }
}
