//! Transactions of several calls, and settings that outlast a call.

use std::sync::Arc;

use lazypage_client::{self as client, Parameters, Value, run_shared_transaction};
use parking_lot::Mutex;

use crate::{Result, WriteResult};

/// Takes one statement at a time, as a SQLite connection does. Pragmas last until it is closed, and
/// each statement outside `BEGIN` and `COMMIT` is its own transaction. Closing it rolls back.
#[derive(uniffi::Object)]
pub struct Connection(pub(crate) Mutex<client::Connection>);

#[derive(uniffi::Record)]
pub struct StatementResult {
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Value>>,
    /// Set for an INSERT, UPDATE or DELETE that has run on the device.
    pub changed_row_count: Option<u64>,
    /// Set for an INSERT that has run on the device.
    pub last_insert_rowid: Option<i64>,
    /// Set if the statement ended a transaction that had written.
    pub commit: Option<WriteResult>,
    /// Whether `rows` is unknown: the statement has not run yet, or the reply that had them was lost.
    #[uniffi(default = false)]
    pub is_truncated: bool,
}

/// The statements of a transaction that may run several times, and so should have no other effects.
#[uniffi::export(with_foreign)]
pub trait TransactionBody: Send + Sync {
    fn run_statements(&self, connection: Arc<Connection>) -> Result<()>;
}

#[uniffi::export]
impl Connection {
    /// Runs one statement, which may also be transaction control or a pragma.
    #[uniffi::method(default(parameters = []))]
    pub fn execute(&self, sql: &str, parameters: Vec<Value>) -> Result<StatementResult> {
        let client::StatementResult { rows, changed_row_count, last_insert_rowid, commit, .. } =
            self.0.lock().execute(sql, Parameters::Positional(parameters))?;
        Ok(StatementResult {
            columns: rows.columns,
            rows: rows.rows,
            is_truncated: rows.is_truncated,
            changed_row_count,
            last_insert_rowid,
            commit: commit.map(Into::into),
        })
    }

    /// Runs each statement of `sql` as `execute` does, until one fails.
    pub fn execute_batch(&self, sql: &str) -> Result<()> {
        Ok(self.0.lock().execute_batch(sql)?)
    }

    /// Runs `body` in a transaction and commits it, and repeats both on a newer snapshot if another
    /// commit has come first. An exception rolls back. Returns nothing if `body` has committed itself.
    /// Offline, the write is queued, and a later conflict stays in the outbox.
    pub fn run_transaction(
        self: Arc<Self>,
        body: Arc<dyn TransactionBody>,
    ) -> Result<Option<WriteResult>> {
        let ((), commit) = run_shared_transaction(
            |call| Ok(call(&mut self.0.lock())?),
            || body.run_statements(self.clone()),
        )?;
        Ok(commit.map(Into::into))
    }

    pub fn is_in_transaction(&self) -> bool {
        self.0.lock().is_in_transaction()
    }
}
