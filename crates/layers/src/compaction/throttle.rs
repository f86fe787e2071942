//! Limits the processor time of background compaction while the node is busy with requests.
//!
//! Lowering the threads' priority instead would let a preempted thread hold a cache or state lock
//! that requests need.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The time between two slices of work, over all shards. A slice takes up to about 0.5 ms.
const SLICE_INTERVAL: Duration = Duration::from_micros(2500);

/// The node-wide schedule of slices.
#[derive(Default)]
pub(crate) struct Throttle {
    is_busy: AtomicBool,
    next_start: Mutex<Option<Instant>>,
}

impl Throttle {
    pub fn set_busy(&self, is_busy: bool) {
        self.is_busy.store(is_busy, Relaxed);
    }

    /// Waits for the start of the next slice, if the node is busy.
    pub async fn wait_for_slice(&self) {
        if self.is_busy.load(Relaxed) {
            let start = {
                let mut next_start = self.next_start.lock();
                let start = next_start.map_or_else(Instant::now, |it| it.max(Instant::now()));
                *next_start = Some(start + SLICE_INTERVAL);
                start
            };
            sleep_until(start).await;
        }
    }
}
