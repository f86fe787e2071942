//! The main runtime, and those of work that must not wait behind its queued requests.
//!
//! There, a flush would fall behind the commits of a busy node, and late Raft messages would cost
//! it its leaderships.
//!
//! Tokio starts a blocking thread whenever none is idle, and wakes the idle ones in turn, so under
//! constant load none exits. Each keeps about 10 MB of free memory, so every pool has a small limit.

use std::{sync::LazyLock, time::Duration};

use lazypage_transport::server::list_endpoint_runtimes;
use tokio::runtime::{Builder, Handle, Runtime};

const CORES_PER_THREAD: usize = 4;
/// A node has permits for 16 reads of its disk cache and 16 of local objects, and a store for 16 reads,
/// 8 writes and 4 gossips. So stalled disks cannot block the further threads, which are for computations.
const DISK_THREAD_COUNT: usize = 60;
const MIN_MAIN_COMPUTE_THREAD_COUNT: usize = 4;
const COMPUTE_THREAD_COUNT: usize = 8;
/// An idle server's periodic tasks keep as many blocking threads alive as they start in this time.
const BLOCKING_THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// With two threads, a long compaction leaves one to the flushes.
static BACKGROUND_RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| create_runtime("lazypage-storage", 2));
static PEER_RUNTIME: LazyLock<Runtime> = LazyLock::new(|| create_runtime("lazypage-peer", 1));

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Creates the runtime of a server's requests, whose blocking threads do all reads of files.
pub fn create_main_runtime() -> std::io::Result<Runtime> {
    let thread_count = DISK_THREAD_COUNT + MIN_MAIN_COMPUTE_THREAD_COUNT.max(count_cores());
    Builder::new_multi_thread()
        .max_blocking_threads(thread_count)
        .thread_keep_alive(BLOCKING_THREAD_IDLE_TIMEOUT)
        .enable_all()
        .build()
}

fn create_runtime(thread_name: &str, min_thread_count: usize) -> Runtime {
    Builder::new_multi_thread()
        .worker_threads((count_cores() / CORES_PER_THREAD).max(min_thread_count))
        .max_blocking_threads(COMPUTE_THREAD_COUNT)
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

/// Returns the runtimes that handle a node's data, besides the main one.
pub fn list_side_runtimes() -> Vec<Handle> {
    [vec![get_background_runtime(), get_peer_runtime()], list_endpoint_runtimes()].concat()
}

#[cfg(test)]
mod tests {
    use std::{collections::HashSet, thread, time::Duration};

    use futures::future::try_join_all;

    use super::*;

    #[test]
    fn periodic_tasks_do_not_keep_the_threads_of_a_burst() {
        let runtime = create_main_runtime().unwrap();
        let barrier = std::sync::Arc::new(std::sync::Barrier::new(30));
        let tasks =
            std::iter::repeat_n(barrier, 30).map(|it| runtime.spawn_blocking(move || it.wait()));
        runtime.block_on(try_join_all(tasks)).unwrap();
        let thread_ids = Vec::from_iter((0..40).map(|_| {
            thread::sleep(Duration::from_millis(200));
            runtime.block_on(runtime.spawn_blocking(|| thread::current().id())).unwrap()
        }));
        let thread_count = HashSet::<_>::from_iter(&thread_ids[15..]).len();
        assert!(thread_count <= 15, "{thread_count} threads");
    }

    #[test]
    fn burst_of_blocking_tasks_starts_a_bounded_number_of_threads() {
        let main_runtime = create_main_runtime().unwrap();
        for runtime in [main_runtime.handle().clone(), get_background_runtime(), get_peer_runtime()]
        {
            let get_thread_id = || {
                thread::sleep(Duration::from_millis(50));
                thread::current().id()
            };
            let tasks = (0..500).map(|_| runtime.spawn_blocking(get_thread_id));
            let thread_ids = runtime.block_on(try_join_all(tasks)).unwrap();
            let thread_count = HashSet::<_>::from_iter(thread_ids).len();
            assert!(thread_count <= 64 + count_cores(), "{thread_count} threads");
        }
    }
}
