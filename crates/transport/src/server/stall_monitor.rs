//! Closes a connection whose client has stopped reading, which frees the memory of its replies.
//!
//! Each protocol drops a frame once it is acknowledged or in the kernel's buffer, so that is progress.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lazypage_core::locks::Mutex;
use tokio::time::{Instant, sleep_until};

const STALL_TIMEOUT: Duration = Duration::from_secs(70);
/// Two frames of pages, which a link of 16 kbit/s delivers within the timeout.
const BYTES_PER_TIMEOUT: usize = 128 << 10;
/// Smaller frames hold little memory, and are not tracked.
const MIN_TRACKED_BYTES: usize = 16 << 10;

#[derive(Default)]
struct State {
    frame_count: usize,
    /// Set while the timer's task runs.
    deadline: Option<Instant>,
}

/// The undelivered frames of one connection.
pub(super) struct StallMonitor {
    state: Mutex<State>,
    close_connection: Box<dyn Fn() + Send + Sync>,
}

impl fmt::Debug for StallMonitor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("StallMonitor").finish_non_exhaustive()
    }
}

struct TrackedFrames(Bytes, Arc<StallMonitor>);

impl AsRef<[u8]> for TrackedFrames {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for TrackedFrames {
    fn drop(&mut self) {
        let mut state = self.1.state.lock();
        state.frame_count -= 1;
        state.deadline =
            state.deadline.map(|deadline| deadline.max(Instant::now() + STALL_TIMEOUT));
    }
}

impl StallMonitor {
    pub fn new(close_connection: impl Fn() + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { state: Mutex::default(), close_connection: Box::new(close_connection) })
    }

    /// Returns `frames`, which count as undelivered until they are dropped.
    pub fn track_frames(self: &Arc<Self>, frames: Bytes) -> Bytes {
        if frames.len() < MIN_TRACKED_BYTES {
            return frames;
        }
        let mut state = self.state.lock();
        // A large result is one frame, and gets time in proportion.
        let period_count = frames.len().div_ceil(BYTES_PER_TIMEOUT) as u32;
        if state.deadline.is_none() {
            tokio::spawn(self.clone().run_timer());
        }
        state.deadline = state.deadline.max(Some(Instant::now() + STALL_TIMEOUT * period_count));
        state.frame_count += 1;
        Bytes::from_owner(TrackedFrames(frames, self.clone()))
    }

    /// Returns the time by which a frame must be delivered, or ends the timer if none is left.
    fn find_deadline(&self) -> Option<Instant> {
        let mut state = self.state.lock();
        state.deadline = state.deadline.filter(|_| state.frame_count > 0);
        state.deadline
    }

    async fn run_timer(self: Arc<Self>) {
        while let Some(deadline) = self.find_deadline() {
            if deadline <= Instant::now() {
                return (self.close_connection)();
            }
            sleep_until(deadline).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::{sync::Notify, time::sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connection_is_closed_only_while_no_frame_is_delivered() {
        let closure = Arc::new(Notify::new());
        let notifier = closure.clone();
        let monitor = StallMonitor::new(move || notifier.notify_one());
        let track_frame = || monitor.track_frames(vec![0; MIN_TRACKED_BYTES].into());
        for frame in [track_frame(), track_frame()] {
            sleep(STALL_TIMEOUT * 3 / 4).await;
            drop(frame);
        }
        sleep(2 * STALL_TIMEOUT).await;
        assert!(closure.notified().now_or_never().is_none());
        let _stalled_frame = track_frame();
        sleep(2 * STALL_TIMEOUT).await;
        assert!(closure.notified().now_or_never().is_some());
    }
}
