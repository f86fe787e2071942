//! Client connections over HTTP/2 and TLS, for networks that block UDP.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::client::conn::http2;
use hyper::{Method, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use lazypage_core::{Error, Result, bail};
use rustls::RootCertStore;
use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio_rustls::TlsConnector;

use super::ByteCounters;
use super::connection::{
    Connection, EncodedRequest, ReplyEvent, ReplyEvents, build_certificate_error,
    build_refusal_error, build_tls_config, build_version_error, convert_network_error,
};
use super::proxy::Tunnel;
use super::silence::SilenceDetector;
use crate::tls::{DEVICE_SERVER_NAME, REFUSAL_ALERT, parse_server_name};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// Long, because a ping waits behind the data in the TCP buffers of a slow link.
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(30);
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// Far above the stream window, so that unread bulk replies do not block other replies.
const CONNECTION_WINDOW_BYTES: u32 = 128 << 20;
const MAX_HINTS_BYTES: usize = 1 << 20;
const READ_BUFFER_BYTES: usize = 64 << 10;

/// With a `tunnel`, `address` is that of its proxy.
pub(super) async fn connect_https(
    address: SocketAddr,
    tunnel: Option<&Tunnel>,
    roots: Arc<RootCertStore>,
    post_quantum: bool,
    counters: Arc<ByteCounters>,
) -> Result<Box<dyn Connection>> {
    let silence = Arc::new(SilenceDetector::default());
    let start_time = Instant::now();
    let connect_tls = async {
        let mut socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        if let Some(tunnel) = tunnel {
            socket =
                tunnel.establish(socket).await.map_err(|error| io::Error::other(error.message))?;
        }
        let socket = CountingSocket { socket, counters, silence: silence.clone() };
        let config = build_tls_config(roots, post_quantum, b"h2".to_vec())?;
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
        TlsConnector::from(Arc::new(config))
            .connect(parse_server_name(DEVICE_SERVER_NAME)?, socket)
            .await
    };
    let stream = tokio::time::timeout(CONNECT_TIMEOUT, connect_tls)
        .await
        .map_err(convert_network_error)?
        .map_err(convert_handshake_error)?;
    // The TCP and TLS handshakes take one round trip each.
    let rtt = start_time.elapsed() / 2;
    let (sender, driver) = http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .keep_alive_timeout(KEEP_ALIVE_TIMEOUT)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .handshake(TokioIo::new(stream))
        .await
        .map_err(convert_network_error)?;
    Ok(Box::new(HttpsConnection { sender, driver: tokio::spawn(driver), rtt, silence }))
}

fn convert_handshake_error(error: io::Error) -> Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(_)) => build_certificate_error(error),
        Some(rustls::Error::AlertReceived(REFUSAL_ALERT)) => build_refusal_error(),
        _ => convert_network_error(error),
    }
}

struct HttpsConnection {
    sender: http2::SendRequest<Full<Bytes>>,
    driver: JoinHandle<hyper::Result<()>>,
    rtt: Duration,
    silence: Arc<SilenceDetector>,
}

/// Returns the body of a successful response.
async fn call_node(
    mut sender: http2::SendRequest<Full<Bytes>>,
    method: Method,
    path: String,
    body: Bytes,
) -> Result<Incoming> {
    let uri = format!("https://{DEVICE_SERVER_NAME}{path}");
    let request = hyper::Request::builder()
        .method(method)
        .uri(uri)
        .header(crate::UPLOAD_PROGRESS_HEADER, "1")
        .body(Full::new(body));
    let response = sender.send_request(request.map_err(convert_network_error)?).await;
    let response = response.map_err(convert_network_error)?;
    match response.status() {
        StatusCode::OK => Ok(response.into_body()),
        StatusCode::NOT_FOUND => Err(build_version_error()),
        status => bail!(Unavailable, "the HTTP status is {status}"),
    }
}

impl Connection for HttpsConnection {
    fn start_request(&self, request: &EncodedRequest) -> ReplyEvents {
        let body = request.complete.clone();
        let response = call_node(self.sender.clone(), Method::POST, crate::get_https_path(), body);
        let silence = self.silence.clone();
        let send_request = async move {
            let chunks = silence.wait_for_reply(response).await??.into_data_stream();
            let events = stream::try_unfold((chunks, silence), |(mut chunks, silence)| async {
                let chunk = silence.wait_for_reply(chunks.try_next()).await?;
                let event = chunk.map_err(convert_network_error)?.map(ReplyEvent::Data);
                Ok(event.map(|event| (event, (chunks, silence))))
            });
            Result::Ok(stream::iter([Ok(ReplyEvent::Uploaded)]).chain(events))
        };
        send_request.try_flatten_stream().boxed()
    }

    fn fetch_hints(&self) -> BoxFuture<'static, Result<String>> {
        let path = crate::get_hints_path();
        let response = call_node(self.sender.clone(), Method::GET, path, Bytes::new());
        Box::pin(async move {
            let body = Limited::new(response.await?, MAX_HINTS_BYTES).collect().await;
            String::from_utf8(body.map_err(convert_network_error)?.to_bytes().into())
                .map_err(convert_network_error)
        })
    }

    fn get_rtt(&self) -> Duration {
        self.rtt
    }

    fn get_received_bytes(&self) -> u64 {
        self.silence.received_bytes.load(Relaxed)
    }

    fn close_connection(&self) {
        self.driver.abort();
    }

    fn is_closed(&self) -> bool {
        self.sender.is_closed() || self.silence.has_timed_out()
    }
}

impl Drop for HttpsConnection {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

struct CountingSocket {
    socket: TcpStream,
    counters: Arc<ByteCounters>,
    silence: Arc<SilenceDetector>,
}

impl AsyncRead for CountingSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_length = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        let byte_count = (buffer.filled().len() - initial_length) as u64;
        self.counters.received.fetch_add(byte_count, Relaxed);
        self.silence.received_bytes.fetch_add(byte_count, Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for CountingSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let byte_count = ready!(Pin::new(&mut self.socket).poll_write_vectored(context, buffers))?;
        self.counters.sent.fetch_add(byte_count as u64, Relaxed);
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
