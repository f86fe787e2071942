//! Computes the next topology. It performs no I/O and reads no clock.
//!
//! Each usable node is the default leader of equally many shards. The `ring` gives their replicas.
//!
//! A step replaces one replica of a group, those on dead and draining nodes first. A plan never
//! lowers a group's number of replicas below three, or raises the number in a zone above one.
//! A settled ring is a fixed point.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use lazypage_consensus::{GroupId, NodeId};

use crate::ring::{Ring, build_ring};
use crate::topology::REPLICA_COUNT;
use crate::{Assignment, METADATA_GROUP_ID, NodeState, Topology};

/// With five voters, the metadata group survives a dead node and a restart at the same time.
/// That takes five failure domains.
const LARGE_METADATA_REPLICA_COUNT: usize = 5;
/// The limit on the moves of shards in which one node takes part. A move loads a checkpoint and
/// copies the log, on nodes that may already carry the load of a dead one.
const MAX_MOVES_PER_NODE: usize = 4;

/// What the controller knows of the running cluster.
#[derive(Clone, Debug, Default)]
pub struct Observation {
    /// Nodes with a recent heartbeat. Only these receive replicas.
    pub live_nodes: BTreeSet<NodeId>,
    /// Nodes that have been silent for so long that their replicas are replaced.
    pub dead_nodes: BTreeSet<NodeId>,
    /// Groups whose committed membership equals their assignment.
    pub settled_groups: BTreeSet<GroupId>,
    /// Groups that have had no leader for longer than an election takes. Their moves cannot
    /// advance, and so do not delay other moves.
    pub leaderless_groups: BTreeSet<GroupId>,
    /// For each busy node, the number of further moves in which it may take part.
    pub start_limits: BTreeMap<NodeId, usize>,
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

    let usable_nodes = list_usable_nodes(&next, observation);
    let ring = build_ring(&next, &usable_nodes);
    assign_default_leaders(&mut next, &ring);
    let mut planner = Planner::new(&mut next, &ring, observation);
    planner.repair_groups();
    if planner.may_rebalance() {
        planner.spread_metadata_group();
        planner.align_shards();
    }
    for assignment in next.groups.values_mut() {
        let Assignment { replicas, default_leader, temporary_leader, .. } = assignment;
        temporary_leader.take_if(|id| {
            !replicas.contains(id) || !ring.contains_key(id) || Some(*id) == *default_leader
        });
    }
    let metadata = next.groups.entry(METADATA_GROUP_ID).or_default();
    let candidates = &metadata.replicas & &usable_nodes;
    let current = metadata.default_leader.filter(|node_id| candidates.contains(node_id));
    metadata.default_leader = current.or(candidates.first().copied());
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

/// Lists the active nodes that are not dead. A node that an earlier plan has left without a default
/// leadership stays dead until it is heard, although a new controller has not yet seen its silence.
fn list_usable_nodes(topology: &Topology, observation: &Observation) -> BTreeSet<NodeId> {
    let mut nodes = &topology.list_active_nodes() - &observation.dead_nodes;
    let shards = topology.groups.range(..METADATA_GROUP_ID);
    let leaders = BTreeSet::from_iter(shards.clone().filter_map(|(_, it)| it.default_leader));
    if shards.count() >= nodes.len() {
        nodes.retain(|id| leaders.contains(id) || observation.live_nodes.contains(id));
    }
    nodes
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

/// Evens out the numbers of shards per default leader, changing as few as possible. Among equal
/// choices it takes the one that moves the fewest replicas, and then the standby, which leads already.
fn assign_default_leaders(topology: &mut Topology, ring: &Ring) {
    let mut counts: BTreeMap<NodeId, usize> = ring.keys().map(|node_id| (*node_id, 0)).collect();
    let find_standby =
        |(id, it): (&GroupId, &Assignment)| topology.find_standby(*id, it.default_leader?);
    let standbys = Vec::from_iter(topology.groups.range(..METADATA_GROUP_ID).map(find_standby));
    let mut shards =
        Vec::from_iter(topology.groups.range_mut(..METADATA_GROUP_ID).map(|(_, it)| it));
    let count_kept_replicas = |shard: &Assignment, leader: &NodeId| match &ring[leader] {
        // While a zone is down, no shard moves to its position on the ring.
        hosts if hosts.len() < REPLICA_COUNT => usize::from(shard.replicas.contains(leader)),
        hosts => shard.replicas.intersection(hosts).count(),
    };
    for shard in &mut shards {
        shard.default_leader.take_if(|id| counts.get_mut(id).map(|count| *count += 1).is_none());
    }
    for (shard, standby) in shards.iter_mut().zip(standbys) {
        if shard.default_leader.is_some() {
            continue;
        }
        let target = counts.iter_mut().min_by_key(|(id, count)| {
            (**count, Reverse(count_kept_replicas(shard, id)), Some(**id) != standby)
        });
        let Some((&target, count)) = target else { return };
        *count += 1;
        shard.default_leader = Some(target);
    }
    while let Some((&target, &lowest)) = counts.iter().min_by_key(|(_, count)| **count) {
        let get_leader_count =
            |shard: &Assignment| shard.default_leader.map_or(0, |id| counts[&id]);
        let target_index = counts.range(..target).count();
        let indexed_shards = shards.iter_mut().enumerate();
        let movable = indexed_shards.filter(|(_, shard)| get_leader_count(shard) > lowest + 1);
        // A returning node gets back its shards of a new cluster, which sleeping devices still send to it.
        let shard = movable.max_by_key(|(index, it)| {
            let is_initial = index % counts.len() == target_index;
            (get_leader_count(it), count_kept_replicas(it, &target), is_initial)
        });
        let Some(source) = shard.and_then(|(_, shard)| shard.default_leader.replace(target)) else {
            return;
        };
        counts.entry(source).and_modify(|count| *count -= 1);
        counts.insert(target, lowest + 1);
    }
}

struct Planner<'a> {
    topology: &'a mut Topology,
    ring: &'a Ring,
    /// For each node that can receive a replica, the number of moves in which it takes part. It is
    /// higher for a busy node.
    move_counts: BTreeMap<NodeId, usize>,
}

impl<'a> Planner<'a> {
    fn new(topology: &'a mut Topology, ring: &'a Ring, observation: &Observation) -> Self {
        let shards = topology.groups.range(..METADATA_GROUP_ID);
        let moves = Vec::from_iter(shards.filter(|(id, it)| {
            it.moving_since.is_some() && !observation.leaderless_groups.contains(id)
        }));
        let count_moves = |id| {
            let limit = observation.start_limits.get(&id).unwrap_or(&MAX_MOVES_PER_NODE);
            let move_count = moves.iter().filter(|(_, it)| it.has_host(id)).count();
            move_count.max(MAX_MOVES_PER_NODE.saturating_sub(*limit))
        };
        let targets = ring.keys().filter(|id| observation.live_nodes.contains(id));
        let move_counts = targets.map(|&id| (id, count_moves(id))).collect();
        Self { topology, ring, move_counts }
    }

    fn is_intended_host(&self, group_id: GroupId, node_id: NodeId) -> bool {
        let leader = self.topology.groups[&group_id].default_leader;
        leader.and_then(|id| self.ring.get(&id)).is_some_and(|it| it.contains(&node_id))
    }

    /// Returns whether `target` may join `replicas` instead of `source`. It must be in the zone of
    /// `source`, or in one without a replica. A node without a zone may really be in any.
    fn may_replace(
        &self,
        replicas: &BTreeSet<NodeId>,
        source: Option<NodeId>,
        target: NodeId,
    ) -> bool {
        let source_zone = source.and_then(|node_id| self.topology.get_zone(node_id));
        let target_zone = self.topology.get_zone(target);
        let is_unused_zone =
            || target_zone.is_some() && !self.topology.has_zone_peer(target, replicas);
        !replicas.contains(&target) && (target_zone == source_zone || is_unused_zone())
    }

    /// Selects a live node that may replace `source`: the default leader, a neighbour of it, or any other.
    fn select_target(&self, group_id: GroupId, source: Option<NodeId>) -> Option<NodeId> {
        let assignment = &self.topology.groups[&group_id];
        let candidates = self
            .move_counts
            .keys()
            .filter(|id| self.may_replace(&assignment.replicas, source, **id));
        candidates.copied().max_by_key(|&id| {
            (
                assignment.default_leader == Some(id),
                self.is_intended_host(group_id, id),
                Reverse(id),
            )
        })
    }

    /// Starts a move unless it would exceed `MAX_MOVES_PER_NODE`.
    fn move_replica(&mut self, group_id: GroupId, source: Option<NodeId>, target: Option<NodeId>) {
        let assignment = self.topology.groups.get_mut(&group_id).expect("the group exists");
        // A move that has lost its target is already counted. An added replica never waits.
        if group_id != METADATA_GROUP_ID && assignment.moving_since.is_none() && source.is_some() {
            let hosts = || assignment.replicas.iter().chain(&target);
            if hosts().any(|id| self.move_counts.get(id) >= Some(&MAX_MOVES_PER_NODE)) {
                return;
            }
            hosts().for_each(|id| _ = self.move_counts.entry(*id).and_modify(|count| *count += 1));
        }
        assignment.moving_since = Some(self.topology.version + 1);
        if let Some(source) = source {
            assignment.replicas.remove(&source);
            assignment.leaving.insert(source);
        }
        if let Some(target) = target {
            assignment.replicas.insert(target);
            assignment.leaving.remove(&target);
        }
    }

    fn list_unusable_replicas(&self, group_id: GroupId) -> Vec<NodeId> {
        let replicas = self.topology.groups[&group_id].replicas.iter();
        replicas.copied().filter(|node_id| !self.ring.contains_key(node_id)).collect()
    }

    fn get_expected_replica_count(&self, group_id: GroupId) -> usize {
        let is_large = group_id == METADATA_GROUP_ID
            && self.topology.count_domains(self.ring.keys()) >= LARGE_METADATA_REPLICA_COUNT;
        if is_large { LARGE_METADATA_REPLICA_COUNT } else { REPLICA_COUNT }
    }

    /// Replaces the replicas on dead and draining nodes, and adds missing ones.
    fn repair_groups(&mut self) {
        for group_id in self.topology.groups.keys().copied().collect::<Vec<_>>() {
            let expected_count = self.get_expected_replica_count(group_id);
            for source in self.list_unusable_replicas(group_id) {
                if self.topology.groups[&group_id].replicas.len() > expected_count {
                    self.move_replica(group_id, Some(source), None);
                } else if let Some(target) = self.select_target(group_id, Some(source)) {
                    self.move_replica(group_id, Some(source), Some(target));
                }
            }
            while self.topology.groups[&group_id].replicas.len() < expected_count
                && let Some(target) = self.select_target(group_id, None)
            {
                self.move_replica(group_id, None, Some(target));
            }
        }
    }

    /// A move during an outage would put a second replica of some group at risk. While only some
    /// nodes have a zone, the ring is not yet known.
    fn may_rebalance(&self) -> bool {
        let mut shards = self.topology.groups.range(..METADATA_GROUP_ID);
        self.move_counts.len() == self.ring.len()
            && self.ring.keys().map(|id| self.topology.get_zone(*id).is_some()).all_equal()
            && shards.all(|(id, _)| self.list_unusable_replicas(*id).is_empty())
    }

    /// Removes or moves one replica of the metadata group that shares its zone with another.
    fn spread_metadata_group(&mut self) {
        let assignment = &self.topology.groups[&METADATA_GROUP_ID];
        let Assignment { replicas, default_leader, moving_since: None, .. } = assignment else {
            return;
        };
        let sources =
            replicas.iter().copied().filter(|id| self.topology.has_zone_peer(*id, replicas));
        let Some(source) = sources.max_by_key(|id| Some(*id) != *default_leader) else { return };
        let mut targets = self.move_counts.keys().copied();
        if replicas.len() > self.get_expected_replica_count(METADATA_GROUP_ID) {
            self.move_replica(METADATA_GROUP_ID, Some(source), None);
        } else if let Some(target) = targets.find(|id| self.may_replace(replicas, None, *id)) {
            self.move_replica(METADATA_GROUP_ID, Some(source), Some(target));
        }
    }

    /// Moves each shard one replica closer to its position on the ring.
    fn align_shards(&mut self) {
        let shard_ids =
            Vec::from_iter(self.topology.groups.range(..METADATA_GROUP_ID).map(|(id, _)| *id));
        for shard_id in shard_ids {
            let assignment = &self.topology.groups[&shard_id];
            let is_intended = |node_id: &NodeId| self.is_intended_host(shard_id, *node_id);
            let mut sources = assignment.replicas.iter().copied().filter(|id| !is_intended(id));
            let select_move = |source| {
                Some((source, self.select_target(shard_id, Some(source)).filter(is_intended)?))
            };
            if assignment.moving_since.is_none()
                && let Some((source, target)) = sources.find_map(select_move)
            {
                self.move_replica(shard_id, Some(source), Some(target));
            }
        }
    }
}
