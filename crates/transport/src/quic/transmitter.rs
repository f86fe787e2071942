//! The sending side of a socket, which the drivers of an endpoint use in turn.
//!
//! A system call costs far more than a further datagram in it. So the latest datagrams of a driver wait
//! until the end of its step, and its copies and parity join them where segmentation offload permits.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use quinn::udp;
use quinn_proto::Transmit;

use super::{QuicTuning, Socket};
use crate::client::ByteCounters;

const MAX_SEGMENTS_PER_TRANSMIT: usize = 32;

/// What did not fit into the socket's buffer. A driver adds at most two before it stops.
pub(super) type BlockedTransmits = VecDeque<(Transmit, Vec<u8>)>;

/// Datagrams for one system call.
struct QueuedTransmit {
    transmit: Transmit,
    /// False if it has only copies and parity, which are dropped if the socket is full.
    has_original: bool,
}

pub(super) struct Transmitter {
    pub socket: Socket,
    pub tuning: QuicTuning,
    pub counters: Arc<ByteCounters>,
    /// A driver has stopped at its limit of transmits for one step.
    pub has_more_data: bool,
    /// Receives the packets of a connection.
    pub buffer: Vec<u8>,
    /// Invariant: it is `None` between the steps of drivers.
    queued: Option<QueuedTransmit>,
    queued_bytes: Vec<u8>,
}

fn describe_datagram(destination: SocketAddr, src_ip: Option<IpAddr>, size: usize) -> Transmit {
    Transmit { destination, ecn: None, size, segment_size: None, src_ip }
}

/// Adds `datagram` as the last segment of `transmit`, if possible. Only the last segment may be shorter
/// than the first. Returns whether it was added.
fn try_add_segment(transmit: &mut Transmit, datagram: &Transmit, max_segment_count: usize) -> bool {
    let segment_size = transmit.segment_size.unwrap_or(transmit.size);
    let fits = (transmit.destination, transmit.src_ip) == (datagram.destination, datagram.src_ip)
        && transmit.size.is_multiple_of(segment_size)
        && datagram.size <= segment_size
        && transmit.size < segment_size * max_segment_count;
    if fits {
        transmit.segment_size = Some(segment_size);
        transmit.size += datagram.size;
    }
    fits
}

impl Transmitter {
    pub fn new(socket: Socket, tuning: QuicTuning, counters: Arc<ByteCounters>) -> Self {
        let (buffer, queued_bytes) = (Vec::new(), Vec::new());
        Self { socket, tuning, counters, has_more_data: false, buffer, queued: None, queued_bytes }
    }

    pub fn get_max_segment_count(&self) -> usize {
        self.socket.get_max_segment_count().min(MAX_SEGMENTS_PER_TRANSMIT)
    }

    /// Sends one datagram at once, or drops it if the socket is full.
    pub fn send_unreliably(
        &self,
        destination: SocketAddr,
        src_ip: Option<IpAddr>,
        contents: &[u8],
    ) {
        self.try_send(&describe_datagram(destination, src_ip, contents.len()), contents);
    }

    /// Queues `transmit`, whose bytes are in `buffer`.
    pub fn queue_buffer(&mut self, transmit: Transmit, blocked: &mut BlockedTransmits) {
        self.flush_datagrams(blocked);
        std::mem::swap(&mut self.buffer, &mut self.queued_bytes);
        self.queued_bytes.truncate(transmit.size);
        self.queued = Some(QueuedTransmit { transmit, has_original: true });
    }

    /// Queues a copy or parity.
    pub fn queue_redundant(
        &mut self,
        destination: SocketAddr,
        src_ip: Option<IpAddr>,
        contents: &[u8],
        blocked: &mut BlockedTransmits,
    ) {
        let transmit = describe_datagram(destination, src_ip, contents.len());
        let max_segment_count = self.get_max_segment_count();
        let is_added = (self.queued.as_mut()).is_some_and(|queued| {
            try_add_segment(&mut queued.transmit, &transmit, max_segment_count)
        });
        if !is_added {
            self.flush_datagrams(blocked);
            self.queued = Some(QueuedTransmit { transmit, has_original: false });
        }
        self.queued_bytes.extend_from_slice(contents);
    }

    /// Sends the queued datagrams. If the socket is full, they are added to `blocked`.
    pub fn flush_datagrams(&mut self, blocked: &mut BlockedTransmits) {
        let Some(QueuedTransmit { transmit, has_original }) = self.queued.take() else { return };
        let is_sent = blocked.is_empty() && self.try_send(&transmit, &self.queued_bytes);
        if !is_sent && has_original {
            blocked.push_back((transmit, self.queued_bytes.clone()));
        }
        self.queued_bytes.clear();
    }

    /// Sends and removes the transmits of `blocked`, until the socket is full.
    pub fn retry_transmits(&self, blocked: &mut BlockedTransmits) {
        while blocked.pop_front_if(|(transmit, bytes)| self.try_send(transmit, bytes)).is_some() {}
    }

    /// Returns false if the socket is full. Any other error is equivalent to packet loss.
    fn try_send(&self, transmit: &Transmit, contents: &[u8]) -> bool {
        let result = self.socket.try_send(&udp::Transmit {
            destination: transmit.destination,
            ecn: transmit.ecn.and_then(|ecn| udp::EcnCodepoint::from_bits(ecn as u8)),
            contents: &contents[..transmit.size],
            segment_size: transmit.segment_size,
            src_ip: transmit.src_ip,
        });
        // Some network drivers refuse segments. The socket has then dropped them, and lowered its limit.
        if let Some(segment_size) =
            transmit.segment_size.filter(|_| self.get_max_segment_count() == 1)
        {
            return contents[..transmit.size].chunks(segment_size).all(|datagram| {
                let size = datagram.len();
                self.try_send(&Transmit { size, segment_size: None, ..*transmit }, datagram)
            });
        }
        if result.is_ok() {
            self.counters.sent.fetch_add(transmit.size as u64, Relaxed);
        }
        !result.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::Duration;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn datagrams_keep_their_boundaries_order_and_destination() {
        let receivers = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let socket = Socket::bind(([127, 0, 0, 1], 0).into(), false).unwrap();
        let mut transmitter = Transmitter::new(socket, QuicTuning::default(), Arc::default());
        let (mut random, mut blocked) = (StdRng::seed_from_u64(1), BlockedTransmits::new());
        for _ in 0..300 {
            let mut expected = Vec::new();
            for index in 0..random.random_range(1..10) {
                let receiver = &receivers[usize::from(random.random_bool(0.2))];
                let contents = vec![index; [40, 40, 1200, 1200, 1210][random.random_range(0..5)]];
                let address = receiver.local_addr().unwrap();
                if random.random_bool(0.3) {
                    transmitter.buffer.clone_from(&contents);
                    transmitter.queue_buffer(
                        describe_datagram(address, None, contents.len()),
                        &mut blocked,
                    );
                } else {
                    transmitter.queue_redundant(address, None, &contents, &mut blocked);
                }
                expected.push((receiver, contents));
            }
            transmitter.flush_datagrams(&mut blocked);
            for (receiver, contents) in expected {
                let mut buffer = [0; 4096];
                receiver.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
                let length = receiver.recv(&mut buffer).unwrap();
                assert_eq!(buffer[..length], contents);
            }
        }
    }

    #[test]
    fn copies_join_their_original_up_to_the_segment_limit() {
        let create_datagram = || describe_datagram(([127, 0, 0, 1], 1).into(), None, 200);
        let mut transmit = create_datagram();
        let results = [(); 3].map(|()| try_add_segment(&mut transmit, &create_datagram(), 3));
        assert_eq!((results, transmit.size), ([true, true, false], 600));
    }
}
