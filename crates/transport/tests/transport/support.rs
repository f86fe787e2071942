//! Device servers with a scripted handler, shared with the benchmarks in `examples/`.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use lazypage_core::transport::{CallOptions, FrameStream, Transport};
use lazypage_core::wire::{
    Chunk, Envelope, Exchange, FetchedPage, Frame, Operation, PageCommit, Request, VolumeRef,
    Write, WriteBody,
};
use lazypage_core::{Access, CompressedPage, Error, PageContent, Result};
use lazypage_sim::link::Link;
use lazypage_transport::keys::{generate_keys, read_device_roots};
use lazypage_transport::quinn::AsyncUdpSocket;
use lazypage_transport::server::{
    DeviceRequest, DeviceServer, DeviceServerConfig, FirstFlightKeys, FrameSink, HandshakeAttempt,
    RequestContext, RequestHandler,
};
use lazypage_transport::token::Claims;
use lazypage_transport::{
    ClientConfig, NativeTransport, Protocol, SocketFactory, TransportOptions,
};
use parking_lot::Mutex;
use rand::RngCore;
use tempfile::TempDir;

pub const LONG_TIMEOUT: Duration = Duration::from_secs(60);
pub const REFUSAL_DELAY: Duration = Duration::from_secs(1);
pub const ROWS_BYTES: usize = 1200;
pub const FRAME_BYTES: usize = 64 << 10;

static RANDOM_BYTES: LazyLock<Bytes> = LazyLock::new(|| {
    let mut bytes = vec![0; 31 << 20];
    rand::rng().fill_bytes(&mut bytes);
    bytes.into()
});

/// What a [`ScriptedHandler`] does with a request.
#[derive(Clone, Default)]
pub enum Behavior {
    /// Sends as many bytes as the request asks for.
    #[default]
    Answer,
    /// Precedes a longer answer with a frame of [`ROWS_BYTES`].
    SendRowsFirst,
    /// Sends a routing hint, and then answers.
    Route(String),
    Fail(Error),
    /// Sends these frames, and nothing else.
    SendFrames(Vec<Frame>),
    /// Sends keep-alive frames until the call is cancelled.
    Stall,
    /// Sends keep-alive frames until another behavior is set, and then follows that.
    Defer,
    /// Sends nothing until the call is cancelled.
    Ignore,
    /// Ends the reply without `Done`.
    Truncate,
}

#[derive(Default)]
pub struct ScriptedHandler {
    pub behavior: Mutex<Behavior>,
    pub shard_leaders: Mutex<Vec<Vec<String>>>,
    pub refuses_connections: AtomicBool,
    pub connection_count: AtomicUsize,
    /// The handshakes that state that they continue a wake.
    pub continuation_count: AtomicUsize,
    pub started_count: AtomicUsize,
    pub finished_count: AtomicUsize,
    pub sent_bytes: AtomicUsize,
    /// The token and `is_first_request` of the latest request.
    pub latest_request: Mutex<(String, bool)>,
}

#[async_trait]
impl RequestHandler for ScriptedHandler {
    fn admit_handshake(&self, attempt: HandshakeAttempt) -> Result<(), Duration> {
        self.continuation_count.fetch_add(attempt.continues_wake.into(), SeqCst);
        self.connection_count.fetch_add(1, SeqCst);
        if self.refuses_connections.load(SeqCst) { Err(REFUSAL_DELAY) } else { Ok(()) }
    }

    fn verify_token(&self, _token: &str) -> Result<Arc<Claims>> {
        Ok(Claims::new("device", Vec::new(), Access::Read, 0).into())
    }

    fn list_shard_leaders(&self) -> Vec<Vec<String>> {
        self.shard_leaders.lock().clone()
    }

    async fn handle_request(
        &self,
        request: DeviceRequest,
        context: RequestContext,
        sink: FrameSink,
    ) {
        self.started_count.fetch_add(1, SeqCst);
        if let Err(error) = self.send_reply(request, context, &sink).await {
            let _ = sink.send_frame(&Frame::Error(error)).await;
        }
        self.finished_count.fetch_add(1, SeqCst);
    }
}

impl ScriptedHandler {
    async fn send_reply(
        &self,
        request: DeviceRequest,
        context: RequestContext,
        sink: &FrameSink,
    ) -> Result<()> {
        let Envelope { token, request } = request.envelope;
        *self.latest_request.lock() = (token, context.is_first_request);
        let (upload, reply_bytes) =
            parse_request(&request).expect("the request is not from this file");
        assert!(RANDOM_BYTES.starts_with(&upload.0), "the upload has changed");
        while matches!(*self.behavior.lock(), Behavior::Defer) {
            sink.send_frame(&Frame::KeepAlive).await?;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        let behavior = self.behavior.lock().clone();
        match &behavior {
            Behavior::Answer | Behavior::Defer | Behavior::Truncate => {}
            Behavior::SendRowsFirst if reply_bytes as usize <= ROWS_BYTES => {}
            Behavior::SendRowsFirst => sink.send_frame(&build_frame(0, ROWS_BYTES)).await?,
            Behavior::Route(endpoint) => {
                sink.send_frame(&Frame::Route { endpoint: endpoint.clone(), successor_hash: 0 })
                    .await?
            }
            Behavior::Fail(error) => return Err(error.clone()),
            Behavior::SendFrames(frames) => {
                for frame in frames {
                    sink.send_frame(frame).await?;
                }
                return Ok(());
            }
            Behavior::Ignore => sink.wait_for_cancellation().await,
            Behavior::Stall => loop {
                sink.send_frame(&Frame::KeepAlive).await?;
                tokio::time::sleep(Duration::from_millis(50)).await;
            },
        }
        let reply_bytes = reply_bytes as usize;
        for (index, offset) in (0..reply_bytes).step_by(FRAME_BYTES).enumerate() {
            let length = FRAME_BYTES.min(reply_bytes - offset);
            sink.send_frame(&build_frame(index, length)).await?;
            self.sent_bytes.fetch_add(length, SeqCst);
        }
        if matches!(behavior, Behavior::Truncate) {
            Ok(())
        } else {
            sink.send_frame(&Frame::Done).await
        }
    }
}

/// Returns the upload and the length of the reply.
fn parse_request(request: &Request) -> Option<(&CompressedPage, u64)> {
    match request {
        Request::Volume { operation: Operation::Stage(chunk), .. } => {
            Some((&chunk.pages[0].1, chunk.base_lsn))
        }
        Request::Volume { operation: Operation::Exchange(exchange), .. } => {
            let WriteBody::Pages(commit) = &exchange.writes[0].body else { return None };
            let PageContent::Full(upload) = &commit.pages[0].1 else { return None };
            Some((upload, commit.base_lsn))
        }
        _ => None,
    }
}

fn build_frame(index: usize, length: usize) -> Frame {
    let content = PageContent::Full(CompressedPage(RANDOM_BYTES.slice(index..index + length)));
    Frame::Pages(vec![FetchedPage { index: index as u32, version: 1, content }])
}

/// A request of about `upload_bytes` that asks for `reply_bytes`, both incompressible.
pub fn build_envelope(upload_bytes: usize, reply_bytes: usize) -> Envelope {
    let chunk = Chunk {
        transaction_id: Default::default(),
        base_lsn: reply_bytes as u64,
        index: 0,
        pages: vec![(0, CompressedPage(RANDOM_BYTES.slice(..upload_bytes)))],
    };
    wrap_operation(Operation::Stage(chunk))
}

/// Like [`build_envelope`], for a request that may be sent in a first flight.
pub fn build_write_envelope(upload_bytes: usize, reply_bytes: usize) -> Envelope {
    let content = PageContent::Full(CompressedPage(RANDOM_BYTES.slice(..upload_bytes)));
    let commit = PageCommit {
        base_lsn: reply_bytes as u64,
        pages: vec![(0, content)],
        ..Default::default()
    };
    let write = Write {
        reference: Default::default(),
        digest: Default::default(),
        after: None,
        requires: Vec::new(),
        body: WriteBody::Pages(commit),
    };
    wrap_operation(Operation::Exchange(Exchange { writes: vec![write], ..Default::default() }))
}

fn wrap_operation(operation: Operation) -> Envelope {
    let volume = VolumeRef { name: "volume".into(), id: None };
    Envelope { token: String::new(), request: Request::Volume { volume, operation } }
}

/// Reads a reply to its end, and asserts that it is the expected `reply_bytes`.
pub async fn verify_reply(mut frames: FrameStream, reply_bytes: usize) -> Result<()> {
    for (index, offset) in (0..reply_bytes).step_by(FRAME_BYTES).enumerate() {
        let expected = build_frame(index, FRAME_BYTES.min(reply_bytes - offset));
        assert!(frames.try_next().await? == Some(expected), "frame {index} differs");
    }
    assert!(frames.try_next().await?.is_none(), "the reply is too long");
    Ok(())
}

/// Makes one interactive call and verifies its reply.
pub async fn run_exchange(
    transport: &dyn Transport,
    upload_bytes: usize,
    reply_bytes: usize,
) -> Result<()> {
    let options = CallOptions::new(LONG_TIMEOUT);
    verify_reply(
        transport.start_call(build_envelope(upload_bytes, reply_bytes), options),
        reply_bytes,
    )
    .await
}

pub fn create_key_directory() -> TempDir {
    let key_directory = TempDir::new().unwrap();
    generate_keys(key_directory.path()).unwrap();
    key_directory
}

pub struct TestCluster {
    pub key_directory: TempDir,
    pub servers: Vec<DeviceServer>,
    pub handlers: Vec<Arc<ScriptedHandler>>,
    pub endpoints: Vec<String>,
    /// Shared by the servers.
    pub first_flight_keys: Arc<FirstFlightKeys>,
}

impl TestCluster {
    pub async fn start(node_count: usize) -> Self {
        Self::start_with(node_count, |_| {}).await
    }

    pub async fn start_with(
        node_count: usize,
        edit_config: impl Fn(&mut DeviceServerConfig),
    ) -> Self {
        LazyLock::force(&RANDOM_BYTES);
        let key_directory = create_key_directory();
        let mut config = DeviceServerConfig::new(([127, 0, 0, 1], 0).into(), key_directory.path());
        edit_config(&mut config);
        config.first_flight_keys.rotate_keys();
        let handlers: Vec<Arc<ScriptedHandler>> = (0..node_count).map(|_| Arc::default()).collect();
        let mut servers = Vec::new();
        for handler in &handlers {
            servers.push(DeviceServer::bind(config.clone(), handler.clone()).await.unwrap());
        }
        let endpoints =
            servers.iter().map(|server| server.get_local_address().to_string()).collect();
        Self {
            key_directory,
            servers,
            handlers,
            endpoints,
            first_flight_keys: config.first_flight_keys,
        }
    }

    pub async fn fetch_hints(&self) -> String {
        NativeTransport::new(&self.build_config(Protocol::Auto))
            .unwrap()
            .fetch_hints()
            .await
            .unwrap()
    }

    pub fn build_config(&self, protocol: Protocol) -> ClientConfig {
        let ca = read_device_roots(self.key_directory.path()).unwrap();
        ClientConfig { endpoints: self.endpoints.clone(), ca, protocol, ..ClientConfig::default() }
    }
}

struct LinkFactory(Link);

impl SocketFactory for LinkFactory {
    fn create_socket(&self, _: SocketAddr) -> std::io::Result<Arc<dyn AsyncUdpSocket>> {
        self.0.bind_socket(([127, 0, 0, 1], 0).into())
    }
}

/// Options that run a transport on the current runtime, behind `link`.
pub fn build_link_options(link: &Link) -> TransportOptions {
    link.set_up();
    TransportOptions {
        runtime: Some(tokio::runtime::Handle::current()),
        socket_factory: Some(Arc::new(LinkFactory(link.clone()))),
        ..TransportOptions::default()
    }
}

pub async fn wait_until(mut is_satisfied: impl FnMut() -> bool) {
    let poll_condition = async {
        while !is_satisfied() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(LONG_TIMEOUT, poll_condition).await.expect("the condition never held");
}
