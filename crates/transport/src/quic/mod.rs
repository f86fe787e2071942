//! A tokio driver for the `quinn-proto` state machine, shared by clients and servers.
//!
//! It replaces quinn's own driver for three reasons (journal/decisions/lossy-links.md): a client's first
//! request shares the datagram of its second handshake flight; each flight is followed by parity
//! datagrams; and data that overtakes the end of the handshake is kept, not dropped.
//!
//! Lock order: a connection's state, then its endpoint's inbox.

mod congestion;
mod connection;
mod connection_id;
mod driver;
mod endpoint;
mod flight;
mod galois;
mod http3;
mod inbox;
mod parity;
mod refusal;
mod repeater;
mod silence;
mod socket;
mod stream;
mod tick;
mod transmitter;
mod tuning;

pub(crate) use connection::QuicConnection;
#[cfg(feature = "server")]
pub(crate) use connection_id::RoutedIdGenerator;
#[cfg(feature = "server")]
pub(crate) use endpoint::{Admission, ConnectionHandler, Listener};
pub(crate) use endpoint::{FirstFlight, QuicEndpoint};
pub(crate) use http3::{HTTP3_ALPN, Http3Selected};
#[cfg(feature = "server")]
pub use refusal::HandshakeAttempt;
#[cfg(feature = "server")]
pub(crate) use refusal::WakeGate;
pub(crate) use socket::Socket;
pub(crate) use stream::{QuicStream, StreamInput};
pub use tuning::QuicTuning;
pub(crate) use tuning::{Side, build_endpoint_config};

// The first byte of a request stream is a set of these flags.
/// The reply is sent after those of other streams.
pub(crate) const FLAG_BULK: u8 = 1;
/// The server keeps the envelope's token and its dictionary. A connection has only one such request.
pub(crate) const FLAG_KEEP: u8 = 2;
/// The envelope is compressed with the kept dictionary, and its empty token stands for the kept one.
pub(crate) const FLAG_SHORTENED: u8 = 4;

/// The ALPN identifier, which names the protocol version.
pub(crate) fn get_alpn() -> Vec<u8> {
    format!("lazypage/{}", lazypage_core::wire::PROTOCOL_VERSION).into_bytes()
}
