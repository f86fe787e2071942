//! Runs untrusted SQL in child processes, so that it can neither abort, stall nor exhaust the node.
//!
//! A script first runs `inline`: the request's thread waits for a process that has a few milliseconds
//! and only pages that are in memory. If that does not suffice, or the process dies, the script runs
//! again in a `worker` of the pool, which is killed at the script's CPU limit, when it stalls, or
//! when the request ends. Only its limits refuse a script, so its result does not depend on where it ran.
//! See `journal/decisions/sandbox.md`.

mod heap_limit;
mod inline;
mod inline_pool;
mod inline_process;
mod inline_slots;
mod inline_worker;
mod job;
mod penalties;
mod pipes;
mod prelude_cache;
mod protocol;
mod remote_source;
mod session;
mod shared_pages;
mod source;
mod speculation;
mod stall;
mod worker;
mod worker_pool;
mod worker_process;

use bytes::Bytes;
use lazypage_core::{
    PageIndex, Result,
    script::{KeyList, ReadToken, Rows, Script},
    wire::StatementRows,
};

pub use self::{
    heap_limit::LimitedAllocator,
    inline::{InlineRunner, Interruption},
    inline_pool::{InlinePool, MIN_INLINE_WORKER_BYTES},
    penalties::{Attempt, Penalties},
    prelude_cache::{PRELUDE_CACHE_DIVISOR, PreludeCache, Purpose},
    protocol::Priority,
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
    /// The rows of all statements and the read token, if the options ask for it. `rows` is then empty.
    pub read: Option<Box<(Vec<StatementRows>, ReadToken)>>,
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
    pub keys: KeyList,
}

/// The result of a script that has run. The error is its own, and so is final on that snapshot.
pub type ScriptResult = Result<ScriptOutput>;
