//! Decides when heartbeats bypass a large batch, on a connection of their own.
//!
//! An entry is never split, so on a slow link its batch can take longer than an election timeout. A
//! *heartbeat batch* has no entries, and its failure changes no follower's progress. The large batch may
//! outlast its own timeout too: its connection still delivers it, and the later batches after it.
//!
//! A leader whose large batches are lost must be replaced. So a batch that repeats lost entries gets no
//! heartbeats, and after a failure the main connection must answer before it carries further entries.

use std::time::Duration;

use tokio::time::Instant;

/// A smaller batch takes at most half a second at [`MIN_BYTES_PER_SECOND`].
const LARGE_BATCH_BYTES: usize = 32 << 10;
/// Heartbeats end once a batch would have arrived at this rate, so that a leader whose entries do not
/// arrive is replaced.
const MIN_BYTES_PER_SECOND: u32 = 64 << 10;

#[derive(Default)]
pub(crate) struct HeartbeatLane {
    /// The earliest time of the next heartbeat batch, and when they end. Absent unless a large batch has
    /// left since the last response on the main connection.
    period: Option<(Instant, Instant)>,
    is_batch_in_flight: bool,
    /// Whether a batch on the main connection has failed during `period`.
    has_main_failure: bool,
}

impl HeartbeatLane {
    /// Notes that a batch with `entry_bytes` has left on the main connection.
    pub fn record_main_batch(&mut self, entry_bytes: usize, now: Instant, interval: Duration) {
        if entry_bytes >= LARGE_BATCH_BYTES {
            let (send_time, end_time) = self.period.unwrap_or((now + interval, now));
            let duration = Duration::from_secs(entry_bytes as u64) / MIN_BYTES_PER_SECOND;
            self.period = Some((send_time, end_time.max(now) + duration));
        }
    }

    pub fn record_main_response(&mut self) {
        (self.period, self.has_main_failure) = (None, false);
    }

    pub fn record_main_failure(&mut self) {
        self.has_main_failure = self.period.is_some();
    }

    /// Returns whether the next main batch may have entries. An acknowledged heartbeat ends a follower's
    /// probe, but does not show whether the large batch has arrived.
    pub fn may_send_entries(&self) -> bool {
        !self.has_main_failure
    }

    pub fn is_batch_due(&self, now: Instant) -> bool {
        !self.is_batch_in_flight
            && self.period.is_some_and(|(send_time, end_time)| (send_time..end_time).contains(&now))
    }

    pub fn record_batch(&mut self, now: Instant, interval: Duration) {
        self.is_batch_in_flight = true;
        self.period.iter_mut().for_each(|(send_time, _)| *send_time = now + interval / 2);
    }

    pub fn record_batch_end(&mut self) {
        self.is_batch_in_flight = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heartbeats_last_only_while_a_large_batch_can_be_arriving() {
        let (mut lane, now) = (HeartbeatLane::default(), Instant::now());
        let (interval, second) = (Duration::from_millis(100), Duration::from_secs(1));
        lane.record_main_batch(LARGE_BATCH_BYTES - 1, now, interval);
        assert!(!lane.is_batch_due(now + interval));
        lane.record_main_batch(4 << 20, now, interval);
        let times = [now, now + interval, now + 63 * second, now + 64 * second];
        assert_eq!(times.map(|time| lane.is_batch_due(time)), [false, true, true, false]);
        lane.record_batch(now + interval, interval);
        assert!(!lane.is_batch_due(now + second));
        lane.record_batch_end();
        assert!(lane.is_batch_due(now + second));
        lane.record_main_response();
        assert!(!lane.is_batch_due(now + second));
    }

    #[test]
    fn entries_wait_for_a_main_response_after_a_large_batch_has_failed() {
        let mut lane = HeartbeatLane::default();
        lane.record_main_failure();
        assert!(lane.may_send_entries());
        lane.record_main_batch(LARGE_BATCH_BYTES, Instant::now(), Duration::from_millis(100));
        lane.record_main_failure();
        assert!(!lane.may_send_entries());
        lane.record_main_response();
        assert!(lane.may_send_entries());
    }
}
