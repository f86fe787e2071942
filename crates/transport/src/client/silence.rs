//! Detects an HTTPS connection whose node or path has failed without a reset.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use lazypage_core::{Result, bail};
use tokio::time::timeout;

/// A node sends `KeepAlive` every second while it works on a request, and answers pings.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// TCP's acknowledgements are not visible, so the timeout allows for this uplink.
const MIN_UPLOAD_BYTES_PER_MS: u64 = 8;

#[derive(Default)]
pub(super) struct SilenceDetector {
    pub received_bytes: AtomicU64,
    /// The bytes of the requests that have no response yet, which share the uplink.
    upload_bytes: AtomicU64,
    has_timed_out: AtomicBool,
}

struct UploadGuard<'a>(&'a AtomicU64, u64);

impl Drop for UploadGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl SilenceDetector {
    /// Awaits `reply`, which first sends `upload_bytes`. Fails if the connection receives nothing.
    pub async fn wait_for_reply<T>(
        &self,
        upload_bytes: u64,
        reply: impl Future<Output = T>,
    ) -> Result<T> {
        self.upload_bytes.fetch_add(upload_bytes, Relaxed);
        let _upload = UploadGuard(&self.upload_bytes, upload_bytes);
        // Counting intervals keeps a suspension of this process from counting as silence.
        let (mut reply, mut silence) = (pin!(reply), Duration::ZERO);
        loop {
            let received_bytes = self.received_bytes.load(Relaxed);
            if let Ok(reply) = timeout(CHECK_INTERVAL, &mut reply).await {
                return Ok(reply);
            }
            let has_received = self.received_bytes.load(Relaxed) > received_bytes;
            silence = if has_received { Duration::ZERO } else { silence + CHECK_INTERVAL };
            let upload_ms = self.upload_bytes.load(Relaxed) / MIN_UPLOAD_BYTES_PER_MS;
            if silence >= SILENCE_TIMEOUT + Duration::from_millis(upload_ms) {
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
    async fn only_silence_without_an_upload_times_out() {
        let detector = SilenceDetector::default();
        let delay = 3 * SILENCE_TIMEOUT;
        // The second request waits behind the first on the uplink.
        let (upload, request) = tokio::join!(
            detector.wait_for_reply(1 << 20, sleep(delay)),
            detector.wait_for_reply(100, sleep(delay))
        );
        assert_eq!((upload, request), (Ok(()), Ok(())));
        let receive_other_replies = async {
            for _ in 0..6 {
                sleep(SILENCE_TIMEOUT / 2).await;
                detector.received_bytes.fetch_add(1, Relaxed);
            }
        };
        assert_eq!(detector.wait_for_reply(0, receive_other_replies).await, Ok(()));
        assert!(!detector.has_timed_out());
        assert!(detector.wait_for_reply(100, sleep(delay)).await.is_err());
        assert!(detector.has_timed_out());
    }
}
