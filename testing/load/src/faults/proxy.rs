//! A loopback TCP proxy that can stop each direction.
//!
//! A stopped direction holds its bytes, as a network that drops packets does to TCP: the sender
//! sees no error, and the bytes arrive late if the connection outlives the partition.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};

/// Whether bytes pass from one process to another. Proxies in both directions share it.
pub type Gate = watch::Receiver<bool>;

/// Forwards connections until it is dropped.
pub struct Proxy {
    pub address: SocketAddr,
    task: JoinHandle<()>,
}

impl Proxy {
    /// Listens on a free loopback port. Requests pass `forward_gate` and replies `reverse_gate`.
    pub fn start_proxy(
        runtime: &Handle,
        target: SocketAddr,
        forward_gate: Gate,
        reverse_gate: Gate,
    ) -> io::Result<Self> {
        let _context = runtime.enter();
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let listener = TcpListener::from_std(listener)?;
        let task = runtime.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let Ok((client, _)) = listener.accept().await else { continue };
                while connections.try_join_next().is_some() {}
                let gates = (forward_gate.clone(), reverse_gate.clone());
                connections.spawn(forward_connection(client, target, gates));
            }
        });
        Ok(Self { address, task })
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn wait_until_open(gate: &mut Gate) -> io::Result<()> {
    gate.wait_for(|is_open| *is_open).await.map(drop).map_err(io::Error::other)
}

async fn forward_connection(
    mut client: TcpStream,
    target: SocketAddr,
    (mut forward_gate, mut reverse_gate): (Gate, Gate),
) -> io::Result<()> {
    // A TCP handshake needs both directions.
    wait_until_open(&mut forward_gate).await?;
    wait_until_open(&mut reverse_gate).await?;
    let mut server = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((client_reader, client_writer), (server_reader, server_writer)) =
        (client.split(), server.split());
    tokio::try_join!(
        copy_bytes(client_reader, server_writer, forward_gate),
        copy_bytes(server_reader, client_writer, reverse_gate)
    )
    .map(drop)
}

async fn copy_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    mut gate: Gate,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let result = reader.read(&mut buffer).await;
        // A close or reset does not cross a partition either.
        wait_until_open(&mut gate).await?;
        match result? {
            0 => return writer.shutdown().await,
            length => writer.write_all(&buffer[..length]).await?,
        }
    }
}
