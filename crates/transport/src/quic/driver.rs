//! The task of one QUIC connection: it transmits, runs the timers and wakes the streams.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use quinn::{UdpPoller, udp};
use quinn_proto::{ConnectionError, ConnectionHandle, EndpointEvent, Transmit};

use super::connection::ConnectionState;
use super::flight::{FlightProtector, MIN_PROTECTED_RTT};
use super::silence::{SilenceAction, SilenceDetector};
use super::{QuicConnection, QuicEndpoint};

/// A driver yields after this many system calls.
const MAX_TRANSMITS_PER_POLL: usize = 4;
const MAX_SEGMENTS_PER_TRANSMIT: usize = 32;
/// RFC 9000, section 8.1. Parity counts against this limit too.
const AMPLIFICATION_LIMIT: u64 = 3;

/// Runs the connection until it has ended. Dropping the future ends it.
pub(super) fn drive_connection(
    connection: Arc<QuicConnection>,
    endpoint: Arc<QuicEndpoint>,
    handle: ConnectionHandle,
) -> impl Future<Output = ()> {
    let mut driver = Driver {
        socket_poller: endpoint.socket.clone().create_io_poller(),
        connection,
        endpoint,
        handle,
        is_drained: false,
        buffer: Vec::new(),
        blocked_transmit: None,
        sent_bytes: 0,
        protector: FlightProtector::default(),
        silence: SilenceDetector::default(),
        data_frame_count: 0,
    };
    async move {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        poll_fn(|context| {
            let Some(deadline) = driver.run_step(context) else { return Poll::Ready(()) };
            // An early expiry is harmless, and cheaper than moving the timer at every step.
            if timer.is_elapsed() || deadline < timer.deadline().into_std() {
                timer.as_mut().reset(deadline.into());
            }
            ready!(timer.as_mut().poll(context));
            context.waker().wake_by_ref();
            Poll::Pending
        })
        .await
    }
}

struct Driver {
    connection: Arc<QuicConnection>,
    endpoint: Arc<QuicEndpoint>,
    handle: ConnectionHandle,
    is_drained: bool,
    socket_poller: Pin<Box<dyn UdpPoller>>,
    buffer: Vec<u8>,
    /// Describes `buffer`, while the socket is not writable.
    blocked_transmit: Option<Transmit>,
    sent_bytes: u64,
    protector: FlightProtector,
    silence: SilenceDetector,
    /// Frames sent so far whose loss would delay the peer. Other datagrams get no parity.
    data_frame_count: u64,
}

fn take_endpoint_events(state: &mut ConnectionState) -> Vec<EndpointEvent> {
    std::iter::from_fn(|| state.protocol.poll_endpoint_events()).collect()
}

impl Driver {
    /// Does all pending work. Returns the next deadline, or `None` when the connection has ended.
    fn run_step(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        let connection = self.connection.clone();
        if self.sent_bytes == 0 {
            // A server's new connection ids then replace padding, and need no datagram of their own.
            let events = take_endpoint_events(&mut connection.state.lock());
            self.forward_events(events);
        }
        let mut state = connection.state.lock();
        let now = Instant::now();
        state.driver_waker = Some(context.waker().clone());
        state.protocol.handle_timeout(now);
        state.dispatch_events(now, self.endpoint.tuning.coalesce_first_request);
        let silence_deadline = self.check_silence(&mut state, now);
        state.hold_deadline.take_if(|deadline| *deadline <= now);
        if state.hold_deadline.is_none() {
            self.transmit_datagrams(&mut state, context, now);
        }
        self.transmit_redundancy(&mut state, context, now);

        let events = take_endpoint_events(&mut state);
        let is_closed = state.error.as_ref().is_some_and(|error| {
            // A server keeps the draining period, so that a late datagram starts nothing new.
            state.protocol.side().is_client() || *error == ConnectionError::LocallyClosed
        });
        let deadlines = [
            state.protocol.poll_timeout(),
            state.hold_deadline,
            self.protector.get_deadline(),
            silence_deadline,
        ];
        drop(state);
        self.forward_events(events);
        let deadline =
            deadlines.into_iter().flatten().min().unwrap_or(now + Duration::from_secs(1));
        (!is_closed && !self.is_drained).then_some(deadline)
    }

    /// Probes and then ends a client's connection that is silent. Returns the next deadline.
    fn check_silence(&mut self, state: &mut ConnectionState, now: Instant) -> Option<Instant> {
        let has_requests = state.protocol.side().is_client() && !state.streams.is_empty();
        loop {
            match self.silence.poll_action(
                now,
                has_requests,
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

    /// The caller must not hold the connection's lock.
    fn forward_events(&mut self, events: Vec<EndpointEvent>) {
        self.is_drained |= events.iter().any(EndpointEvent::is_drained);
        if !events.is_empty() {
            self.endpoint.handle_events(self.handle, events);
        }
    }

    fn transmit_datagrams(
        &mut self,
        state: &mut ConnectionState,
        context: &mut Context<'_>,
        now: Instant,
    ) {
        let max_segments =
            self.endpoint.socket.max_transmit_segments().min(MAX_SEGMENTS_PER_TRANSMIT);
        for _ in 0..MAX_TRANSMITS_PER_POLL {
            let transmit = match self.blocked_transmit.take() {
                Some(transmit) => transmit,
                None => {
                    self.buffer.clear();
                    let transmit =
                        state.protocol.poll_transmit(now, max_segments, &mut self.buffer);
                    let Some(transmit) = transmit else { return };
                    if !self.reserve_bytes(state, transmit.size) {
                        continue;
                    }
                    self.record_flight(state, &transmit, now);
                    transmit
                }
            };
            let result = match self.socket_poller.as_mut().poll_writable(context) {
                Poll::Pending => {
                    self.blocked_transmit = Some(transmit);
                    return;
                }
                Poll::Ready(result) => result.and_then(|()| {
                    self.endpoint.send_transmit(&udp::Transmit {
                        destination: transmit.destination,
                        ecn: transmit.ecn.and_then(|ecn| udp::EcnCodepoint::from_bits(ecn as u8)),
                        contents: &self.buffer[..transmit.size],
                        segment_size: transmit.segment_size,
                        src_ip: transmit.src_ip,
                    })
                }),
            };
            // Any other error is equivalent to packet loss.
            if result.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
                self.blocked_transmit = Some(transmit);
            }
        }
        context.waker().wake_by_ref();
    }

    /// Returns whether `byte_count` more bytes are within the amplification limit.
    fn reserve_bytes(&mut self, state: &ConnectionState, byte_count: usize) -> bool {
        let total_bytes = self.sent_bytes + byte_count as u64;
        let is_allowed = state.is_established
            || state.protocol.side().is_client()
            || total_bytes <= AMPLIFICATION_LIMIT * state.received_bytes;
        if is_allowed {
            self.sent_bytes = total_bytes;
        }
        is_allowed
    }

    /// Adds the datagrams of `transmit` to the current flight, unless they hold no data.
    fn record_flight(&mut self, state: &ConnectionState, transmit: &Transmit, now: Instant) {
        let statistics = state.protocol.stats();
        let data_frame_count = statistics.frame_tx.stream + statistics.frame_tx.crypto;
        let has_data =
            std::mem::replace(&mut self.data_frame_count, data_frame_count) < data_frame_count;
        let path = statistics.path;
        let is_client_hello = !state.is_established && state.protocol.side().is_client();
        if is_client_hello && !self.endpoint.tuning.protect_client_hello {
            return;
        }
        if has_data && path.rtt >= MIN_PROTECTED_RTT {
            let segment_size = transmit.segment_size.unwrap_or(transmit.size);
            for datagram in self.buffer[..transmit.size].chunks(segment_size) {
                self.protector.add_datagram(datagram, now, path.rtt, path.cwnd);
            }
        }
    }

    fn transmit_redundancy(
        &mut self,
        state: &mut ConnectionState,
        context: &mut Context<'_>,
        now: Instant,
    ) {
        let rtt = state.is_established.then(|| state.protocol.rtt());
        let is_acknowledged = state.protocol.streams().send_streams() == 0;
        self.protector.cancel_repeat_if_answered(state.receive_time, is_acknowledged);
        let redundancy = self.protector.take_redundancy(&self.endpoint.tuning, now, rtt);
        if state.error.is_some() {
            return;
        }
        let (address, local_ip) = (state.protocol.remote_address(), state.protocol.local_ip());
        for datagram in redundancy.datagrams {
            if self.reserve_bytes(state, datagram.len()) {
                self.endpoint.send_unreliably(address, local_ip, &datagram);
            }
        }
        if redundancy.needs_ping && state.is_established && state.hold_deadline.is_none() {
            state.protocol.ping();
            self.transmit_datagrams(state, context, now);
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.connection.state.lock().set_error(ConnectionError::LocallyClosed);
        if !self.is_drained {
            self.endpoint.handle_events(self.handle, vec![EndpointEvent::drained()]);
        }
    }
}
