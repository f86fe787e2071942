//! Which nodes share shards.
//!
//! The nodes form a ring, on which those of each zone are evenly spaced. Without zones, they are in
//! the order of their ids. A shard is on its default leader and on the two nearest nodes of further
//! failure domains. With zones of equal sizes, or none, those are the leader's neighbours. A node
//! then exchanges Raft messages with two peers, and its shards share packets (`journal/decisions/placement.md`).

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use lazypage_consensus::NodeId;

use crate::Topology;
use crate::topology::REPLICA_COUNT;

/// For each usable node, the replicas of the shards that it leads by default.
pub(crate) type Ring = BTreeMap<NodeId, BTreeSet<NodeId>>;

pub(crate) fn build_ring(topology: &Topology, usable_nodes: &BTreeSet<NodeId>) -> Ring {
    // Dead and draining nodes keep their positions, so that their absence moves no distant shard.
    let mut nodes = sort_by_position(topology);
    nodes.retain(|node_id| usable_nodes.contains(node_id));
    let list_replicas = |index: usize| {
        let offsets = (0..nodes.len()).flat_map(|distance| [nodes.len() - distance, distance]);
        let nearest = offsets.map(|offset| nodes[(index + offset) % nodes.len()]);
        nearest.unique_by(|node_id| topology.get_domain(*node_id)).take(REPLICA_COUNT).collect()
    };
    (0..nodes.len()).map(|index| (nodes[index], list_replicas(index))).collect()
}

/// Node `index` of a failure domain with `count` nodes is at `(index + 0.5) / count` of the ring.
fn sort_by_position(topology: &Topology) -> Vec<NodeId> {
    let domains = topology.nodes.keys().copied().into_group_map_by(|id| topology.get_domain(*id));
    let positions = domains.values().flat_map(|node_ids| {
        let compute_position = |index: u64| ((2 * index + 1) << 32) / node_ids.len() as u64;
        (0..).zip(node_ids).map(move |(index, id)| (compute_position(index), node_ids[0], *id))
    });
    positions.sorted().map(|(_, _, node_id)| node_id).collect()
}
