//! Computes the next topology. It performs no I/O and reads no clock.
//!
//! In order of priority, the planner replaces replicas on dead and draining nodes, adds missing
//! replicas, evens out the number of replicas per node, and evens out the preferred leaders.
//! A plan never lowers a group's number of replicas below three, and a settled, balanced topology
//! is a fixed point.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lazypage_consensus::{GroupId, NodeId};

use crate::topology::REPLICA_COUNT;
use crate::{METADATA_GROUP_ID, NodeState, Topology};

/// With five voters, the metadata group survives a dead node and a restart at the same time.
const LARGE_METADATA_REPLICA_COUNT: usize = 5;
/// The limit on moves for balance in which one node takes part. A move loads a checkpoint.
const MAX_BALANCE_MOVES_PER_NODE: usize = 4;

/// What the controller knows of the running cluster.
#[derive(Clone, Debug, Default)]
pub struct Observation {
    /// Nodes with a recent heartbeat. Only these receive replicas.
    pub live_nodes: BTreeSet<NodeId>,
    /// Nodes that have been silent for so long that their replicas are replaced.
    pub dead_nodes: BTreeSet<NodeId>,
    /// Groups whose committed membership equals their assignment.
    pub settled_groups: BTreeSet<GroupId>,
}

/// Returns the topology that should follow `topology`, without advancing the version.
pub fn plan_topology(topology: &Topology, observation: &Observation) -> Topology {
    let mut next = topology.clone();
    for group_id in &observation.settled_groups {
        if let Some(assignment) = next.groups.get_mut(group_id) {
            assignment.leaving.clear();
            assignment.moving_since = None;
        }
    }
    forget_removed_nodes(&mut next);

    let usable_nodes = &next.list_active_nodes() - &observation.dead_nodes;
    let mut planner = Planner::new(&mut next, &usable_nodes & &observation.live_nodes);
    planner.repair_groups(&usable_nodes);
    // A move during an outage would put a second replica of some group at risk.
    if planner.shard_counts.len() == usable_nodes.len() {
        planner.balance_replicas();
    }
    balance_leaders(&mut next, &usable_nodes);
    next
}

/// Assigns the replicas and leaders of a new cluster.
pub(crate) fn assign_initial_replicas(topology: &mut Topology) {
    let live_nodes = topology.list_active_nodes();
    let settled_groups = topology.groups.keys().copied().collect();
    let observation = Observation { live_nodes, settled_groups, ..Default::default() };
    loop {
        *topology = plan_topology(topology, &observation);
        if topology.is_settled() {
            return;
        }
    }
}

fn forget_removed_nodes(topology: &mut Topology) {
    let Topology { nodes, groups, removed_nodes, .. } = topology;
    nodes.retain(|&node_id, node| {
        let is_removed = node.state == NodeState::Removing
            && !groups.values().any(|assignment| assignment.has_host(node_id));
        removed_nodes.extend(is_removed.then_some(node_id));
        !is_removed
    });
}

/// Breaks ties differently for each group, so that a node shares its groups with many others and
/// its failure spreads the extra load.
fn hash_pair(group_id: GroupId, node_id: NodeId) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&node_id.to_le_bytes(), group_id.into())
}

struct Planner<'a> {
    topology: &'a mut Topology,
    /// The number of shards assigned to each node that can receive a replica.
    shard_counts: BTreeMap<NodeId, usize>,
}

impl<'a> Planner<'a> {
    fn new(topology: &'a mut Topology, targets: BTreeSet<NodeId>) -> Self {
        let shards = topology.groups.range(..METADATA_GROUP_ID);
        let count_shards = |id| shards.clone().filter(|(_, it)| it.replicas.contains(&id)).count();
        let shard_counts = targets.into_iter().map(|id| (id, count_shards(id))).collect();
        Self { topology, shard_counts }
    }

    fn select_target(&self, group_id: GroupId) -> Option<NodeId> {
        let replicas = &self.topology.groups[&group_id].replicas;
        let candidates = self.shard_counts.iter().filter(|(id, _)| !replicas.contains(id));
        let target = candidates.min_by_key(|(id, count)| (**count, hash_pair(group_id, **id)));
        target.map(|(node_id, _)| *node_id)
    }

    fn move_replica(&mut self, group_id: GroupId, source: Option<NodeId>, target: Option<NodeId>) {
        let assignment = self.topology.groups.get_mut(&group_id).expect("the group exists");
        assignment.moving_since = Some(self.topology.version + 1);
        let weight = usize::from(group_id != METADATA_GROUP_ID);
        if let Some(source) = source {
            assignment.replicas.remove(&source);
            assignment.leaving.insert(source);
            self.shard_counts.entry(source).and_modify(|count| *count -= weight);
        }
        if let Some(target) = target {
            assignment.replicas.insert(target);
            assignment.leaving.remove(&target);
            self.shard_counts.entry(target).and_modify(|count| *count += weight);
        }
    }

    fn repair_groups(&mut self, usable_nodes: &BTreeSet<NodeId>) {
        for group_id in self.topology.groups.keys().copied().collect::<Vec<_>>() {
            let is_large =
                group_id == METADATA_GROUP_ID && usable_nodes.len() >= LARGE_METADATA_REPLICA_COUNT;
            let expected_count =
                if is_large { LARGE_METADATA_REPLICA_COUNT } else { REPLICA_COUNT };
            for source in &self.topology.groups[&group_id].replicas - usable_nodes {
                if self.topology.groups[&group_id].replicas.len() > expected_count {
                    self.move_replica(group_id, Some(source), None);
                } else if let Some(target) = self.select_target(group_id) {
                    self.move_replica(group_id, Some(source), Some(target));
                }
            }
            while self.topology.groups[&group_id].replicas.len() < expected_count
                && let Some(target) = self.select_target(group_id)
            {
                self.move_replica(group_id, None, Some(target));
            }
        }
    }

    fn balance_replicas(&mut self) {
        while let Some((group_id, source, target)) = self.find_balance_move() {
            self.move_replica(group_id, Some(source), Some(target));
        }
    }

    fn find_balance_move(&self) -> Option<(GroupId, NodeId, NodeId)> {
        let shards = self.topology.groups.range(..METADATA_GROUP_ID);
        let has_capacity = |node_id: NodeId| {
            let moves = shards.clone().filter(|(_, it)| it.moving_since.is_some());
            moves.filter(|(_, it)| it.has_host(node_id)).count() < MAX_BALANCE_MOVES_PER_NODE
        };
        let (&target, &lowest) = self.shard_counts.iter().min_by_key(|(_, count)| **count)?;
        let (&source, &highest) = self.shard_counts.iter().max_by_key(|(_, count)| **count)?;
        if highest <= lowest + 1 || !has_capacity(target) {
            return None;
        }
        let movable = shards.clone().filter(|(_, it)| {
            it.moving_since.is_none() && it.replicas.contains(&source) && !it.has_host(target)
        });
        let group_id = movable.map(|(id, _)| *id).min_by_key(|id| hash_pair(*id, target))?;
        Some((group_id, source, target))
    }
}

/// Gives every group a usable preferred leader, and evens out their numbers among the shards.
fn balance_leaders(topology: &mut Topology, usable_nodes: &BTreeSet<NodeId>) {
    for assignment in topology.groups.values_mut() {
        let candidates = &assignment.replicas & usable_nodes;
        let current = assignment.preferred_leader.filter(|node_id| candidates.contains(node_id));
        assignment.preferred_leader = current.or(candidates.first().copied());
    }
    loop {
        let mut led_shards: BTreeMap<_, _> =
            usable_nodes.iter().map(|id| (*id, Vec::new())).collect();
        for (group_id, assignment) in topology.groups.range(..METADATA_GROUP_ID) {
            if let Some(leader) = assignment.preferred_leader {
                led_shards.entry(leader).or_default().push(*group_id);
            }
        }
        let mut sources: Vec<_> = led_shards.keys().copied().collect();
        sources.sort_by_key(|node_id| std::cmp::Reverse(led_shards[node_id].len()));
        let mut paths = sources.into_iter();
        let Some(path) = paths.find_map(|source| find_transfer_path(topology, &led_shards, source))
        else {
            return;
        };
        for (group_id, leader) in path {
            topology.groups.entry(group_id).or_default().preferred_leader = Some(leader);
        }
    }
}

/// Finds the shortest chain of transfers that takes one shard from `source` and gives one to a
/// node that leads at least two fewer. A single transfer may not exist, since only a replica of a
/// shard can lead it.
fn find_transfer_path(
    topology: &Topology,
    led_shards: &BTreeMap<NodeId, Vec<GroupId>>,
    source: NodeId,
) -> Option<Vec<(GroupId, NodeId)>> {
    let mut visited = BTreeSet::from([source]);
    let mut queue = VecDeque::from([(source, Vec::new())]);
    while let Some((node_id, path)) = queue.pop_front() {
        if led_shards[&node_id].len() + 2 <= led_shards[&source].len() {
            return Some(path);
        }
        for group_id in &led_shards[&node_id] {
            for &replica in &topology.groups[group_id].replicas {
                if led_shards.contains_key(&replica) && visited.insert(replica) {
                    queue.push_back((replica, [&path[..], &[(*group_id, replica)]].concat()));
                }
            }
        }
    }
    None
}
