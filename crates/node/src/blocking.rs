//! Runs bulk compression and encoding off the async threads.

use lazypage_core::{Result, error};
use tokio::runtime::{Handle, RuntimeFlavor};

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
