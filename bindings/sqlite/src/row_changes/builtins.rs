//! Refuses a script of an SQL function that uses a built-in which the calling connection has replaced.

use lazypage_client::{Replica, Script, params};
use lazypage_core::{ErrorKind, Result, bail};

use super::collations::{ReplacedCollations, explain_statements};
use super::overrides::Overrides;
use crate::host_connection::HostConnection;
use crate::words::has_keyword;

/// The built-in collations and functions that a connection has replaced.
pub struct ReplacedBuiltins {
    collations: ReplacedCollations,
    functions: Vec<String>,
}

impl ReplacedBuiltins {
    /// `has_like_pragma` is that of [`Overrides::new`].
    pub fn find_for_write(connection: HostConnection, has_like_pragma: bool) -> Result<Self> {
        let mut functions = Overrides::new(connection, has_like_pragma).list_names()?;
        functions.sort();
        functions.dedup();
        Ok(Self { collations: ReplacedCollations::find_all(connection)?, functions })
    }

    /// Fails if the query `script` uses a collation that `connection` has replaced.
    pub fn check_query(
        connection: HostConnection,
        replica: &Replica,
        script: &Script,
    ) -> Result<()> {
        let collations = ReplacedCollations::find_for_query(connection, replica, script)?;
        Self { collations, functions: Vec::new() }.check_programs(replica, script).map(drop)
    }

    /// Returns the value for [`Script::replaced_builtins`], which each run checks on its own schema.
    pub fn format_names(&self) -> String {
        let collations = self.collations.get_names().iter().map(|name| format!("collate {name}"));
        Vec::from_iter(self.functions.iter().cloned().chain(collations)).join(",")
    }

    /// Fails if the write `script` uses one on the schema of `replica`.
    pub fn check_write(&self, replica: &Replica, script: &Script, is_strict: bool) -> Result<()> {
        const MENTION_SQL: &str = "SELECT 1 FROM sqlite_schema WHERE instr(upper(sql), upper(?))";
        if self.check_programs(replica, script)? || !is_strict {
            return Ok(());
        }
        // The run of a `strict` write ignores `replaced_builtins`, so any mention counts as a use.
        let functions = self.functions.iter().map(String::as_str);
        for name in functions.chain(self.collations.get_names().iter().copied()) {
            let is_mentioned = |sql: &str| sql.to_uppercase().contains(&name.to_uppercase());
            if name == "BINARY"
                || script.statements.iter().any(|it| is_mentioned(&it.sql))
                || !replica.query_catalog(MENTION_SQL, params![name])?.is_empty()
            {
                bail!(SqlError, "it may need the application's own {name}; use `checked` mode");
            }
        }
        Ok(())
    }

    /// Fails if the script of an offline COMMIT in the outbox uses a replaced collation. Such a script
    /// names none, and another device may have added an index since its check. A function does not count,
    /// because a COMMIT may use one outside indexes and generated columns.
    pub fn check_outbox(mut self, replica: &Replica) -> Result<()> {
        self.functions.clear();
        if self.is_empty() {
            return Ok(());
        }
        let writes = replica.list_outbox().into_iter();
        let scripts = writes.filter_map(|write| write.script);
        for mut script in scripts.filter(|script| script.replaced_builtins.is_empty()) {
            // The guards of the schema compare its names, and need the built-in NOCASE.
            script.statements.retain(|it| !has_keyword(&it.sql, &["sqlite_schema"]));
            self.check_programs(replica, &script)?;
        }
        Ok(())
    }

    fn is_empty(&self) -> bool {
        self.functions.is_empty() && self.collations.get_names().is_empty()
    }

    /// Returns `false` if it has skipped a statement that does not compile before `script` has run.
    fn check_programs(&self, replica: &Replica, script: &Script) -> Result<bool> {
        if self.is_empty() {
            return Ok(true);
        }
        let Script { statements, parameters, settings, .. } = script;
        let mut is_complete = true;
        for operands in explain_statements(replica, statements.iter(), parameters, *settings) {
            match operands {
                Err(error) if error.kind == ErrorKind::SqlError => is_complete = false,
                operands => operands?.iter().try_for_each(|it| self.check_operand(it))?,
            }
        }
        Ok(is_complete)
    }

    /// EXPLAIN shows a function with its argument count, as `lower(1)`.
    fn check_operand(&self, operand: &str) -> Result<()> {
        if let Some((name, count)) = operand.strip_suffix(')').and_then(|it| it.split_once('('))
            && count.parse::<i32>().is_ok()
            && self.functions.iter().any(|it| it.eq_ignore_ascii_case(name))
        {
            bail!(SqlError, "it needs the application's own function {name}");
        }
        self.collations.check_operand(operand)
    }
}
