//! Runs SQLite and bulk compression off the async worker threads.

use lazypage_core::{Error, Result, error};
use tokio::task::JoinError;

/// Runs `work` on a thread that may block.
pub async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(convert_join_error)?
}

/// Waits for `future` on a thread of [`run_blocking`].
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Handle::current().block_on(future)
}

/// Reports a task that panicked, or that was cancelled by shutdown.
pub fn convert_join_error(error: JoinError) -> Error {
    if error.is_cancelled() {
        return error!(Unavailable, "the node is shutting down");
    }
    error!(Internal, "a task failed: {error}")
}
