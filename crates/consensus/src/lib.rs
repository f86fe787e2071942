//! A host of many Raft groups that share one write-ahead log and one message stream per peer.
//!
//! A process opens one [`Host`], starts a [`Group`] for each replica that it holds, and passes
//! peers' requests to [`Host::handle_request`]. The Raft library is not part of the public API.
//!
//! Invariants:
//! - A command is applied, and its proposal resolves, only after a majority has fsynced it.
//! - At most one node leads a group in a term, and it never leads that term again after a restart.
//! - Every start is a recovery: a replica answers no Raft message until its peers have bounded
//!   what it may have forgotten.

#![warn(missing_docs)]

mod config;
mod configuration;
mod disk;
mod error;
mod group;
mod host;
mod leadership;
mod message;
mod network;
mod pacing;
mod pre_vote;
mod proposer;
mod raft;
mod recovery;
mod replica;
mod response;
mod router;
mod state_machine;
pub mod testing;
mod thread;
mod types;
mod wal;

pub use config::HostConfig;
pub use configuration::MIN_VOTER_COUNT;
pub use disk::{Disk, FileDisk};
pub use error::{Error, ProposeError};
pub use group::{Group, GroupHandle, GroupOptions};
pub use host::Host;
pub use network::Network;
pub use proposer::Proposal;
pub use state_machine::{BoxError, SnapshotFuture, StateMachine};
pub use thread::ConsensusThread;
pub use types::{
    GroupId, GroupMetrics, GroupStatus, LogPosition, Membership, NodeId, RecoveryBlocker,
};
