//! Decides when a client sends copies of its first flight. No I/O or clock.
//!
//! The copies repair losses, which parity cannot do before the server has state for the connection.
//! They also raise the server's limit of three times the bytes that it has received. They are spread
//! over the first round trip, in which the uplink is idle, so they do not delay the second flight.

use std::time::{Duration, Instant};

use bytes::Bytes;

use super::flight::MIN_PROTECTED_RTT;
use super::parity::DATAGRAM_BYTES;

/// The datagrams that are assumed to fit into the uplink in one round trip.
const DATAGRAMS_PER_RTT: u32 = 9;
/// Datagrams that are further apart than this belong to different flights.
const MAX_FLIGHT_GAP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct FlightRepeater {
    /// The expected round-trip time. Zero disables the copies.
    rtt: Duration,
    /// The bytes to send in all, if that is more than two copies.
    credit_bytes: usize,
    datagrams: Vec<Bytes>,
    start_time: Option<Instant>,
    copy_count: usize,
    sent_bytes: usize,
}

impl FlightRepeater {
    /// `reply_bytes` is what the server should be able to send after its handshake, if anything.
    pub fn new(rtt: Duration, reply_bytes: Option<usize>) -> Self {
        // The reply has 40% of parity and headers. The handshake and its parity are two datagrams, the
        // reply's last datagram is one, and one datagram of the client may be lost.
        let compute_credit =
            |reply_bytes: usize| (reply_bytes / 5 * 7 + 3 * DATAGRAM_BYTES) / 3 + DATAGRAM_BYTES;
        let max_credit_bytes = (DATAGRAMS_PER_RTT as usize - 1) * DATAGRAM_BYTES;
        let credit_bytes = reply_bytes.map_or(0, compute_credit).min(max_credit_bytes);
        Self { rtt, credit_bytes, ..Self::default() }
    }

    pub fn add_datagram(&mut self, datagram: &[u8], now: Instant) {
        if self.start_time.is_some_and(|time| now > time + MAX_FLIGHT_GAP) {
            *self = Self::new(self.rtt, None);
        }
        self.start_time.get_or_insert(now);
        self.datagrams.push(Bytes::copy_from_slice(datagram));
        self.sent_bytes += datagram.len();
    }

    /// The handshake has ended, after `rtt`. The server may still lack any datagram but the first.
    pub fn handle_handshake(&mut self, rtt: Duration) {
        self.credit_bytes = 0;
        if rtt < MIN_PROTECTED_RTT || self.datagrams.len() == 1 {
            *self = Self::default();
        }
    }

    /// Returns when the next copy is due: when the uplink has probably sent all before it.
    pub fn get_deadline(&self) -> Option<Instant> {
        let is_needed =
            self.copy_count < self.datagrams.len() || self.sent_bytes < self.credit_bytes;
        let busy_rtts =
            self.sent_bytes as f64 / (DATAGRAM_BYTES as f64 * f64::from(DATAGRAMS_PER_RTT));
        let start_time = self.start_time.filter(|_| is_needed && !self.rtt.is_zero())?;
        Some(start_time + self.rtt.mul_f64(0.9 * busy_rtts))
    }

    pub fn take_copy(&mut self, now: Instant) -> Option<Bytes> {
        self.get_deadline().filter(|deadline| *deadline <= now)?;
        // Only the first datagram is certain to have the full size.
        let copy = self.datagrams.get(self.copy_count).or(self.datagrams.first())?.clone();
        self.copy_count += 1;
        self.sent_bytes += copy.len();
        Some(copy)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the index of each copy's original.
    fn list_copies(rtt_ms: u64, datagram_count: u8, reply_bytes: Option<usize>) -> Vec<u8> {
        let (rtt, start_time) = (Duration::from_millis(rtt_ms), Instant::now());
        let mut repeater = FlightRepeater::new(rtt, reply_bytes);
        for index in 0..datagram_count {
            repeater.add_datagram(&[index; DATAGRAM_BYTES], start_time);
        }
        assert!(repeater.take_copy(start_time).is_none());
        std::iter::from_fn(|| Some(repeater.take_copy(start_time + rtt)?[0])).collect()
    }

    #[test]
    fn flight_is_copied_once_and_further_for_a_long_reply_within_a_round_trip() {
        assert_eq!(list_copies(300, 1, None), [0]);
        assert_eq!(list_copies(300, 3, Some(2000)), [0, 1, 2]);
        assert_eq!(list_copies(300, 1, Some(2000)), [0, 0]);
        assert_eq!(list_copies(300, 3, Some(1 << 20)), [0, 1, 2, 0, 0]);
        assert!(list_copies(0, 1, Some(1 << 20)).is_empty());
    }
}
