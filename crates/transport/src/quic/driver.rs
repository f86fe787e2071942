//! Advances one QUIC connection: runs its timers, wakes its streams and transmits.

use std::sync::Arc;
use std::time::{Duration, Instant};

use lazypage_core::wire::KEEP_ALIVE_INTERVAL;
use quinn_proto::{ConnectionError, ConnectionEvent, EndpointEvent, Transmit};

use super::connection::ConnectionState;
use super::endpoint::ConnectionHandler;
use super::flight::{FlightProtector, MIN_PROTECTED_RTT};
use super::parity::DATAGRAM_BYTES;
use super::repeater::FlightRepeater;
use super::silence::{SilenceAction, SilenceDetector};
use super::transmitter::{BlockedTransmits, Transmitter};
use super::{QuicConnection, QuicStream};

/// After this many system calls, the other connections have their turn.
const MAX_TRANSMITS_PER_STEP: usize = 4;
/// RFC 9000, section 8.1. Parity counts against this limit too.
const AMPLIFICATION_LIMIT: u64 = 3;
/// What a server receives of a first flight with a request and its copies, if one datagram is lost.
const MIN_FIRST_FLIGHT_BYTES: u64 = 2 * DATAGRAM_BYTES as u64;
/// A server abandons a longer handshake, even if the client keeps sending.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A server ends a connection whose client has not responded to data for this long, which cancels
/// its requests.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(5);
const FULL_SOCKET_DELAY: Duration = Duration::from_millis(1);
const MAX_STEP_INTERVAL: Duration = Duration::from_secs(10);

/// Dropping a driver fails the streams of its connection.
pub(super) struct Driver {
    pub connection: Arc<QuicConnection>,
    /// Until the server's handler has been told of the handshake.
    handshake_deadline: Option<Instant>,
    /// What did not fit into the socket's buffer.
    blocked_transmits: BlockedTransmits,
    sent_bytes: u64,
    protector: FlightProtector,
    pub repeater: FlightRepeater,
    silence: SilenceDetector,
    /// Frames sent so far whose loss would delay the peer. Other datagrams get no parity.
    data_frame_count: u64,
    /// When a server sent the first data after the latest datagram that it received.
    unanswered_time: Option<Instant>,
    has_new_stream: bool,
}

impl Driver {
    pub fn new(connection: Arc<QuicConnection>) -> Self {
        let is_server = connection.state.lock().protocol.side().is_server();
        Self {
            connection,
            handshake_deadline: is_server.then(|| Instant::now() + HANDSHAKE_TIMEOUT),
            blocked_transmits: BlockedTransmits::new(),
            sent_bytes: 0,
            protector: FlightProtector::default(),
            repeater: FlightRepeater::default(),
            silence: SilenceDetector::default(),
            data_frame_count: 0,
            unanswered_time: None,
            has_new_stream: false,
        }
    }

    /// Returns whether the peer has opened a stream since the previous call.
    pub fn take_has_new_stream(&mut self) -> bool {
        std::mem::take(&mut self.has_new_stream)
    }

    /// Does all pending work. Returns the next deadline, or `None` when the connection has ended.
    /// `handle_event` applies the connection's requests to its endpoint, such as for new ids.
    pub fn run_step(
        &mut self,
        transmitter: &mut Transmitter,
        handler: Option<&mut Box<dyn ConnectionHandler>>,
        mut handle_event: impl FnMut(EndpointEvent) -> Option<ConnectionEvent>,
    ) -> Option<Instant> {
        let connection = self.connection.clone();
        let mut state = connection.state.lock();
        let now = Instant::now();
        state.is_scheduled = false;
        state.protocol.handle_timeout(now);
        // A server's first connection ids then replace padding, and need no datagram of their own.
        while let Some(event) = state.protocol.poll_endpoint_events() {
            handle_event(event).into_iter().for_each(|reply| state.protocol.handle_event(reply));
        }
        state.dispatch_events(now, transmitter.tuning.coalesce_first_request);
        let has_completed_handshake =
            self.handshake_deadline.take_if(|_| state.is_established).is_some();
        self.unanswered_time.take_if(|time| state.receive_time > Some(*time));
        if self.get_close_deadline(&state).is_some_and(|deadline| deadline <= now) {
            state.close_connection();
        }
        let silence_deadline = self.check_silence(&mut state, now);
        if !state.update_hold(now) {
            self.transmit_datagrams(&mut state, transmitter, now);
        }
        self.transmit_redundancy(&mut state, transmitter, now);
        transmitter.flush_datagrams(&mut self.blocked_transmits);

        let is_closed = state.error.as_ref().is_some_and(|error| {
            // A server keeps the draining period, so that a late datagram starts nothing new.
            state.protocol.side().is_client()
                || *error == ConnectionError::LocallyClosed
                || state.protocol.is_drained()
        });
        let deadlines = [
            state.protocol.poll_timeout(),
            state.hold_deadline,
            self.protector.get_deadline(),
            self.repeater.get_deadline(),
            silence_deadline,
            self.get_close_deadline(&state),
            self.blocked_transmits.front().map(|_| now + FULL_SOCKET_DELAY),
        ];
        let stream_ids: Vec<_> =
            std::iter::from_fn(|| handler.as_ref().and_then(|_| state.accept_stream())).collect();
        drop(state);
        self.has_new_stream |= !stream_ids.is_empty();
        if let Some(handler) = handler {
            if has_completed_handshake {
                handler.handle_handshake();
            }
            for id in stream_ids {
                handler.handle_stream(QuicStream::new(connection.clone(), id));
            }
        }
        let deadline = deadlines.into_iter().flatten().min().unwrap_or(now + MAX_STEP_INTERVAL);
        (!is_closed).then_some(deadline)
    }

    /// Returns when a server gives up on its client. A draining connection has no such deadline: once
    /// past, it would run the driver in every round.
    fn get_close_deadline(&self, state: &ConnectionState) -> Option<Instant> {
        if state.error.is_some() {
            return None;
        }
        let unanswered_time = self.unanswered_time.filter(|_| !state.streams.is_empty());
        let acknowledgement_deadline = unanswered_time.map(|time| time + ACKNOWLEDGEMENT_TIMEOUT);
        acknowledgement_deadline.into_iter().chain(self.handshake_deadline).min()
    }

    /// Probes and then ends a client's connection that is silent. Returns the next deadline.
    fn check_silence(&mut self, state: &mut ConnectionState, now: Instant) -> Option<Instant> {
        let requests = state.streams.values().filter(|_| state.protocol.side().is_client());
        let intervals = requests.map(|it| it.keep_alive_interval.filter(|_| it.is_send_complete));
        let keep_alive_interval = intervals.map(|it| it.unwrap_or(KEEP_ALIVE_INTERVAL)).min();
        loop {
            match self.silence.poll_action(
                now,
                keep_alive_interval,
                state.receive_time,
                state.protocol.rtt(),
            ) {
                SilenceAction::WaitUntil(deadline) => return deadline,
                SilenceAction::SendPing => state.protocol.ping(),
                SilenceAction::Fail => {
                    state.has_stalled = true;
                    state.set_error(ConnectionError::TimedOut);
                    return None;
                }
            }
        }
    }

    fn transmit_datagrams(
        &mut self,
        state: &mut ConnectionState,
        transmitter: &mut Transmitter,
        now: Instant,
    ) {
        transmitter.retry_transmits(&mut self.blocked_transmits);
        let max_segments = transmitter.get_max_segment_count();
        for _ in 0..MAX_TRANSMITS_PER_STEP {
            let head_count = self.protect_reply_head(state, transmitter).unwrap_or(usize::MAX);
            let max_segments =
                self.count_allowed_datagrams(state).min(max_segments).min(head_count);
            state.is_amplification_blocked = max_segments == 0;
            if !self.blocked_transmits.is_empty() || max_segments == 0 {
                return;
            }
            transmitter.buffer.clear();
            let transmit = state.protocol.poll_transmit(now, max_segments, &mut transmitter.buffer);
            let Some(transmit) = transmit else {
                // Nothing can join the flight of a complete reply, and a later round would run cold.
                if state.is_established
                    && state.protocol.side().is_server()
                    && state.streams.is_empty()
                {
                    self.protector.end_short_flight(now);
                }
                return;
            };
            self.sent_bytes += transmit.size as u64;
            debug_assert!(
                state.is_established
                    || state.protocol.side().is_client()
                    || self.sent_bytes <= AMPLIFICATION_LIMIT * state.received_bytes
            );
            self.record_flight(state, transmitter, &transmit, now);
            transmitter.queue_buffer(transmit, &mut self.blocked_transmits);
        }
        transmitter.has_more_data = true;
        state.wake_driver();
    }

    /// Sends the parity of a reply's head if it is due. Returns how many datagrams may precede it.
    fn protect_reply_head(
        &mut self,
        state: &ConnectionState,
        transmitter: &mut Transmitter,
    ) -> Option<usize> {
        let is_enabled = transmitter.tuning.send_parity && transmitter.tuning.protect_reply_head;
        if !is_enabled
            || state.is_http3
            || state.protocol.side().is_client()
            || state.protocol.rtt() < MIN_PROTECTED_RTT
        {
            return None;
        }
        let budget_bytes = self.get_budget_bytes(state).unwrap_or(usize::MAX);
        if let Some(parity) = self.protector.take_head_parity(budget_bytes) {
            self.send_redundant(state, transmitter, &parity);
        }
        self.protector.count_missing_head_datagrams()
    }

    /// Returns how many more bytes are within the amplification limit, if that applies.
    fn get_budget_bytes(&self, state: &ConnectionState) -> Option<usize> {
        let is_limited = !state.is_established && state.protocol.side().is_server();
        let limit_bytes = AMPLIFICATION_LIMIT * state.received_bytes;
        is_limited.then(|| limit_bytes.saturating_sub(self.sent_bytes) as usize)
    }

    /// An early reply leaves room for its parity, or a loss would cost it the saved round trip.
    fn count_allowed_datagrams(&mut self, state: &ConnectionState) -> usize {
        self.protector.wait_for_credit(None);
        let Some(budget_bytes) = self.get_budget_bytes(state) else { return usize::MAX };
        if !state.is_replying_early() {
            return budget_bytes / DATAGRAM_BYTES;
        }
        let assured_bytes =
            (AMPLIFICATION_LIMIT * MIN_FIRST_FLIGHT_BYTES).saturating_sub(self.sent_bytes);
        let datagram_count = (self.protector)
            .count_affordable_datagrams(budget_bytes.max(assured_bytes as usize))
            .min(budget_bytes / DATAGRAM_BYTES);
        let is_blocked = datagram_count == 0 || budget_bytes < self.protector.bound_parity_bytes();
        self.protector.wait_for_credit(state.receive_time.filter(|_| is_blocked));
        datagram_count
    }

    /// Adds the datagrams of `transmit` to the current flight, unless they hold no data.
    fn record_flight(
        &mut self,
        state: &ConnectionState,
        transmitter: &Transmitter,
        transmit: &Transmit,
        now: Instant,
    ) {
        let statistics = state.protocol.stats();
        let data_frame_count = statistics.frame_tx.stream + statistics.frame_tx.crypto;
        let has_data =
            std::mem::replace(&mut self.data_frame_count, data_frame_count) < data_frame_count;
        if has_data && state.protocol.side().is_server() {
            self.unanswered_time.get_or_insert(now);
        }
        let path = statistics.path;
        let datagrams = transmitter.buffer[..transmit.size]
            .chunks(transmit.segment_size.unwrap_or(transmit.size));
        // A bulk upload is limited by bandwidth, which parity would take from it. Its later
        // packets also reveal the loss of a small request among them.
        let is_bulk = state.is_limited_by_bandwidth();
        if has_data && !state.is_established && state.protocol.side().is_client() {
            datagrams.for_each(|datagram| self.repeater.add_datagram(datagram, now));
        } else if has_data && path.rtt >= MIN_PROTECTED_RTT && !is_bulk {
            for datagram in datagrams {
                self.protector.add_datagram(datagram, now, path.rtt, path.cwnd);
            }
        }
    }

    /// Sends a copy or parity, unless it exceeds the amplification limit.
    fn send_redundant(
        &mut self,
        state: &ConnectionState,
        transmitter: &mut Transmitter,
        datagram: &[u8],
    ) {
        if self.get_budget_bytes(state).is_none_or(|budget_bytes| datagram.len() <= budget_bytes) {
            self.sent_bytes += datagram.len() as u64;
            let (address, local_ip) = (state.protocol.remote_address(), state.protocol.local_ip());
            transmitter.queue_redundant(address, local_ip, datagram, &mut self.blocked_transmits);
        }
    }

    fn transmit_redundancy(
        &mut self,
        state: &mut ConnectionState,
        transmitter: &mut Transmitter,
        now: Instant,
    ) {
        let rtt = state.is_established.then(|| state.protocol.rtt());
        // The control stream of HTTP/3 never ends.
        let is_acknowledged =
            state.protocol.streams().send_streams() <= usize::from(state.is_http3);
        self.protector.sends_copies = state.is_http3;
        self.protector.cancel_repeat_if_answered(state.receive_time, is_acknowledged);
        let mut redundancy = self.protector.take_redundancy(&transmitter.tuning, now, rtt);
        rtt.into_iter().for_each(|rtt| self.repeater.handle_handshake(rtt));
        redundancy.datagrams.extend(std::iter::from_fn(|| self.repeater.take_copy(now)));
        if state.error.is_some() {
            return;
        }
        for datagram in redundancy.datagrams {
            self.send_redundant(state, transmitter, &datagram);
        }
        if redundancy.needs_ping && state.is_established && state.hold_deadline.is_none() {
            state.protocol.ping();
            self.transmit_datagrams(state, transmitter, now);
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.connection.state.lock().set_error(ConnectionError::LocallyClosed);
    }
}
