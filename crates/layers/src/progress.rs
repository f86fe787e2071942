//! Lets a request observe that its own reads from object storage complete.

use std::cell::Cell;

tokio::task_local! {
    static HAS_COMPLETED_READ: Cell<bool>;
}

/// Runs `request`, within which [`take_read_progress`] reports its reads.
pub fn track_read_progress<F: Future>(request: F) -> impl Future<Output = F::Output> {
    HAS_COMPLETED_READ.scope(Cell::new(false), request)
}

/// Returns whether a read that the current request has waited for has completed since the last call.
pub fn take_read_progress() -> bool {
    HAS_COMPLETED_READ.try_with(Cell::take).unwrap_or(false)
}

pub(crate) fn record_completed_read() {
    _ = HAS_COMPLETED_READ.try_with(|flag| flag.set(true));
}
