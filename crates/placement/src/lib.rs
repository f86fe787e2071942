//! Decides which nodes hold each Raft group, and moves replicas and leaders accordingly.
//!
//! The metadata group stores the [`Topology`]. Its leader runs the controller: it receives every
//! node's heartbeats, applies operators' changes and the planner's moves, and returns the topology
//! in its replies. Each node's agent starts and removes local replicas, and the leader of each
//! group changes that group's membership.
//!
//! Invariants:
//! - The topology states intent. Safety rests on each group's own Raft membership.
//! - Only committed topologies are distributed, and a node's topology version never decreases.
//! - No step gives a zone a second voter of a group (`journal/decisions/zones.md`).
//! - Shards start and serve while the metadata group is unavailable.
#![cfg_attr(not(test), warn(clippy::disallowed_methods))]
#![warn(missing_docs)]

mod agent;
mod cluster_version;
mod config;
mod controller;
mod deferral_clock;
mod directory;
mod format;
mod load;
mod load_balancer;
mod locations;
mod lost_node;
mod machine;
mod membership;
mod move_pacer;
mod peer_guard;
mod planner;
mod protocol;
mod ring;
mod service;
mod stopped_node;
mod storage_state;
mod topology;
mod zones;

pub use cluster_version::MAX_CLUSTER_VERSION;
pub use config::PlacementConfig;
pub use directory::Directory;
pub use load::{NodeLoad, RequestCpuTimes};
pub use load_balancer::LoadBalancer;
pub use locations::{
    Directories, DirectoryReport, StorageAddress, StorageAddresses, StorageEvidence,
};
pub use lost_node::LostNodes;
pub use peer_guard::PeerGuard;
pub use planner::{Observation, plan_topology};
pub use protocol::{ClusterStatus, NodeStatus, ReplicaReport};
pub use service::{Placement, ShardHost};
pub use stopped_node::{bootstrap_cluster, force_metadata_group};
pub use storage_state::{DeleteDeferral, RevocationState, StorageState, Update};
pub use topology::{
    Assignment, Change, MAX_REVOKED_DEVICES, METADATA_GROUP_ID, Node, NodeAddress, NodeState,
    Topology,
};

/// Why an operation failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum Error {
    /// The request is invalid, and had no effect.
    #[error("{0}")]
    Refused(String),
    /// The request may or may not have had an effect. Every change can be repeated.
    #[error("{0}")]
    Unavailable(String),
}

impl Error {
    pub(crate) fn from_cause(cause: impl std::fmt::Display) -> Self {
        Self::Unavailable(cause.to_string())
    }
}
