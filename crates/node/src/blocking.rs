//! Runs SQLite and bulk compression off the async worker threads.
//!
//! These jobs wait for page reads and for the log, which use the main runtime's blocking threads.
//! So they have threads of their own: in a shared pool, enough of them would deadlock the node.
//! Sequencers have a separate pool again, so that a flood of reads cannot delay commits.

use std::time::Duration;

use lazypage_core::{Result, error};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, oneshot},
};

use crate::thread_pool::ThreadPool;

/// The threads of each pool. Most of them wait for object storage when a cache is cold.
const MAX_THREADS: usize = 512;
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

static READ_POOL: ThreadPool = ThreadPool::new("lazypage-read", MAX_THREADS, IDLE_TIMEOUT);
static SEQUENCER_POOL: ThreadPool = ThreadPool::new("lazypage-write", MAX_THREADS, IDLE_TIMEOUT);

/// Jobs wait here and not in the pool's queue, so a cancelled request leaves nothing behind.
static READ_PERMITS: Semaphore = Semaphore::const_new(MAX_THREADS);

/// Runs `work` in `pool`, in the context of the caller's runtime.
fn spawn_in(pool: &'static ThreadPool, work: impl FnOnce() + Send + 'static) {
    let handle = Handle::current();
    pool.spawn_job(move || {
        let _context = handle.enter();
        work()
    })
}

/// Runs `work` on a thread that may block.
pub async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let permit = READ_PERMITS.acquire().await;
    let (sender, receiver) = oneshot::channel();
    spawn_in(&READ_POOL, move || {
        let _permit = permit;
        let _ = sender.send(work());
    });
    receiver.await.map_err(|_| error!(Internal, "a blocking job panicked"))?
}

/// Starts the worker of a volume's sequencer. Each volume has at most one.
pub fn spawn_sequencer_worker(work: impl FnOnce() + Send + 'static) {
    spawn_in(&SEQUENCER_POOL, work);
}

/// Waits for `future` on a thread of this module.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    Handle::current().block_on(future)
}

#[cfg(test)]
mod tests {
    use tokio::runtime::Builder;

    use super::*;

    #[test]
    fn jobs_do_not_take_the_threads_that_they_wait_for() {
        let runtime = Builder::new_multi_thread().max_blocking_threads(1).build().unwrap();
        let job = || run_blocking(|| Ok(block_on(tokio::task::spawn_blocking(|| 1)).unwrap()));
        let jobs = futures::future::try_join_all((0..2 * MAX_THREADS).map(|_| job()));
        assert_eq!(runtime.block_on(jobs).unwrap().iter().sum::<usize>(), 2 * MAX_THREADS);
    }
}
