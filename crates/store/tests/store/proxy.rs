//! A TCP proxy that gives a server a stable address, and can pause or throttle its traffic.

use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

const SLOW_DOWN_RESPONSE: &[u8] = b"HTTP/1.1 503 Slow Down\r\nconnection: close\r\ncontent-length: 36\r\n\r\n<Error><Code>SlowDown</Code></Error>";

pub struct Proxy {
    pub address: SocketAddr,
    /// Connections are closed at once while this is `None`.
    pub target: Mutex<Option<SocketAddr>>,
    pub is_paused: watch::Sender<bool>,
    /// This many of the next HTTP requests get S3's throttling response.
    pub throttle_count: Mutex<u32>,
}

impl Proxy {
    pub async fn start() -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Arc::new(Self {
            address: listener.local_addr().unwrap(),
            target: Mutex::default(),
            is_paused: watch::Sender::new(false),
            throttle_count: Mutex::default(),
        });
        let task_proxy = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(task_proxy.clone().relay_connection(client));
            }
        });
        proxy
    }

    async fn relay_connection(self: Arc<Self>, mut client: TcpStream) -> Option<()> {
        let target = (*self.target.lock())?;
        let mut server = TcpStream::connect(target).await.ok()?;
        client.set_nodelay(true).and(server.set_nodelay(true)).ok()?;
        let ((client_reader, mut client_writer), (server_reader, mut server_writer)) =
            (client.split(), server.split());
        tokio::select! {
            _ = self.copy_bytes(server_reader, &mut client_writer, false) => None,
            is_throttled = self.copy_bytes(client_reader, &mut server_writer, true) => is_throttled,
        }?;
        client_writer.write_all(SLOW_DOWN_RESPONSE).await.ok()?;
        // Closing with unread input would reset the connection before the response is read.
        tokio::io::copy(&mut client, &mut tokio::io::sink()).await.ok().map(drop)
    }

    /// Returns `Some` if it stopped at a request that is to be throttled.
    async fn copy_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        writer: &mut WriteHalf<'_>,
        is_request: bool,
    ) -> Option<()> {
        let mut buffer = vec![0; 64 << 10];
        loop {
            let length = reader.read(&mut buffer).await.ok().filter(|length| *length > 0)?;
            self.is_paused.subscribe().wait_for(|is_paused| !is_paused).await.ok()?;
            if is_request && let count @ 1.. = &mut *self.throttle_count.lock() {
                *count -= 1;
                return Some(());
            }
            writer.write_all(&buffer[..length]).await.ok()?;
        }
    }
}
