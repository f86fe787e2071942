//! Wire protocol: one [`Envelope`] up, and a stream of [`Frame`]s down.
//!
//! Field and variant order is the encoding. A released protocol version never changes.

mod admin;
mod backup;
mod change_filter;
mod codec;
mod delta_filter;
mod feed;
mod histories;
mod remote;
mod reply;
mod request;
mod retries;
mod staged_script;

pub use admin::*;
pub use backup::*;
pub use change_filter::*;
pub use codec::*;
pub use feed::*;
pub use histories::{EarlierHistory, HistoryPosition};
pub use remote::RemoteWrite;
pub use reply::*;
pub use request::*;
pub use retries::{MAX_RETRYABLE_WRITE_COUNT, derive_retry_id};
pub use staged_script::*;

/// The version negotiated by ALPN, and named in the path over HTTPS.
pub const PROTOCOL_VERSION: u32 = 4;
