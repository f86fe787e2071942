//! The native [`Transport`]: connection pool, failover and hedging, over QUIC or HTTPS.

mod addresses;
mod call;
mod config;
mod connection;
mod https;
mod leader_switches;
mod memory;
mod pool;
mod proxy;
mod quic;
mod silence;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use hyper_util::client::proxy::matcher::Matcher;
use lazypage_core::transport::{CallOptions, FrameStream, TrafficCounters, Transport};
use lazypage_core::wire::Envelope;
use lazypage_core::{Result, error, locks::Mutex};
use quinn::AsyncUdpSocket;
use tokio::runtime::{Handle, Runtime};

pub use config::{ClientConfig, Protocol, parse_toml_text};
use pool::ConnectionPool;

use crate::QuicTuning;
use crate::hints::Hints;

const MAX_SHARED_WORKER_THREADS: usize = 4;

/// Creates the UDP socket of each QUIC connection, for example to emulate a link.
pub trait SocketFactory: Send + Sync {
    /// Returns a new socket that can reach `remote_address`. Runs inside the tokio runtime. A
    /// transport may hold several sockets at once, and drops each when its connection ends.
    fn create_socket(&self, remote_address: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>>;
}

/// Settings that are not part of `client.toml`.
#[derive(Clone)]
pub struct TransportOptions {
    /// Runs the transport's tasks. By default, one runtime is shared by the whole process.
    pub runtime: Option<Handle>,
    /// Replaces the system's UDP sockets. It disables the fallback to HTTPS, which would bypass it.
    pub socket_factory: Option<Arc<dyn SocketFactory>>,
    /// How long a handshake may take before another endpoint is tried too, while the round-trip
    /// time is unknown. Zero always races two endpoints. That hides a dead node from a wake with
    /// short replies, but doubles every wake's handshakes and first reply, so use it only if nodes
    /// have spare CPU and replies are short (journal/decisions/dead-nodes.md).
    pub connect_hedge_delay: Duration,
    /// The URL of an HTTP proxy for HTTPS, in place of `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY`.
    pub proxy_url: Option<String>,
    /// QUIC parameters.
    pub tuning: QuicTuning,
}

impl Default for TransportOptions {
    fn default() -> Self {
        Self {
            runtime: None,
            socket_factory: None,
            connect_hedge_delay: Self::DEFAULT_HEDGE_DELAY,
            proxy_url: None,
            tuning: QuicTuning::default(),
        }
    }
}

impl TransportOptions {
    const DEFAULT_HEDGE_DELAY: Duration = Duration::from_millis(500);

    fn build_proxy_matcher(&self) -> Matcher {
        (self.proxy_url.as_ref())
            .map_or_else(Matcher::from_env, |url| Matcher::builder().https(url).build_lossy())
    }
}

/// UDP or TCP payload bytes, including handshakes, retransmissions and parity.
#[derive(Default)]
pub(crate) struct ByteCounters {
    pub received: AtomicU64,
    pub sent: AtomicU64,
}

/// Carries requests to a cluster. It connects at the first call, and holds no socket before that
/// or after [`Transport::disconnect`]. Dropping it disconnects.
///
/// [`TrafficCounters::round_trips`] counts calls; a handshake or hedge is not an extra one.
pub struct NativeTransport {
    pool: Arc<ConnectionPool>,
    call_count: AtomicU64,
}

impl NativeTransport {
    /// Validates `config`, without using the network.
    pub fn new(config: &ClientConfig) -> Result<Self> {
        Self::with_options(config, TransportOptions::default())
    }

    /// Like [`Self::new`], with a caller's runtime, sockets or parameters.
    pub fn with_options(config: &ClientConfig, options: TransportOptions) -> Result<Self> {
        config.check_endpoints()?;
        let runtime = options.runtime.clone().map_or_else(get_shared_runtime, Ok)?;
        let pool = ConnectionPool::new(config, options, runtime)?;
        Ok(Self { pool: Arc::new(pool), call_count: AtomicU64::new(0) })
    }

    /// Returns the current text for [`ClientConfig::hints`]. It uses HTTPS, and needs no token.
    pub async fn fetch_hints(&self) -> Result<String> {
        let task = self.pool.runtime.spawn(self.pool.clone().fetch_hints());
        task.await.map_err(|_| error!(Unavailable, "the transport's runtime has stopped"))?
    }
}

/// A `writev` on a closed socket raises SIGPIPE, which ends a host program that does not ignore it.
fn block_sigpipe() {
    #[cfg(unix)]
    // SAFETY: `signals` is initialized before it is read, and only this thread's mask changes.
    unsafe {
        let mut signals = std::mem::MaybeUninit::uninit();
        libc::sigemptyset(signals.as_mut_ptr());
        libc::sigaddset(signals.as_mut_ptr(), libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), std::ptr::null_mut());
    }
}

/// Returns the runtime of this process. A forked child lacks the threads of its parent's runtime.
fn get_shared_runtime() -> Result<Handle> {
    static RUNTIME: Mutex<Option<(u32, &Runtime)>> = Mutex::new(None);
    let (mut current, process_id) = (RUNTIME.lock(), std::process::id());
    if let Some((_, runtime)) = current.filter(|(owner_id, _)| *owner_id == process_id) {
        return Ok(runtime.handle().clone());
    }
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(core_count.min(MAX_SHARED_WORKER_THREADS))
        .thread_name("lazypage-network")
        .on_thread_start(block_sigpipe)
        .enable_all()
        .build()
        .map_err(|cause| error!(Io, "cannot start the network threads: {cause}"))?;
    let (_, runtime) = current.insert((process_id, Box::leak(runtime.into())));
    Ok(runtime.handle().clone())
}

impl Transport for NativeTransport {
    fn start_call(&self, envelope: Envelope, options: CallOptions) -> FrameStream {
        self.call_count.fetch_add(1, Relaxed);
        call::start_call(self.pool.clone(), envelope, options)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let _context = self.pool.runtime.enter();
        // The caller may poll from a blocking executor inside a tokio task, whose cooperative
        // budget would never be replenished.
        Box::pin(tokio::task::unconstrained(tokio::time::sleep(duration)))
    }

    fn disconnect(&self) {
        self.pool.close_connections();
    }

    fn get_round_trip_time(&self) -> Option<Duration> {
        self.pool.lock_memory().get_rtt()
    }

    fn export_hints(&self) -> Vec<u8> {
        self.pool.lock_memory().export_hints().encode_bytes()
    }

    fn import_hints(&self, hints: &[u8]) {
        if let Some(hints) = Hints::decode_bytes(hints) {
            self.pool.lock_memory().import_hints(hints);
        }
    }

    fn count_storage_progress(&self) -> u64 {
        self.pool.storage_progress_count.load(Relaxed)
    }

    fn get_counters(&self) -> TrafficCounters {
        TrafficCounters {
            bytes_down: self.pool.counters.received.load(Relaxed),
            bytes_up: self.pool.counters.sent.load(Relaxed),
            round_trips: self.call_count.load(Relaxed),
        }
    }
}

impl Drop for NativeTransport {
    fn drop(&mut self) {
        self.disconnect();
    }
}
