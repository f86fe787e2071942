//! The time axis of the load.

use std::time::{Duration, Instant, SystemTime};

/// Measures seconds since the start of the load, which may be in the future.
#[derive(Clone, Copy, Debug)]
pub struct LoadClock {
    start: Instant,
}

impl LoadClock {
    /// Creates a clock that reads 0 at `start_time`. The processes of one machine agree on it.
    pub fn new(start_time: SystemTime) -> Self {
        let now = Instant::now();
        let start = match start_time.duration_since(SystemTime::now()) {
            Ok(remaining) => now + remaining,
            Err(error) => now - error.duration(),
        };
        Self { start }
    }

    /// Returns the current time; 0 before the start.
    pub fn get_time_s(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    /// Returns the instant of `time_s`.
    pub fn get_instant(&self, time_s: f64) -> Instant {
        self.start + Duration::from_secs_f64(time_s)
    }

    /// Returns whether `time_s` has come.
    pub fn has_reached(&self, time_s: f64) -> bool {
        Instant::now() >= self.get_instant(time_s)
    }

    /// Blocks until `time_s`.
    pub fn sleep_until(&self, time_s: f64) {
        std::thread::sleep(self.get_instant(time_s).saturating_duration_since(Instant::now()));
    }
}
