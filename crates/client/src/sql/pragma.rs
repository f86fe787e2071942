//! Parses pragmas, and lists those that belong to a connection and not to the database.

use lazypage_core::{
    Result, error,
    script::{Value, tokens::tokenize},
};

/// A pragma statement. Both parts are in lowercase, without quotes.
#[derive(Debug, PartialEq)]
pub(super) struct Pragma {
    pub name: String,
    pub argument: Option<String>,
}

impl Pragma {
    /// Returns `None` unless `sql` is one pragma of the main database.
    pub fn parse(sql: &str) -> Option<Self> {
        let mut tokens = tokenize(sql);
        tokens.next().filter(|token| token.is_keyword("PRAGMA"))?;
        let tokens: Vec<&str> = tokens.map(|token| token.text).collect();
        let unquote = |text: &str| text.trim_matches(['"', '\'', '`', '[', ']']).to_lowercase();
        let mut tokens = tokens.strip_suffix(&[";"]).unwrap_or(&tokens);
        if let [schema, ".", rest @ ..] = tokens
            && unquote(schema) == "main"
        {
            tokens = rest;
        }
        let (name, argument) = match tokens {
            [name] => (name, None),
            [name, "=", argument @ ..] | [name, "(", argument @ .., ")"] => match argument {
                [_] | ["-" | "+", _] => (name, Some(unquote(&argument.concat()))),
                _ => return None,
            },
            _ => return None,
        };
        Some(Self { name: unquote(name), argument })
    }
}

/// The values that a pragma accepts.
#[derive(Clone, Copy)]
pub(super) enum Domain {
    Boolean,
    Integer,
    /// An index into the keywords, or one of them.
    Level(&'static [&'static str]),
    /// A keyword of the first list is applied, and one of the second is declined. As in SQLite, the
    /// result names the mode that is in effect.
    Mode(&'static [&'static str], &'static [&'static str]),
}

impl Domain {
    /// Returns the value of `pragma`, or `None` if it sets none. A mode is stored as its index.
    pub fn parse_argument(self, pragma: &Pragma) -> Result<Option<i64>> {
        let Some(argument) = pragma.argument.as_deref() else { return Ok(None) };
        let find_index =
            |words: &[&str]| (0..).zip(words).find(|it| *it.1 == argument).map(|it| it.0);
        let number = argument.parse::<i64>().ok();
        let value = match self {
            Self::Boolean => find_index(&["off", "on", "no", "yes", "false", "true"])
                .map(|index| index % 2)
                .or(number.filter(|&number| number >= 0).map(|number| number.min(1))),
            Self::Integer => number,
            Self::Level(words) => {
                find_index(words).or(number.filter(|it| (0..words.len() as i64).contains(it)))
            }
            Self::Mode(_, declined) if declined.contains(&argument) => return Ok(None),
            Self::Mode(words, _) => find_index(words),
        };
        let name = &pragma.name;
        value.map(Some).ok_or_else(|| error!(SqlError, "PRAGMA {name} cannot be set to {argument}"))
    }

    /// Returns `value` as SQLite reports it.
    pub fn format_value(self, value: i64) -> Value {
        match self {
            Self::Mode(words, _) => words[value as usize].into(),
            _ => value.into(),
        }
    }
}

/// A pragma that the client keeps for the application. It is never passed to SQLite.
pub(super) struct ClientPragma {
    pub name: &'static str,
    pub domain: Domain,
    pub default: i64,
    /// Whether SQLite returns the value when it is set, too.
    pub is_echoed: bool,
}

const fn define(name: &'static str, domain: Domain, default: i64, is_echoed: bool) -> ClientPragma {
    ClientPragma { name, domain, default, is_echoed }
}

pub(super) const QUERY_ONLY: &str = "query_only";

/// Except for `query_only`, these tune files and locks that a replica does not have. No value
/// changes a result, and a queued write is durable with each of them.
pub(super) const CLIENT_PRAGMAS: &[ClientPragma] = &[
    define(QUERY_ONLY, Domain::Boolean, 0, false),
    define("busy_timeout", Domain::Integer, 0, true),
    define("cache_size", Domain::Integer, -2000, false),
    define("checkpoint_fullfsync", Domain::Boolean, 0, false),
    define("fullfsync", Domain::Boolean, 0, false),
    define(
        "journal_mode",
        Domain::Mode(&["delete", "truncate", "persist", "memory"], &["wal", "off"]),
        0,
        true,
    ),
    define("journal_size_limit", Domain::Integer, -1, true),
    define("locking_mode", Domain::Mode(&["normal"], &["exclusive"]), 0, true),
    define("mmap_size", Domain::Integer, 0, true),
    define("read_uncommitted", Domain::Boolean, 0, false),
    define("synchronous", Domain::Level(&["off", "normal", "full", "extra"]), 2, false),
    define("temp_store", Domain::Level(&["default", "file", "memory"]), 0, false),
    define("threads", Domain::Integer, 0, true),
    define("wal_autocheckpoint", Domain::Integer, 1000, true),
];
