//! The node's wall clock. It decides token expiry and displayed times, never which bytes are read.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::{Duration, SystemTime},
};

/// The system clock plus an offset, which is zero outside fault tests.
#[derive(Clone, Default)]
pub struct Clock {
    offset_ms: Arc<AtomicI64>,
}

impl Clock {
    /// Returns the Unix time in milliseconds.
    pub fn read_time_ms(&self) -> u64 {
        let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        time_ms.saturating_add_signed(self.offset_ms.load(Ordering::Relaxed))
    }

    /// Returns the time.
    pub fn read_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.read_time_ms())
    }

    /// Sets the offset from the system clock.
    pub fn set_offset(&self, offset_ms: i64) {
        self.offset_ms.store(offset_ms, Ordering::Relaxed);
    }
}
