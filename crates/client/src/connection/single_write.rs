//! A write that is its own transaction.
//!
//! Invariant: rows or a row count that are not known are never reported as none.

use lazypage_core::{
    ErrorKind, Result,
    script::{Rows, Script, Statement, Value},
};

use super::execution::build_script;
use super::syntax::{StatementKind, has_returning_clause};
use super::{Connection, Phase, StatementResult};
use crate::{WriteMode, WriteOptions, WriteResult};

impl Connection {
    /// Runs VACUUM or `PRAGMA auto_vacuum`. An implicit transaction that has only read continues after it.
    pub(super) fn run_maintenance_write(
        &mut self,
        kind: &StatementKind,
        statement: Statement,
    ) -> Result<StatementResult> {
        let mut transaction = std::mem::take(&mut self.transaction);
        // Later reads must see this write.
        transaction.held_view = None;
        self.transaction.is_synced = transaction.is_synced;
        let result = self.run_single_write(kind, statement);
        self.transaction = transaction;
        result
    }

    /// Runs `statement` as a whole transaction, in one call of the replica.
    pub(super) fn run_single_write(
        &mut self,
        kind: &StatementKind,
        statement: Statement,
    ) -> Result<StatementResult> {
        let pragma = match kind {
            StatementKind::Vacuum => self.auto_vacuum_pragma.clone(),
            _ => self.transaction.deferral_pragma.take(),
        };
        let returns_rows = has_returning_clause(&statement.sql);
        let counts_rows = self.options.requires_row_counts
            && matches!(kind, StatementKind::Insert | StatementKind::UpdateOrDelete);
        let count_query =
            (counts_rows && !returns_rows).then(|| Statement::new("SELECT changes()"));
        let script = build_script(pragma.into_iter().chain([statement]).chain(count_query));
        if (returns_rows || counts_rows) && self.replica.get_status().is_offline {
            self.check_pages_are_resident(&script)?;
        }
        self.sync_once(Some(&script).filter(|_| !self.is_buffered()))?;
        self.transaction.phase = Phase::Buffering(Box::new(script));
        let is_insert = *kind == StatementKind::Insert;
        let mut result = StatementResult { is_insert, ..StatementResult::default() };
        self.commit_statement(&mut result, returns_rows)?;
        result.changed_row_count = match result.commit.as_ref().map(|it| &it.rows.rows[..]) {
            _ if !counts_rows || result.rows.is_truncated => None,
            _ if returns_rows => Some(result.rows.rows.len() as u64),
            Some([row]) if let [Value::Integer(count)] = row[..] => count.try_into().ok(),
            _ => None,
        };
        Ok(result)
    }

    /// Commits the transaction that has only the statement of `result`. The server's values replace
    /// those of the device, which has a placeholder for the rowid of a sequential table.
    pub(super) fn commit_statement(
        &mut self,
        result: &mut StatementResult,
        returns_rows: bool,
    ) -> Result<()> {
        result.commit = self.commit()?;
        let Some(WriteResult { rows, .. }) = &result.commit else { return Ok(()) };
        // Another run with this id may be the one that has committed.
        if rows.is_truncated && self.options.write_options.transaction_id.is_some() {
            (result.rows, result.changed_row_count, result.last_insert_rowid) = Default::default();
        }
        if returns_rows && !rows.columns.is_empty() && !rows.is_truncated {
            (result.rows.columns, result.rows.rows) = (rows.columns.clone(), rows.rows.clone());
        }
        if returns_rows && result.rows.columns.is_empty() {
            result.rows =
                Rows { columns: rows.columns.clone(), is_truncated: true, ..Rows::default() };
        }
        if result.is_insert && rows.last_insert_rowid != 0 {
            result.last_insert_rowid = Some(rows.last_insert_rowid);
        }
        Ok(())
    }

    /// Fails with `NotResident` if `script` would be queued without a run on the device.
    fn check_pages_are_resident(&self, script: &Script) -> Result<()> {
        let options = WriteOptions::default().with_mode(WriteMode::Checked);
        let result = self.replica.begin_write(&options).and_then(|mut transaction| {
            script.statements.iter().try_for_each(|it| transaction.run_statement(it, &[]).map(drop))
        });
        result.err().filter(|error| error.kind == ErrorKind::NotResident).map_or(Ok(()), Err)
    }
}
