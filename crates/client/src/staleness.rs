//! How old the replica's snapshot can be.

use std::time::Duration;

use crate::{Platform, Replica};

/// A moment on both clocks. The monotonic one can stop while the machine sleeps, and the other can be set back.
#[derive(Clone, Copy)]
pub(crate) struct Timestamp {
    monotonic_time: Duration,
    unix_time_ms: u64,
}

impl Timestamp {
    pub fn read_clocks(platform: &dyn Platform) -> Self {
        Self {
            monotonic_time: platform.get_monotonic_time(),
            unix_time_ms: platform.get_unix_time_ms(),
        }
    }
}

impl Replica {
    /// Returns the time since the start of the last successful sync, if there was one since the replica
    /// was opened. The snapshot has every commit that was acknowledged before then.
    pub fn get_staleness(&self) -> Option<Duration> {
        let start = self.engine.lock().last_sync_start?;
        let now = Timestamp::read_clocks(&*self.engine.client.platform);
        let wall_time = Duration::from_millis(now.unix_time_ms.saturating_sub(start.unix_time_ms));
        Some(now.monotonic_time.saturating_sub(start.monotonic_time).max(wall_time))
    }
}
