//! Limits what a device has in flight, so that delay and conflicts create no work for the servers.
//!
//! Invariant: neither a write's cost on a server nor the number of requests grows with latency or
//! with the length of the outbox. See `journal/decisions/write-window.md`.

use std::time::Duration;

use lazypage_core::{Error, ErrorKind, Outcome, limits::compute_retry_write_count};

/// Further writes wait and then share an exchange, so a busy volume gets fewer, larger requests.
const MAX_REQUEST_COUNT: usize = 4;
/// How often the servers may run one write in the prelude of later ones. After that, the device
/// fetches the missing pages and records those itself.
const MAX_PRELUDE_RUN_COUNT: usize = 4;

/// The limits of one device. They are not stored.
#[derive(Debug)]
pub(crate) struct WriteWindow {
    /// The maximum number of requests with undecided writes.
    pub max_request_count: usize,
    /// The maximum number of writes in flight that require another one in flight. A conflict would
    /// waste them all. There is no limit before the first conflict.
    pub max_dependent_count: Option<usize>,
    /// The maximum number of SQL writes in flight. There is no limit before a server has deferred one.
    pub max_write_count: Option<usize>,
    /// The sequences that follow the preludes of the last answered requests, oldest first.
    prelude_end_sequences: [u64; MAX_PRELUDE_RUN_COUNT],
}

impl Default for WriteWindow {
    fn default() -> Self {
        Self {
            max_request_count: MAX_REQUEST_COUNT,
            max_dependent_count: None,
            max_write_count: None,
            prelude_end_sequences: Default::default(),
        }
    }
}

impl WriteWindow {
    /// Returns whether a limit on writes applies, so that some may be held back unsent.
    pub fn has_write_limit(&self) -> bool {
        self.max_dependent_count.or(self.max_write_count).is_some()
    }

    /// A conflict closes the window of dependent writes, and each success widens both windows by one.
    pub fn record_outcome(&mut self, outcome: &Outcome) {
        if !matches!(outcome, Outcome::Refused(_)) {
            self.max_write_count = self.max_write_count.map(|count| count.saturating_add(1));
        }
        self.max_dependent_count = match outcome {
            Outcome::Refused(error) if error.kind == ErrorKind::Conflict => Some(0),
            Outcome::Refused(_) => self.max_dependent_count,
            _ => self.max_dependent_count.map(|count| count.saturating_add(1)),
        };
    }

    /// Records a failed upload. A successor of the failed request could only wait for it.
    pub fn record_failure(&mut self) {
        self.max_request_count = 1;
    }

    /// Records that a request of `write_count` writes has failed with `error`. After a deferral, the
    /// writes that arrive during its delay must not enlarge the retry.
    pub fn record_deferral(&mut self, error: &Error, write_count: usize) {
        if let Some(delay_ms) = error.retry_after_ms {
            let delay = Duration::from_millis(delay_ms.into());
            self.max_write_count = Some(compute_retry_write_count(write_count, delay));
        }
    }

    /// Records a request whose writes all have outcomes. `prelude_end_sequence` is 0 without a prelude.
    pub fn record_answered_request(&mut self, prelude_end_sequence: u64) {
        self.max_request_count = MAX_REQUEST_COUNT.min(self.max_request_count + 1);
        if prelude_end_sequence > 0 {
            self.prelude_end_sequences.rotate_left(1);
            self.prelude_end_sequences[MAX_PRELUDE_RUN_COUNT - 1] = prelude_end_sequence;
        }
    }

    /// Returns whether a further prelude may start at the entry `first_sequence`.
    /// `in_flight_end_sequences` are those of the unanswered requests.
    pub fn permits_prelude(
        &self,
        first_sequence: u64,
        in_flight_end_sequences: impl Iterator<Item = u64>,
    ) -> bool {
        let end_sequences = self.prelude_end_sequences.into_iter().chain(in_flight_end_sequences);
        end_sequences.filter(|end_sequence| *end_sequence > first_sequence).count()
            < MAX_PRELUDE_RUN_COUNT
    }
}
