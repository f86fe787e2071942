//! Errors of the public API, distinguished by what the caller should do next.

use crate::{GroupId, NodeId};

/// Why a proposal or a read barrier gave no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The command was not appended and will never be applied. Retry on the leader.
    #[error("this node does not lead the group (leader: {leader:?})")]
    NotLeader {
        /// The leader, if known.
        leader: Option<NodeId>,
    },
    /// The command was not appended, because the proposal queue is full. Retry later.
    #[error("the proposal queue is full")]
    Overloaded,
    /// The command was not appended, because it exceeds `HostConfig::max_command_bytes`.
    #[error("a command of {size} bytes exceeds the limit of {limit} bytes")]
    TooLarge {
        /// The size of the command.
        size: usize,
        /// The configured limit.
        limit: usize,
    },
    /// Leadership or the quorum was lost. The command may or may not be applied later.
    #[error("leadership was lost before the outcome was known")]
    Unknown,
}

/// Why an operation on a host or a group failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The operation must run on a leader that has a quorum.
    #[error(transparent)]
    Propose(#[from] ProposeError),
    /// The write-ahead log cannot be read or written.
    #[error("write-ahead log: {0}")]
    Disk(#[from] std::io::Error),
    /// The group already has state on this node, or is already started.
    #[error("group {0} already exists on this node")]
    GroupExists(GroupId),
    /// The replica is stopped.
    #[error("the replica is stopped")]
    Stopped,
    /// The state machine could not build or load a snapshot.
    #[error("snapshot: {0}")]
    Snapshot(crate::BoxError),
    /// The request is invalid or cannot be carried out in the current state.
    #[error("{0}")]
    Refused(String),
}
