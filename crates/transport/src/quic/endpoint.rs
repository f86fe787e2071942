//! One UDP socket: receives datagrams, recovers lost ones and passes them to their connections.

use std::cell::RefCell;
use std::collections::HashMap;
use std::future::poll_fn;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, ready};
use std::time::Instant;

use bytes::BytesMut;
use parking_lot::Mutex;
use quinn::AsyncUdpSocket;
use quinn::udp::{self, RecvMeta};
use quinn_proto::{
    ClientConfig, ConnectionHandle, DEFAULT_SUPPORTED_VERSIONS, DatagramEvent, EcnCodepoint,
    EndpointEvent, FixedLengthConnectionIdParser, Incoming, PartialDecode,
};

use super::connection_id::find_endpoint_index;
use super::driver::drive_connection;
use super::parity::{ParityDecoder, is_parity};
use super::{QuicConnection, QuicTuning};
use crate::client::ByteCounters;
use crate::tls::DEVICE_SERVER_NAME;

const RECEIVE_BATCH_SIZE: usize = 8;
/// Receiving comes before other tasks, so that a backlog forms in admission control, which orders
/// it, and not in the socket, where it delays acknowledgements and causes retransmissions.
const BATCHES_PER_YIELD: usize = 16;
/// Holds the datagrams that generic receive offload merges into one buffer.
const RECEIVE_BUFFER_BYTES: usize = 64 << 10;

thread_local! {
    /// Shared by all endpoints on a thread, because a simulator runs thousands of them.
    static RECEIVE_BUFFER: RefCell<Vec<u8>> =
        RefCell::new(vec![0; RECEIVE_BATCH_SIZE * RECEIVE_BUFFER_BYTES]);
}

type ConnectionHandler = Box<dyn FnOnce(Arc<QuicConnection>) + Send>;

/// What a server does with a connection attempt.
#[cfg_attr(not(feature = "server"), allow(dead_code))]
pub(crate) enum Admission {
    /// Starts the handshake, and passes the connection to the function.
    Accept(ConnectionHandler),
    /// Makes the client prove its address first.
    Retry,
    Refuse,
}

pub(crate) struct QuicEndpoint {
    pub(super) socket: Arc<dyn AsyncUdpSocket>,
    pub(super) tuning: QuicTuning,
    pub(super) counters: Arc<ByteCounters>,
    /// All endpoints on this port, by the index in their connection ids.
    group: OnceLock<Vec<Weak<Self>>>,
    state: Mutex<EndpointState>,
}

struct EndpointState {
    protocol: quinn_proto::Endpoint,
    routes: HashMap<ConnectionHandle, Route>,
    /// Routes parity datagrams, which have no connection id.
    handles_by_address: HashMap<SocketAddr, ConnectionHandle>,
    /// Started after the lock is released: a runtime that is shutting down drops a spawned driver
    /// at once, and that takes the lock.
    accepted_connections: Vec<(ConnectionHandle, Arc<QuicConnection>, ConnectionHandler)>,
}

struct Route {
    connection: Arc<QuicConnection>,
    initial_address: SocketAddr,
    decoder: ParityDecoder,
}

impl QuicEndpoint {
    pub fn new(
        protocol: quinn_proto::Endpoint,
        socket: Arc<dyn AsyncUdpSocket>,
        tuning: QuicTuning,
        counters: Arc<ByteCounters>,
    ) -> Arc<Self> {
        let state = EndpointState {
            protocol,
            routes: HashMap::new(),
            handles_by_address: HashMap::new(),
            accepted_connections: Vec::new(),
        };
        Arc::new(Self {
            socket,
            tuning,
            counters,
            group: OnceLock::new(),
            state: Mutex::new(state),
        })
    }

    /// Makes `endpoints` pass each datagram to the one whose index its connection id names.
    #[cfg(feature = "server")]
    pub fn form_group(endpoints: &[Arc<Self>]) {
        for endpoint in endpoints {
            endpoint.group.get_or_init(|| endpoints.iter().map(Arc::downgrade).collect());
        }
    }

    /// Returns the endpoint that `datagram` belongs to, unless that is this one.
    fn find_other_owner(&self, datagram: &[u8]) -> Option<Arc<Self>> {
        let group = self.group.get()?;
        let owner = &group[find_endpoint_index(datagram, group.len())?];
        if std::ptr::eq(owner.as_ptr(), self) { None } else { owner.upgrade() }
    }

    /// Starts a client connection, and one task that runs it and then releases the endpoint.
    pub fn start_connection(
        self: Arc<Self>,
        config: ClientConfig,
        address: SocketAddr,
    ) -> io::Result<Arc<QuicConnection>> {
        let mut state = self.state.lock();
        let (handle, protocol) = state
            .protocol
            .connect(Instant::now(), config, address, DEVICE_SERVER_NAME)
            .map_err(io::Error::other)?;
        let connection = state.add_route(handle, QuicConnection::new(protocol, &[]), address);
        drop(state);
        let driver = drive_connection(connection.clone(), self.clone(), handle);
        tokio::spawn(async move {
            tokio::select! {
                biased;
                error = self.receive_datagrams(|_| Admission::Refuse) => {
                    tracing::debug!(%error, "cannot receive from a UDP socket");
                }
                () = driver => {}
            }
        });
        Ok(connection)
    }

    /// Receives until the socket fails. `admit_connection` decides on each connection attempt.
    pub async fn receive_datagrams(
        self: &Arc<Self>,
        admit_connection: impl Fn(&Incoming) -> Admission,
    ) -> io::Error {
        let mut batch_count = 0usize;
        loop {
            match poll_fn(|context| self.poll_batch(context, &admit_connection)).await {
                Ok(()) => {
                    batch_count = batch_count.wrapping_add(1);
                    if batch_count.is_multiple_of(BATCHES_PER_YIELD) {
                        tokio::task::yield_now().await;
                    }
                }
                // Some systems report ICMP errors, which anyone can forge.
                Err(error) if error.kind() == io::ErrorKind::ConnectionReset => {}
                Err(error) => return error,
            }
        }
    }

    fn poll_batch(
        self: &Arc<Self>,
        context: &mut Context<'_>,
        admit_connection: &impl Fn(&Incoming) -> Admission,
    ) -> Poll<io::Result<()>> {
        RECEIVE_BUFFER.with_borrow_mut(|buffer| {
            let mut chunks = buffer.chunks_mut(RECEIVE_BUFFER_BYTES);
            let mut slices: [_; RECEIVE_BATCH_SIZE] =
                std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
            let mut metadata = [RecvMeta::default(); RECEIVE_BATCH_SIZE];
            let count = ready!(self.socket.poll_recv(context, &mut slices, &mut metadata))?;
            let mut state = self.state.lock();
            let now = Instant::now();
            let mut foreign_datagrams = Vec::new();
            for (slice, metadata) in slices.iter().zip(&metadata).take(count) {
                self.counters.received.fetch_add(metadata.len as u64, Relaxed);
                for datagram in slice[..metadata.len].chunks(metadata.stride.max(1)) {
                    if let Some(owner) = self.find_other_owner(datagram) {
                        foreign_datagrams.push((owner, metadata, datagram));
                        continue;
                    }
                    if !is_parity(datagram) {
                        self.handle_datagram(&mut state, now, metadata, datagram, admit_connection);
                        continue;
                    }
                    for recovered in state.recover_datagrams(metadata.addr, datagram) {
                        self.handle_datagram(
                            &mut state,
                            now,
                            metadata,
                            &recovered,
                            admit_connection,
                        );
                    }
                }
            }
            let accepted_connections = std::mem::take(&mut state.accepted_connections);
            drop(state);
            for (handle, connection, serve) in accepted_connections {
                tokio::spawn(drive_connection(connection.clone(), self.clone(), handle));
                serve(connection);
            }
            for (owner, metadata, datagram) in foreign_datagrams {
                let mut state = owner.state.lock();
                owner.handle_datagram(&mut state, now, metadata, datagram, admit_connection);
            }
            Poll::Ready(Ok(()))
        })
    }

    fn handle_datagram(
        self: &Arc<Self>,
        state: &mut EndpointState,
        now: Instant,
        metadata: &RecvMeta,
        datagram: &[u8],
        admit_connection: &impl Fn(&Incoming) -> Admission,
    ) {
        let ecn = metadata.ecn.and_then(|codepoint| EcnCodepoint::from_bits(codepoint as u8));
        let mut data = BytesMut::from(datagram);
        let mut buffer = Vec::new();
        let mut decode_packets = |packets| {
            state.protocol.handle(now, metadata.addr, metadata.dst_ip, ecn, packets, &mut buffer)
        };
        if self.tuning.coalesce_first_request
            && let Some(length) = measure_server_initial(datagram)
            && let Some(DatagramEvent::ConnectionEvent(handle, event)) =
                decode_packets(data.split_to(length))
            && let Some(route) = state.routes.get(&handle)
        {
            route.connection.receive_without_acknowledgement(event, now);
        }
        let response = match decode_packets(data) {
            None => None,
            Some(DatagramEvent::Response(response)) => Some(response),
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                if let Some(route) = state.routes.get_mut(&handle)
                    && route.connection.receive_datagram(event, datagram, now)
                {
                    route.decoder.add_datagram(datagram);
                }
                None
            }
            Some(DatagramEvent::NewConnection(incoming)) => match admit_connection(&incoming) {
                Admission::Refuse => Some(state.protocol.refuse(incoming, &mut buffer)),
                Admission::Retry => Some(match state.protocol.retry(incoming, &mut buffer) {
                    Ok(response) => response,
                    Err(error) => state.protocol.refuse(error.into_incoming(), &mut buffer),
                }),
                Admission::Accept(serve) => {
                    match state.protocol.accept(incoming, now, &mut buffer, None) {
                        Ok((handle, protocol)) => {
                            let connection = QuicConnection::new(protocol, datagram);
                            let connection = state.add_route(handle, connection, metadata.addr);
                            if let Some(route) = state.routes.get_mut(&handle) {
                                route.decoder.add_datagram(datagram);
                            }
                            state.accepted_connections.push((handle, connection, serve));
                            None
                        }
                        Err(error) => error.response,
                    }
                }
            },
        };
        if let Some(response) = response {
            self.send_unreliably(response.destination, response.src_ip, &buffer[..response.size]);
        }
    }

    /// Sends one datagram, or drops it if the socket is full.
    pub(super) fn send_unreliably(
        &self,
        destination: SocketAddr,
        src_ip: Option<IpAddr>,
        contents: &[u8],
    ) {
        let transmit =
            udp::Transmit { destination, ecn: None, contents, segment_size: None, src_ip };
        let _ = self.send_transmit(&transmit);
    }

    pub(super) fn send_transmit(&self, transmit: &udp::Transmit<'_>) -> io::Result<()> {
        self.socket.try_send(transmit)?;
        self.counters.sent.fetch_add(transmit.contents.len() as u64, Relaxed);
        Ok(())
    }

    /// Applies the requests of a connection, such as for new connection ids.
    pub(super) fn handle_events(&self, handle: ConnectionHandle, events: Vec<EndpointEvent>) {
        let mut state = self.state.lock();
        for event in events {
            let is_drained = event.is_drained();
            if let Some(reply) = state.protocol.handle_event(handle, event)
                && let Some(route) = state.routes.get(&handle)
            {
                route.connection.receive_event(reply);
            }
            if is_drained
                && let Some(route) = state.routes.remove(&handle)
                && state.handles_by_address.get(&route.initial_address) == Some(&handle)
            {
                state.handles_by_address.remove(&route.initial_address);
            }
        }
    }

    /// Closes every connection. Their drivers then end without a draining period.
    #[cfg(feature = "server")]
    pub fn close_connections(&self) {
        self.state.lock().routes.values().for_each(|route| route.connection.close());
    }
}

/// Returns the length of the Initial packet in `datagram`, if it is addressed to a client, which
/// has an empty connection id, and other packets follow it.
fn measure_server_initial(datagram: &[u8]) -> Option<usize> {
    // A long header of type Initial, the version, and the length of the destination's id.
    let [0xC0..=0xCF, _, _, _, _, 0, ..] = datagram else { return None };
    let parser = FixedLengthConnectionIdParser::new(0);
    let (_, rest) =
        PartialDecode::new(datagram.into(), &parser, DEFAULT_SUPPORTED_VERSIONS, false).ok()?;
    Some(datagram.len() - rest?.len())
}

impl EndpointState {
    fn add_route(
        &mut self,
        handle: ConnectionHandle,
        connection: Arc<QuicConnection>,
        initial_address: SocketAddr,
    ) -> Arc<QuicConnection> {
        let decoder = ParityDecoder::default();
        self.routes
            .insert(handle, Route { connection: connection.clone(), initial_address, decoder });
        self.handles_by_address.insert(initial_address, handle);
        connection
    }

    fn recover_datagrams(&mut self, address: SocketAddr, parity: &[u8]) -> Vec<bytes::Bytes> {
        let route =
            self.handles_by_address.get(&address).and_then(|handle| self.routes.get_mut(handle));
        route.map(|route| route.decoder.recover_datagrams(parity)).unwrap_or_default()
    }
}
