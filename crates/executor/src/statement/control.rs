//! Parses the statements that begin and end transactions and savepoints.

use lazypage_core::{
    Result, bail, error,
    script::tokens::{Token, tokenize},
};

/// A statement of transaction control. A savepoint's name is unquoted and in lowercase.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransactionControl {
    Begin { is_immediate: bool },
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
}

/// Returns `None` if `sql` is any other statement, and fails as SQLite would if it is malformed.
pub fn parse_transaction_control(sql: &str) -> Result<Option<TransactionControl>> {
    let mut parser = Parser(sql);
    let control = if parser.accept_keyword("BEGIN") {
        let is_immediate = !parser.accept_keyword("DEFERRED")
            && (parser.accept_keyword("IMMEDIATE") || parser.accept_keyword("EXCLUSIVE"));
        parser.skip_transaction_name();
        TransactionControl::Begin { is_immediate }
    } else if parser.accept_keyword("COMMIT") || parser.accept_keyword("END") {
        parser.skip_transaction_name();
        TransactionControl::Commit
    } else if parser.accept_keyword("ROLLBACK") {
        parser.skip_transaction_name();
        if parser.accept_keyword("TO") {
            parser.accept_keyword("SAVEPOINT");
            TransactionControl::RollbackTo(parser.parse_name()?)
        } else {
            TransactionControl::Rollback
        }
    } else if parser.accept_keyword("SAVEPOINT") {
        TransactionControl::Savepoint(parser.parse_name()?)
    } else if parser.accept_keyword("RELEASE") {
        parser.accept_keyword("SAVEPOINT");
        TransactionControl::Release(parser.parse_name()?)
    } else {
        return Ok(None);
    };
    match parser.peek_token() {
        Some(token) => bail!(SqlError, "near \"{}\": syntax error", token.text),
        None => Ok(Some(control)),
    }
}

/// The text of a statement that has not been parsed yet.
struct Parser<'a>(&'a str);

impl<'a> Parser<'a> {
    fn peek_token(&self) -> Option<Token<'a>> {
        tokenize(self.0).next()
    }

    fn take_token(&mut self) -> Option<Token<'a>> {
        let token = self.peek_token()?;
        self.0 = &self.0[token.offset + token.text.len()..];
        Some(token)
    }

    fn accept_keyword(&mut self, keyword: &str) -> bool {
        self.peek_token().is_some_and(|token| token.is_keyword(keyword))
            && self.take_token().is_some()
    }

    fn skip_transaction_name(&mut self) {
        if self.accept_keyword("TRANSACTION")
            && self.peek_token().is_some_and(|token| !token.is_keyword("TO"))
        {
            self.take_token();
        }
    }

    fn parse_name(&mut self) -> Result<String> {
        let text = self.take_token().ok_or_else(|| error!(SqlError, "incomplete input"))?.text;
        let Some(quote) = text.chars().next().filter(|first| "'\"`[".contains(*first)) else {
            return Ok(text.to_ascii_lowercase());
        };
        let unquote = |text: &'a str| {
            let name = text[1..].strip_suffix(if quote == '[' { ']' } else { quote });
            name.ok_or_else(|| error!(SqlError, "unrecognized token: \"{text}\""))
        };
        let mut name = unquote(text)?.to_owned();
        // A doubled quote yields adjacent tokens.
        while quote != '['
            && self.0.starts_with(quote)
            && let Some(token) = self.take_token()
        {
            name.push(quote);
            name += unquote(token.text)?;
        }
        Ok(name.to_ascii_lowercase())
    }
}
