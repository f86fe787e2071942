//! What the call logic needs from a connection, whichever protocol it uses.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use lazypage_core::wire::{Envelope, encode_envelope};
use lazypage_core::{Result, error};
use rustls::RootCertStore;

use crate::tls::build_crypto_provider;

/// An envelope, ready to be sent on any connection.
pub(super) struct EncodedRequest {
    pub complete: Bytes,
    pub token: String,
    pub is_bulk: bool,
}

impl EncodedRequest {
    pub fn encode(envelope: &Envelope, is_bulk: bool) -> Result<Self> {
        Ok(Self { complete: encode_envelope(envelope)?, token: envelope.token.clone(), is_bulk })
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
    /// Reports that the node has accepted `request`, and so has kept it if it was asked to.
    fn confirm_request(&self, _request: &EncodedRequest) {}
    /// Grows while the server acknowledges an upload.
    fn get_received_bytes(&self) -> u64;
    fn is_closed(&self) -> bool;
}

pub(super) fn build_tls_config(
    roots: Arc<RootCertStore>,
    post_quantum: bool,
    alpn: Vec<u8>,
) -> io::Result<rustls::ClientConfig> {
    let mut config =
        rustls::ClientConfig::builder_with_provider(build_crypto_provider(post_quantum))
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .with_root_certificates(roots)
            .with_no_client_auth();
    config.alpn_protocols = vec![alpn];
    // Resumption would save no round trip, and rustls cannot store a ticket across restarts.
    config.resumption = rustls::client::Resumption::disabled();
    Ok(config)
}

/// Prefers IPv4, which a server that listens on `0.0.0.0` or `127.0.0.1` requires.
pub(super) async fn resolve_endpoint(endpoint: &str) -> Result<SocketAddr> {
    let addresses = tokio::net::lookup_host(endpoint).await.map_err(convert_network_error)?;
    addresses
        .min_by_key(SocketAddr::is_ipv6)
        .ok_or_else(|| error!(Unavailable, "the host has no address"))
}

pub(super) fn convert_network_error(cause: impl std::fmt::Display) -> lazypage_core::Error {
    error!(Unavailable, "{cause}")
}

pub(super) fn build_certificate_error(cause: impl std::fmt::Display) -> lazypage_core::Error {
    error!(
        PermissionDenied,
        "the server's certificate is not signed by the configured `ca`: {cause}"
    )
}

pub(super) fn build_version_error() -> lazypage_core::Error {
    let version = lazypage_core::wire::PROTOCOL_VERSION;
    error!(
        UnsupportedVersion,
        "the server does not support protocol version {version}; upgrade the older side"
    )
}
