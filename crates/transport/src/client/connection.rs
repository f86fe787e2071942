//! What the call logic needs from a connection, whichever protocol it uses.

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use lazypage_core::transport::CallOptions;
use lazypage_core::wire::{Envelope, Operation, Request, encode_envelope};
use lazypage_core::{Result, error, locks::Mutex};
use rustls::RootCertStore;
use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;

use crate::first_flight::{MAX_FIRST_REQUEST_BYTES, ServerKey, convert_to_replay_safe};
use crate::quic::QuicStream;
use crate::tls::build_crypto_provider;

/// The start of 2026. No correct clock shows an earlier time.
const MIN_UNIX_TIME: Duration = Duration::from_secs(1_767_225_600);
/// A caller that states no length probably waits for this much of its reply.
pub(super) const MIN_EXPECTED_REPLY_BYTES: usize = 2500;

/// An envelope, ready to be sent on any connection.
pub(super) struct EncodedRequest {
    pub complete: Bytes,
    pub token: String,
    pub is_bulk: bool,
    pub is_subscription: bool,
    pub keep_alive_interval: Duration,
    pub expected_reply_bytes: usize,
    /// Whether the caller waits only for the outcomes of writes.
    awaits_outcomes: bool,
    /// Present while the request may be sent in a first flight.
    replay_safe: Mutex<Option<Envelope>>,
    /// The streams of first flights, until their handshakes have ended and an attempt takes them.
    pub early_streams: Mutex<Vec<QuicStream>>,
}

impl EncodedRequest {
    pub fn encode(mut envelope: Envelope, options: &CallOptions) -> Result<Self> {
        envelope.request.defer_conditional_prefetch();
        let complete = encode_envelope(&envelope)?;
        let Envelope { token, request } = envelope;
        let is_subscription = request.is_subscription();
        let keep_alive_interval = request.get_keep_alive_interval();
        let awaits_outcomes = matches!(
            &request,
            Request::Volume { operation: Operation::Exchange(it), .. } if !it.writes.is_empty()
        );
        let may_be_early = !options.is_bulk && complete.len() <= MAX_FIRST_REQUEST_BYTES;
        let request = may_be_early.then_some(request).and_then(convert_to_replay_safe);
        Ok(Self {
            complete,
            replay_safe: request.map(|request| Envelope { token: token.clone(), request }).into(),
            token,
            is_bulk: options.is_bulk,
            is_subscription,
            keep_alive_interval,
            expected_reply_bytes: options.expected_reply_bytes as usize,
            awaits_outcomes,
            early_streams: Mutex::default(),
        })
    }

    /// Returns the envelope to send in a first flight, if the request has one.
    pub fn encode_for_first_flight(&self) -> Option<Bytes> {
        encode_envelope(self.replay_safe.lock().as_ref()?).ok()
    }

    /// Returns whether a first flight can carry the request, and the awaited part of its reply is
    /// within what a node may send to an unvalidated address.
    pub fn fits_in_first_flight(&self) -> bool {
        self.awaits_outcomes
            && self.expected_reply_bytes <= MIN_EXPECTED_REPLY_BYTES
            && self.replay_safe.lock().is_some()
    }

    /// Makes later connections send the request after their handshakes.
    pub fn forbid_first_flight(&self) {
        self.replay_safe.lock().take();
    }
}

pub(super) enum ReplyEvent {
    /// The server has received the whole request.
    Uploaded,
    Data(Bytes),
}

/// Dropping the stream cancels the request.
pub(super) type ReplyEvents = BoxStream<'static, Result<ReplyEvent>>;

/// An established connection to one node. Dropping it closes it.
pub(super) trait Connection: Send + Sync {
    fn start_request(&self, request: &EncodedRequest) -> ReplyEvents;
    fn get_rtt(&self) -> Duration;
    /// Returns the shortest round trip so far.
    fn get_min_rtt(&self) -> Duration {
        self.get_rtt()
    }
    /// Reports that the node has accepted `request`, and so has kept it if it was asked to.
    fn confirm_request(&self, _request: &EncodedRequest) {}
    /// Returns the key that the handshake has provided for later first flights.
    fn get_server_key(&self) -> Option<ServerKey> {
        None
    }
    /// Returns the text of the node's hints. Only HTTPS provides them.
    fn fetch_hints(&self) -> BoxFuture<'static, Result<String>> {
        Box::pin(async { Err(error!(Internal, "only HTTPS provides hints")) })
    }
    /// Grows while the server acknowledges an upload.
    fn get_received_bytes(&self) -> u64;
    fn is_closed(&self) -> bool;
    /// Fails the requests in progress.
    fn close_connection(&self);
    /// Returns whether the connection has ended in silence during a request. True at most once.
    fn take_stall(&self) -> bool {
        false
    }
}

/// The system's time, but not before [`MIN_UNIX_TIME`], so that a device whose clock was reset
/// accepts the cluster's certificate.
#[derive(Debug)]
struct BoundedClock;

impl TimeProvider for BoundedClock {
    fn current_time(&self) -> Option<UnixTime> {
        let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Some(UnixTime::since_unix_epoch(time.max(MIN_UNIX_TIME)))
    }
}

pub(super) fn build_tls_config(
    roots: Arc<RootCertStore>,
    post_quantum: bool,
    alpn: Vec<u8>,
) -> io::Result<rustls::ClientConfig> {
    let mut config = rustls::ClientConfig::builder_with_details(
        build_crypto_provider(post_quantum),
        Arc::new(BoundedClock),
    )
    .with_protocol_versions(&[&rustls::version::TLS13])
    .map_err(io::Error::other)?
    .with_root_certificates(roots)
    .with_no_client_auth();
    config.alpn_protocols = vec![alpn];
    // Resumption would save no round trip, and rustls cannot store a ticket across restarts.
    config.resumption = rustls::client::Resumption::disabled();
    Ok(config)
}

pub(super) fn convert_network_error(cause: impl std::fmt::Display) -> lazypage_core::Error {
    error!(Unavailable, "{cause}")
}

/// Whoever sent the certificate is not authenticated, and may be a captive portal.
pub(super) fn build_certificate_error(cause: impl std::fmt::Display) -> lazypage_core::Error {
    error!(
        Unavailable,
        "the server's certificate is not signed by the configured `ca`; the network may intercept \
         connections, or `ca` is outdated: {cause}"
    )
}

pub(super) fn build_refusal_error() -> lazypage_core::Error {
    error!(Overloaded, "the node refused the connection")
}

pub(super) fn build_version_error() -> lazypage_core::Error {
    let version = lazypage_core::wire::PROTOCOL_VERSION;
    error!(
        UnsupportedVersion,
        "the server does not support protocol version {version}; upgrade the older side"
    )
}
