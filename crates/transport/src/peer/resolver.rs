//! Resolves the names of servers outside the runtime's bounded pool of blocking threads.
//!
//! A lookup cannot be cancelled, so it outlives the timeout of its connection attempt. While DNS does
//! not answer, repeated attempts would take every thread of that pool.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs as _};

use tokio::sync::oneshot;

/// Returns the socket addresses of `address`, which has the form `host:port`.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(socket_address) = address.parse() {
        return Ok(vec![socket_address]);
    }
    let (address, (sender, receiver)) = (address.to_owned(), oneshot::channel());
    let send_addresses = move || drop(sender.send(address.to_socket_addrs().map(Vec::from_iter)));
    std::thread::Builder::new().name("lazypage-dns".into()).spawn(send_addresses)?;
    receiver.await.map_err(io::Error::other)?
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::runtime::Builder;

    use super::*;

    #[test]
    fn lookup_needs_no_thread_of_the_blocking_pool() {
        let runtime =
            Builder::new_current_thread().max_blocking_threads(1).enable_time().build().unwrap();
        let (_stall_sender, stall_receiver) = std::sync::mpsc::channel::<()>();
        runtime.spawn_blocking(move || stall_receiver.recv());
        let resolve = |address| {
            let timeout = Duration::from_secs(120);
            runtime
                .block_on(async { tokio::time::timeout(timeout, resolve_address(address)).await })
        };
        for address in ["localhost:7", "127.0.0.1:7", "[::1]:7"] {
            let addresses = resolve(address).unwrap().unwrap();
            assert!(addresses[0].ip().is_loopback() && addresses[0].port() == 7, "{addresses:?}");
        }
        assert!(resolve("localhost").unwrap().is_err());
    }
}
