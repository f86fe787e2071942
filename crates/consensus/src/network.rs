//! The connection between hosts.

use async_trait::async_trait;
use bytes::Bytes;

use crate::{BoxError, NodeId};

/// Delivers a request to [`crate::Host::handle_request`] on another node.
///
/// Requests may be lost, delayed or duplicated. The host applies its own timeout by dropping the
/// future. A request holds at most `HostConfig::max_command_bytes` plus 8 MiB.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Sends `request` to `target` and returns its reply.
    async fn send_request(&self, target: NodeId, request: Bytes) -> Result<Bytes, BoxError>;

    /// Like [`Self::send_request`], for a small request that must not wait behind a large one.
    async fn send_urgent_request(&self, target: NodeId, request: Bytes) -> Result<Bytes, BoxError> {
        self.send_request(target, request).await
    }
}
