//! Runs long computations off the async threads.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use lazypage_core::{Result, error};
use tokio::runtime::{Handle, RuntimeFlavor};

/// The process has one [`ThreadPermit`] for this many workers of the runtime.
const WORKERS_PER_PERMIT: usize = 4;

static USED_PERMIT_COUNT: AtomicUsize = AtomicUsize::new(0);

/// The right to run one thread for as long as it has work.
pub struct ThreadPermit(());

impl ThreadPermit {
    /// Returns `None` if all permits are in use. The seeded simulation has none.
    pub fn try_acquire() -> Option<Self> {
        let max_count = Handle::current().metrics().num_workers() / WORKERS_PER_PERMIT;
        let increment = |count| (count < max_count).then_some(count + 1);
        USED_PERMIT_COUNT.fetch_update(Relaxed, Relaxed, increment).ok().map(|_| Self(()))
    }

    /// Starts `work` on a blocking thread, and releases the permit afterwards.
    pub fn run_thread(self, work: impl FnOnce() + Send + 'static) {
        tokio::task::spawn_blocking(move || {
            work();
            drop(self);
        });
    }
}

impl Drop for ThreadPermit {
    fn drop(&mut self) {
        USED_PERMIT_COUNT.fetch_sub(1, Relaxed);
    }
}

/// Runs `work`, which must not wait for any other task, on a blocking thread.
pub async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    // The seeded simulation has one thread, and another would make its order random.
    if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
        return work();
    }
    let result = tokio::task::spawn_blocking(work).await;
    result.map_err(|cause| error!(Internal, "a blocking job failed: {cause}"))?
}
