//! The QUIC listener: admits connections, and runs one task per request stream.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use bytes::Bytes;
use lazypage_core::{Result, bail};
use quinn_proto::{Incoming, ServerConfig};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::request::{
    FRAME_QUEUE_LENGTH, RequestBuffer, RequestService, UPLOAD_TIMEOUT, build_upload_error,
};
use super::session::Session;
use super::stall_monitor::StallMonitor;
use super::{DeviceServerConfig, FrameSink, RequestContext, http3};
use crate::QuicTuning;
use crate::batch::{Batch, spawn_task};
use crate::first_flight::ServerCrypto;
use crate::quic::{
    Admission, ConnectionHandler, FLAG_BULK, FLAG_KEEP, FLAG_SHORTENED, HTTP3_ALPN, Listener,
    QuicEndpoint, QuicStream, RoutedIdGenerator, Side, Socket, StreamInput, WakeGate,
    build_endpoint_config, get_alpn,
};

const SOCKET_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct QuicServer {
    reset_key: Arc<hmac::Key>,
    server_config: Arc<ServerConfig>,
    tuning: QuicTuning,
    connection_permits: Arc<Semaphore>,
    handshake_permits: Arc<Semaphore>,
    /// With fewer handshake permits left, a client must prove its address first.
    retry_threshold: usize,
    service: Arc<RequestService>,
}

impl QuicServer {
    /// `reset_secret` must survive a restart, so that old clients get a stateless reset at once.
    /// It must differ between nodes, or one would reveal the reset tokens of another.
    pub fn new(
        config: &DeviceServerConfig,
        mut tls_config: rustls::ServerConfig,
        reset_secret: &str,
        service: Arc<RequestService>,
    ) -> io::Result<Arc<Self>> {
        tls_config.alpn_protocols = vec![get_alpn()];
        tls_config
            .alpn_protocols
            .extend(config.browser_certificate.as_ref().map(|_| HTTP3_ALPN.into()));
        let crypto = ServerCrypto::new(tls_config, config.first_flight_keys.clone())?;
        let mut server_config = ServerConfig::with_crypto(Arc::new(crypto));
        server_config.transport_config(config.tuning.build_transport_config(Side::Server));
        server_config.validation_token.sent(0);
        Ok(Arc::new(Self {
            reset_key: Arc::new(hmac::Key::new(hmac::HMAC_SHA256, reset_secret.as_bytes())),
            server_config: Arc::new(server_config),
            tuning: config.tuning.clone(),
            connection_permits: Arc::new(Semaphore::new(config.max_connections)),
            handshake_permits: Arc::new(Semaphore::new(config.max_handshakes)),
            retry_threshold: config.max_handshakes / 2,
            service,
        }))
    }

    /// Returns an endpoint for each of `sockets`, which share a port.
    pub fn create_endpoints(self: &Arc<Self>, sockets: Vec<Socket>) -> Vec<QuicEndpoint> {
        let endpoint_count = sockets.len();
        let inboxes: Arc<[_]> = sockets.iter().map(|_| Arc::default()).collect();
        let create_endpoint = |(endpoint_index, socket)| {
            let mut config =
                build_endpoint_config(move || RoutedIdGenerator { endpoint_index, endpoint_count });
            config.reset_key(self.reset_key.clone()).min_reset_interval(Duration::from_millis(1));
            let server_config = Some(self.server_config.clone());
            let protocol = quinn_proto::Endpoint::new(config.into(), server_config, false, None);
            let (server, handler) = (self.clone(), self.service.handler.clone());
            let listener = Listener {
                admit_connection: Box::new(move |incoming| server.admit_connection(incoming)),
                gate: WakeGate::new(Box::new(move |attempt| handler.admit_handshake(attempt))),
                inboxes: inboxes.clone(),
                endpoint_index,
                batch: Batch::new(tokio::runtime::Handle::current()),
            };
            QuicEndpoint::new(protocol, socket, self.tuning.clone(), Arc::default(), Some(listener))
        };
        sockets.into_iter().enumerate().map(create_endpoint).collect()
    }

    fn admit_connection(&self, incoming: &Incoming) -> Admission {
        if self.handshake_permits.available_permits() < self.retry_threshold && incoming.may_retry()
        {
            return Admission::Retry;
        }
        let connection_permit = self.connection_permits.clone().try_acquire_owned();
        let handshake_permit = self.handshake_permits.clone().try_acquire_owned();
        let (Ok(connection_permit), Ok(handshake_permit)) = (connection_permit, handshake_permit)
        else {
            return Admission::Refuse;
        };
        Admission::Accept(Box::new(ServedConnection {
            service: self.service.clone(),
            session: Arc::default(),
            handshake_permit: Some(handshake_permit),
            _connection_permit: connection_permit,
        }))
    }
}

pub(super) async fn serve_endpoint(mut endpoint: QuicEndpoint) {
    while let Err(error) = endpoint.run_loop().await {
        tracing::warn!(%error, "cannot receive from the UDP socket");
        tokio::time::sleep(SOCKET_RETRY_DELAY).await;
    }
}

struct ServedConnection {
    service: Arc<RequestService>,
    session: Arc<Session>,
    handshake_permit: Option<OwnedSemaphorePermit>,
    _connection_permit: OwnedSemaphorePermit,
}

impl ConnectionHandler for ServedConnection {
    fn handle_handshake(&mut self) {
        self.handshake_permit.take();
    }

    fn handle_stream(&mut self, stream: QuicStream) {
        let connection = stream.get_connection();
        self.session.stall_monitor.get_or_init(|| {
            let connection = stream.get_weak_connection();
            StallMonitor::new(move || connection.upgrade().iter().for_each(|it| it.close()))
        });
        let context = RequestContext {
            remote_address: connection.get_remote_address(),
            is_first_request: !self.session.is_served(),
            rtt: Some(connection.get_rtt()),
        };
        let (session, service) = (self.session.clone(), self.service.clone());
        match connection.is_http3() {
            true => spawn_task(http3::serve_stream(stream, context, session, service)),
            false => spawn_task(serve_stream(stream, context, session, service)),
        }
    }
}

async fn serve_stream(
    mut stream: QuicStream,
    context: RequestContext,
    session: Arc<Session>,
    service: Arc<RequestService>,
) {
    let mut upload = read_request(&mut stream, &service).await;
    if let Ok(buffer) = &mut upload {
        buffer.may_be_replayed = !stream.get_connection().is_established();
    }
    let (sink, frames) = FrameSink::create_channel();
    // One task, handler first: frames that are ready together share packets. The stream is dropped
    // only after the handler, so the limit on streams also limits the handlers of a connection.
    let _ = tokio::join!(biased; service.run_request(upload, context, session, sink), write_reply(&mut stream, frames));
}

async fn read_request(stream: &mut QuicStream, service: &RequestService) -> Result<RequestBuffer> {
    let mut buffer = RequestBuffer::default();
    let mut has_flags = false;
    loop {
        let input = stream.read_input_with_timeout(UPLOAD_TIMEOUT).await;
        let data = match input.map_err(build_upload_error)? {
            StreamInput::Data(data) => data,
            StreamInput::Acknowledged => continue,
            StreamInput::End => return Ok(buffer),
        };
        let body = match data.split_first().filter(|_| !has_flags) {
            None => &data[..],
            Some((&flags, _)) if flags & !(FLAG_BULK | FLAG_KEEP | FLAG_SHORTENED) != 0 => {
                bail!(InvalidArgument, "the request has the unknown flags {flags:#x}")
            }
            Some((&flags, body)) => {
                if flags & FLAG_BULK != 0 {
                    stream.lower_priority();
                }
                buffer.flags = flags;
                body
            }
        };
        has_flags = true;
        service.append_bytes(&mut buffer, body)?;
    }
}

async fn write_reply(stream: &mut QuicStream, mut frames: mpsc::Receiver<Bytes>) -> io::Result<()> {
    let mut batch = Vec::new();
    loop {
        tokio::select! {
            biased;
            _ = frames.recv_many(&mut batch, FRAME_QUEUE_LENGTH) => {}
            () = stream.wait_for_cancellation() => return Ok(()),
        }
        let is_last = frames.is_closed() && frames.is_empty();
        stream.write_chunks(&mut batch, is_last).await?;
        if is_last {
            return Ok(());
        }
        batch.clear();
    }
}
