//! The messages between a node and the controller.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lazypage_consensus::{GroupId, GroupMetrics, GroupStatus, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Change, Error, NodeAddress, NodeLoad, Topology, Update};

/// The state of one replica, as its node reported it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaReport {
    /// Its role.
    pub status: GroupStatus,
    /// Its progress.
    pub metrics: GroupMetrics,
}

/// What the controller knows of one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Whether the node has sent a recent heartbeat.
    pub is_live: bool,
    /// The topology version in its last heartbeat.
    pub topology_version: u64,
    /// The replicas in its last heartbeat.
    pub replicas: BTreeMap<GroupId, ReplicaReport>,
    /// The load in its last heartbeat.
    pub load: NodeLoad,
    /// The highest cluster version that it supports, according to its last heartbeat.
    pub max_cluster_version: u32,
}

/// The intended and the observed state of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The intended state.
    pub topology: Arc<Topology>,
    /// Every node of `topology`.
    pub nodes: BTreeMap<NodeId, NodeStatus>,
}

impl ClusterStatus {
    /// Returns the live node that serves `group_id` in the highest term, and its report.
    pub fn find_leader(&self, group_id: GroupId) -> Option<(NodeId, &ReplicaReport)> {
        let live_nodes = self.nodes.iter().filter(|(_, node)| node.is_live);
        let reports =
            live_nodes.filter_map(|(id, node)| Some((*id, node.replicas.get(&group_id)?)));
        reports.filter(|(_, it)| it.status.is_serving).max_by_key(|(_, it)| it.status.term)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Operation {
    Heartbeat {
        address: NodeAddress,
        /// That of the sender's disk, or 0.
        bootstrap_id: u64,
        replicas: BTreeMap<GroupId, ReplicaReport>,
        load: NodeLoad,
    },
    /// A change, after its id.
    Change(u64, Change),
    GetStatus,
    /// Asks the receiver, not the controller, for the status of its replica of the group.
    GetReplicaStatus(GroupId),
    /// Asks the receiver for the status of all its replicas.
    ListReplicas,
    /// Like `ListReplicas`, after telling the replicas that the nodes are lost.
    DeclareNodesLost(BTreeSet<NodeId>),
    Update(Update),
    /// Like `ListReplicas`, after shortening the receiver's demotion timeout for a moment.
    HastenDemotion,
    /// Asks the receiver to store an object. It answers `Done` if it could. Needs cluster version 5.
    ProbePut,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Request {
    pub topology_version: u64,
    pub operation: Operation,
    /// The highest cluster version that the sender supports.
    pub max_cluster_version: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Outcome {
    NotLeader(Option<NodeId>),
    Done,
    Status(ClusterStatus),
    Failed(Error),
    ReplicaStatus(Option<GroupStatus>),
    Replicas(BTreeMap<GroupId, GroupStatus>),
    /// Refuses a heartbeat, because a process with the same node id runs at this address.
    DuplicateNode(String),
    /// Refuses any request, because the sender does not support this cluster version.
    UnsupportedClusterVersion(u32),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Reply {
    /// Any node sends its topology if it is newer than the caller's.
    pub topology: Option<Arc<Topology>>,
    pub outcome: Outcome,
}
