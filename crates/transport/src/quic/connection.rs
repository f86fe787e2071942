//! The state of one QUIC connection, shared by its endpoint, its driver and its streams.

use std::collections::HashMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lazypage_core::locks::Mutex;
use lazypage_core::page::compute_checksum;
use quinn_proto::{
    ConnectionError, ConnectionEvent, ConnectionHandle, Dir, Event, StreamEvent, StreamId,
};

use super::flight::MIN_PROTECTED_RTT;
use super::inbox::Inbox;
use crate::first_flight::Answer;

/// How long the end of the handshake waits for the first request, or for its reply.
const FIRST_REQUEST_DELAY: Duration = Duration::from_millis(10);
/// How long the end of the handshake waits for the request that follows an early one.
const SECOND_REQUEST_DELAY: Duration = Duration::from_millis(60);
/// A client that has received more than this may be waiting for a reply that the amplification
/// limit holds back, until the end of the handshake arrives.
const MAX_UNLIMITED_REPLY_BYTES: u64 = 3600;
const MAX_EARLY_DATAGRAMS: usize = 24;
/// On a path with a long round trip, how long a short write waits for the rest of its stream.
const PARTIAL_WRITE_DELAY: Duration = Duration::from_millis(8);
const MAX_DELAYED_WRITE_BYTES: usize = 8 << 10;

pub(crate) struct QuicConnection {
    pub(super) state: Mutex<ConnectionState>,
}

pub(super) struct ConnectionState {
    pub protocol: quinn_proto::Connection,
    pub error: Option<ConnectionError>,
    pub streams: HashMap<StreamId, StreamState>,
    /// Tasks that wait for the handshake, or to open a stream.
    pub connection_wakers: Vec<Waker>,
    /// Nothing is transmitted until this time, or until a stream is finished.
    pub hold_deadline: Option<Instant>,
    inbox: Arc<Inbox>,
    handle: ConnectionHandle,
    /// The driver will run in the endpoint's current or next round.
    pub is_scheduled: bool,
    pub is_established: bool,
    pub is_http3: bool,
    /// The connection was ended because the peer fell silent during a request.
    pub has_stalled: bool,
    /// 1-RTT datagrams that overtook the end of the handshake, which quinn would discard.
    early_datagrams: Vec<ConnectionEvent>,
    /// A client's stream in 0-RTT packets, which is sent again if the server refuses them.
    early_stream: Option<(StreamId, Bytes)>,
    /// `hold_deadline` delays the end of a client's handshake, after an early request.
    is_holding_finished: bool,
    /// The amplification limit has stopped the server's latest attempt to transmit.
    pub is_amplification_blocked: bool,
    /// The delay that the server has asked for with its refusal.
    retry_delay: Option<Duration>,
    pub received_bytes: u64,
    /// The bytes that were read from all streams.
    pub read_stream_bytes: u64,
    pub receive_time: Option<Instant>,
    /// The checksum of the latest datagram, whose copy usually follows it.
    latest_checksum: u64,
}

#[derive(Default)]
pub(super) struct StreamState {
    pub waker: Option<Waker>,
    /// The peer has acknowledged all that was sent, or has asked for no more.
    pub is_send_complete: bool,
    pub is_stopped: bool,
    pub is_bulk: bool,
    pub is_long_upload: bool,
    /// Absent if it is the usual one.
    pub keep_alive_interval: Option<Duration>,
}

impl QuicConnection {
    /// `first_datagram` is the one that made a server accept the connection, and empty on a client.
    pub(super) fn new(
        protocol: quinn_proto::Connection,
        first_datagram: &[u8],
        inbox: Arc<Inbox>,
        handle: ConnectionHandle,
    ) -> Arc<Self> {
        let state = ConnectionState {
            protocol,
            error: None,
            streams: HashMap::new(),
            connection_wakers: Vec::new(),
            hold_deadline: None,
            inbox,
            handle,
            is_scheduled: false,
            is_established: false,
            is_http3: false,
            has_stalled: false,
            read_stream_bytes: 0,
            early_datagrams: Vec::new(),
            early_stream: None,
            retry_delay: None,
            is_holding_finished: false,
            is_amplification_blocked: false,
            received_bytes: first_datagram.len() as u64,
            receive_time: (!first_datagram.is_empty()).then(Instant::now),
            latest_checksum: compute_checksum(first_datagram),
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

    /// Returns the server's answer to a client's first flight, once the handshake has succeeded.
    pub fn get_answer(&self) -> Option<Answer> {
        Some(*self.state.lock().protocol.crypto_session().handshake_data()?.downcast().ok()?)
    }

    #[cfg(feature = "server")]
    pub fn is_established(&self) -> bool {
        self.state.lock().is_established
    }

    pub fn get_rtt(&self) -> Duration {
        self.state.lock().protocol.rtt()
    }

    pub fn get_min_rtt(&self) -> Duration {
        self.state.lock().protocol.min_rtt()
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

    /// Returns and clears [`ConnectionState::has_stalled`].
    pub fn take_stall(&self) -> bool {
        std::mem::take(&mut self.state.lock().has_stalled)
    }

    /// Fails all streams, and notifies the peer with one datagram.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.close_connection();
        state.wake_driver();
    }

    /// Returns `None` for a duplicate. Otherwise the caller must run the driver, and the result is
    /// whether the peer may send parity that covers `datagram`. `has_short_header` describes the first packet of `event`.
    pub(super) fn receive_datagram(
        &self,
        event: ConnectionEvent,
        datagram: &[u8],
        has_short_header: bool,
        now: Instant,
    ) -> Option<bool> {
        let mut state = self.state.lock();
        state.received_bytes += datagram.len() as u64;
        let checksum = compute_checksum(datagram);
        // quinn must count a copy towards its own amplification limit.
        let is_copy = std::mem::replace(&mut state.latest_checksum, checksum) == checksum;
        if is_copy && !state.is_replying_early() {
            // QUIC would discard it too, but only after decrypting it and waking the driver.
            return None;
        }
        state.receive_time = Some(now);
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
        state.is_scheduled = true;
        Some(state.protocol.rtt() >= MIN_PROTECTED_RTT / 2)
    }

    /// Ends a client's connection, unless the server has already answered otherwise.
    pub(super) fn receive_refusal(&self, retry_delay: Duration) {
        let mut state = self.state.lock();
        if state.receive_time.is_none() {
            state.retry_delay = Some(retry_delay);
            state.set_error(ConnectionError::VersionMismatch);
        }
    }

    /// Returns the delay before a retry, if the server has refused the connection with one.
    pub fn get_retry_delay(&self) -> Option<Duration> {
        self.state.lock().retry_delay
    }

    /// Handles the Initial packet of a server's first flight, and drops its acknowledgement. A
    /// datagram with that acknowledgement is padded to 1,200 bytes, which delays the first request.
    /// The server needs none, because the client's Handshake packet ends the Initial space.
    pub(super) fn receive_without_acknowledgement(&self, event: ConnectionEvent, now: Instant) {
        let mut state = self.state.lock();
        state.protocol.handle_event(event);
        if state.protocol.is_handshaking() {
            let _ = state.protocol.poll_transmit(now, 1, &mut Vec::new());
        }
    }
}

impl ConnectionState {
    pub fn check_open(&self) -> Result<(), ConnectionError> {
        self.error.clone().map_or(Ok(()), Err)
    }

    pub fn wake_driver(&mut self) {
        if !std::mem::replace(&mut self.is_scheduled, true) {
            self.inbox.add_connection(self.handle);
        }
    }

    /// Returns whether a client has a long upload, or has requests and all of them are bulk requests.
    pub fn is_limited_by_bandwidth(&self) -> bool {
        self.protocol.side().is_client()
            && !self.streams.is_empty()
            && (self.streams.values().all(|stream| stream.is_bulk)
                || self.streams.values().any(|stream| stream.is_long_upload))
    }

    /// Returns whether a server has accepted a first flight from an address that is not proven yet.
    pub fn is_replying_early(&self) -> bool {
        !self.is_established && self.protocol.side().is_server() && self.protocol.has_0rtt()
    }

    /// Sends `content` as a client's first stream, before the handshake.
    pub fn send_early(&mut self, content: Bytes) -> Option<StreamId> {
        let id = self.send_whole_stream(&content)?;
        self.register_stream(id);
        self.early_stream = Some((id, content));
        Some(id)
    }

    fn send_whole_stream(&mut self, content: &[u8]) -> Option<StreamId> {
        let id = self.protocol.streams().open(Dir::Bi)?;
        let mut stream = self.protocol.send_stream(id);
        let is_complete = stream.write(content) == Ok(content.len()) && stream.finish().is_ok();
        is_complete.then_some(id)
    }

    fn handle_connected(&mut self, now: Instant, coalesce_first_request: bool) {
        self.is_established = true;
        if self.is_http3 {
            self.open_control_stream();
        }
        if coalesce_first_request && self.early_stream.is_none() && !self.is_amplification_blocked {
            self.hold_deadline = Some(now + FIRST_REQUEST_DELAY);
        } else if coalesce_first_request
            && self.protocol.accepted_0rtt()
            && self.protocol.rtt() >= MIN_PROTECTED_RTT
        {
            self.hold_deadline = Some(now + SECOND_REQUEST_DELAY);
            self.is_holding_finished = true;
        }
        // After a refusal, quinn has forgotten the stream, and gives its id to the next one.
        if let Some((id, content)) = self.early_stream.take()
            && !self.protocol.accepted_0rtt()
            && self.streams.contains_key(&id)
            && self.send_whole_stream(&content) != Some(id)
        {
            self.close_connection();
        }
    }

    /// Returns whether nothing may be transmitted at `now`.
    pub fn update_hold(&mut self, now: Instant) -> bool {
        let is_urgent = self.is_holding_finished && self.received_bytes > MAX_UNLIMITED_REPLY_BYTES;
        self.hold_deadline.take_if(|deadline| *deadline <= now || is_urgent);
        self.is_holding_finished &= self.hold_deadline.is_some();
        self.hold_deadline.is_some()
    }

    pub fn close_connection(&mut self) {
        self.protocol.close(Instant::now(), 0u32.into(), Bytes::new());
        self.set_error(ConnectionError::LocallyClosed);
    }

    /// Opens a stream, unless the peer's limit on concurrent streams is reached.
    pub fn open_stream(&mut self) -> Option<StreamId> {
        self.protocol.streams().open(Dir::Bi).inspect(|id| self.register_stream(*id))
    }

    /// Returns the next stream that the peer has opened.
    pub fn accept_stream(&mut self) -> Option<StreamId> {
        self.check_open().ok()?;
        self.protocol.streams().accept(Dir::Bi).inspect(|id| self.register_stream(*id))
    }

    fn register_stream(&mut self, id: StreamId) {
        let is_stopped = matches!(self.protocol.send_stream(id).stopped(), Ok(Some(_)));
        self.streams.insert(id, StreamState { is_stopped, ..StreamState::default() });
    }

    /// Schedules the transmission of a write, so that the frames of a short reply share datagrams.
    pub fn schedule_transmission(&mut self, byte_count: usize, is_last: bool) {
        if is_last
            || byte_count > MAX_DELAYED_WRITE_BYTES
            || self.protocol.rtt() < MIN_PROTECTED_RTT
        {
            self.hold_deadline = None;
        } else if self.hold_deadline.is_none() {
            self.hold_deadline = Some(Instant::now() + PARTIAL_WRITE_DELAY);
        } else {
            return;
        }
        self.wake_driver();
    }

    pub fn set_error(&mut self, error: ConnectionError) {
        self.error.get_or_insert(error);
        self.hold_deadline = None;
        let stream_wakers = self.streams.values_mut().filter_map(|stream| stream.waker.take());
        stream_wakers.chain(self.connection_wakers.drain(..)).for_each(Waker::wake);
    }

    pub fn dispatch_events(&mut self, now: Instant, coalesce_first_request: bool) {
        while let Some(event) = self.protocol.poll() {
            match event {
                Event::ConnectionLost { reason } => self.set_error(reason),
                Event::HandshakeDataReady if self.protocol.side().is_server() => {
                    self.detect_http3()
                }
                Event::Stream(StreamEvent::Opened { dir: Dir::Uni }) => {
                    self.accept_unidirectional_streams()
                }
                Event::Stream(StreamEvent::Readable { id }) if id.dir() == Dir::Uni => {
                    self.discard_input(id)
                }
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
                        self.handle_connected(now, coalesce_first_request);
                    }
                    self.connection_wakers.drain(..).for_each(Waker::wake);
                }
            }
        }
    }
}
