//! Finds where the transactions of a text begin and end, whether or not its statements succeed.

use lazypage_core::{Result, bail, script::tokens::tokenize};
use lazypage_script::{Verb, find_verb};

use super::syntax::{StatementKind, classify_statement};

/// Follows the transaction control of consecutive statements, without running them.
#[derive(Debug, Default)]
pub struct TransactionBoundaries {
    has_begin: bool,
    /// A malformed CREATE TRIGGER is split at its semicolons, and its END is not a COMMIT.
    is_in_trigger: bool,
    savepoints: Vec<String>,
}

impl TransactionBoundaries {
    /// Adds the next statement. A malformed BEGIN begins a transaction, and a malformed COMMIT ends none.
    pub fn push_statement(&mut self, sql: &str) {
        let find_savepoint = |name| self.savepoints.iter().rposition(|other| *other == name);
        let ends_with_end = || tokenize(sql).last().is_some_and(|token| token.is_keyword("END"));
        match classify_statement(sql) {
            Ok(StatementKind::Commit) if self.is_in_trigger && ends_with_end() => {
                self.is_in_trigger = false
            }
            Ok(StatementKind::Commit | StatementKind::Rollback) => *self = Self::default(),
            Ok(StatementKind::Savepoint(name)) => self.savepoints.push(name),
            Ok(StatementKind::Release(name)) => {
                self.savepoints.truncate(find_savepoint(name).unwrap_or(usize::MAX));
            }
            Ok(StatementKind::RollbackTo(name)) => {
                self.savepoints
                    .truncate(find_savepoint(name).map_or(usize::MAX, |index| index + 1));
            }
            _ => self.has_begin |= find_verb(sql) == Verb::Begin,
        }
    }

    /// Notes that the last statement, `sql`, has not run, and so may be the start of a malformed trigger.
    pub fn mark_statement_failed(&mut self, sql: &str) {
        self.is_in_trigger |= tokenize(sql).skip(1).any(|token| token.is_keyword("BEGIN"))
            && tokenize(sql).all(|token| token.text != ";");
    }

    /// Returns whether the next statement is within a transaction.
    pub fn is_open(&self) -> bool {
        self.has_begin || !self.savepoints.is_empty()
    }

    /// Fails if the statements so far end within a transaction, as truncated input does.
    pub fn check_closed(&self) -> Result<()> {
        if self.is_open() {
            bail!(
                SqlError,
                "no COMMIT follows BEGIN or SAVEPOINT; the transaction was rolled back"
            );
        }
        Ok(())
    }
}
