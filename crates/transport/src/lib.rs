//! Networking and credentials.
//!
//! - Devices: [`ClientConfig`] and [`NativeTransport`], over QUIC with a fallback to HTTPS.
//! - With the `server` feature: [`keys`], [`token`], the device listener in [`server`], and the RPC
//!   between servers in [`peer`].

pub mod batch;
mod client;
mod first_flight;
mod hints;
mod quic;
mod tls;

#[cfg(feature = "server")]
pub mod keys;
#[cfg(feature = "server")]
mod listener;
#[cfg(feature = "server")]
pub mod peer;
#[cfg(feature = "server")]
pub mod server;
#[cfg(feature = "server")]
pub mod token;

pub use client::{
    ClientConfig, NativeTransport, Protocol, SocketFactory, TransportOptions, parse_toml_text,
};
pub use hints::{find_shard_id, hash_endpoint};
pub use quic::QuicTuning;
/// The version of quinn whose `AsyncUdpSocket` a [`SocketFactory`] returns.
pub use quinn;
pub use tls::DEVICE_SERVER_NAME;

/// The path of the HTTPS endpoint, which names the protocol version.
fn get_https_path() -> String {
    format!("/lazypage/v{}", lazypage_core::wire::PROTOCOL_VERSION)
}

/// The path at which a node serves the text for [`ClientConfig::hints`].
fn get_hints_path() -> String {
    get_https_path() + "/hints"
}

/// With this request header, a client accepts `Progress` frames during its upload over HTTPS.
const UPLOAD_PROGRESS_HEADER: &str = "lazypage-upload-progress";
