//! Decides what to send after a flight of data, so that its loss does not cost QUIC's probe timeout,
//! which is about three round trips on a new connection. No I/O or clock.
//!
//! 1. When the flight has left the bottleneck: parity. A long reply starts with what its caller
//!    waits for, so its first datagrams get parity of their own at once.
//! 2. After a long flight: a PING, whose acknowledgement reveals what parity could not repair.
//! 3. After a short one, if it is not acknowledged after a round trip: the flight again. QUIC discards
//!    duplicates.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::QuicTuning;
use super::parity::DATAGRAM_BYTES;
use super::parity::{MAX_FLIGHT_DATAGRAMS, bound_parity_bytes, encode_parity, encode_row};
use super::tuning::MAX_ACK_DELAY;

/// Below this round-trip time, a retransmission is cheaper than redundancy.
pub(super) const MIN_PROTECTED_RTT: Duration = Duration::from_millis(40);
/// Datagrams that are closer together than this belong to one flight.
const MIN_FLIGHT_GAP: Duration = Duration::from_millis(10);
/// Covers the peer's acknowledgement delay.
const ACKNOWLEDGEMENT_MARGIN: Duration = MAX_ACK_DELAY.saturating_add(Duration::from_millis(20));
/// The time for two copies of a client's first flight, of which one may be lost, at 256 kbit/s.
const CREDIT_INTERVAL: Duration = Duration::from_millis(75);
const HEAD_DATAGRAM_COUNT: usize = 3;
/// At 1 Mbit/s these take a third of a round trip of 300 ms, which a retransmission would cost.
const MAX_COPIED_DATAGRAMS: usize = 10;
const MAX_REPEATED_DATAGRAMS: usize = 3;
/// A flight is repeated only after its parity has failed too, so losses are coming in bursts.
const REPEAT_COPY_COUNT: usize = 3;
const MAX_REPEAT_COUNT: u8 = 3;

#[derive(Default)]
pub(super) struct FlightProtector {
    /// Only the tail of a longer flight is kept: retransmission repairs the rest meanwhile.
    datagrams: VecDeque<Bytes>,
    /// When the current flight will have left the bottleneck, so that parity delays no data.
    end_time: Option<Instant>,
    credit_deadline: Option<Instant>,
    repeat: Option<Repeat>,
    /// The first datagrams of the current flight have their parity, and are not in `datagrams`.
    is_past_head: bool,
    /// Set for a browser, which cannot decode parity. It gets a copy of a flight's tail instead.
    pub sends_copies: bool,
}

struct Repeat {
    datagrams: Vec<Bytes>,
    /// Anything that arrives after this time may be the peer's response.
    response_time: Instant,
    deadline: Instant,
    remaining_count: u8,
}

/// What to send now.
#[derive(Default)]
pub(super) struct Redundancy {
    pub datagrams: Vec<Bytes>,
    pub needs_ping: bool,
}

impl FlightProtector {
    /// Adds a datagram that holds data to the current flight.
    pub fn add_datagram(
        &mut self,
        datagram: &[u8],
        now: Instant,
        rtt: Duration,
        window_bytes: u64,
    ) {
        if self.datagrams.len() == MAX_FLIGHT_DATAGRAMS {
            self.datagrams.pop_front();
        }
        self.datagrams.push_back(Bytes::copy_from_slice(datagram));
        self.repeat = None;
        // The path carries about one window per round trip. The factor keeps the estimate ahead of
        // the clock during a bulk transfer, which therefore gets parity only at its end.
        let duration = rtt.mul_f64(1.25 * datagram.len() as f64 / window_bytes.max(1) as f64);
        let start_time = self.end_time.map_or(now, |end_time| end_time.max(now));
        self.end_time = Some((start_time + duration).min(now + rtt / 2));
    }

    /// Returns how many more datagrams fit into `budget_bytes`, with the parity of the flight.
    pub fn count_affordable_datagrams(&self, budget_bytes: usize) -> usize {
        let is_affordable = |count: &usize| {
            count * DATAGRAM_BYTES + bound_parity_bytes(self.datagrams.len() + count)
                <= budget_bytes
        };
        (1..=MAX_FLIGHT_DATAGRAMS).take_while(is_affordable).count()
    }

    pub fn bound_parity_bytes(&self) -> usize {
        bound_parity_bytes(self.datagrams.len())
    }

    /// Keeps the flight open for what the client's next copy will allow to be sent. `receive_time` is
    /// that of the previous copy, or `None` if the amplification limit holds nothing back.
    pub fn wait_for_credit(&mut self, receive_time: Option<Instant>) {
        self.credit_deadline = receive_time.map(|time| time + CREDIT_INTERVAL);
    }

    /// Returns how many more datagrams may be sent before the parity of the head, if that is due.
    pub fn count_missing_head_datagrams(&self) -> Option<usize> {
        // A short datagram is probably the last one.
        let is_long = self
            .datagrams
            .iter()
            .skip(HEAD_DATAGRAM_COUNT - 1)
            .all(|it| it.len() == DATAGRAM_BYTES);
        HEAD_DATAGRAM_COUNT
            .checked_sub(self.datagrams.len())
            .filter(|_| is_long && !self.is_past_head)
    }

    /// Returns the parity of the head, if the head is complete and the parity fits `budget_bytes`.
    pub fn take_head_parity(&mut self, budget_bytes: usize) -> Option<Bytes> {
        self.count_missing_head_datagrams().filter(|&count| count == 0)?;
        let parity = encode_row(self.datagrams.make_contiguous(), 0);
        (parity.len() <= budget_bytes).then(|| {
            self.is_past_head = true;
            self.datagrams.clear();
            parity
        })
    }

    /// Makes the parity of a short flight due at `now`.
    pub fn end_short_flight(&mut self, now: Instant) {
        if !self.is_past_head && (1..=MAX_REPEATED_DATAGRAMS).contains(&self.datagrams.len()) {
            self.end_time = now.checked_sub(MIN_FLIGHT_GAP).or(self.end_time);
        }
    }

    /// When `take_redundancy` next has something to do.
    pub fn get_deadline(&self) -> Option<Instant> {
        let parity_deadline = self.end_time.map(|end_time| {
            end_time.max(self.credit_deadline.unwrap_or(end_time)) + MIN_FLIGHT_GAP
        });
        parity_deadline.or(self.repeat.as_ref().map(|repeat| repeat.deadline))
    }

    /// `receive_time` is when the latest datagram arrived, and `is_acknowledged` whether the peer
    /// has all streams to their ends. A datagram alone may respond to a part of the flight or to an
    /// earlier one, or may be the peer's own repeat.
    pub fn cancel_repeat_if_answered(
        &mut self,
        receive_time: Option<Instant>,
        is_acknowledged: bool,
    ) {
        self.repeat.take_if(|repeat| {
            let is_first_repeat = repeat.remaining_count == MAX_REPEAT_COUNT;
            receive_time > Some(repeat.response_time) && (is_acknowledged || !is_first_repeat)
        });
    }

    /// `rtt` is `None` until the peer has acknowledged something, and nothing is repeated until
    /// then.
    pub fn take_redundancy(
        &mut self,
        tuning: &QuicTuning,
        now: Instant,
        rtt: Option<Duration>,
    ) -> Redundancy {
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return Redundancy::default();
        }
        let is_long = std::mem::take(&mut self.is_past_head);
        let earlier_response_time = self.repeat.as_ref().map(|repeat| repeat.response_time);
        let (flight, remaining_count, mut redundancy) = match self.repeat.take() {
            Some(Repeat { datagrams: flight, remaining_count, .. }) => {
                let datagrams = vec![flight.clone(); REPEAT_COPY_COUNT].concat();
                (flight, remaining_count - 1, Redundancy { datagrams, needs_ping: false })
            }
            None => {
                self.end_time = None;
                let flight = Vec::from(std::mem::take(&mut self.datagrams));
                if rtt.is_some_and(|rtt| rtt < MIN_PROTECTED_RTT) {
                    return Redundancy::default();
                }
                let datagrams = match (tuning.send_parity, self.sends_copies) {
                    (false, _) => Vec::new(),
                    (true, false) => encode_parity(&flight),
                    (true, true) => {
                        flight[flight.len().saturating_sub(MAX_COPIED_DATAGRAMS)..].to_vec()
                    }
                };
                (
                    flight,
                    MAX_REPEAT_COUNT,
                    Redundancy { datagrams, needs_ping: tuning.send_tail_probe },
                )
            }
        };
        if let Some(rtt) = rtt
            && tuning.repeat_short_flights
            && !is_long
            && flight.len() <= MAX_REPEATED_DATAGRAMS
            && remaining_count > 0
        {
            redundancy.needs_ping = false;
            let response_time = earlier_response_time.unwrap_or(now + rtt / 3);
            let deadline = now + rtt + ACKNOWLEDGEMENT_MARGIN;
            self.repeat =
                Some(Repeat { datagrams: flight, response_time, deadline, remaining_count });
        }
        redundancy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT: Duration = Duration::from_millis(300);

    /// Returns the count of datagrams sent at each deadline, for a peer that responds or not, and
    /// has then acknowledged everything or not.
    fn list_redundancy(
        datagram_count: u8,
        rtt: Duration,
        has_response: bool,
        is_acknowledged: bool,
    ) -> Vec<usize> {
        let (mut protector, start_time) = (FlightProtector::default(), Instant::now());
        (0..datagram_count)
            .for_each(|index| protector.add_datagram(&[index; 1200], start_time, rtt, 64_000));
        let take_next = || {
            let now = protector.get_deadline()?;
            let receive_time = Some(start_time + rtt).filter(|time| has_response && *time <= now);
            protector.cancel_repeat_if_answered(receive_time, is_acknowledged);
            Some(protector.take_redundancy(&QuicTuning::default(), now, Some(rtt)).datagrams.len())
        };
        std::iter::from_fn(take_next).filter(|count| *count > 0).collect()
    }

    #[test]
    fn flight_gets_parity_and_is_repeated_only_if_short_and_unanswered() {
        assert_eq!(list_redundancy(2, RTT, true, true), [1]);
        assert_eq!(list_redundancy(2, RTT, true, false), [1, 6]);
        assert_eq!(list_redundancy(1, RTT, true, true), [1]);
        assert_eq!(list_redundancy(1, RTT, true, false), [1, 3]);
        assert_eq!(list_redundancy(2, RTT, false, false), [1, 6, 6, 6]);
        assert_eq!(list_redundancy(16, RTT, false, false), [3]);
        assert_eq!(list_redundancy(200, RTT, true, true), [8]);
        assert!(list_redundancy(2, Duration::from_millis(1), false, false).is_empty());
    }
}
