//! Finds where the transactions of a text begin and end, whether or not its statements succeed.

use lazypage_core::{
    Result, bail,
    script::{Script, tokens::tokenize},
};

use super::{
    control::{TransactionControl, parse_transaction_control},
    lexer::{Verb, find_verb, may_write, split_statements},
};

/// Follows the transaction control of consecutive statements, without running them.
#[derive(Debug, Default)]
pub struct TransactionBoundaries {
    has_begin: bool,
    /// A malformed CREATE TRIGGER is split at its semicolons, and its END is not a COMMIT.
    is_in_trigger: bool,
    savepoints: Vec<String>,
    /// Whether a write follows the last COMMIT or ROLLBACK.
    has_write: bool,
    /// The value of `has_write` when the outermost savepoint began.
    has_write_before_savepoint: bool,
}

fn is_transaction_control(sql: &str) -> bool {
    let verbs = ["BEGIN", "COMMIT", "END", "ROLLBACK", "SAVEPOINT", "RELEASE"];
    let first_token = tokenize(sql).find(|token| token.text != ";");
    first_token.is_some_and(|token| verbs.iter().any(|verb| token.is_keyword(verb)))
}

/// Fails unless the transaction control of `script` concerns only its own statements.
///
/// Each call is a transaction, so a BEGIN cannot include later calls, and a ROLLBACK cannot undo
/// earlier ones. For example, `UPDATE ...; ROLLBACK` is accepted, and `ROLLBACK` alone is not.
pub fn check_transaction_control(script: &Script) -> Result<()> {
    if !script.statements.iter().any(|statement| is_transaction_control(&statement.sql)) {
        return Ok(());
    }
    let mut boundaries = TransactionBoundaries::default();
    for statement in &script.statements {
        boundaries.push_script_statement(&statement.sql)?;
    }
    boundaries.check_closed()
}

impl TransactionBoundaries {
    /// Adds the next statement. A malformed BEGIN begins a transaction, and a malformed COMMIT ends none.
    pub fn push_statement(&mut self, sql: &str) {
        let find_savepoint = |name| self.savepoints.iter().rposition(|other| *other == name);
        let ends_with_end = || tokenize(sql).last().is_some_and(|token| token.is_keyword("END"));
        // The statements of a `Script` may have semicolons around them.
        let statement = match split_statements(sql)[..] {
            [statement] => statement,
            _ => sql,
        };
        match parse_transaction_control(statement) {
            Ok(Some(TransactionControl::Commit)) if self.is_in_trigger && ends_with_end() => {
                self.is_in_trigger = false
            }
            Ok(Some(TransactionControl::Commit | TransactionControl::Rollback)) => {
                *self = Self::default()
            }
            Ok(Some(TransactionControl::Savepoint(name))) => {
                self.has_write_before_savepoint |= self.has_write && self.savepoints.is_empty();
                self.savepoints.push(name)
            }
            Ok(Some(TransactionControl::Release(name))) => {
                self.savepoints.truncate(find_savepoint(name).unwrap_or(usize::MAX));
            }
            Ok(Some(TransactionControl::RollbackTo(name))) => {
                self.savepoints
                    .truncate(find_savepoint(name).map_or(usize::MAX, |index| index + 1));
            }
            Ok(None) if may_write(statement) && find_verb(statement) != Verb::Vacuum => {
                self.has_write = true
            }
            _ => self.has_begin |= find_verb(sql) == Verb::Begin,
        }
    }

    /// Like [`Self::push_statement`], for statements that form one commit. Fails for a COMMIT or
    /// ROLLBACK that has neither a transaction nor a write to end, and for an ambiguous ROLLBACK.
    pub fn push_script_statement(&mut self, sql: &str) -> Result<()> {
        if self.is_unmatched_end(sql) && !self.has_write {
            bail!(
                SqlError,
                "cannot COMMIT or ROLLBACK: no transaction is active; each call is one \
                 transaction, so pass all its statements together"
            );
        }
        // SQLite would have committed that write, but here it is part of the script's transaction.
        if self.has_write_before_savepoint && !self.has_begin && find_verb(sql) == Verb::Rollback {
            bail!(
                SqlError,
                "ROLLBACK is ambiguous, because a write precedes its SAVEPOINT; use BEGIN, or \
                 ROLLBACK TO"
            );
        }
        self.push_statement(sql);
        Ok(())
    }

    /// Like [`Self::push_statement`], but parses `sql` only if it is transaction control.
    pub fn push_control_statement(&mut self, sql: &str) {
        if is_transaction_control(sql) {
            self.push_statement(sql);
        }
    }

    /// Returns whether `sql` is a COMMIT or ROLLBACK without a BEGIN or SAVEPOINT before it.
    pub fn is_unmatched_end(&self, sql: &str) -> bool {
        !self.is_open() && matches!(find_verb(sql), Verb::Commit | Verb::Rollback)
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
                "no COMMIT follows BEGIN or SAVEPOINT; the transaction was rolled back; pass \
                 all its statements together"
            );
        }
        Ok(())
    }
}
