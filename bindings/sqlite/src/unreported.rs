//! Commits whose failure may not reach the application.
//!
//! Outside BEGIN, a write with RETURNING that is not stepped to its end commits in `sqlite3_reset`, and
//! a blob handle when it is closed. Many hosts ignore the results of those calls.

use lazypage_client::{Platform, SystemPlatform};
use lazypage_client::{Replica, Script, TransactionId, WriteOptions, parse_script};
use lazypage_core::Error;

use crate::host_connection::{HostConnection, RunningStatement};

/// A write whose commit error the application may not see.
pub struct UnreportedWrite {
    statement: RunningStatement,
    row_changes: Option<Script>,
}

impl UnreportedWrite {
    /// Keeps `script` in place of the SQL, which lacks other statements and rounds REAL parameters.
    /// Unless `is_accepted` by the replica, it only replaces the empty SQL of a blob handle.
    pub fn set_row_changes(&mut self, script: Script, is_accepted: bool) {
        let is_blob_write = self.statement.iterate_sql().next().is_none();
        self.row_changes = (is_accepted || is_blob_write).then_some(script);
    }
}

/// Returns the running write, if the application can end it before its last step.
pub fn find_suspendable_write(connection: HostConnection) -> Option<RunningStatement> {
    let statement = connection.find_running_write().filter(|_| connection.is_autocommit());
    statement.filter(|it| it.has_result_columns() || it.iterate_sql().next().is_none())
}

/// Returns the write that is committing, unless that happens within `sqlite3_step`.
pub fn find_unreported_write(connection: HostConnection) -> Option<UnreportedWrite> {
    let is_stepping =
        || connection.query_text("SELECT lazypage_is_nested()").is_ok_and(|it| it == "true");
    let statement = find_suspendable_write(connection).filter(|_| !is_stepping())?;
    Some(UnreportedWrite { statement, row_changes: None })
}

/// Within a SQL function: returns whether its statement runs within the step of another. SQLite tells
/// that only by expanding SQL as a comment.
pub fn is_nested(connection: HostConnection) -> bool {
    let statement = connection.iterate_running_statements().next();
    statement.and_then(RunningStatement::expand_sql).is_some_and(|sql| sql.starts_with(b"-- "))
}

/// Makes sure that the outbox lists `write`, whose commit has failed with `error`.
pub fn keep_failed_write(replica: &Replica, write: UnreportedWrite, error: Error) -> Error {
    if let Some(id) = error.transaction_id {
        return error.with_queued_write(id);
    }
    let id = TransactionId(SystemPlatform::default().generate_random_bytes());
    let options = WriteOptions { transaction_id: Some(id), ..WriteOptions::default() };
    let script = write.row_changes.unwrap_or_else(|| {
        let sql = write.statement.expand_sql().unwrap_or_default();
        parse_script(&String::from_utf8_lossy(&sql), &[])
    });
    match replica.store_refused_write(&script, &options, error.clone()) {
        Ok(()) if replica.has_write(id) => error.with_queued_write(id),
        _ => error,
    }
}
