//! The replicated state machine that a group drives.

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;

use crate::LogPosition;

/// An error of the application or the network.
pub type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// Makes captured state durable, and resolves to the small snapshot that refers to it.
pub type SnapshotFuture = BoxFuture<'static, Result<Bytes, BoxError>>;

/// Deterministic state that every replica of a group computes from the same commands.
///
/// The state lives in memory. A new instance must be empty: the group installs the newest
/// snapshot and replays the log after it. `apply`, `build_snapshot`, `export_state` and
/// `install_snapshot` are never called concurrently, and must not block.
#[async_trait]
pub trait StateMachine: Send + Sync + 'static {
    /// The result of a command, which the proposer receives.
    type Response: Send + 'static;

    /// State that [`Self::load_snapshot`] fetched and that is not yet installed.
    type LoadedSnapshot: Send + 'static;

    /// Applies a committed command.
    fn apply(&self, command: Bytes, position: LogPosition) -> Self::Response;

    /// Captures the state before returning; the future then stores it.
    ///
    /// Called on the leader only, by [`crate::GroupHandle::create_snapshot`]. `position` is that of the
    /// last applied entry, and its term is the caller's term as leader. The result is replicated
    /// through the log, so it should be small: a pointer to a checkpoint in object storage.
    fn build_snapshot(&self, position: LogPosition) -> SnapshotFuture;

    /// Captures the state for a peer that cannot load its snapshot. The future returns at most
    /// `max_bytes`, which [`Self::load_snapshot`] must accept without any storage, or fails.
    fn export_state(&self, _max_bytes: usize) -> SnapshotFuture {
        Box::pin(async { Err("the state cannot be exported".into()) })
    }

    /// Fetches the state that `snapshot` refers to, without changing the current state. After an
    /// error the group retries, with a newer snapshot if one exists.
    async fn load_snapshot(&self, snapshot: Bytes) -> Result<Self::LoadedSnapshot, BoxError>;

    /// Replaces the current state with a newer one.
    fn install_snapshot(&self, snapshot: Self::LoadedSnapshot, position: LogPosition);
}
