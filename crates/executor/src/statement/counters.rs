//! Tracks which of SQLite's counters a connection does not know, after a write that ran as a whole
//! script. A statement that reads such a counter is refused instead of getting an older value.

use lazypage_core::{
    Result, bail,
    script::{Script, tokens::tokenize},
};

use super::lexer::{Verb, find_verb};

/// The counters of a connection that have no value.
#[derive(Clone, Copy, Debug, Default)]
pub struct UnknownCounters {
    /// For `last_insert_rowid()`.
    pub is_rowid_unknown: bool,
    /// For `changes()`.
    pub is_change_count_unknown: bool,
    /// For `total_changes()`.
    pub is_total_unknown: bool,
}

impl UnknownCounters {
    /// Those of a call outside a connection, which keeps no counter from earlier calls.
    pub const OUTSIDE_CONNECTION: Self =
        Self { is_rowid_unknown: true, is_change_count_unknown: true, is_total_unknown: false };

    /// Notes that `script` runs as a whole.
    pub fn handle_script(&mut self, script: &Script) {
        for verb in script.statements.iter().map(|statement| find_verb(&statement.sql)) {
            self.is_rowid_unknown |= verb == Verb::Insert;
            if matches!(verb, Verb::Insert | Verb::UpdateOrDelete) {
                (self.is_change_count_unknown, self.is_total_unknown) = (true, true);
            }
        }
    }

    /// Notes the statement `sql`, which sets counters for the later ones of its transaction.
    pub fn handle_statement(&mut self, sql: &str) {
        let verb = find_verb(sql);
        self.is_rowid_unknown &= verb != Verb::Insert;
        self.is_change_count_unknown &= !matches!(verb, Verb::Insert | Verb::UpdateOrDelete);
    }

    /// Fails if `script` reads an unknown counter before one of its statements has set it.
    pub fn check_script(mut self, script: &Script) -> Result<()> {
        for statement in &script.statements {
            self.check_statement(&statement.sql)?;
            self.handle_statement(&statement.sql);
        }
        Ok(())
    }

    /// Fails if `sql` calls the function of an unknown counter.
    pub fn check_statement(&self, sql: &str) -> Result<()> {
        if !self.is_rowid_unknown && !self.is_change_count_unknown && !self.is_total_unknown {
            return Ok(());
        }
        // In a trigger, a view or a default value, the function runs later.
        let mut words = tokenize(sql).take_while(|token| token.text != "(");
        let is_definition = words.next().is_some_and(|token| token.is_keyword("CREATE"))
            && !(words.any(|it| it.is_keyword("TABLE")) && words.any(|it| it.is_keyword("AS")));
        let functions = [
            ("last_insert_rowid", self.is_rowid_unknown),
            ("changes", self.is_change_count_unknown),
            ("total_changes", self.is_total_unknown),
        ];
        for (name, _) in functions.into_iter().filter(|it| it.1 && !is_definition) {
            let mut tokens = tokenize(sql);
            while tokens.any(|token| token.is_keyword(name)) {
                if ["(", ")"].iter().all(|text| tokens.next().is_some_and(|it| it.text == *text)) {
                    bail!(
                        Unsupported,
                        "{name}() has no value, because the earlier write ran apart from this \
                         statement; put both in one transaction"
                    );
                }
            }
        }
        Ok(())
    }
}
