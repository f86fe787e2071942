//! Chooses loopback ports that stay free while a server is down and many clusters start at once.
//!
//! Ports come in aligned blocks below the kernel's ephemeral range, so no outgoing connection takes
//! one. A listener on the first port of a block reserves it against other launchers.

use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Result, bail};

const FIRST_PORT: u16 = 10_240;
const PORTS_PER_BLOCK: u16 = 32;
/// The blocks end at 16,384, where the ephemeral range of some systems starts.
const BLOCK_COUNT: u16 = 192;

/// Hands out ports, and holds their blocks until it is dropped.
#[derive(Default)]
pub(crate) struct PortAllocator {
    reservations: Vec<TcpListener>,
    free_ports: Range<u16>,
}

impl PortAllocator {
    /// Returns the first of `port_count` consecutive ports that are free for TCP and UDP.
    pub fn allocate_ports(&mut self, port_count: u16) -> Result<u16> {
        if self.free_ports.len() < port_count.into() {
            self.reserve_block()?;
        }
        self.free_ports.start += port_count;
        Ok(self.free_ports.start - port_count)
    }

    fn reserve_block(&mut self) -> Result<()> {
        let start_index = (RandomState::new().hash_one(()) % u64::from(BLOCK_COUNT)) as u16;
        for block_index in (start_index..BLOCK_COUNT).chain(0..start_index) {
            let first_port = FIRST_PORT + block_index * PORTS_PER_BLOCK;
            let Ok(reservation) = TcpListener::bind((Ipv4Addr::LOCALHOST, first_port)) else {
                continue;
            };
            let ports = first_port + 1..first_port + PORTS_PER_BLOCK;
            if ports.clone().all(is_port_free) {
                self.reservations.push(reservation);
                self.free_ports = ports;
                return Ok(());
            }
        }
        bail!("no {PORTS_PER_BLOCK} consecutive free ports from {FIRST_PORT}; set a base port")
    }
}

pub(crate) fn is_port_free(port: u16) -> bool {
    let address = (Ipv4Addr::LOCALHOST, port);
    TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn allocators_never_share_a_port() {
        let mut allocators: Vec<PortAllocator> = (0..30).map(|_| Default::default()).collect();
        let mut ports = HashSet::new();
        for allocator in &mut allocators {
            for _ in 0..8 {
                let first_port = allocator.allocate_ports(5).unwrap();
                assert!((first_port..first_port + 5).all(|port| ports.insert(port)));
            }
        }
    }
}
