//! A host of many Raft groups that share one write-ahead log and one message stream per peer.
//!
//! A process opens one [`Host`], starts a [`Group`] for each replica that it holds, and passes
//! peers' requests to [`Host::handle_request`].
//!
//! One loop (`driver`) runs all groups. Everything below it is a state machine without tasks or
//! I/O: `engine` holds each `replica`, which first runs `recovery` and then `raft`.
//!
//! Invariants:
//! - A command is applied, and its proposal resolves, only after a majority has fsynced it.
//! - At most one node leads a group in a term, and it never leads that term again after a restart.
//! - Every start is a recovery: a replica answers no Raft message until its peers have bounded
//!   what it may have forgotten. It also fences every earlier process of the node (`incarnation`).
#![cfg_attr(not(test), warn(clippy::disallowed_methods))]
#![warn(missing_docs)]

mod applied;
mod config;
mod configuration;
mod context;
mod disk;
mod disk_space;
mod driver;
mod engine;
mod entry;
mod era;
mod error;
mod group;
mod host;
mod inbox;
mod incarnation;
mod link;
mod markers;
mod message;
mod network;
mod outbox;
mod pacing;
mod proposal;
mod raft;
mod recovery;
mod replica;
mod report;
mod running;
mod shared;
mod space_reserve;
mod state_machine;
mod state_transfer;
mod sync_record;
pub mod testing;
mod thread;
mod types;
mod wal;

pub use config::HostConfig;
pub use configuration::MIN_VOTER_COUNT;
pub use disk::{Disk, FileDisk};
pub use disk_space::{DiskPressure, DiskSpace};
pub use era::get_first_term_of_era;
pub use error::{Error, ProposeError};
pub use group::{Group, GroupHandle, GroupOptions};
pub use host::Host;
pub use markers::{MarkerId, MarkerStore, ResumptionClaim};
pub use network::Network;
pub use proposal::Proposal;
pub use shared::rank_leaders;
pub use state_machine::{BoxError, SnapshotFuture, StateMachine};
pub use sync_record::SyncRecord;
pub use thread::ConsensusThread;
pub use types::{
    GroupId, GroupMetrics, GroupStatus, Health, LogPosition, Membership, NodeId, RecoveryBlocker,
    SyncStatistics,
};
