//! Detects an HTTPS connection whose node or path has failed without a reset.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use lazypage_core::{Result, bail};
use tokio::time::timeout;

/// A node sends `Progress` while it receives a request, and `KeepAlive` every second while it works
/// on one. It also answers pings.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct SilenceDetector {
    pub received_bytes: AtomicU64,
    has_timed_out: AtomicBool,
}

impl SilenceDetector {
    /// Awaits `reply`. Fails if the connection receives nothing for `SILENCE_TIMEOUT`.
    pub async fn wait_for_reply<T>(&self, reply: impl Future<Output = T>) -> Result<T> {
        // Counting intervals keeps a suspension of this process from counting as silence.
        let (mut reply, mut silence) = (pin!(reply), Duration::ZERO);
        loop {
            let received_bytes = self.received_bytes.load(Relaxed);
            if let Ok(reply) = timeout(CHECK_INTERVAL, &mut reply).await {
                return Ok(reply);
            }
            let has_received = self.received_bytes.load(Relaxed) > received_bytes;
            silence = if has_received { Duration::ZERO } else { silence + CHECK_INTERVAL };
            if silence >= SILENCE_TIMEOUT {
                self.has_timed_out.store(true, Relaxed);
                bail!(Unavailable, "the connection has been silent for {silence:?}");
            }
        }
    }

    pub fn has_timed_out(&self) -> bool {
        self.has_timed_out.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_silent_connection_times_out() {
        let detector = SilenceDetector::default();
        let delay = 3 * SILENCE_TIMEOUT;
        let receive_other_replies = async {
            for _ in 0..6 {
                sleep(SILENCE_TIMEOUT / 2).await;
                detector.received_bytes.fetch_add(1, Relaxed);
            }
        };
        assert_eq!(detector.wait_for_reply(receive_other_replies).await, Ok(()));
        assert!(!detector.has_timed_out());
        assert!(detector.wait_for_reply(sleep(delay)).await.is_err());
        assert!(detector.has_timed_out());
    }
}
