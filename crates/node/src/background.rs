//! The threads of the shards' background work.
//!
//! On the main runtime, a flush would wait behind every queued request each time that it yields,
//! and fall behind the commits of a busy node. Between yields it would delay those requests.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime};

const CORES_PER_THREAD: usize = 4;
/// A long compaction leaves a thread to the flushes.
const MIN_THREAD_COUNT: usize = 2;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Builder::new_multi_thread()
        .worker_threads((core_count / CORES_PER_THREAD).max(MIN_THREAD_COUNT))
        .thread_name("lazypage-storage")
        .enable_all()
        .build()
        .expect("the process can start threads")
});

/// Returns the runtime for flushes, compactions and sweeps.
pub fn get_background_runtime() -> Handle {
    RUNTIME.handle().clone()
}
