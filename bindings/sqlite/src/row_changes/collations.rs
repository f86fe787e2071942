//! Refuses SQL that the replica's SQLite would run with a built-in collation which the application has
//! replaced.
//!
//! SQLite does not report such a replacement. So the connection compares some texts, and its results
//! must be those of the built-in collations.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use lazypage_client::{Replica, Script, Statement, Value, params};
use lazypage_core::script::Settings;
use lazypage_core::{Result, bail};

use crate::host_connection::HostConnection;
use crate::row_log::TransactionLog;
use crate::words::has_keyword;

/// Texts that a replacement orders differently from a built-in collation.
#[rustfmt::skip]
const SAMPLE_PAIRS: &[(&str, &str)] = &[
    // One pair for each kind: ASCII case, other case, accents, locales, white space and numbers.
    ("a", "B"), ("Ä", "ä"), ("f", "é"), ("z", "ä"), ("a", "a "), ("a10", "a2"),
    // Case.
    ("A", "a"), ("a", "A"), ("_", "a"), ("É", "é"), ("Ł", "ł"), ("Σ", "σ"), ("Я", "я"), ("ß", "st"),
    // Normal forms and locales.
    ("e\u{301}", "f"), ("ch", "d"), ("b", "ａ"), ("い", "ア"), ("一", "啊"),
    // White space, punctuation and lengths.
    ("a", "a\t"), (" b", "a"), ("a-c", "ab"), ("aa", "b"),
];
/// Every COMMIT checks BINARY, so that check uses only the first pairs. A default index ignores a
/// replacement of BINARY.
const BINARY_PAIR_COUNT: usize = 6;

const BUILTIN_NAMES: [&str; 3] = ["BINARY", "NOCASE", "RTRIM"];

/// Returns whether the built-in collation `name` orders `left` before `right`, which have no NUL.
fn is_builtin_less(name: &str, left: &str, right: &str) -> bool {
    match name {
        "NOCASE" => left.to_ascii_lowercase() < right.to_ascii_lowercase(),
        "RTRIM" => left.trim_end_matches(' ') < right.trim_end_matches(' '),
        _ => left < right,
    }
}

/// For each of [`BUILTIN_NAMES`]: a query that returns 1 if it orders the samples like the built-in one.
static SAMPLE_QUERIES: LazyLock<[String; 3]> = LazyLock::new(|| {
    BUILTIN_NAMES.map(|name| {
        let pairs =
            if name == "BINARY" { &SAMPLE_PAIRS[..BINARY_PAIR_COUNT] } else { SAMPLE_PAIRS };
        let terms = pairs.iter().map(|(a, b)| {
            let operator = if is_builtin_less(name, a, b) { ">=" } else { "<" };
            format!("WHEN'{a}'{operator}'{b}'COLLATE {name} THEN 0 ")
        });
        // The built-in NOCASE ignores the text after a NUL, unlike a replacement that uses the lengths.
        // This comes last, since a replacement that calls `strcoll` can fail on it.
        let last_term =
            if name == "NOCASE" { "char(97,0,98)=char(97,0,99)COLLATE NOCASE" } else { "1" };
        format!("SELECT CASE {}ELSE {last_term} END", String::from_iter(terms))
    })
});

/// For each of them: whether the schema may use it.
static SCHEMA_USES_SQL: LazyLock<String> = LazyLock::new(|| {
    let queries = BUILTIN_NAMES.map(|name| {
        format!(
            "SELECT '{name}' = 'BINARY' OR \
             EXISTS (SELECT 1 FROM sqlite_schema WHERE instr(upper(sql), '{name}'))"
        )
    });
    queries.join(" UNION ALL ")
});

/// The built-in collations that a connection has replaced, and that its transaction can have used.
pub struct ReplacedCollations(Vec<&'static str>);

impl ReplacedCollations {
    pub fn find_in_connection(
        connection: HostConnection,
        replica: &Replica,
        log: &TransactionLog,
    ) -> Result<Self> {
        let uses = replica.query_catalog(&SCHEMA_USES_SQL, &[])?;
        let is_named = log.statements.iter().any(|it| has_keyword(&it.text.sql, &["collate"]));
        Self::compare_samples(connection, |index| is_named || uses[index][0] == Value::Integer(1))
    }

    /// Checks each of [`BUILTIN_NAMES`] for whose index `may_be_used` returns true.
    fn compare_samples(
        connection: HostConnection,
        may_be_used: impl Fn(usize) -> bool,
    ) -> Result<Self> {
        let mut names = Vec::new();
        for (index, name) in BUILTIN_NAMES.into_iter().enumerate() {
            if may_be_used(index) && connection.query_text(&SAMPLE_QUERIES[index])? != "1" {
                names.push(name);
            }
        }
        Ok(Self(names))
    }

    /// Checks every built-in collation. That needs no page of the replica.
    pub(super) fn find_all(connection: HostConnection) -> Result<Self> {
        Self::compare_samples(connection, |_| true)
    }

    /// Checks those that the query `script` can use. That needs no page of `replica`.
    pub(super) fn find_for_query(
        connection: HostConnection,
        replica: &Replica,
        script: &Script,
    ) -> Result<Self> {
        let mut uses = None;
        if !script.statements.iter().any(|it| has_keyword(&it.sql, &["collate"])) {
            let mut local_settings = replica.get_settings().clone();
            local_settings.set_local_only(true);
            // Without the schema, each collation may be used.
            uses = replica.with_settings(local_settings).query_catalog(&SCHEMA_USES_SQL, &[]).ok();
        }
        let may_be_used =
            |index: usize| uses.as_ref().is_none_or(|rows| rows[index][0] == Value::Integer(1));
        Self::compare_samples(connection, may_be_used)
    }

    pub(super) fn get_names(&self) -> &[&'static str] {
        &self.0
    }

    /// Fails if the operand P4 of an instruction names one.
    pub(super) fn check_operand(&self, operand: &str) -> Result<()> {
        list_collations(operand).into_iter().try_for_each(|name| self.check_name(name))
    }

    fn check_name(&self, name: &str) -> Result<()> {
        if let Some(name) = self.0.iter().find(|other| other.eq_ignore_ascii_case(name)) {
            bail!(SqlError, "it needs the application's own collation {name}");
        }
        Ok(())
    }

    /// Fails if the program of one of `statements`, or of a trigger that it fires, uses one.
    pub fn check_statements<'a>(
        &self,
        replica: &Replica,
        statements: impl Iterator<Item = &'a Statement> + Clone,
        settings: Settings,
    ) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        explain_statements(replica, statements, &[], settings).try_for_each(|operands| {
            operands?.iter().try_for_each(|operand| self.check_operand(operand))
        })
    }

    /// Fails if the index or WITHOUT ROWID table `name` is ordered by one.
    pub fn check_index(&self, replica: &Replica, name: &str) -> Result<()> {
        const COLLATIONS_SQL: &str = "SELECT coll FROM pragma_index_xinfo(?)";
        if self.0.is_empty() {
            return Ok(());
        }
        replica.query_catalog(COLLATIONS_SQL, params![name])?.iter().flatten().try_for_each(|it| {
            if let Value::Text(name) = it { self.check_name(name) } else { Ok(()) }
        })
    }
}

/// Iterates over the distinct `statements` of a script with `script_parameters`. Each item has the
/// operands P4 of a program and its triggers, on the schema from before that script.
pub(super) fn explain_statements<'a>(
    replica: &Replica,
    statements: impl Iterator<Item = &'a Statement> + Clone,
    script_parameters: &[(String, Value)],
    settings: Settings,
) -> impl Iterator<Item = Result<Vec<String>>> {
    let names = statements.clone().flat_map(|statement| &statement.bind);
    let mut parameters = script_parameters.to_vec();
    parameters.extend(names.map(|name| (name.clone(), Value::Null)));
    let mut known_texts = BTreeSet::new();
    statements.filter(move |it| known_texts.insert(&it.sql)).map(move |statement| {
        let explanation = Statement {
            parameters: statement.parameters.clone(),
            named_parameters: statement.named_parameters.clone(),
            ..Statement::new(format!("EXPLAIN {}", statement.sql))
        };
        let (statements, parameters) = (vec![explanation], parameters.clone());
        let script = Script { statements, parameters, settings, ..Script::default() };
        let find_operand = |instruction: Vec<Value>| match instruction.into_iter().nth(5) {
            Some(Value::Text(operand)) => Some(operand),
            _ => None,
        };
        Ok(replica.query_catalog_script(&script)?.into_iter().filter_map(find_operand).collect())
    })
}

/// Returns the collations in the operand P4 of an instruction. EXPLAIN shows one collation as
/// `NOCASE-8`, and those of a key as `k(3,-NOCASE,N.RTRIM,B)`, in which `B` is BINARY.
fn list_collations(operand: &str) -> Vec<&str> {
    match (operand.strip_prefix("k("), operand.rsplit_once('-')) {
        (Some(key), _) => Vec::from_iter(
            key.split([',', '-', '.', ')']).map(|name| if name == "B" { "BINARY" } else { name }),
        ),
        (None, Some((name, "8" | "16LE" | "16BE"))) => vec![name],
        _ => Vec::new(),
    }
}
