//! Connection ids that name the endpoint of their connection.
//!
//! The kernel selects one of a server's sockets by the client's address. After a NAT rebinding it
//! selects another, whose endpoint must pass the datagram on. Each id thus has exactly one endpoint
//! that may answer it with a stateless reset (RFC 9000, section 21.11).

use std::time::Duration;

use quinn_proto::{ConnectionId, ConnectionIdGenerator};

const SERVER_ID_BYTES: usize = 8;

/// Generates random ids for which [`find_endpoint_index`] returns `endpoint_index`.
#[cfg_attr(not(feature = "server"), allow(dead_code))]
pub(crate) struct RoutedIdGenerator {
    pub endpoint_index: usize,
    pub endpoint_count: usize,
}

impl ConnectionIdGenerator for RoutedIdGenerator {
    fn generate_cid(&mut self) -> ConnectionId {
        let count = self.endpoint_count as u64;
        let id = rand::random_range(0..u64::MAX / count) * count + self.endpoint_index as u64;
        ConnectionId::new(&id.to_le_bytes())
    }

    fn cid_len(&self) -> usize {
        SERVER_ID_BYTES
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

/// Returns the endpoint that issued the id of `datagram`, if that has a short header.
pub(super) fn find_endpoint_index(datagram: &[u8], endpoint_count: usize) -> Option<usize> {
    let [0x40..=0x7F, rest @ ..] = datagram else { return None };
    let id = u64::from_le_bytes(*rest.first_chunk::<SERVER_ID_BYTES>()?);
    Some(id.checked_rem(endpoint_count as u64)? as usize)
}
