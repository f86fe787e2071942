//! Tells a lasting failure of a repeated step from a transient one.

use std::time::Duration;

use lazypage_core::{Error, Result};
use tokio::time::Instant;

/// A step that has failed for this long, without a success, has a fault.
const MIN_FAULT_DURATION: Duration = Duration::from_secs(3);

/// The time of the first failure since the last success, and the latest error.
#[derive(Debug, Default)]
pub(crate) struct FaultTracker(Option<(Instant, Error)>);

impl FaultTracker {
    /// Returns whether `result` is the first failure since the last success.
    pub fn record_result<T>(&mut self, result: &Result<T>) -> bool {
        let previous_time = self.0.take().map(|(time, _)| time);
        let start_time = previous_time.unwrap_or_else(Instant::now);
        self.0 = result.as_ref().err().map(|error| (start_time, error.clone()));
        result.is_err() && previous_time.is_none()
    }

    pub fn get_lasting_fault(&self) -> Option<Error> {
        let (start_time, error) = self.0.as_ref()?;
        (start_time.elapsed() >= MIN_FAULT_DURATION).then(|| error.clone())
    }
}
