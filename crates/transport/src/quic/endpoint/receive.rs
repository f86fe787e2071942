//! Receives datagrams, recovers lost ones and passes them to their connections.

use std::cell::RefCell;
use std::io::{self, IoSliceMut};
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use quinn::udp::RecvMeta;
use quinn_proto::{
    ConnectionHandle, DEFAULT_SUPPORTED_VERSIONS, DatagramEvent, EcnCodepoint,
    FixedLengthConnectionIdParser, Incoming, PartialDecode, Transmit,
};

use super::{Admission, QuicEndpoint};
use crate::quic::connection_id::find_endpoint_index;
use crate::quic::parity::is_parity;
use crate::quic::refusal::{Screening, parse_refusal};

const RECEIVE_BATCH_SIZE: usize = 8;
/// Receiving comes before other tasks, so that a backlog forms in admission control, which orders
/// it, and not in the socket, where it delays acknowledgements and causes retransmissions.
const BATCHES_PER_ROUND: usize = 16;
/// Holds the datagrams that generic receive offload merges into one buffer.
const RECEIVE_BUFFER_BYTES: usize = 64 << 10;

thread_local! {
    /// Shared by all endpoints on a thread, because a simulator runs thousands of them.
    static RECEIVE_BUFFER: RefCell<Vec<u8>> =
        RefCell::new(vec![0; RECEIVE_BATCH_SIZE * RECEIVE_BUFFER_BYTES]);
}

impl QuicEndpoint {
    /// Adds the connections that have received something to `handles`. Returns whether the socket
    /// may hold more.
    pub(super) fn receive_datagrams(
        &mut self,
        context: &mut Context<'_>,
        handles: &mut Vec<ConnectionHandle>,
    ) -> io::Result<bool> {
        RECEIVE_BUFFER.with_borrow_mut(|buffer| {
            let mut chunks = buffer.chunks_mut(RECEIVE_BUFFER_BYTES);
            let mut slices: [_; RECEIVE_BATCH_SIZE] =
                std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
            let mut metadata = [RecvMeta::default(); RECEIVE_BATCH_SIZE];
            for _ in 0..BATCHES_PER_ROUND {
                let count =
                    match self.transmitter.socket.poll_receive(context, &mut slices, &mut metadata)
                    {
                        Poll::Pending => return Ok(false),
                        // Some systems report ICMP errors, which anyone can forge.
                        Poll::Ready(Err(error))
                            if error.kind() == io::ErrorKind::ConnectionReset =>
                        {
                            0
                        }
                        Poll::Ready(result) => result?,
                    };
                let now = Instant::now();
                for (slice, metadata) in slices.iter().zip(&metadata).take(count) {
                    self.transmitter.counters.received.fetch_add(metadata.len as u64, Relaxed);
                    for datagram in slice[..metadata.len].chunks(metadata.stride.max(1)) {
                        self.route_datagram(now, metadata, datagram, handles);
                    }
                }
            }
            Ok(true)
        })
    }

    fn route_datagram(
        &mut self,
        now: Instant,
        metadata: &RecvMeta,
        datagram: &[u8],
        handles: &mut Vec<ConnectionHandle>,
    ) {
        if is_parity(datagram) {
            let handle = self.handles_by_address.get(&metadata.addr);
            let Some(route) = handle.and_then(|handle| self.routes[handle.0].as_mut()) else {
                return;
            };
            for recovered in route.decoder.recover_datagrams(datagram) {
                self.handle_datagram(now, metadata, &recovered, handles);
            }
        } else if let Some(listener) = &self.listener
            && let Some(index) = find_endpoint_index(datagram, listener.inboxes.len())
            && index != listener.endpoint_index
        {
            listener.inboxes[index].add_datagram(*metadata, datagram);
        } else if let Some(delay) = self.initial_id.and_then(|id| parse_refusal(datagram, &id)) {
            if let Some(&handle) = self.handles_by_address.get(&metadata.addr)
                && let Some(route) = &self.routes[handle.0]
            {
                route.driver.connection.receive_refusal(delay);
                handles.push(handle);
            }
        } else {
            match self.screen_datagram(now, metadata, datagram) {
                Screening::Pass => self.handle_datagram(now, metadata, datagram, handles),
                Screening::Drop => {}
                Screening::Respond(response) => {
                    self.transmitter.send_unreliably(metadata.addr, metadata.dst_ip, &response)
                }
            }
        }
    }

    fn get_receive_delay(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.backlog_start_time.unwrap_or(now))
    }

    fn screen_datagram(&mut self, now: Instant, metadata: &RecvMeta, datagram: &[u8]) -> Screening {
        let receive_delay = self.get_receive_delay(now);
        let has_long_header = datagram.first().is_some_and(|byte| byte & 0x80 != 0);
        match &mut self.listener {
            Some(listener)
                if has_long_header && !self.handles_by_address.contains_key(&metadata.addr) =>
            {
                listener.gate.screen_datagram(datagram, receive_delay)
            }
            _ => Screening::Pass,
        }
    }

    pub(super) fn handle_datagram(
        &mut self,
        now: Instant,
        metadata: &RecvMeta,
        datagram: &[u8],
        handles: &mut Vec<ConnectionHandle>,
    ) {
        let ecn = metadata.ecn.and_then(|codepoint| EcnCodepoint::from_bits(codepoint as u8));
        let mut data = BytesMut::from(datagram);
        let mut buffer = Vec::new();
        let mut decode_packets = |packets| {
            self.protocol.handle(now, metadata.addr, metadata.dst_ip, ecn, packets, &mut buffer)
        };
        if self.transmitter.tuning.coalesce_first_request
            && let Some(length) = measure_server_initial(datagram)
            && let Some(DatagramEvent::ConnectionEvent(handle, event)) =
                decode_packets(data.split_to(length))
            && let Some(route) = &self.routes[handle.0]
        {
            route.driver.connection.receive_without_acknowledgement(event, now);
        }
        let has_short_header = data.first().is_some_and(|byte| byte & 0x80 == 0);
        let response = match decode_packets(data) {
            None => None,
            Some(DatagramEvent::Response(response)) => Some(response),
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                if let Some(route) = &mut self.routes[handle.0]
                    && let Some(may_have_parity) = route.driver.connection.receive_datagram(
                        event,
                        datagram,
                        has_short_header,
                        now,
                    )
                {
                    handles.push(handle);
                    if may_have_parity {
                        route.decoder.add_datagram(datagram);
                    }
                }
                None
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                self.handle_incoming(now, incoming, datagram, &mut buffer)
            }
        };
        if let Some(response) = response {
            self.transmitter.send_unreliably(
                response.destination,
                response.src_ip,
                &buffer[..response.size],
            );
        }
    }

    /// Returns the response in `buffer`, if the connection is not accepted.
    fn handle_incoming(
        &mut self,
        now: Instant,
        incoming: Incoming,
        datagram: &[u8],
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let receive_delay = self.get_receive_delay(now);
        let admission = self.listener.as_mut().and_then(|listener| {
            let is_admitted = listener.gate.is_admitted(incoming.orig_dst_cid(), receive_delay);
            is_admitted.then(|| (listener.admit_connection)(&incoming))
        });
        match admission.unwrap_or(Admission::Refuse) {
            Admission::Refuse => Some(self.protocol.refuse(incoming, buffer)),
            Admission::Retry => Some(match self.protocol.retry(incoming, buffer) {
                Ok(response) => response,
                Err(error) => self.protocol.refuse(error.into_incoming(), buffer),
            }),
            Admission::Accept(handler) => match self.protocol.accept(incoming, now, buffer, None) {
                Ok((handle, mut protocol)) => {
                    // quinn does not record the number of a connection's first packet, and would
                    // answer its first copy with another datagram.
                    if protocol.has_0rtt()
                        && let Some(DatagramEvent::ConnectionEvent(_, event)) =
                            self.protocol.handle(
                                now,
                                protocol.remote_address(),
                                protocol.local_ip(),
                                None,
                                datagram.into(),
                                buffer,
                            )
                    {
                        protocol.handle_event(event);
                    }
                    self.add_route(handle, protocol, datagram, Some(handler))
                        .decoder
                        .add_datagram(datagram);
                    None
                }
                Err(error) => error.response,
            },
        }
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
