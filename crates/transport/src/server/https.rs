//! The HTTPS listener: `POST /lazypage/vN` with the envelope as body, answered with frames.
//!
//! Any origin may call it, because each request carries its token and no cookie is involved.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, StreamExt};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame as BodyFrame, Incoming};
use hyper::header::{self, HeaderValue};
use hyper::http::request::Parts;
use hyper::server::conn::{http1, http2};
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use lazypage_core::Result;
use lazypage_core::wire::{Frame, encode_frame};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader, ReadBuf};
use tokio::net::{TcpListener, TcpStream, tcp::OwnedReadHalf};
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use super::http3::build_alternative_service;
use super::request::{RequestBuffer, RequestService, UPLOAD_TIMEOUT, build_upload_error};
use super::session::Session;
use super::stall_monitor::StallMonitor;
use super::{FrameSink, HandshakeAttempt, RequestContext, sql_api};
use crate::listener::accept_connections;
use crate::tls::REFUSAL_ALERT;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(60);
/// HTTP/2 sends no keep-alive before the client's preface.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(80);
const MAX_CONCURRENT_STREAMS: u32 = 64;
/// A client sees the progress of an upload only through window updates, so the window is small
/// enough for a slow link to finish half of it within a call's timeout.
const STREAM_WINDOW_BYTES: u32 = 512 << 10;
const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;
const READ_BUFFER_BYTES: usize = 16 << 10;
/// Shorter than the time after which a client sends an unanswered request to another node.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

pub(super) type ResponseBody = StreamBody<BoxStream<'static, Result<BodyFrame<Bytes>, Infallible>>>;

pub(super) async fn serve_listener(
    listener: TcpListener,
    mut tls_config: rustls::ServerConfig,
    max_connections: usize,
    has_http3: bool,
    service: Arc<RequestService>,
) {
    tls_config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    let acceptor = TlsAcceptor::from(Arc::new(tls_config));
    accept_connections(listener, max_connections, |socket, remote_address| {
        serve_connection(socket, remote_address, acceptor.clone(), has_http3, service.clone())
    })
    .await;
}

async fn serve_connection(
    socket: TcpStream,
    remote_address: SocketAddr,
    acceptor: TlsAcceptor,
    has_http3: bool,
    service: Arc<RequestService>,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    if service.handler.admit_handshake(HandshakeAttempt::default()).is_err() {
        return timeout(REFUSAL_TIMEOUT, refuse_connection(socket)).await?;
    }
    let ((reader, writer), received_bytes) = (socket.into_split(), Arc::<AtomicUsize>::default());
    let reader = CountingReader(reader, received_bytes.clone());
    let socket = tokio::io::join(BufReader::with_capacity(READ_BUFFER_BYTES, reader), writer);
    let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??;
    let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
    let session = Arc::<Session>::default();
    let (stall, arrival) = <(Arc<Notify>, Arc<Notify>)>::default();
    let (stall_notifier, arrival_notifier) = (stall.clone(), arrival.clone());
    session.stall_monitor.get_or_init(|| StallMonitor::new(move || stall_notifier.notify_one()));
    let abandonment = async {
        timeout(FIRST_REQUEST_TIMEOUT, arrival.notified()).await?;
        stall.notified().await;
        Err(io::ErrorKind::TimedOut.into())
    };
    let http_service = hyper::service::service_fn(move |request: Request<Incoming>| {
        arrival_notifier.notify_one();
        let is_first_request = !session.is_served();
        let context = RequestContext { remote_address, is_first_request, rtt: None };
        let (service, session) = (service.clone(), session.clone());
        let received_bytes = received_bytes.clone();
        async move {
            let (head, body) = request.into_parts();
            let alternative = has_http3.then(|| build_alternative_service(&head)).flatten();
            let reports_progress = head.headers.contains_key(crate::UPLOAD_PROGRESS_HEADER)
                && head.method == Method::POST
                && head.uri.path() == crate::get_https_path();
            let response = async move {
                let upload = read_request(body, &service);
                route_request(&head, upload, context, session, service.clone()).await
            };
            let mut response = match reports_progress {
                true => report_upload_progress(Box::pin(response), received_bytes).await,
                false => response.await,
            };
            response.headers_mut().extend(alternative.map(|value| (header::ALT_SVC, value)));
            Ok::<_, Infallible>(response)
        }
    });
    let serve = async {
        if is_http2 {
            http2::Builder::new(TokioExecutor::new())
                .timer(TokioTimer::new())
                .keep_alive_interval(KEEP_ALIVE_INTERVAL)
                .keep_alive_timeout(KEEP_ALIVE_TIMEOUT)
                .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
                .initial_stream_window_size(STREAM_WINDOW_BYTES)
                .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
                .auto_date_header(false)
                .serve_connection(TokioIo::new(stream), http_service)
                .await
        } else {
            let mut builder = http1::Builder::new();
            builder
                .timer(TokioTimer::new())
                .serve_connection(TokioIo::new(stream), http_service)
                .await
        }
    };
    tokio::select! {
        result = serve => result.map_err(io::Error::other),
        result = abandonment => result,
    }
}

/// Counts the bytes below TLS, since one record can take longer than a client's timeout.
struct CountingReader(OwnedReadHalf, Arc<AtomicUsize>);

impl AsyncRead for CountingReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_length = buffer.filled().len();
        let result = Pin::new(&mut self.0).poll_read(context, buffer);
        self.1.fetch_add(buffer.filled().len() - initial_length, Relaxed);
        result
    }
}

/// If `response` waits for a slow upload, returns one that has a `Progress` frame for each interval in
/// which `received_bytes` has grown, and then its frames. A client cannot see TCP's acknowledgements.
async fn report_upload_progress(
    mut response: BoxFuture<'static, Response<ResponseBody>>,
    received_bytes: Arc<AtomicUsize>,
) -> Response<ResponseBody> {
    if let Some(response) = wait_for_upload(&mut response, &received_bytes).await {
        return response;
    }
    let parts = stream::unfold(Some((response, received_bytes)), async |state| {
        let (mut response, received_bytes) = state?;
        Some(match wait_for_upload(&mut response, &received_bytes).await {
            Some(response) => {
                (response.into_body().into_data_stream().map(|Ok(chunk)| chunk).boxed(), None)
            }
            None => (
                stream::iter(encode_frame(&Frame::Progress)).boxed(),
                Some((response, received_bytes)),
            ),
        })
    });
    let headers = [(header::CONTENT_TYPE, "application/octet-stream")];
    build_response(StatusCode::OK, &headers, parts.flatten().boxed())
}

/// Returns `None` after an interval in which `received_bytes` has grown, and `response` is not ready.
async fn wait_for_upload<T>(
    response: &mut BoxFuture<'static, T>,
    received_bytes: &AtomicUsize,
) -> Option<T> {
    let initial_bytes = received_bytes.load(Relaxed);
    loop {
        let response = timeout(PROGRESS_INTERVAL, &mut *response).await.ok();
        if response.is_some() || received_bytes.load(Relaxed) != initial_bytes {
            return response;
        }
    }
}

/// Sends a fatal TLS alert. Then reads until the client closes the connection, because closing it
/// with unread data would reset it and could discard the alert.
async fn refuse_connection(mut socket: TcpStream) -> io::Result<()> {
    // The record's type, version and length, and the alert's level.
    socket.write_all(&[21, 3, 3, 0, 2, 2, REFUSAL_ALERT.into()]).await?;
    socket.shutdown().await?;
    tokio::io::copy(&mut socket.take(READ_BUFFER_BYTES as u64), &mut tokio::io::sink()).await?;
    Ok(())
}

/// `upload` reads the request's body.
pub(super) async fn route_request(
    request: &Parts,
    upload: impl Future<Output = Result<RequestBuffer>>,
    context: RequestContext,
    session: Arc<Session>,
    service: Arc<RequestService>,
) -> Response<ResponseBody> {
    let path = crate::get_https_path();
    if request.method == Method::OPTIONS {
        let headers = [
            (header::ACCESS_CONTROL_ALLOW_METHODS, "POST"),
            (header::ACCESS_CONTROL_ALLOW_HEADERS, "*, authorization"),
            (header::ACCESS_CONTROL_MAX_AGE, "86400"),
        ];
        return build_response(StatusCode::NO_CONTENT, &headers, stream::empty().boxed());
    }
    if request.method == Method::GET && request.uri.path() == crate::get_hints_path() {
        let text = Bytes::from(service.build_hints().encode_text());
        let headers = [(header::CONTENT_TYPE, "text/plain"), (header::CACHE_CONTROL, "no-store")];
        return build_response(StatusCode::OK, &headers, stream::iter([text]).boxed());
    }
    if request.uri.path().starts_with(sql_api::PATH_PREFIX) {
        return sql_api::serve_request(request, upload, context, session, service).await;
    }
    if request.uri.path() != path || request.method != Method::POST {
        let is_other_path = request.uri.path() != path;
        let status =
            if is_other_path { StatusCode::NOT_FOUND } else { StatusCode::METHOD_NOT_ALLOWED };
        let text = Bytes::from(format!("this server supports only POST {path} and /v1/volumes/\n"));
        let headers = [(header::CONTENT_TYPE, "text/plain"), (header::ALLOW, "OPTIONS, POST")];
        return build_response(status, &headers, stream::iter([text]).boxed());
    }
    let upload = upload.await;
    let (sink, mut frames) = FrameSink::create_channel();
    tokio::spawn(async move { service.run_request(upload, context, session, sink).await });
    let chunks = stream::poll_fn(move |context| frames.poll_recv(context));
    build_response(
        StatusCode::OK,
        &[(header::CONTENT_TYPE, "application/octet-stream")],
        chunks.boxed(),
    )
}

async fn read_request(body: Incoming, service: &RequestService) -> Result<RequestBuffer> {
    let mut chunks = body.into_data_stream();
    let mut buffer = RequestBuffer::default();
    while let Some(chunk) =
        timeout(UPLOAD_TIMEOUT, chunks.next()).await.map_err(build_upload_error)?
    {
        service.append_bytes(&mut buffer, &chunk.map_err(build_upload_error)?)?;
    }
    Ok(buffer)
}

pub(super) fn build_response(
    status: StatusCode,
    headers: &[(header::HeaderName, &'static str)],
    chunks: BoxStream<'static, Bytes>,
) -> Response<ResponseBody> {
    let body = StreamBody::new(chunks.map(|chunk| Ok(BodyFrame::data(chunk))).boxed());
    let mut response = Response::new(body);
    *response.status_mut() = status;
    for (name, value) in headers.iter().chain([&(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")]) {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
