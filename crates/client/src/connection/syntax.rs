//! Classifies a statement and finds its parameters, without compiling it.

use std::collections::{HashMap, HashSet};

use lazypage_core::{
    Result, bail, error,
    limits::check_limit,
    script::{
        Value,
        tokens::{Token, tokenize},
    },
};
use lazypage_executor::{Verb, find_verb, may_write};

use crate::sql::Pragma;

/// SQLite's default `SQLITE_MAX_VARIABLE_NUMBER`.
const MAX_PARAMETER_COUNT: usize = 32_766;

/// What a connection does with a statement. A savepoint's name is unquoted and in lowercase.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum StatementKind {
    Begin {
        is_immediate: bool,
    },
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    Vacuum,
    /// `PRAGMA auto_vacuum` with an argument, which may take effect only at the next VACUUM.
    SetAutoVacuum,
    /// A pragma that does not change the database.
    Pragma {
        name: String,
        has_argument: bool,
    },
    Read,
    Insert,
    UpdateOrDelete,
    OtherWrite,
}

/// Classifies `sql`. Transaction control never reaches SQLite, so its syntax is checked here.
pub(super) fn classify_statement(sql: &str) -> Result<StatementKind> {
    let pragma = Pragma::parse(sql)?;
    let mut parser = Parser(sql);
    let kind = if parser.accept_keyword("BEGIN") {
        let is_immediate = !parser.accept_keyword("DEFERRED")
            && (parser.accept_keyword("IMMEDIATE") || parser.accept_keyword("EXCLUSIVE"));
        parser.skip_transaction_name();
        StatementKind::Begin { is_immediate }
    } else if parser.accept_keyword("COMMIT") || parser.accept_keyword("END") {
        parser.skip_transaction_name();
        StatementKind::Commit
    } else if parser.accept_keyword("ROLLBACK") {
        parser.skip_transaction_name();
        if parser.accept_keyword("TO") {
            parser.accept_keyword("SAVEPOINT");
            StatementKind::RollbackTo(parser.parse_name()?)
        } else {
            StatementKind::Rollback
        }
    } else if parser.accept_keyword("SAVEPOINT") {
        StatementKind::Savepoint(parser.parse_name()?)
    } else if parser.accept_keyword("RELEASE") {
        parser.accept_keyword("SAVEPOINT");
        StatementKind::Release(parser.parse_name()?)
    } else if let Some(Pragma { name, argument }) = pragma {
        return Ok(match may_write(sql) {
            true if name == "auto_vacuum" => StatementKind::SetAutoVacuum,
            true => StatementKind::OtherWrite,
            false => StatementKind::Pragma { name, has_argument: argument.is_some() },
        });
    } else {
        return Ok(match find_verb(sql) {
            Verb::Insert => StatementKind::Insert,
            Verb::UpdateOrDelete => StatementKind::UpdateOrDelete,
            Verb::Vacuum => StatementKind::Vacuum,
            _ if may_write(sql) => StatementKind::OtherWrite,
            _ => StatementKind::Read,
        });
    };
    match parser.peek_token() {
        Some(token) => bail!(SqlError, "near \"{}\": syntax error", token.text),
        None => Ok(kind),
    }
}

/// Returns whether the write `sql` returns rows.
pub(super) fn has_returning_clause(sql: &str) -> bool {
    tokenize(sql).any(|token| token.is_keyword("RETURNING"))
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

/// Returns the parameters of the statement `sql` by position: the name without its prefix
/// character, or `None` for `?` and `?NNN`.
pub fn list_parameter_names(sql: &str) -> Result<Vec<Option<&str>>> {
    let (mut names, mut seen_names) = (Vec::new(), HashSet::new());
    for Token { text, .. } in tokenize(sql) {
        if text == "?" {
            names.push(None);
        } else if let Some(number) = text.strip_prefix('?') {
            let digit_count = number.bytes().take_while(u8::is_ascii_digit).count();
            let count = number[..digit_count].parse().unwrap_or(names.len() + 1);
            check_limit("a parameter's number", count, MAX_PARAMETER_COUNT)?;
            names.resize(names.len().max(count), None);
        } else if let Some(name) = text.strip_prefix([':', '@', '$']).filter(|it| !it.is_empty())
            && seen_names.insert(text)
        {
            names.push(Some(name));
        }
    }
    Ok(names)
}

/// The values of one statement's parameters.
#[derive(Clone, Debug, PartialEq)]
pub enum Parameters {
    /// One value for each parameter, in order.
    Positional(Vec<Value>),
    /// Values by name, without the prefix character. Unused names are ignored.
    Named(Vec<(String, Value)>),
}

impl Default for Parameters {
    fn default() -> Self {
        Self::Positional(Vec::new())
    }
}

impl From<&[Value]> for Parameters {
    fn from(values: &[Value]) -> Self {
        Self::Positional(values.to_vec())
    }
}

impl Parameters {
    /// Returns a value for each parameter of the statement `sql`, by position.
    pub fn into_positional(self, sql: &str) -> Result<Vec<Value>> {
        let names = list_parameter_names(sql)?;
        match self {
            Self::Positional(values) if values.len() == names.len() => Ok(values),
            Self::Positional(values) => bail!(
                InvalidArgument,
                "the statement has {} parameters, but {} values are given",
                names.len(),
                values.len()
            ),
            Self::Named(values) => {
                let values: HashMap<_, _> = values.iter().map(|(a, b)| (a.as_str(), b)).collect();
                let find_value = |(index, name): (usize, Option<&str>)| {
                    let value = name.and_then(|name| values.get(name)).map(|&value| value.clone());
                    value.ok_or_else(|| {
                        let name = name.unwrap_or("?");
                        error!(InvalidArgument, "parameter {} ({name}) has no value", index + 1)
                    })
                };
                names.into_iter().enumerate().map(find_value).collect()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn transaction_control_is_parsed_as_in_sqlite() {
        use StatementKind::{Pragma, *};
        for (sql, expected) in [
            ("begin /* a */ deferred transaction", Some(Begin { is_immediate: false })),
            ("BEGIN EXCLUSIVE TRANSACTION name", Some(Begin { is_immediate: true })),
            ("END TRANSACTION", Some(Commit)),
            ("ROLLBACK TRANSACTION TO SAVEPOINT [A b]", Some(RollbackTo("a b".into()))),
            ("SAVEPOINT \"a\"\"B\"", Some(Savepoint("a\"b".into()))),
            ("RELEASE 'é'", Some(Release("é".into()))),
            ("EXPLAIN DELETE FROM job", Some(Read)),
            ("PRAGMA user_version = 2", Some(OtherWrite)),
            ("PRAGMA main.Name(1)", Some(Pragma { name: "name".into(), has_argument: true })),
            ("BEGIN\nDELETE FROM job", None),
            ("COMMIT DELETE FROM job", None),
            ("SAVEPOINT 'a", None),
            ("ROLLBACK TO", None),
        ] {
            assert_eq!(classify_statement(sql).ok(), expected, "{sql}");
        }
    }

    proptest! {
        #[test]
        fn parameters_are_numbered_as_in_sqlite(
            terms in prop::collection::vec(r"\?|\?[1-9]|[:@$][abé]|':a'|/\*\?\*/1", 1..8)
        ) {
            let sql = format!("SELECT {}", terms.join(", "));
            let reference = rusqlite::Connection::open_in_memory()?;
            let statement = reference.prepare(&sql)?;
            let expected = (1..=statement.parameter_count())
                .map(|number| statement.parameter_name(number)?.strip_prefix([':', '@', '$']));
            prop_assert_eq!(list_parameter_names(&sql)?, expected.collect::<Vec<_>>());
        }

        #[test]
        fn any_text_is_classified_or_refused(
            sql in r#"(SAVEPOINT |ROLLBACK TO |PRAGMA )?[a.'"\[\]é?9: ]{0,8}"#
        ) {
            let result = classify_statement(&sql).and(list_parameter_names(&sql).map(drop));
            prop_assert!(result.err().is_none_or(|error| !error.message.is_empty()));
        }
    }
}
