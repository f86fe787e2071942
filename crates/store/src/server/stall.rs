//! Notices a disk whose operations neither complete nor fail.

use std::collections::BTreeSet;
use std::time::Duration;

use lazypage_core::{Result, bail};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// An operation is overdue after this delay plus its size at `MIN_BYTES_PER_SECOND`.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_BYTES_PER_SECOND: f64 = 4e6;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct StallDetector(Mutex<State>);

#[derive(Default)]
struct State {
    /// When each running operation is overdue, with a serial number.
    deadlines: BTreeSet<(Instant, u64)>,
    next_serial: u64,
    /// When the last write ended. A read may come from the page cache, and so proves nothing.
    write_time: Option<Instant>,
}

/// Keeps an operation registered until it is dropped.
pub(super) struct OperationGuard<'a> {
    detector: &'a StallDetector,
    key: (Instant, u64),
    is_write: bool,
}

impl StallDetector {
    pub fn register_read(&self, byte_count: u64) -> OperationGuard<'_> {
        let transfer_time = Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
        let mut state = self.0.lock();
        state.next_serial += 1;
        let key = (Instant::now() + STALL_TIMEOUT + transfer_time, state.next_serial);
        state.deadlines.insert(key);
        OperationGuard { detector: self, key, is_write: false }
    }

    pub fn register_write(&self, byte_count: u64) -> OperationGuard<'_> {
        let mut guard = self.register_read(byte_count);
        guard.is_write = true;
        guard
    }

    /// Fails while an operation is overdue, unless the disk is only busy and still completes writes.
    pub fn check_progress(&self) -> Result<()> {
        let (state, now) = (self.0.lock(), Instant::now());
        if state.deadlines.first().is_some_and(|(deadline, _)| *deadline <= now)
            && state.write_time.is_none_or(|time| time + STALL_TIMEOUT <= now)
        {
            bail!(Unavailable, "its disk has stalled for more than {STALL_TIMEOUT:?}");
        }
        Ok(())
    }

    /// Returns the error of [`Self::check_progress`], once there is one.
    pub async fn wait_for_stall(&self) -> lazypage_core::Error {
        loop {
            match self.check_progress() {
                Ok(()) => sleep(POLL_INTERVAL).await,
                Err(error) => return error,
            }
        }
    }
}

impl Drop for OperationGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.detector.0.lock();
        state.deadlines.remove(&self.key);
        if self.is_write {
            state.write_time = Some(Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn disk_is_stalled_while_an_operation_is_overdue_and_no_write_completes() {
        let (detector, start_time) = (StallDetector::default(), Instant::now());
        let large_write = detector.register_write(40_000_000);
        detector.wait_for_stall().await;
        assert_eq!(start_time.elapsed().as_secs(), 15);
        drop(detector.register_read(0));
        assert!(detector.check_progress().is_err());
        drop(detector.register_write(0));
        detector.wait_for_stall().await;
        assert_eq!(start_time.elapsed().as_secs(), 20);
        drop(large_write);
        sleep(STALL_TIMEOUT * 2).await;
        assert!(detector.check_progress().is_ok());
    }
}
