//! Applies a [`LinkModel`] to real UDP sockets.
//!
//! Each socket has one task, which moves packets between the operating system's socket and two
//! delay queues. The task outlives the socket's last handle until the packets sent have arrived.

use std::collections::VecDeque;
use std::future::{Future, poll_fn};
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use parking_lot::{Mutex, RwLock};
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::io::ReadBuf;

use crate::link::{Delivery, Direction, LinkCounters, LinkModel, LinkProfile};

/// Bounds each queue of a socket, whatever the profile's bandwidth and delay.
const MAX_QUEUED_PACKET_COUNT: usize = 16_384;
/// Larger than the MTU, so that the model sees an oversized packet as such.
const RECEIVE_BUFFER_BYTES: usize = 2048;

/// One device's link. Clones, and all sockets bound through them, share its bandwidth and state.
#[derive(Clone, Debug)]
pub struct Link {
    model: Arc<Mutex<LinkModel>>,
    blocked_peers: BlockedPeers,
}

/// Peer addresses to and from which every packet is dropped. Clones share one set.
#[derive(Clone, Debug, Default)]
pub struct BlockedPeers(Arc<RwLock<Vec<SocketAddr>>>);

impl BlockedPeers {
    /// Replaces the set.
    pub fn set_addresses(&self, addresses: Vec<SocketAddr>) {
        *self.0.write() = addresses;
    }
}

impl Link {
    /// Creates a link that is up. It holds no socket or task by itself.
    pub fn new(profile: LinkProfile, seed: u64) -> Self {
        let model = Arc::new(Mutex::new(LinkModel::new(profile, seed)));
        Self { model, blocked_peers: BlockedPeers::default() }
    }

    /// Makes the link follow `blocked_peers`, which many links can share.
    pub fn with_blocked_peers(self, blocked_peers: BlockedPeers) -> Self {
        Self { blocked_peers, ..self }
    }

    /// See [`LinkModel::set_up`].
    pub fn set_up(&self) {
        self.model.lock().set_up(Instant::now());
    }

    /// See [`LinkModel::set_down`].
    pub fn set_down(&self) {
        self.model.lock().set_down(Instant::now());
    }

    /// See [`LinkModel::set_profile`].
    pub fn set_profile(&self, profile: LinkProfile) {
        self.model.lock().set_profile(profile);
    }

    /// Returns the totals of all sockets since the link was created.
    pub fn get_counters(&self) -> LinkCounters {
        self.model.lock().get_counters()
    }

    /// Binds a UDP socket to `local_address` behind this link, for
    /// `quinn::Endpoint::new_with_abstract_socket`. Fails outside a Tokio runtime context.
    pub fn bind_socket(&self, local_address: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        let runtime = tokio::runtime::Handle::try_current().map_err(io::Error::other)?;
        let socket = std::net::UdpSocket::bind(local_address)?;
        socket.set_nonblocking(true)?;
        let local_address = socket.local_addr()?;
        let socket = tokio::net::UdpSocket::from_std(socket)?;
        let shared = Arc::new(SharedState { link: self.clone(), queues: Mutex::default() });
        runtime.spawn(forward_packets(socket, shared.clone()));
        Ok(Arc::new(LinkSocket { shared, local_address }))
    }
}

#[derive(Clone, Debug)]
struct Packet {
    delivery: Delivery,
    peer_address: SocketAddr,
    payload: Vec<u8>,
}

#[derive(Debug, Default)]
struct Queues {
    outbound: VecDeque<Packet>,
    inbound: VecDeque<Packet>,
    arrived: VecDeque<Packet>,
    receiver_waker: Option<Waker>,
    forwarder_waker: Option<Waker>,
    is_closed: bool,
}

#[derive(Debug)]
struct SharedState {
    link: Link,
    queues: Mutex<Queues>,
}

impl SharedState {
    fn enqueue_packet(&self, direction: Direction, peer_address: SocketAddr, payload: &[u8]) {
        if self.link.blocked_peers.0.read().contains(&peer_address) {
            return;
        }
        let delivery =
            self.link.model.lock().offer_packet(direction, payload.len(), Instant::now());
        let Some(delivery) = delivery else { return };
        let queues = &mut *self.queues.lock();
        let queue = match direction {
            Direction::Up => &mut queues.outbound,
            Direction::Down => &mut queues.inbound,
        };
        let was_empty = queue.is_empty();
        if queue.len() < MAX_QUEUED_PACKET_COUNT {
            let packet = Packet { delivery, peer_address, payload: payload.to_vec() };
            queue.extend(std::iter::repeat_n(packet, delivery.copy_count));
        }
        // The forwarder enqueues inbound packets itself, and its timer covers a non-empty queue.
        if direction == Direction::Up
            && was_empty
            && let Some(waker) = queues.forwarder_waker.take()
        {
            waker.wake();
        }
    }

    /// Removes the first packet of `queue` that has arrived by `now` and survived the link.
    fn pop_arrived_packet(&self, queue: &mut VecDeque<Packet>, now: Instant) -> Option<Packet> {
        std::iter::from_fn(|| queue.pop_front_if(|packet| packet.delivery.arrival_time <= now))
            .find(|packet| self.link.model.lock().is_deliverable(&packet.delivery))
    }
}

async fn forward_packets(socket: tokio::net::UdpSocket, shared: Arc<SharedState>) {
    // Until the runtime has seen the socket writable, `try_send_to` would fail.
    if socket.writable().await.is_err() {
        return;
    }
    let mut timer = pin!(tokio::time::sleep_until(Instant::now().into()));
    let mut buffer = [0; RECEIVE_BUFFER_BYTES];
    poll_fn(|context| {
        loop {
            let mut received = ReadBuf::new(&mut buffer);
            while let Poll::Ready(result) = socket.poll_recv_from(context, &mut received) {
                if let Ok(peer_address) = result {
                    shared.enqueue_packet(Direction::Down, peer_address, received.filled());
                }
                received.clear();
            }
            let now = Instant::now();
            let queues = &mut *shared.queues.lock();
            while let Some(packet) = shared.pop_arrived_packet(&mut queues.outbound, now) {
                // A full socket buffer or an unreachable peer is packet loss.
                let _ = socket.try_send_to(&packet.payload, packet.peer_address);
            }
            while let Some(packet) = shared.pop_arrived_packet(&mut queues.inbound, now) {
                if queues.arrived.len() < MAX_QUEUED_PACKET_COUNT {
                    queues.arrived.push_back(packet);
                }
                if let Some(waker) = queues.receiver_waker.take() {
                    waker.wake();
                }
            }
            if queues.is_closed && queues.outbound.is_empty() {
                return Poll::Ready(());
            }
            queues.forwarder_waker = Some(context.waker().clone());
            let heads = queues.outbound.front().into_iter().chain(queues.inbound.front());
            let Some(deadline) = heads.map(|packet| packet.delivery.arrival_time).min() else {
                return Poll::Pending;
            };
            timer.as_mut().reset(deadline.into());
            if timer.as_mut().poll(context).is_pending() {
                return Poll::Pending;
            }
        }
    })
    .await
}

#[derive(Debug)]
struct LinkSocket {
    shared: Arc<SharedState>,
    local_address: SocketAddr,
}

impl Drop for LinkSocket {
    fn drop(&mut self) {
        let mut queues = self.shared.queues.lock();
        queues.is_closed = true;
        if let Some(waker) = queues.forwarder_waker.take() {
            waker.wake();
        }
    }
}

/// A full queue drops packets, so sending never blocks.
#[derive(Debug)]
struct AlwaysWritable;

impl UdpPoller for AlwaysWritable {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl AsyncUdpSocket for LinkSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(AlwaysWritable)
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let segment_bytes = transmit.segment_size.unwrap_or(transmit.contents.len()).max(1);
        for payload in transmit.contents.chunks(segment_bytes) {
            self.shared.enqueue_packet(Direction::Up, transmit.destination, payload);
        }
        Ok(())
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let mut queues = self.shared.queues.lock();
        if queues.arrived.is_empty() {
            queues.receiver_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let packet_count = queues.arrived.len().min(buffers.len()).min(metadata.len());
        let slots = buffers.iter_mut().zip(metadata);
        for (packet, (buffer, metadata)) in queues.arrived.drain(..packet_count).zip(slots) {
            let len = packet.payload.len().min(buffer.len());
            buffer[..len].copy_from_slice(&packet.payload[..len]);
            *metadata =
                RecvMeta { addr: packet.peer_address, len, stride: len, ..RecvMeta::default() };
        }
        Poll::Ready(Ok(packet_count))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.local_address)
    }

    fn may_fragment(&self) -> bool {
        false
    }
}
