//! Detects that a client's connection has stopped working while it has requests. No I/O or clock.
//!
//! Some firewalls drop a UDP flow after its first datagrams. QUIC's idle timeout would find that
//! only after 10 s.

use std::time::{Duration, Instant};

/// Added to two round trips and the interval of the node's keep-alive frames, the silence after which a
/// PING is sent. The PING also tells the node a new address after a NAT rebinding.
const PROBE_MARGIN: Duration = Duration::from_millis(200);
/// Added to four round trips, the silence after the PING that ends the connection.
const STALL_MARGIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct SilenceDetector {
    /// Since when a datagram is expected and none has arrived.
    start_time: Option<Instant>,
    probe_time: Option<Instant>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum SilenceAction {
    WaitUntil(Option<Instant>),
    SendPing,
    Fail,
}

impl SilenceDetector {
    /// `receive_time` is when the latest datagram arrived. `keep_alive_interval` is the shortest one of
    /// the connection's requests, if it has any.
    pub fn poll_action(
        &mut self,
        now: Instant,
        keep_alive_interval: Option<Duration>,
        receive_time: Option<Instant>,
        rtt: Duration,
    ) -> SilenceAction {
        let Some(interval) = keep_alive_interval else {
            *self = Self::default();
            return SilenceAction::WaitUntil(None);
        };
        if self.start_time.is_none() || receive_time > self.start_time {
            *self = Self { start_time: Some(now), probe_time: None };
        }
        let deadline = match self.probe_time {
            Some(probe_time) => probe_time + 4 * rtt + STALL_MARGIN,
            None => self.start_time.unwrap_or(now) + 2 * rtt + interval + PROBE_MARGIN,
        };
        if now < deadline {
            SilenceAction::WaitUntil(Some(deadline))
        } else if self.probe_time.replace(now).is_none() {
            SilenceAction::SendPing
        } else {
            SilenceAction::Fail
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{SilenceAction::*, *};

    #[test]
    fn only_an_unanswered_ping_fails_the_connection() {
        let (mut detector, start_time) = (SilenceDetector::default(), Instant::now());
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        let mut poll_action = |seconds, has_requests: bool, receive_seconds| {
            let receive_time = Some(get_time(receive_seconds));
            let interval = has_requests.then_some(Duration::from_secs(1));
            detector.poll_action(get_time(seconds), interval, receive_time, Duration::ZERO)
        };
        assert_eq!(poll_action(60, false, 0), WaitUntil(None));
        assert_eq!(poll_action(60, true, 0), WaitUntil(Some(get_time(61) + PROBE_MARGIN)));
        // A process that was suspended sends a PING first.
        assert_eq!(poll_action(90, true, 0), SendPing);
        assert_eq!(poll_action(91, true, 91), WaitUntil(Some(get_time(92) + PROBE_MARGIN)));
        assert_eq!(poll_action(93, true, 91), SendPing);
        assert_eq!(poll_action(94, true, 91), WaitUntil(Some(get_time(95))));
        assert_eq!(poll_action(95, true, 91), Fail);
    }
}
