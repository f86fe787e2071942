//! RPC between servers, multiplexed over TCP with mutual TLS.
//!
//! - A [`PeerChannel`] is one TCP connection, identified by (address, [`Service`], lane). Traffic of
//!   one channel never queues behind traffic of another.
//! - The requests of one connection reach the [`PeerHandler`] in the order in which they were
//!   started, with no gaps. When a connection fails, all of its calls fail; a request of the failed
//!   connection may still be delivered after a request of its replacement.
//! - Nothing is retried here. A channel reconnects on its next call.
//! - A streamed reply has its own flow control window, so a slow consumer stalls only its own call.

mod client;
mod connection;
mod frame;
mod resolver;
mod server;

pub use client::{PeerChannel, PeerClient, ReplyStream};
pub use resolver::resolve_address;
pub use server::{PeerHandler, PeerServer, Responder};

/// The largest request or reply message.
pub const MAX_PEER_MESSAGE_BYTES: usize = 256 << 20;

/// Unconsumed bytes of one streamed reply at which [`Responder::send_message`] waits.
const STREAM_WINDOW_BYTES: usize = 512 << 10;

/// Selects the handler of a request on the receiving server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum Service {
    /// Raft messages and recovery queries.
    Raft = 0,
    /// Device requests that a node forwards to another node.
    Forward = 1,
    /// Requests to `lazypage store`.
    Store = 2,
    /// Status and administration requests.
    Control = 3,
    /// Copies of the keys for first flights.
    Keys = 4,
}

/// Why a call failed. Only `NotSent` and `Refused` guarantee that the handler did not run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PeerError {
    /// The connection could not be established, or the request exceeded a local limit.
    #[error("request not sent: {0}")]
    NotSent(String),
    /// The server has no handler for the service, or does not accept the sender.
    #[error("request refused by the peer: {0}")]
    Refused(String),
    /// The connection failed while the call was in progress.
    #[error("connection lost: {0}")]
    Disconnected(String),
    /// The handler dropped its [`Responder`] without completing the reply.
    #[error("the peer aborted the reply")]
    Aborted,
    /// No reply arrived within the timeout.
    #[error("no reply within {0:?}")]
    Timeout(std::time::Duration),
}
