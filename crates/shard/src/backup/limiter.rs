//! Bounds the memory of concurrent object copies.

use lazypage_layers::StoredObject;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The unit of a [`CopyLimiter`]. A smaller object counts as this much.
const UNIT_BYTES: u64 = 1 << 20;

/// Admits a few large objects or many small ones, whose copies are bound by round trips.
pub struct CopyLimiter {
    permits: Semaphore,
    unit_count: u32,
}

impl CopyLimiter {
    /// Admits up to `unit_count` objects, of up to `unit_count` MiB together.
    pub fn new(unit_count: u32) -> Self {
        Self { permits: Semaphore::new(unit_count as usize), unit_count }
    }

    /// Waits in order. An object above the limit is admitted alone.
    pub async fn admit_object(&self, object: StoredObject) -> SemaphorePermit<'_> {
        let unit_count = object.length.div_ceil(UNIT_BYTES).clamp(1, self.unit_count.into());
        self.permits.acquire_many(unit_count as u32).await.expect("the semaphore is never closed")
    }
}
