//! Parses pragmas, and lists those that belong to a connection and not to the database.

use lazypage_core::{
    Result, bail, error,
    script::{Setting, Value, is_tuning_pragma, tokens::tokenize},
};

/// A pragma statement. Both parts are in lowercase, without quotes.
#[derive(Debug, PartialEq)]
pub(crate) struct Pragma {
    pub name: String,
    pub argument: Option<String>,
}

impl Pragma {
    /// Returns `None` unless `sql` is one pragma of the main database.
    ///
    /// Fails for any other statement with which SQLite would set a pragma of the connection, such as
    /// an EXPLAIN. That would last only as long as the call.
    pub fn parse(sql: &str) -> Result<Option<Self>> {
        let is_prefix = |text: &&str| {
            ["EXPLAIN", "QUERY", "PLAN"].iter().any(|keyword| keyword.eq_ignore_ascii_case(text))
        };
        let mut tokens =
            tokenize(sql).map(|token| token.text).skip_while(|it| *it == ";").peekable();
        let is_explain = std::iter::from_fn(|| tokens.next_if(is_prefix)).count() > 0;
        if !tokens.next().is_some_and(|text| text.eq_ignore_ascii_case("PRAGMA")) {
            return Ok(None);
        }
        let tokens: Vec<&str> = tokens.collect();
        let unquote = |text: &str| text.trim_matches(['"', '\'', '`', '[', ']']).to_lowercase();
        let (is_main, name, rest) = match tokens.strip_suffix(&[";"]).unwrap_or(&tokens) {
            [schema, ".", name, rest @ ..] => (unquote(schema) == "main", unquote(name), rest),
            [name, rest @ ..] => (true, unquote(name), rest),
            [] => return Ok(None),
        };
        let argument = match rest {
            ["=", "=", value @ ..] | ["=", value @ ..] | ["(", value @ .., ")"]
                if matches!(value, [_] | ["-" | "+", _]) =>
            {
                Some(unquote(&value.concat()))
            }
            _ => None,
        };
        if is_main && !is_explain && (rest.is_empty() || argument.is_some()) {
            return Ok(Some(Self { name, argument }));
        }
        let is_connection_state = Setting::from_pragma(&name).is_some()
            || is_client_pragma(&name)
            || name == DEFER_FOREIGN_KEYS;
        if is_connection_state && !rest.is_empty() {
            bail!(SqlError, "this form cannot set a pragma; use PRAGMA {name} = VALUE");
        }
        Ok(None)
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
pub(crate) const DEFER_FOREIGN_KEYS: &str = "defer_foreign_keys";

/// Returns whether SQLite never receives the application's value of the pragma `name`.
pub(super) fn is_client_pragma(name: &str) -> bool {
    is_tuning_pragma(name) || CLIENT_PRAGMAS.iter().any(|it| it.name.eq_ignore_ascii_case(name))
}

/// Except for `query_only`, these tune files and locks that a replica does not have. No value
/// changes a result, and a queued write is durable with each of them.
pub(super) const CLIENT_PRAGMAS: &[ClientPragma] = &[
    define(QUERY_ONLY, Domain::Boolean, 0, false),
    define("analysis_limit", Domain::Integer, 0, true),
    define("automatic_index", Domain::Boolean, 1, false),
    define("busy_timeout", Domain::Integer, 0, true),
    define("cache_size", Domain::Integer, -2000, false),
    define("cell_size_check", Domain::Boolean, 0, false),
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
