//! Tracks which of SQLite's counters a connection does not know, after a write that ran as a whole
//! script. A statement that reads such a counter is refused instead of getting an older value.

use lazypage_core::{
    Result, bail,
    script::{Script, tokens::tokenize},
};
use lazypage_script::{Verb, find_verb};

use super::syntax::StatementKind;

#[derive(Default)]
pub(super) struct UnknownCounters {
    pub is_rowid_unknown: bool,
    is_change_count_unknown: bool,
    is_total_unknown: bool,
}

impl UnknownCounters {
    /// Notes that `script` runs as a whole.
    pub fn handle_script(&mut self, script: &Script) {
        for verb in script.statements.iter().map(|statement| find_verb(&statement.sql)) {
            self.is_rowid_unknown |= verb == Verb::Insert;
            if matches!(verb, Verb::Insert | Verb::UpdateOrDelete) {
                (self.is_change_count_unknown, self.is_total_unknown) = (true, true);
            }
        }
    }

    /// Notes a statement that sets counters for the later ones of its transaction.
    pub fn handle_statement(&mut self, kind: &StatementKind) {
        self.is_rowid_unknown &= *kind != StatementKind::Insert;
        self.is_change_count_unknown &= *kind == StatementKind::OtherWrite;
    }

    /// Fails if `sql` calls the function of an unknown counter.
    pub fn check_statement(&self, sql: &str) -> Result<()> {
        let functions = [
            ("last_insert_rowid", self.is_rowid_unknown),
            ("changes", self.is_change_count_unknown),
            ("total_changes", self.is_total_unknown),
        ];
        for (name, _) in functions.into_iter().filter(|(_, is_unknown)| *is_unknown) {
            let mut tokens = tokenize(sql);
            while tokens.any(|token| token.is_keyword(name)) {
                if ["(", ")"].iter().all(|text| tokens.next().is_some_and(|it| it.text == *text)) {
                    bail!(
                        Unsupported,
                        "{name}() is not known, because an earlier write did not run on the device; \
                         put both statements in one transaction"
                    );
                }
            }
        }
        Ok(())
    }
}
