//! Transactions of several calls, and settings that outlast a call.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use lazypage_client::{
    self as client, Error, ErrorKind, Parameters, Value, run_shared_transaction,
};
use parking_lot::{Mutex, ReentrantMutex, ReentrantMutexGuard};

use crate::{Result, WriteResult};

/// How long a call waits for another thread's `run_transaction`, whose body may be waiting for it.
const RUNNER_TIMEOUT: Duration = Duration::from_secs(30);

/// Takes one statement at a time, as a SQLite connection does. Pragmas last until it is closed, and
/// each statement outside `BEGIN` and `COMMIT` is its own transaction. Closing it rolls back.
#[derive(uniffi::Object)]
pub struct Connection(Reference);

enum Reference {
    Owner(Arc<SharedConnection>),
    /// The argument of a [`TransactionBody`]. Kotlin frees it only in a garbage collection, so it must
    /// not keep the connection open.
    Body {
        shared: Weak<SharedConnection>,
        /// While its `run_transaction` runs, its calls belong to that transaction, on any thread.
        is_running: AtomicBool,
    },
}

struct SharedConnection {
    connection: Mutex<client::Connection>,
    /// Held for a whole call, so that other threads' statements stay out of `run_transaction`.
    call_lock: ReentrantMutex<()>,
    has_runner: AtomicBool,
}

impl SharedConnection {
    fn lock_calls(&self) -> Result<ReentrantMutexGuard<'_, ()>> {
        loop {
            if let Some(guard) = self.call_lock.try_lock_for(RUNNER_TIMEOUT) {
                return Ok(guard);
            }
            if self.has_runner.load(SeqCst) {
                let message = format!(
                    "another thread's `runTransaction` has used this connection for {RUNNER_TIMEOUT:?}"
                );
                return Err(Error::new(ErrorKind::Unavailable, message).into());
            }
        }
    }
}

impl Connection {
    pub(crate) fn new(connection: client::Connection) -> Self {
        let (connection, (call_lock, has_runner)) = (Mutex::new(connection), Default::default());
        Self(Reference::Owner(Arc::new(SharedConnection { connection, call_lock, has_runner })))
    }

    fn get_shared(&self) -> Result<Arc<SharedConnection>> {
        let shared = match &self.0 {
            Reference::Owner(shared) => Some(shared.clone()),
            Reference::Body { shared, .. } => shared.upgrade(),
        };
        shared.ok_or_else(|| {
            Error::new(ErrorKind::InvalidArgument, "the connection is closed").into()
        })
    }

    /// Runs `call` once no other thread's call is running, unless it is part of that call.
    fn run_call<T>(&self, call: impl FnOnce(&Arc<SharedConnection>) -> Result<T>) -> Result<T> {
        let shared = self.get_shared()?;
        let is_in_body =
            matches!(&self.0, Reference::Body { is_running, .. } if is_running.load(SeqCst));
        let _guard = (!is_in_body).then(|| shared.lock_calls()).transpose()?;
        call(&shared)
    }
}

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
            self.run_call(|shared| {
                Ok(shared.connection.lock().execute(sql, Parameters::Positional(parameters))?)
            })?;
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
        self.run_call(|shared| Ok(shared.connection.lock().execute_batch(sql)?))
    }

    /// Runs `body` in a transaction and commits it, and repeats both on a newer snapshot if another
    /// commit has come first. An exception rolls back. Returns nothing if `body` has committed itself.
    /// Offline, the write is queued, and a later conflict stays in the outbox.
    /// Other threads' calls on this connection wait until it returns.
    pub fn run_transaction(&self, body: Arc<dyn TransactionBody>) -> Result<Option<WriteResult>> {
        self.run_call(|shared| {
            let reference =
                Reference::Body { shared: Arc::downgrade(shared), is_running: true.into() };
            let (argument, had_runner) =
                (Arc::new(Self(reference)), shared.has_runner.swap(true, SeqCst));
            let result = run_shared_transaction(
                |call| Ok(call(&mut shared.connection.lock())?),
                || body.run_statements(argument.clone()),
            );
            if let Reference::Body { is_running, .. } = &argument.0 {
                is_running.store(false, SeqCst);
            }
            shared.has_runner.store(had_runner, SeqCst);
            Ok(result?.1.map(Into::into))
        })
    }

    pub fn is_in_transaction(&self) -> bool {
        self.get_shared().is_ok_and(|shared| shared.connection.lock().is_in_transaction())
    }
}
