//! Fits the puts in flight, and their timeouts, to the speed of a link.
//!
//! Socket buffers hide the progress of a put until its reply. So the *window* estimates, from the durations
//! of earlier puts, how many bytes the link carries well within the base timeout.

use std::time::Duration;

use lazypage_core::UploadPriority;
use parking_lot::Mutex;
use tokio::sync::Notify;

const INITIAL_WINDOW_BYTES: u64 = 16 << 20;
const MIN_WINDOW_BYTES: u64 = 256 << 10;
const MAX_WINDOW_BYTES: u64 = 192 << 20;
/// The limit on the multiple of the base timeout that a put gets.
const MAX_TIMEOUT_FACTOR: u64 = 64;

struct WindowState {
    window_bytes: u64,
    in_flight_bytes: u64,
}

/// The window of one bucket.
pub(super) struct UploadWindow {
    base_timeout: Duration,
    state: Mutex<WindowState>,
    /// Orders the waiting puts. Only its holder waits for `release_signal`.
    queue: tokio::sync::Mutex<()>,
    release_signal: Notify,
}

/// One put in flight.
pub(super) struct PutPermit<'a> {
    window: &'a UploadWindow,
    byte_count: u64,
    /// The window at its admission.
    window_bytes: u64,
    /// The base timeout for each window of the bytes that were then in flight.
    pub timeout: Duration,
}

impl UploadWindow {
    pub fn new(base_timeout: Duration) -> Self {
        let state = WindowState { window_bytes: INITIAL_WINDOW_BYTES, in_flight_bytes: 0 };
        Self {
            base_timeout,
            state: state.into(),
            queue: Default::default(),
            release_signal: Notify::new(),
        }
    }

    /// A put with a low `priority` waits in order until it fits into the window, or is alone.
    pub async fn admit_put(&self, byte_count: u64, priority: UploadPriority) -> PutPermit<'_> {
        let may_wait = priority == UploadPriority::Low;
        let _queue_guard = if may_wait { Some(self.queue.lock().await) } else { None };
        loop {
            if let Some(permit) = self.try_admit_put(byte_count, may_wait) {
                return permit;
            }
            self.release_signal.notified().await;
        }
    }

    fn try_admit_put(&self, byte_count: u64, may_wait: bool) -> Option<PutPermit<'_>> {
        let mut state = self.state.lock();
        let (window_bytes, total_bytes) = (state.window_bytes, state.in_flight_bytes + byte_count);
        if may_wait && state.in_flight_bytes > 0 && total_bytes > window_bytes {
            return None;
        }
        state.in_flight_bytes = total_bytes;
        let factor = total_bytes.div_ceil(window_bytes).clamp(1, MAX_TIMEOUT_FACTOR);
        Some(PutPermit {
            window: self,
            byte_count,
            window_bytes,
            timeout: self.base_timeout * factor as u32,
        })
    }
}

impl PutPermit<'_> {
    /// Adapts the window to a put that has ended after `duration`. The puts of one window shrink it only once.
    pub fn record_result(self, duration: Duration, is_stored: bool) {
        let window_bytes = &mut self.window.state.lock().window_bytes;
        if duration >= self.timeout {
            *window_bytes = (self.window_bytes / 4).min(*window_bytes);
        } else if is_stored && duration >= self.timeout / 2 {
            *window_bytes = (self.window_bytes / 2).min(*window_bytes);
        } else if is_stored && duration < self.timeout / 6 {
            *window_bytes += self.byte_count.min(self.window_bytes);
        }
        *window_bytes = (*window_bytes).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}

impl Drop for PutPermit<'_> {
    fn drop(&mut self) {
        self.window.state.lock().in_flight_bytes -= self.byte_count;
        self.window.release_signal.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::{StreamExt, stream};
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::s3::REMOTE_PUT_ATTEMPT_COUNT;

    const STEP: Duration = Duration::from_millis(100);
    const PUT_COUNT: u64 = 48;

    /// Stores one object over a link that the puts in flight share fairly.
    async fn simulate_put(
        window: &UploadWindow,
        put_count: &Cell<u64>,
        bytes_per_s: u64,
        byte_count: u64,
    ) {
        for _ in 0..REMOTE_PUT_ATTEMPT_COUNT {
            let permit = window.admit_put(byte_count, UploadPriority::Low).await;
            let (start_time, mut sent_bytes) = (Instant::now(), 0);
            put_count.set(put_count.get() + 1);
            while sent_bytes < byte_count && start_time.elapsed() < permit.timeout {
                sleep(STEP).await;
                sent_bytes += bytes_per_s / 10 / put_count.get();
            }
            put_count.set(put_count.get() - 1);
            permit.record_result(start_time.elapsed(), sent_bytes >= byte_count);
            if sent_bytes >= byte_count {
                return;
            }
        }
        panic!("a put of {byte_count} bytes has failed at {bytes_per_s} bytes/s");
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_is_stored_at_most_of_the_speed_of_any_link() {
        for bytes_per_s in [50_000, 300_000, 3_000_000, 100_000_000] {
            for byte_count in [1 << 20, 3_000_000, 16 << 20] {
                let (window, put_count) =
                    (UploadWindow::new(Duration::from_secs(30)), Cell::new(0));
                let start_time = Instant::now();
                stream::iter(0..PUT_COUNT)
                    .for_each_concurrent(None, |_| {
                        simulate_put(&window, &put_count, bytes_per_s, byte_count)
                    })
                    .await;
                let minimum_s = (PUT_COUNT * byte_count) as f64 / bytes_per_s as f64;
                let elapsed_s = start_time.elapsed().as_secs_f64();
                assert!(
                    elapsed_s < 1.3 * minimum_s + 1.0,
                    "{elapsed_s} s for {byte_count} bytes at {bytes_per_s} bytes/s"
                );
            }
        }
    }
}
