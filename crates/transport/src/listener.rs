//! The TCP accept loop of the peer and HTTPS servers.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

/// The delay after a failed `accept`, which usually means that no file descriptor is available.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Runs `serve_connection` as a task for each connection, at most `max_connections` at once.
/// Dropping the returned future aborts those tasks.
pub(crate) async fn accept_connections<F: Future<Output = io::Result<()>> + Send + 'static>(
    listener: TcpListener,
    max_connections: usize,
    serve_connection: impl Fn(TcpStream, SocketAddr) -> F,
) {
    let mut tasks = JoinSet::new();
    loop {
        tokio::select! {
            Some(result) = tasks.join_next() => {
                if let Ok(Err(error)) = result {
                    tracing::debug!(%error, "TCP connection closed");
                }
            }
            accepted = listener.accept(), if tasks.len() < max_connections => match accepted {
                Ok((socket, address)) => drop(tasks.spawn(serve_connection(socket, address))),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a TCP connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
        }
    }
}
