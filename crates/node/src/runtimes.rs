//! The runtimes of work that must not wait behind the queued requests of the main runtime.
//!
//! There, a flush would fall behind the commits of a busy node, and late Raft messages would cost
//! it its leaderships.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime};

const CORES_PER_THREAD: usize = 4;

/// With two threads, a long compaction leaves one to the flushes.
static BACKGROUND_RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| create_runtime("lazypage-storage", 2));
static PEER_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| create_runtime("lazypage-peer", 1));

fn create_runtime(thread_name: &str, min_thread_count: usize) -> Runtime {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Builder::new_multi_thread()
        .worker_threads((core_count / CORES_PER_THREAD).max(min_thread_count))
        .thread_name(thread_name)
        .enable_all()
        .build()
        .expect("the process can start threads")
}

/// Returns the runtime for flushes, compactions and sweeps.
pub fn get_background_runtime() -> Handle {
    BACKGROUND_RUNTIME.handle().clone()
}

/// Returns the runtime for the connections that other nodes open.
pub fn get_peer_runtime() -> Handle {
    PEER_RUNTIME.handle().clone()
}
