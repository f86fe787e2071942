//! One UDP socket and its connections, run by one task.
//!
//! Each round of the loop receives what has arrived, and then runs the driver of every connection
//! that has received something, has been written to, or has an expired timer. A server then runs its
//! [`Batch`] of requests, and sends their replies. A busy server starts one round per tick, and nothing
//! else wakes it. During a long batch, it receives and sends at short intervals.

mod receive;

use std::collections::{BTreeSet, HashMap};
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{ClientConfig, ConnectionHandle, ConnectionId, EndpointEvent, Incoming};

use super::driver::Driver;
use super::flight::MIN_PROTECTED_RTT;
use super::inbox::{Inbox, Work};
use super::parity::ParityDecoder;
use super::refusal::{InitialId, WakeGate, create_initial_id};
use super::repeater::FlightRepeater;
use super::tick::TickController;
use super::transmitter::Transmitter;
use super::{QuicConnection, QuicStream, QuicTuning, Socket};
use crate::batch::Batch;
use crate::client::ByteCounters;
use crate::tls::DEVICE_SERVER_NAME;

/// How long an endpoint without a timer sleeps.
const MAX_SLEEP: Duration = Duration::from_secs(60);
/// Without a tick, no request starts in a round that has lasted this long.
const MIN_BATCH_TIME: Duration = Duration::from_micros(250);
/// A finished reply waits for at most this much of the rest of its batch.
const SEND_INTERVAL: Duration = Duration::from_millis(2);

/// A server's side of one connection. It is dropped when the connection has ended.
pub(crate) trait ConnectionHandler: Send {
    /// The handshake has succeeded.
    fn handle_handshake(&mut self);
    /// The client has opened `stream`.
    fn handle_stream(&mut self, stream: QuicStream);
}

/// What a server does with a connection attempt.
#[cfg_attr(not(feature = "server"), allow(dead_code))]
pub(crate) enum Admission {
    Accept(Box<dyn ConnectionHandler>),
    /// Makes the client prove its address first.
    Retry,
    Refuse,
}

/// What only a server's endpoint has.
pub(crate) struct Listener {
    pub gate: WakeGate,
    /// Applies the limits on connections to one that has passed `gate`.
    pub admit_connection: Box<dyn Fn(&Incoming) -> Admission + Send>,
    /// The inboxes of all endpoints on this port, by the index in their connection ids.
    pub inboxes: Arc<[Arc<Inbox>]>,
    pub endpoint_index: usize,
    pub batch: Batch,
}

/// How a client starts a connection.
pub(crate) struct FirstFlight {
    /// The round-trip time of an earlier connection.
    pub rtt: Option<Duration>,
    /// The content of a stream to send in 0-RTT packets, and the expected length of its reply.
    pub request: Option<(Bytes, usize)>,
    /// See [`HandshakeAttempt::is_retry`](super::HandshakeAttempt::is_retry).
    pub is_retry: bool,
    /// See [`HandshakeAttempt::continues_wake`](super::HandshakeAttempt::continues_wake).
    pub continues_wake: bool,
}

/// Dropping an endpoint closes its connections, and tells their peers.
pub(crate) struct QuicEndpoint {
    protocol: quinn_proto::Endpoint,
    transmitter: Transmitter,
    listener: Option<Listener>,
    /// The destination id of a client's first flight.
    initial_id: Option<InitialId>,
    inbox: Arc<Inbox>,
    work: Work,
    /// By connection handle. quinn reuses handles, so they are dense.
    routes: Vec<Option<Box<Route>>>,
    /// Routes parity datagrams, which have no connection id.
    handles_by_address: HashMap<SocketAddr, ConnectionHandle>,
    /// The `deadline` of each route.
    timers: BTreeSet<(Instant, ConnectionHandle)>,
    tick: TickController,
    /// Since when every read of the socket has returned datagrams, or was overdue.
    backlog_start_time: Option<Instant>,
}

struct Route {
    driver: Driver,
    handler: Option<Box<dyn ConnectionHandler>>,
    initial_address: SocketAddr,
    decoder: ParityDecoder,
    deadline: Option<Instant>,
    counted_window: Option<Instant>,
}

impl QuicEndpoint {
    pub fn new(
        protocol: quinn_proto::Endpoint,
        socket: Socket,
        tuning: QuicTuning,
        counters: Arc<ByteCounters>,
        listener: Option<Listener>,
    ) -> Self {
        let inbox = listener.as_ref().map(|it| it.inboxes[it.endpoint_index].clone());
        Self {
            protocol,
            tick: TickController::new(tuning.max_tick, Instant::now()),
            transmitter: Transmitter::new(socket, tuning, counters),
            listener,
            initial_id: None,
            inbox: inbox.unwrap_or_default(),
            work: Work::default(),
            routes: Vec::new(),
            handles_by_address: HashMap::new(),
            timers: BTreeSet::new(),
            backlog_start_time: None,
        }
    }

    /// Starts a client connection, and a task that runs the endpoint until that has ended.
    /// Returns the stream of the request in `first_flight`, if the session has 0-RTT keys.
    pub fn start_connection(
        mut self,
        mut config: ClientConfig,
        address: SocketAddr,
        first_flight: FirstFlight,
    ) -> io::Result<(Arc<QuicConnection>, Option<QuicStream>)> {
        let id = create_initial_id(first_flight.is_retry, first_flight.continues_wake);
        let id = ConnectionId::new(self.initial_id.insert(id));
        config.initial_dst_cid_provider(Arc::new(move || id));
        let (handle, protocol) = (self.protocol)
            .connect(Instant::now(), config, address, DEVICE_SERVER_NAME)
            .map_err(io::Error::other)?;
        let (request, reply_bytes) = first_flight.request.filter(|_| protocol.has_0rtt()).unzip();
        let QuicTuning { protect_client_hello, initial_rtt, .. } = self.transmitter.tuning;
        let driver = &mut self.add_route(handle, protocol, &[], None).driver;
        if protect_client_hello {
            // If the round trip is still that short, the handshake ends before the first copy.
            let rtt = first_flight.rtt.filter(|rtt| *rtt >= MIN_PROTECTED_RTT);
            driver.repeater = FlightRepeater::new(rtt.unwrap_or(initial_rtt), reply_bytes);
        }
        let connection = driver.connection.clone();
        let stream_id = request.and_then(|request| connection.state.lock().send_early(request));
        let stream = stream_id.map(|id| QuicStream::new(connection.clone(), id));
        tokio::spawn(async move {
            if let Err(error) = self.run_loop().await {
                tracing::debug!(%error, "cannot receive from a UDP socket");
            }
        });
        Ok((connection, stream))
    }

    /// Runs until the socket fails, or a client's connection has ended.
    pub async fn run_loop(&mut self) -> io::Result<()> {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        poll_fn(|context| {
            let Some(deadline) = self.run_round(context)? else { return Poll::Ready(Ok(())) };
            // An early expiry is harmless, and cheaper than moving the timer in every round.
            if timer.is_elapsed() || deadline < timer.deadline().into_std() {
                timer.as_mut().reset(deadline.into());
            }
            if timer.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await
    }

    /// Returns when the next round is due, or `None` if there is none.
    fn run_round(&mut self, context: &mut Context<'_>) -> io::Result<Option<Instant>> {
        let start_time = Instant::now();
        let tick = self.tick.update_tick(start_time);
        self.transmitter.socket.set_registered(tick.is_none())?;
        let _round = self.listener.as_ref().map(|listener| listener.batch.begin_round());
        let mut work = std::mem::take(&mut self.work);
        self.take_inbox(start_time, &mut work);
        // A tick that has not elapsed yet is no backlog.
        self.backlog_start_time.take_if(|time| *time > start_time);
        self.backlog_start_time.get_or_insert(start_time);
        // The last quarter of a tick is for sending.
        let batch_deadline = start_time + tick.map_or(MIN_BATCH_TIME, |tick| tick * 3 / 4);
        let mut has_more_work;
        loop {
            // Other threads can run the requests, but only this one can empty the socket.
            has_more_work = self.receive_datagrams(context, &mut work.handles)?;
            while has_more_work && tick.is_some() && Instant::now() < batch_deadline {
                has_more_work = self.receive_datagrams(context, &mut work.handles)?;
            }
            if !has_more_work {
                self.backlog_start_time = tick.map(|tick| Instant::now() + tick);
            }
            self.take_expired_timers(&mut work.handles);
            self.run_drivers(&mut work.handles);
            if !self.run_batch(batch_deadline, &mut work) {
                break;
            }
        }
        self.work = work;

        if self.listener.is_none() && self.timers.is_empty() {
            return Ok(None);
        }
        has_more_work |= std::mem::take(&mut self.transmitter.has_more_data);
        if has_more_work {
            context.waker().wake_by_ref();
        }
        Ok(Some(match tick {
            Some(tick) => start_time + tick,
            None => {
                self.inbox.register_waker(context.waker());
                self.listener.iter_mut().for_each(|it| it.batch.register_waker(context));
                self.timers.first().map_or(start_time + MAX_SLEEP, |(deadline, _)| *deadline)
            }
        }))
    }

    fn take_expired_timers(&mut self, handles: &mut Vec<ConnectionHandle>) {
        let now = Instant::now();
        while let Some(&(deadline, handle)) = self.timers.first()
            && deadline <= now
        {
            self.timers.pop_first();
            if let Some(route) = &mut self.routes[handle.0] {
                route.deadline = None;
            }
            handles.push(handle);
        }
    }

    /// Runs requests for [`SEND_INTERVAL`], and sends their replies. Returns whether requests remain
    /// for this round, which starts none after `deadline`.
    fn run_batch(&mut self, deadline: Instant, work: &mut Work) -> bool {
        let Some(Listener { batch, .. }) = &mut self.listener else { return false };
        let has_tasks = batch.run_tasks(deadline.min(Instant::now() + SEND_INTERVAL));
        let is_overdue = has_tasks && Instant::now() >= deadline;
        if is_overdue {
            batch.move_tasks_to_runtime();
        }
        self.take_inbox(Instant::now(), work);
        self.run_drivers(&mut work.handles);
        has_tasks && !is_overdue
    }

    /// Fills `work`, which is empty, with the connections that other tasks have scheduled.
    fn take_inbox(&mut self, now: Instant, work: &mut Work) {
        self.inbox.swap_work(work);
        for (metadata, datagram) in work.datagrams.drain(..) {
            self.handle_datagram(now, &metadata, &datagram, &mut work.handles);
        }
    }

    fn run_drivers(&mut self, handles: &mut Vec<ConnectionHandle>) {
        handles.sort_unstable();
        handles.dedup();
        handles.drain(..).for_each(|handle| self.run_driver(handle));
    }

    fn run_driver(&mut self, handle: ConnectionHandle) {
        // The inbox may name a connection that has ended since.
        let Some(Some(route)) = self.routes.get_mut(handle.0) else { return };
        let mut is_drained = false;
        let handle_event = |event: EndpointEvent| {
            is_drained |= event.is_drained();
            self.protocol.handle_event(handle, event)
        };
        let deadline =
            route.driver.run_step(&mut self.transmitter, route.handler.as_mut(), handle_event);
        if route.driver.take_has_new_stream() {
            self.tick.count_connection(&mut route.counted_window);
        }
        let deadline = deadline.filter(|_| !is_drained);
        if deadline != route.deadline {
            if let Some(previous_deadline) = std::mem::replace(&mut route.deadline, deadline) {
                self.timers.remove(&(previous_deadline, handle));
            }
            self.timers.extend(deadline.map(|deadline| (deadline, handle)));
        }
        if deadline.is_none() {
            if self.handles_by_address.get(&route.initial_address) == Some(&handle) {
                self.handles_by_address.remove(&route.initial_address);
            }
            self.routes[handle.0] = None;
            if !is_drained {
                self.protocol.handle_event(handle, EndpointEvent::drained());
            }
        }
    }

    /// `first_datagram` is the one that made a server accept the connection, and empty on a client.
    fn add_route(
        &mut self,
        handle: ConnectionHandle,
        protocol: quinn_proto::Connection,
        first_datagram: &[u8],
        handler: Option<Box<dyn ConnectionHandler>>,
    ) -> &mut Route {
        let initial_address = protocol.remote_address();
        let connection = QuicConnection::new(protocol, first_datagram, self.inbox.clone(), handle);
        let route = Route {
            driver: Driver::new(connection),
            handler,
            initial_address,
            decoder: ParityDecoder::default(),
            deadline: Some(Instant::now()),
            counted_window: None,
        };
        self.timers.extend(route.deadline.map(|deadline| (deadline, handle)));
        self.handles_by_address.insert(initial_address, handle);
        self.routes.resize_with(self.routes.len().max(handle.0 + 1), || None);
        self.routes[handle.0].insert(Box::new(route))
    }
}

impl Drop for QuicEndpoint {
    fn drop(&mut self) {
        for index in 0..self.routes.len() {
            if let Some(route) = &mut self.routes[index] {
                route.handler = None;
                route.driver.connection.close();
                self.run_driver(ConnectionHandle(index));
            }
        }
    }
}
