//! Runs untrusted SQL, one script at a time, so that it can neither stall nor exhaust the node.
//!
//! A script first runs `inline`, on the async thread, for a few milliseconds and without waiting for
//! a page. If that does not suffice, it runs again in a `worker`: a process of lower priority, which
//! is killed at the script's CPU limit, or when the request ends. Only a worker's limits refuse a
//! script, so its result does not depend on where it ran. See `journal/sandbox.md`.

mod heap_limit;
mod inline;
mod job;
mod penalties;
mod protocol;
mod session;
mod source;
mod worker;
mod worker_pool;
mod worker_process;

use bytes::Bytes;
use lazypage_core::{
    PageIndex, Result,
    script::{ReadToken, RowidChanges, Rows, Script},
};
use lazypage_script::{Connection, Execution, PageSource, RunOptions};

pub use self::{
    heap_limit::LimitedAllocator,
    inline::{InlineRunner, Interruption},
    penalties::Penalties,
    session::SqlSession,
    source::{Trace, describe_snapshot},
    worker_pool::{WORKER_MEMORY_BYTES, WorkerPool},
    worker_process::{WORKER_COMMAND, run_sql_worker},
};

/// Uncompressed pages, in ascending order.
pub type PageList = Vec<(PageIndex, Bytes)>;

/// What a successful script returns.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct ScriptOutput {
    pub rows: Rows,
    /// In the recording modes.
    pub recorded_script: Option<Box<Script>>,
    pub changes: Option<Changes>,
    /// The earlier rows and the read token, if the options ask for them. Only an inline run has them.
    #[serde(skip)]
    pub read: Option<Box<(Vec<Rows>, ReadToken)>>,
}

/// The pages that a script changed.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Changes {
    /// The volume's page count afterwards.
    pub page_count: u32,
    /// At most `MAX_INLINE_COMMIT_BYTES`.
    pub pages: PageList,
    /// Whether [`SqlSession::read_more_pages`] has further pages.
    pub has_more: bool,
    pub rowid_changes: RowidChanges,
}

/// The result of a script that has run. The error is its own, and so is final on that snapshot.
pub type ScriptResult = Result<ScriptOutput>;

/// Runs `script`. For a pinned one, it also reads the pages that an edit of its rows needs.
fn run_on_connection<S: PageSource + 'static>(
    connection: &mut Connection<S>,
    script: &Script,
    options: &RunOptions,
    is_pinned: bool,
) -> Result<Execution> {
    if is_pinned {
        connection.trace_pinned_script(script, options)
    } else {
        connection.run_script(script, options)
    }
}
