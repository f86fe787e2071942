//! The delay before a failed request is sent again.

use std::time::Duration;

use lazypage_core::{Error, ErrorKind};

const MIN_DELAY: Duration = Duration::from_millis(20);
/// A new leader is elected within seconds, and a wake lasts no longer.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// Requests that an overloaded server refuses still cost it CPU time.
const MAX_OVERLOADED_DELAY: Duration = Duration::from_secs(4);

/// Doubles the delay with each consecutive failure. A random factor spreads the retries of devices
/// that failed together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff {
    failure_count: u32,
}

impl Backoff {
    /// Returns the delay after `error`. It is at least the one that the server has requested.
    pub fn choose_delay(&mut self, error: &Error, random_number: u64) -> Duration {
        let is_overloaded = error.kind == ErrorKind::Overloaded;
        let max_delay = if is_overloaded { MAX_OVERLOADED_DELAY } else { MAX_DELAY };
        let mean_delay = (MIN_DELAY * (1 << self.failure_count.min(16))).min(max_delay);
        self.failure_count = self.failure_count.saturating_add(1);
        let requested_delay = Duration::from_millis(error.retry_after_ms.unwrap_or(0).into());
        // A server spreads its requested delays itself, and a busy volume expects the retry on time.
        let spread = mean_delay.max(requested_delay / 8) * (random_number % 1024) as u32 / 1024;
        (mean_delay / 2).max(requested_delay) + spread
    }

    /// Returns the number of consecutive failures.
    pub fn get_failure_count(&self) -> u32 {
        self.failure_count
    }
}
