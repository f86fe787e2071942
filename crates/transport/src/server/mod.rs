//! The listener for devices: QUIC and HTTPS on one port number, in front of a [`RequestHandler`].
//!
//! Connections, handshakes, streams and buffered request bytes are all bounded here.
//! Authentication is the handler's job, since the token is part of each request.

mod certificate;
mod endpoint_thread;
mod http3;
mod https;
mod quic;
mod request;
mod session;
mod sql_api;
mod stall_monitor;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use rustls::server::ResolvesServerCert;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

pub use certificate::BrowserCertificate;
use certificate::{BrowserKey, CertificateResolver};
use endpoint_thread::EndpointThread;
pub use endpoint_thread::list_endpoint_runtimes;
use request::RequestService;
pub use request::{
    DeviceRequest, FrameSink, RequestContext, RequestHandler, SqlEndpoint, SqlRequest,
};

use crate::QuicTuning;
pub use crate::first_flight::FirstFlightKeys;
use crate::keys::{DEVICE_SERVER_FILE, load_certified_key, read_key_file};
pub use crate::quic::HandshakeAttempt;
use crate::quic::Socket;
use crate::tls::build_crypto_provider;

/// With port 0, how often to look for a port that is free for both TCP and UDP.
const MAX_BIND_ATTEMPTS: usize = 32;
const MAX_DEFAULT_SOCKET_COUNT: usize = 16;
/// QUIC takes a quarter of a busy node's CPU at most, and fewer sockets make larger batches.
const CORES_PER_SOCKET: usize = 4;

/// Settings of a [`DeviceServer`].
#[derive(Clone, Debug)]
pub struct DeviceServerConfig {
    /// Bound for UDP (QUIC) and TCP (HTTPS).
    pub listen_address: SocketAddr,
    /// Distinguishes nodes that listen on the same address, such as `0.0.0.0:7400`.
    pub node_id: u64,
    /// Holds `device-server.pem`.
    pub key_directory: PathBuf,
    /// Presented to every client that does not ask for the cluster's fixed server name. It also
    /// enables HTTP/3.
    pub browser_certificate: Option<BrowserCertificate>,
    /// UDP sockets that share the port, each with a thread for its connections. Always 1 except on Linux.
    pub socket_count: usize,
    /// The most connections, for each of the two protocols. The limit on open files also bounds HTTPS.
    pub max_connections: usize,
    /// The most QUIC handshakes in progress. Above half, clients must first prove their address.
    pub max_handshakes: usize,
    /// The most bytes of requests that are being received or handled.
    pub max_request_bytes: usize,
    /// Empty at first. [`FirstFlightKeys::run_exchange`] fills and rotates them.
    pub first_flight_keys: Arc<FirstFlightKeys>,
    /// QUIC parameters.
    pub tuning: QuicTuning,
}

impl DeviceServerConfig {
    /// Returns the default settings.
    pub fn new(listen_address: SocketAddr, key_directory: impl Into<PathBuf>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            listen_address,
            node_id: 0,
            key_directory: key_directory.into(),
            browser_certificate: None,
            socket_count: core_count.div_ceil(CORES_PER_SOCKET).min(MAX_DEFAULT_SOCKET_COUNT),
            max_connections: 65_536,
            max_handshakes: 8192,
            max_request_bytes: 512 << 20,
            first_flight_keys: Arc::default(),
            tuning: QuicTuning::default(),
        }
    }
}

/// Serves devices until it is dropped, which closes its connections so that clients fail over.
pub struct DeviceServer {
    local_address: SocketAddr,
    _tasks: JoinSet<()>,
    _threads: Vec<EndpointThread>,
}

impl DeviceServer {
    /// Binds the sockets and starts serving on the current tokio runtime.
    pub async fn bind(
        config: DeviceServerConfig,
        handler: Arc<dyn RequestHandler>,
    ) -> io::Result<Self> {
        let identity_path = config.key_directory.join(DEVICE_SERVER_FILE);
        let cluster_key = load_certified_key(&identity_path, &identity_path)?;
        let browser_key = config.browser_certificate.clone().map(BrowserKey::load).transpose()?;
        let (listener, sockets) = bind_sockets(&config).await.map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("cannot listen on {}: {error}", config.listen_address),
            )
        })?;
        let local_address = listener.local_addr()?;
        let service = Arc::new(RequestService::new(handler, &config));

        let (mut tasks, mut threads) = (JoinSet::new(), Vec::new());
        let quic_tls = build_tls_config(CertificateResolver {
            cluster_key: cluster_key.clone(),
            browser_key: browser_key.clone(),
        })?;
        let reset_secret =
            format!("{} {local_address} {}", config.node_id, read_key_file(&identity_path)?);
        let quic_server = quic::QuicServer::new(&config, quic_tls, &reset_secret, service.clone())?;
        for endpoint in quic_server.create_endpoints(sockets) {
            let thread = EndpointThread::start()?;
            tasks.spawn_on(quic::serve_endpoint(endpoint), thread.get_runtime());
            threads.push(thread);
        }
        if let Some(browser_key) = &browser_key {
            tasks.spawn(browser_key.clone().reload_periodically());
        }
        let has_http3 = browser_key.is_some();
        let https_tls = build_tls_config(CertificateResolver { cluster_key, browser_key })?;
        tasks.spawn(https::serve_listener(
            listener,
            https_tls,
            config.max_connections.min(compute_max_https_connections()),
            has_http3,
            service,
        ));
        Ok(Self { local_address, _tasks: tasks, _threads: threads })
    }

    /// The bound address, with the actual port.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }
}

/// Returns how many connections leave descriptors to the process's files, peers and workers.
fn compute_max_https_connections() -> usize {
    const MAX_RESERVED_DESCRIPTOR_COUNT: usize = 8192;
    let mut limit = libc::rlimit { rlim_cur: libc::RLIM_INFINITY, rlim_max: 0 };
    // SAFETY: `limit` is valid for writing.
    unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) };
    let descriptor_count = usize::try_from(limit.rlim_cur).unwrap_or(usize::MAX);
    descriptor_count - (descriptor_count / 2).min(MAX_RESERVED_DESCRIPTOR_COUNT)
}

/// Binds TCP first: that fails if another server has the port, while shared UDP sockets would not.
async fn bind_sockets(config: &DeviceServerConfig) -> io::Result<(TcpListener, Vec<Socket>)> {
    let socket_count = if cfg!(target_os = "linux") { config.socket_count.max(1) } else { 1 };
    let mut remaining_attempts =
        if config.listen_address.port() == 0 { MAX_BIND_ATTEMPTS } else { 1 };
    loop {
        let listener = TcpListener::bind(config.listen_address).await?;
        let address = listener.local_addr()?;
        remaining_attempts -= 1;
        match (0..socket_count).map(|_| Socket::bind(address, socket_count > 1)).collect() {
            Ok(sockets) => return Ok((listener, sockets)),
            Err(error) if remaining_attempts == 0 => return Err(error),
            Err(_) => {}
        }
    }
}

pub(crate) fn build_tls_config(
    resolver: impl ResolvesServerCert + 'static,
) -> io::Result<rustls::ServerConfig> {
    let mut config = rustls::ServerConfig::builder_with_provider(build_crypto_provider(true))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(resolver));
    config.send_tls13_tickets = 0;
    Ok(config)
}
