//! One QUIC connection: its shared state, and the task that transmits and runs its timers.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use quinn::{UdpPoller, udp};
use quinn_proto::{
    ConnectionError, ConnectionEvent, ConnectionHandle, EndpointEvent, Event, StreamEvent,
    StreamId, Transmit,
};

use super::QuicEndpoint;
use super::parity::ParityEncoder;

/// How long a client's second handshake flight waits for the first request.
const FIRST_REQUEST_DELAY: Duration = Duration::from_millis(10);
/// Below this round-trip time, a retransmission is cheaper than parity.
const MIN_PARITY_RTT: Duration = Duration::from_millis(40);
/// Datagrams that are closer together than this belong to one flight.
const MIN_FLIGHT_GAP: Duration = Duration::from_millis(10);
const MAX_EARLY_DATAGRAMS: usize = 24;
/// A driver yields after this many system calls.
const MAX_TRANSMITS_PER_POLL: usize = 4;
const MAX_SEGMENTS_PER_TRANSMIT: usize = 32;
/// RFC 9000, section 8.1. Parity counts against this limit too.
const AMPLIFICATION_LIMIT: u64 = 3;

pub(crate) struct QuicConnection {
    pub(super) state: Mutex<ConnectionState>,
}

pub(super) struct ConnectionState {
    pub protocol: quinn_proto::Connection,
    pub error: Option<ConnectionError>,
    pub streams: HashMap<StreamId, StreamState>,
    /// Tasks that wait for the handshake, or to open or accept a stream.
    pub connection_wakers: Vec<Waker>,
    /// Nothing is transmitted until this time, or until a stream is written.
    pub hold_deadline: Option<Instant>,
    driver_waker: Option<Waker>,
    is_established: bool,
    /// 1-RTT datagrams that overtook the end of the handshake, which quinn would discard.
    early_datagrams: Vec<ConnectionEvent>,
    received_bytes: u64,
}

#[derive(Default)]
pub(super) struct StreamState {
    pub waker: Option<Waker>,
    /// The peer has acknowledged all that was sent, or has asked for no more.
    pub is_send_complete: bool,
    pub is_stopped: bool,
}

impl QuicConnection {
    pub(super) fn new(protocol: quinn_proto::Connection, received_bytes: u64) -> Arc<Self> {
        let state = ConnectionState {
            protocol,
            error: None,
            streams: HashMap::new(),
            connection_wakers: Vec::new(),
            hold_deadline: None,
            driver_waker: None,
            is_established: false,
            early_datagrams: Vec::new(),
            received_bytes,
        };
        Arc::new(Self { state: Mutex::new(state) })
    }

    /// Completes when the handshake has succeeded or failed.
    pub async fn wait_for_handshake(&self) -> Result<(), ConnectionError> {
        self.wait_until(|state| state.is_established.then_some(())).await
    }

    /// Completes when `get_value` returns a value, or the connection fails.
    pub(super) async fn wait_until<T>(
        &self,
        mut get_value: impl FnMut(&mut ConnectionState) -> Option<T>,
    ) -> Result<T, ConnectionError> {
        poll_fn(|context| {
            let mut state = self.state.lock();
            state.check_open()?;
            if let Some(value) = get_value(&mut state) {
                return Poll::Ready(Ok(value));
            }
            if !state.connection_wakers.iter().any(|waker| waker.will_wake(context.waker())) {
                state.connection_wakers.push(context.waker().clone());
            }
            Poll::Pending
        })
        .await
    }

    pub fn get_rtt(&self) -> Duration {
        self.state.lock().protocol.rtt()
    }

    pub fn get_received_bytes(&self) -> u64 {
        self.state.lock().received_bytes
    }

    #[cfg(feature = "server")]
    pub fn get_remote_address(&self) -> std::net::SocketAddr {
        self.state.lock().protocol.remote_address()
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().error.is_some()
    }

    /// Fails all streams, and notifies the peer with one datagram.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.protocol.close(Instant::now(), 0u32.into(), Bytes::new());
        state.set_error(ConnectionError::LocallyClosed);
        state.wake_driver();
    }

    /// Returns whether the peer may send parity that covers `datagram`.
    pub(super) fn receive_datagram(&self, event: ConnectionEvent, datagram: &[u8]) -> bool {
        let mut state = self.state.lock();
        state.received_bytes += datagram.len() as u64;
        let has_short_header = datagram.first().is_some_and(|byte| byte & 0x80 == 0);
        if !has_short_header || !state.protocol.is_handshaking() {
            state.protocol.handle_event(event);
        } else if state.early_datagrams.len() < MAX_EARLY_DATAGRAMS {
            state.early_datagrams.push(event);
        }
        if !state.protocol.is_handshaking() {
            for event in std::mem::take(&mut state.early_datagrams) {
                state.protocol.handle_event(event);
            }
        }
        state.wake_driver();
        state.protocol.rtt() >= MIN_PARITY_RTT / 2
    }

    pub(super) fn receive_event(&self, event: ConnectionEvent) {
        let mut state = self.state.lock();
        state.protocol.handle_event(event);
        state.wake_driver();
    }

    /// Runs the connection until it has ended. Dropping the future ends it.
    pub(super) fn drive(
        self: Arc<Self>,
        endpoint: Arc<QuicEndpoint>,
        handle: ConnectionHandle,
    ) -> impl Future<Output = ()> {
        let mut driver = Driver {
            socket_poller: endpoint.socket.clone().create_io_poller(),
            connection: self,
            endpoint,
            handle,
            is_drained: false,
            buffer: Vec::new(),
            blocked_transmit: None,
            sent_bytes: 0,
            encoder: ParityEncoder::default(),
            data_frame_count: 0,
            flight_end: None,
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
}

impl ConnectionState {
    pub fn check_open(&self) -> Result<(), ConnectionError> {
        self.error.clone().map_or(Ok(()), Err)
    }

    pub fn wake_driver(&mut self) {
        if let Some(waker) = self.driver_waker.take() {
            waker.wake();
        }
    }

    fn set_error(&mut self, error: ConnectionError) {
        self.error.get_or_insert(error);
        self.hold_deadline = None;
        let stream_wakers = self.streams.values_mut().filter_map(|stream| stream.waker.take());
        stream_wakers.chain(self.connection_wakers.drain(..)).for_each(Waker::wake);
    }

    fn dispatch_events(&mut self, now: Instant, coalesce_first_request: bool) {
        while let Some(event) = self.protocol.poll() {
            match event {
                Event::ConnectionLost { reason } => self.set_error(reason),
                Event::Stream(
                    event @ (StreamEvent::Readable { id }
                    | StreamEvent::Writable { id }
                    | StreamEvent::Finished { id }
                    | StreamEvent::Stopped { id, .. }),
                ) => {
                    let Some(stream) = self.streams.get_mut(&id) else { continue };
                    stream.is_stopped |= matches!(event, StreamEvent::Stopped { .. });
                    stream.is_send_complete |=
                        stream.is_stopped || matches!(event, StreamEvent::Finished { .. });
                    stream.waker.take().into_iter().for_each(Waker::wake);
                }
                event => {
                    if matches!(event, Event::Connected) {
                        self.is_established = true;
                        if coalesce_first_request && self.protocol.side().is_client() {
                            self.hold_deadline = Some(now + FIRST_REQUEST_DELAY);
                        }
                    }
                    self.connection_wakers.drain(..).for_each(Waker::wake);
                }
            }
        }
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
    encoder: ParityEncoder,
    /// Frames sent so far whose loss would delay the peer. Other datagrams get no parity.
    data_frame_count: u64,
    /// When the current flight will have left the bottleneck, so that parity delays no data.
    flight_end: Option<Instant>,
}

impl Driver {
    /// Does all pending work. Returns the next deadline, or `None` when the connection has ended.
    fn run_step(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        let connection = self.connection.clone();
        let mut state = connection.state.lock();
        let now = Instant::now();
        state.driver_waker = Some(context.waker().clone());
        state.protocol.handle_timeout(now);
        state.dispatch_events(now, self.endpoint.tuning.coalesce_first_request);
        state.hold_deadline.take_if(|deadline| *deadline <= now);
        if state.hold_deadline.is_none() {
            self.transmit_datagrams(&mut state, context, now);
        }
        if self.flight_end.take_if(|end| *end + MIN_FLIGHT_GAP <= now).is_some() {
            self.transmit_parity(&state);
        }

        let events: Vec<_> = std::iter::from_fn(|| state.protocol.poll_endpoint_events()).collect();
        self.is_drained |= events.iter().any(EndpointEvent::is_drained);
        let is_finished = self.is_drained
            || state.error.as_ref().is_some_and(|error| {
                // A server keeps the draining period, so that a late datagram starts nothing new.
                state.protocol.side().is_client() || *error == ConnectionError::LocallyClosed
            });
        let parity_deadline = self.flight_end.map(|end| end + MIN_FLIGHT_GAP);
        let deadlines = [state.protocol.poll_timeout(), state.hold_deadline, parity_deadline];
        drop(state);
        if !events.is_empty() {
            self.endpoint.handle_events(self.handle, events);
        }
        let deadline =
            deadlines.into_iter().flatten().min().unwrap_or(now + Duration::from_secs(1));
        (!is_finished).then_some(deadline)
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
        let rtt = statistics.path.rtt;
        if !has_data || !self.endpoint.tuning.send_parity || rtt < MIN_PARITY_RTT {
            return;
        }
        let datagrams =
            self.buffer[..transmit.size].chunks(transmit.segment_size.unwrap_or(transmit.size));
        datagrams.for_each(|datagram| self.encoder.add_datagram(datagram));
        // The path carries about one window per round trip. The factor keeps the estimate ahead of
        // the clock during a bulk transfer, which therefore gets parity only at its end.
        let duration =
            rtt.mul_f64(1.25 * transmit.size as f64 / statistics.path.cwnd.max(1) as f64);
        let start = self.flight_end.map_or(now, |end| end.max(now));
        self.flight_end = Some((start + duration).min(now + rtt / 2));
    }

    fn transmit_parity(&mut self, state: &ConnectionState) {
        let datagrams = self.encoder.finish_flight();
        if state.error.is_some() || state.protocol.rtt() < MIN_PARITY_RTT {
            return;
        }
        for datagram in datagrams {
            if self.reserve_bytes(state, datagram.len()) {
                let protocol = &state.protocol;
                self.endpoint.send_unreliably(
                    protocol.remote_address(),
                    protocol.local_ip(),
                    &datagram,
                );
            }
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
