//! Runs a script on the calling thread, under limits that keep it to a few milliseconds.

use std::{sync::Arc, time::Duration};

use lazypage_core::{Error, ErrorKind, PageIndex, Result, error, script::Script};
use lazypage_script::{
    ConnectionPool, ContentVersion, PooledConnection, RunOptions, Sandbox, attempt_short_run,
    is_terminal_error,
};
use lazypage_shard::SnapshotView;
use lazypage_transport::batch::is_in_batch;
use parking_lot::{Mutex, MutexGuard};

use super::{
    Changes, ScriptOutput, ScriptResult, run_on_connection,
    source::{Pages, SharedPages},
};

const MAX_CPU_TIME: Duration = Duration::from_millis(5);
const MAX_MEMORY_BYTES: usize = 4 << 20;
/// The limit on the changed pages, and on temporary data. Neither then reaches a file.
const MAX_WRITTEN_BYTES: u64 = 2 << 20;
/// One instruction can read a whole table, as that of `count(*)` does, with no check of the time.
const MAX_READ_BYTES: usize = 16 << 20;
/// The limit on a script, on its result and on each value.
const MAX_VALUE_BYTES: usize = 256 << 10;
/// SQLite allocates the first pages of its cache as one block.
const MAX_PAGES_PER_BLOCK: usize = 24;

/// Returns the pool of the calling endpoint's thread, whose connections stay in one core's caches,
/// or else the pool of all other threads.
fn get_connection_pool() -> &'static ConnectionPool<SharedPages> {
    static SHARED_POOL: ConnectionPool<SharedPages> = ConnectionPool::new();
    thread_local! {
        /// An endpoint's thread lasts as long as its node.
        static OWN_POOL: &'static ConnectionPool<SharedPages> = Box::leak(Box::default());
    }
    if is_in_batch() { OWN_POOL.with(|pool| *pool) } else { &SHARED_POOL }
}

/// Why an inline run has no result.
#[derive(Debug)]
pub enum Interruption {
    /// This page is not in memory.
    PageMiss(PageIndex),
    /// The script needs a worker.
    LimitReached,
    /// The trace has as many pages as it may.
    TraceFull,
    /// The server or its data is at fault.
    Fault(Error),
}

impl From<Error> for Interruption {
    fn from(error: Error) -> Self {
        Self::Fault(error)
    }
}

impl From<Interruption> for Error {
    fn from(interruption: Interruption) -> Self {
        match interruption {
            Interruption::Fault(error) => error,
            other => error!(Internal, "a script was interrupted: {other:?}"),
        }
    }
}

/// The pages of one volume, and a connection on them while scripts follow each other.
pub struct InlineRunner {
    pub(super) pages: SharedPages,
    connection: Option<PooledConnection<'static, SharedPages>>,
}

fn tighten_limits(limits: Sandbox) -> Sandbox {
    Sandbox {
        max_memory_bytes: limits.max_memory_bytes.min(MAX_MEMORY_BYTES),
        max_output_bytes: limits.max_output_bytes.min(MAX_VALUE_BYTES),
        max_dirty_bytes: limits.max_dirty_bytes.min(MAX_WRITTEN_BYTES),
        max_temporary_bytes: limits.max_temporary_bytes.min(MAX_WRITTEN_BYTES),
        ..limits
    }
}

impl InlineRunner {
    pub fn new(view: SnapshotView) -> Self {
        Self { pages: SharedPages(Arc::new(Mutex::new(Pages::new(view)))), connection: None }
    }

    pub fn lock_pages(&self) -> MutexGuard<'_, Pages> {
        self.pages.0.lock()
    }

    /// Returns the connection to the pool, which frees its memory for other volumes.
    pub fn release_connection(&mut self) {
        self.connection = None;
    }

    /// Declares that the pages at `version` are the result of the last run, which keeps SQLite's
    /// page cache.
    pub fn confirm_changes(&mut self, version: ContentVersion) {
        self.connection.iter_mut().for_each(|connection| connection.confirm_changes(version));
    }

    /// Runs `script` without waiting for anything.
    pub fn run_script(
        &mut self,
        script: &Script,
        options: &RunOptions,
    ) -> Result<ScriptResult, Interruption> {
        if lazypage_core::count_message_bytes(script) > MAX_VALUE_BYTES {
            return Err(Interruption::LimitReached);
        }
        let page_size = self.prepare_pages()?;
        let sandbox = Some(tighten_limits(options.sandbox.unwrap_or_default()));
        let options = RunOptions { sandbox, ..options.clone() };
        let max_block_bytes = MAX_VALUE_BYTES.max(MAX_PAGES_PER_BLOCK * page_size);
        let is_pinned = self.lock_pages().is_tracing_pin();
        let result = attempt_short_run(MAX_CPU_TIME, max_block_bytes, || {
            let connection = match &mut self.connection {
                Some(connection) => connection,
                empty => {
                    let volume_id = self.pages.0.lock().view.get_info().volume_id;
                    empty.insert(
                        get_connection_pool().acquire_connection(volume_id, self.pages.clone())?,
                    )
                }
            };
            run_on_connection(connection, script, &options, is_pinned)
        });
        let interruption = self.lock_pages().interruption.take();
        let is_over_limit = |error: &Error| error.kind == ErrorKind::LimitExceeded;
        let Some(result) = result.filter(|result| !result.as_ref().is_err_and(is_over_limit))
        else {
            self.connection.take().iter_mut().for_each(PooledConnection::prevent_reuse);
            return Err(Interruption::LimitReached);
        };
        let execution = match (interruption, result) {
            (Some(interruption), _) => return Err(interruption),
            (None, Ok(execution)) => execution,
            (None, Err(error)) if is_terminal_error(&error) => return Ok(Err(error)),
            (None, Err(error)) => return Err(Interruption::Fault(error)),
        };
        let changes = execution.changes.map(|dirty| {
            let pages = dirty.iter().collect::<Result<_>>()?;
            Result::<_>::Ok(Changes {
                page_count: dirty.get_page_count(),
                pages,
                has_more: false,
                rowid_changes: execution.rowid_changes,
            })
        });
        let (rows, recorded_script) = (execution.rows, execution.script.map(Box::new));
        let read = execution.read_token.map(|token| Box::new((execution.earlier_rows, token)));
        Ok(Ok(ScriptOutput { rows, recorded_script, changes: changes.transpose()?, read }))
    }

    /// Resets the limit on reads, and returns the page size. Without the first page, the pool would open a connection in vain.
    fn prepare_pages(&self) -> Result<usize, Interruption> {
        let mut pages = self.lock_pages();
        pages.remaining_bytes = MAX_READ_BYTES;
        if self.connection.is_none() {
            pages.find_page(0)?;
        }
        Ok(pages.view.get_info().page_size.as_usize())
    }
}
