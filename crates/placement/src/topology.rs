//! The cluster's nodes, the intended location of each group, and operators' changes to them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lazypage_consensus::{GroupId, NodeId, rank_leaders};
use lazypage_core::RecentIds;
use lazypage_core::zones::{MIN_ZONE_COUNT, check_zone_name, check_zones};
use serde::{Deserialize, Serialize};

use crate::{Error, MAX_CLUSTER_VERSION, RevocationState, StorageState, planner};

/// The Raft group that stores the topology. Shards are the groups from 0.
pub const METADATA_GROUP_ID: GroupId = GroupId::MAX;
/// The limit on revoked devices. Restore a device once its tokens have expired.
pub const MAX_REVOKED_DEVICES: usize = 10_000;
const MAX_RECENT_CHANGES: usize = 1024;
/// The bits of a version above these count how often the metadata group was forced.
const ERA_SHIFT: u32 = 40;
const MAX_NODES: usize = 1024;
const MAX_SHARDS: u32 = 4096;
const MAX_TEXT_BYTES: usize = 300;
/// The number of replicas of a shard, if the cluster has that many nodes.
pub(crate) const REPLICA_COUNT: usize = 3;

/// One node of the cluster, as the other processes see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeAddress {
    /// Never reused after the node is removed.
    pub id: NodeId,
    /// The process name.
    pub name: String,
    /// `host:port` for other nodes (TCP).
    pub peer_address: String,
    /// `host:port` for devices (QUIC on UDP, and HTTPS on TCP).
    pub device_address: String,
    /// The zone of its machine. Set it for every node, or for none.
    #[serde(default)]
    pub zone: Option<String>,
}

impl NodeAddress {
    /// Returns whether `other` differs at most in its zone.
    pub(crate) fn has_same_addresses(&self, other: &Self) -> bool {
        (&self.name, &self.peer_address, &self.device_address)
            == (&other.name, &other.peer_address, &other.device_address)
    }
}

/// Whether a node should hold replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It holds its share of replicas.
    Active,
    /// Its replicas move to other nodes.
    Draining,
    /// Its replicas move to other nodes, and then it leaves the cluster for good.
    Removing,
}

/// A member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// The addresses that the node last reported.
    pub address: NodeAddress,
    /// What the operator asked for.
    pub state: NodeState,
}

/// Where a group should be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The intended voters.
    pub replicas: BTreeSet<NodeId>,
    /// Nodes that keep their replica until the group's membership equals `replicas`.
    pub leaving: BTreeSet<NodeId>,
    /// The node that leads when it is up and holds a replica. For a shard, it also determines
    /// the intended replicas.
    pub default_leader: Option<NodeId>,
    /// The replica that leads instead, while the default leader is too busy.
    pub temporary_leader: Option<NodeId>,
    /// The topology version that last changed `replicas`, until the group has followed.
    pub moving_since: Option<u64>,
}

impl Assignment {
    /// Returns the replica that should lead.
    pub fn get_preferred_leader(&self) -> Option<NodeId> {
        self.temporary_leader.or(self.default_leader).filter(|id| self.replicas.contains(id))
    }

    /// Lists the nodes that hold a replica, the most likely leader first.
    pub fn list_hosts(&self) -> Vec<NodeId> {
        let others = self.replicas.iter().chain(&self.leaving).copied();
        let others = others.filter(|node_id| Some(*node_id) != self.get_preferred_leader());
        self.get_preferred_leader().into_iter().chain(others).collect()
    }

    /// Returns whether `node_id` holds a replica.
    pub fn has_host(&self, node_id: NodeId) -> bool {
        self.replicas.contains(&node_id) || self.leaving.contains(&node_id)
    }
}

/// The state of the metadata group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    /// Grows with each change. It is 0 on a node that has not yet learnt a topology.
    pub version: u64,
    /// The members of the cluster.
    pub nodes: BTreeMap<NodeId, Node>,
    /// Ids that may not join again.
    pub removed_nodes: BTreeSet<NodeId>,
    /// Every shard, and the metadata group.
    pub groups: BTreeMap<GroupId, Assignment>,
    /// Devices whose tokens are refused.
    pub revoked_devices: BTreeSet<String>,
    /// The ids of operators' latest changes, oldest first.
    pub recent_change_ids: RecentIds<u64, MAX_RECENT_CHANGES>,
    /// A random id, which the controller sets in the first topology that it commits without one.
    pub cluster_id: Option<[u8; 16]>,
    /// For each initial node, the random id of its bootstrap, once that is known. Empty in a cluster
    /// of an earlier release.
    pub bootstrap_ids: BTreeMap<NodeId, Option<u64>>,
    /// The ids of the latest refused changes, each with the reason.
    pub refused_changes: RecentIds<u64, MAX_RECENT_CHANGES, String>,
    /// Identifies the object storage.
    pub storage: StorageState,
    /// Relates `revoked_devices` to the records in object storage.
    pub revocations: RevocationState,
    /// Whether the cluster had no id at its upgrade, so that a disk without one may belong to it.
    pub admits_disks_without_id: bool,
    /// Enables the fields of commands and stored records that were added up to this version.
    pub cluster_version: u32,
}

/// An operator's request. Repeating one has no further effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// Adds a node, or updates its addresses. A node requests this itself when it starts.
    AddNode(NodeAddress),
    /// Moves all replicas off a node.
    DrainNode(NodeId),
    /// Ends the draining of a node, and confirms its address, directory and storage settings.
    ActivateNode(NodeId),
    /// Drains a node, running or dead, and then forgets it.
    RemoveNode(NodeId),
    /// Refuses a device's tokens.
    RevokeDevice(String),
    /// Accepts a revoked device's tokens again.
    RestoreDevice(String),
    /// Raises the cluster version to at least this one. Every node must support it.
    RaiseClusterVersion(u32),
}

fn require(condition: bool, describe_failure: impl FnOnce() -> String) -> Result<(), Error> {
    if condition { Ok(()) } else { Err(Error::Refused(describe_failure())) }
}

fn check_text_length(text: &str) -> Result<(), Error> {
    require(text.len() <= MAX_TEXT_BYTES, || {
        format!("a name or address of {} bytes exceeds the limit of {MAX_TEXT_BYTES}", text.len())
    })
}

impl Topology {
    /// Returns the replica of `group_id` that leads while `leader` is absent.
    pub fn find_standby(&self, group_id: GroupId, leader: NodeId) -> Option<NodeId> {
        let assignment = self.groups.get(&group_id)?;
        let preferred = assignment.get_preferred_leader();
        let ranking = rank_leaders(group_id, &assignment.replicas, preferred, self.nodes.len());
        ranking.into_iter().find(|node_id| *node_id != leader)
    }

    /// Returns the first topology of a cluster. It depends only on the arguments.
    pub fn build_initial(nodes: &[NodeAddress], shard_count: u32) -> Result<Self, Error> {
        require(!nodes.is_empty() && (1..=MAX_SHARDS).contains(&shard_count), || {
            format!("a cluster needs a node and 1 to {MAX_SHARDS} shards, not {shard_count}")
        })?;
        let zones =
            Vec::from_iter(nodes.iter().map(|node| (node.name.clone(), node.zone.as_deref())));
        check_zones("node", &zones).map_err(|error| Error::Refused(error.message))?;
        let group_ids = (0..shard_count).chain([METADATA_GROUP_ID]);
        let groups = group_ids.map(|group_id| (group_id, Assignment::default())).collect();
        let mut topology =
            Self { version: 1, groups, cluster_version: MAX_CLUSTER_VERSION, ..Default::default() };
        for address in nodes {
            topology.apply_change(Change::AddNode(address.clone()))?;
        }
        planner::assign_initial_replicas(&mut topology);
        topology.bootstrap_ids = topology.nodes.keys().map(|node_id| (*node_id, None)).collect();
        Ok(topology)
    }

    /// Returns how often the metadata group has been forced.
    pub fn get_era(&self) -> u64 {
        Self::extract_era(self.version)
    }

    pub(crate) fn extract_era(version: u64) -> u64 {
        version >> ERA_SHIFT
    }

    /// Returns the successor that is newer than every topology of an era before `era`.
    pub(crate) fn enter_era(mut self: Arc<Self>, era: u64) -> Arc<Self> {
        if self.version > 0 && self.get_era() < era {
            let next = Arc::make_mut(&mut self);
            next.version += (era - next.get_era()) << ERA_SHIFT;
            next.revocations.is_imported = false;
        }
        self
    }

    /// Returns the number of shards, or `None` on a node that has not learnt a topology.
    pub fn get_shard_count(&self) -> Option<u32> {
        self.groups.range(..METADATA_GROUP_ID).next_back().map(|(shard_id, _)| shard_id + 1)
    }

    /// Lists the nodes that should hold replicas.
    pub fn list_active_nodes(&self) -> BTreeSet<NodeId> {
        let active = self.nodes.iter().filter(|(_, node)| node.state == NodeState::Active);
        active.map(|(node_id, _)| *node_id).collect()
    }

    /// Returns whether no replica is being moved.
    pub fn is_settled(&self) -> bool {
        self.groups.values().all(|assignment| assignment.moving_since.is_none())
    }

    /// Applies or refuses `change`, and records which. A delayed duplicate gets the same result, and
    /// has no effect.
    pub fn apply_change_once(&mut self, change_id: u64, change: Change) -> Result<(), Error> {
        if let Some(reason) = self.refused_changes.get_value(&change_id) {
            return Err(Error::Refused(reason.clone()));
        }
        if !self.recent_change_ids.contains_id(&change_id) {
            self.apply_change(change).inspect_err(|error| {
                self.refused_changes.insert_id(change_id, error.to_string())
            })?;
            self.recent_change_ids.insert_id(change_id, ());
        }
        Ok(())
    }

    /// Applies `change` without advancing the version, or refuses it and changes nothing.
    pub fn apply_change(&mut self, change: Change) -> Result<(), Error> {
        match change {
            Change::AddNode(address) => self.add_node(address),
            Change::DrainNode(node_id) => self.set_node_state(node_id, NodeState::Draining),
            Change::ActivateNode(node_id) => {
                self.set_node_state(node_id, NodeState::Active)?;
                self.confirm_addresses();
                self.storage.directories.confirm_all();
                self.storage.addresses.confirm_move(node_id);
                Ok(())
            }
            Change::RemoveNode(node_id) if self.removed_nodes.contains(&node_id) => Ok(()),
            Change::RemoveNode(node_id) => self.set_node_state(node_id, NodeState::Removing),
            Change::RevokeDevice(device) => {
                check_text_length(&device)?;
                let devices = &mut self.revoked_devices;
                require(devices.len() < MAX_REVOKED_DEVICES || devices.contains(&device), || {
                    format!("{MAX_REVOKED_DEVICES} devices are revoked; restore some first")
                })?;
                devices.insert(device);
                self.revocations.sequence = self.revocations.sequence.saturating_add(1);
                Ok(())
            }
            Change::RaiseClusterVersion(version) => {
                self.cluster_version = self.cluster_version.max(version);
                Ok(())
            }
            Change::RestoreDevice(device) => {
                self.revoked_devices.remove(&device);
                self.revocations.record_restore(device);
                Ok(())
            }
        }
    }

    fn add_node(&mut self, address: NodeAddress) -> Result<(), Error> {
        let NodeAddress { id, name, peer_address, device_address, zone } = &address;
        check_zone_name(name, zone.as_deref()).map_err(|error| Error::Refused(error.message))?;
        [name, peer_address, device_address]
            .into_iter()
            .try_for_each(|it| check_text_length(it))?;
        require(!self.removed_nodes.contains(id), || {
            format!("node {id} was removed from the cluster; give the machine a new id")
        })?;
        require(self.nodes.len() < MAX_NODES || self.nodes.contains_key(id), || {
            format!("the cluster has reached the limit of {MAX_NODES} nodes")
        })?;
        let state = self.nodes.get(id).map_or(NodeState::Active, |node| node.state);
        self.nodes.insert(*id, Node { address, state });
        Ok(())
    }

    fn set_node_state(&mut self, node_id: NodeId, state: NodeState) -> Result<(), Error> {
        let active_nodes = self.list_active_nodes();
        let domain_count = self.count_domains(&active_nodes);
        let remaining_domain_count =
            self.count_domains(active_nodes.iter().filter(|id| **id != node_id));
        let Some(node) = self.nodes.get_mut(&node_id) else {
            return Err(Error::Refused(format!("node {node_id} is not in the cluster")));
        };
        let is_deactivation = state != NodeState::Active && active_nodes.contains(&node_id);
        require(!is_deactivation || active_nodes.len() > REPLICA_COUNT, || {
            format!(
                "without node {node_id}, fewer than {REPLICA_COUNT} nodes would be active; add a node first"
            )
        })?;
        require(
            !is_deactivation || remaining_domain_count >= domain_count.min(MIN_ZONE_COUNT),
            || {
                format!(
                    "without node {node_id}, fewer than {MIN_ZONE_COUNT} zones would have an active node; \
                 first add a node in its zone or in a new zone"
                )
            },
        )?;
        node.state = state;
        Ok(())
    }
}
