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
use lazypage_executor::{
    TransactionControl, Verb, find_verb, may_write, parse_transaction_control,
};

use crate::sql::Pragma;

/// SQLite's default `SQLITE_MAX_VARIABLE_NUMBER`.
const MAX_PARAMETER_COUNT: usize = 32_766;

/// What a connection does with a statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum StatementKind {
    Control(TransactionControl),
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
    if let Some(control) = parse_transaction_control(sql)? {
        return Ok(StatementKind::Control(control));
    }
    Ok(match (Pragma::parse(sql)?, may_write(sql)) {
        (Some(pragma), true) if pragma.name == "auto_vacuum" => StatementKind::SetAutoVacuum,
        (Some(_), true) => StatementKind::OtherWrite,
        (Some(Pragma { name, argument }), false) => {
            StatementKind::Pragma { name, has_argument: argument.is_some() }
        }
        (None, may_write) => match find_verb(sql) {
            Verb::Insert => StatementKind::Insert,
            Verb::UpdateOrDelete => StatementKind::UpdateOrDelete,
            Verb::Vacuum => StatementKind::Vacuum,
            _ if may_write => StatementKind::OtherWrite,
            _ => StatementKind::Read,
        },
    })
}

/// Returns whether the write `sql` returns rows.
pub(super) fn has_returning_clause(sql: &str) -> bool {
    tokenize(sql).any(|token| token.is_keyword("RETURNING"))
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
        use TransactionControl::*;
        for (sql, expected) in [
            ("begin /* a */ deferred transaction", Some(Control(Begin { is_immediate: false }))),
            ("BEGIN EXCLUSIVE TRANSACTION name", Some(Control(Begin { is_immediate: true }))),
            ("END TRANSACTION", Some(Control(Commit))),
            ("ROLLBACK TRANSACTION TO SAVEPOINT [A b]", Some(Control(RollbackTo("a b".into())))),
            ("SAVEPOINT \"a\"\"B\"", Some(Control(Savepoint("a\"b".into())))),
            ("RELEASE 'é'", Some(Control(Release("é".into())))),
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
