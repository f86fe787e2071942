//! The nodes and shards during one round of the balancer, with the predicted effect of its moves.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lazypage_consensus::{GroupId, NodeId};

use crate::load::HIGH_UTILIZATION;
use crate::{METADATA_GROUP_ID, NodeLoad, Topology};

/// The cost from which a shard gets spare capacity on its node.
pub(super) const HEAVY_SHARD_COST: f64 = 0.15;
/// The spare capacity for a node's busiest shard, per unit of cost above [`HEAVY_SHARD_COST`]. A
/// volume's writes are serial, so it falls behind before its node is saturated.
const RESERVE_PER_COST: f64 = 1.0;
/// The pressure from which the leader of a heavy shard is overloaded although no request waits.
const OVERLOAD_PRESSURE: f64 = 0.85;
/// The pressure at which a node gives up no further shard in the same round.
pub(super) const RELIEVED_PRESSURE: f64 = 0.75;
/// How far a receiver must stay below the source's current pressure.
const MIN_MARGIN: f64 = 0.06;
/// The same for a receiver that has given up a leadership. The difference is the hysteresis.
const MIN_REPEAT_MARGIN: f64 = 0.16;
/// The same for the source's busiest shard, whose demand a saturated node understates the most.
const MIN_BUSIEST_MARGIN: f64 = 0.2;
/// The smallest cost that justifies a transfer.
const MIN_MOVED_COST: f64 = 0.01;
/// The duration of an fsync from which a node gives up all its leaderships.
const SLOW_SYNC_SECONDS: f64 = 0.1;
/// How many times faster the disk of the node that takes them must be.
const SLOW_SYNC_RATIO: f64 = 4.0;
/// The limit on the shards that a node receives in one round, unless they leave a slow disk.
const MAX_RECEIVED_COUNT: usize = 4;
/// The cost of a shard on a node that has just returned with cold caches, relative to its usual one.
const COLD_COST_FACTOR: f64 = 1.5;
/// The limit on the moves in a chain, in which each receiver but the last passes another shard on.
const MAX_CHAIN_LENGTH: usize = 3;

#[derive(Clone, Copy)]
pub(super) struct Move {
    pub shard_id: GroupId,
    pub source: NodeId,
    pub target: NodeId,
}

/// Moves that take one shard from a node.
pub(super) struct Relief {
    pub moves: Vec<Move>,
    /// How much more capacity the last receiver has than the node.
    pub imbalance: f64,
    /// Whether that shard is the node's busiest.
    pub is_busiest: bool,
}

struct NodeModel {
    utilization: f64,
    withheld_utilization: f64,
    is_saturated: bool,
    sync_seconds: f64,
    processor_count: f64,
    /// The cost of each shard that it leads.
    costs: BTreeMap<GroupId, f64>,
    received_count: usize,
}

impl NodeModel {
    /// Returns whether this node's disk is slow, and much slower than that of `other`. Both
    /// thresholds are multiplied by `factor`.
    fn has_slower_disk(&self, other: &Self, factor: f64) -> bool {
        self.sync_seconds >= factor * SLOW_SYNC_SECONDS.max(SLOW_SYNC_RATIO * other.sync_seconds)
    }

    fn find_busiest_shard(&self) -> Option<(GroupId, f64)> {
        self.costs.iter().map(|(id, cost)| (*id, *cost)).max_by(|a, b| a.1.total_cmp(&b.1))
    }

    /// Returns the pressure with a further shard of `added_cost`.
    fn compute_pressure(&self, added_cost: f64) -> f64 {
        let max_cost = self.costs.values().copied().fold(added_cost, f64::max);
        let reserve = RESERVE_PER_COST * (max_cost - HEAVY_SHARD_COST).max(0.0);
        self.utilization + added_cost + reserve
    }
}

struct ShardModel {
    leader: NodeId,
    preferred_leader: Option<NodeId>,
    /// The default leader, while another node is the temporary one.
    displaced_leader: Option<NodeId>,
    replicas: BTreeSet<NodeId>,
    is_movable: bool,
}

pub(super) struct ClusterModel {
    nodes: BTreeMap<NodeId, NodeModel>,
    node_count: usize,
    shards: BTreeMap<GroupId, ShardModel>,
    /// The default leaders of the shards that have a temporary one.
    relieved_nodes: BTreeSet<NodeId>,
}

impl ClusterModel {
    pub fn new(
        topology: &Topology,
        loads: &BTreeMap<NodeId, NodeLoad>,
        leaders: &BTreeMap<GroupId, NodeId>,
    ) -> Self {
        let build_node = |load: &NodeLoad| NodeModel {
            utilization: load.utilization,
            withheld_utilization: load.withheld_utilization,
            is_saturated: load.is_saturated,
            sync_seconds: load.sync_seconds,
            processor_count: load.processor_count.max(1).into(),
            costs: BTreeMap::new(),
            received_count: 0,
        };
        let mut nodes = BTreeMap::from_iter(loads.iter().map(|(id, it)| (*id, build_node(it))));
        let (mut shards, mut relieved_nodes) = (BTreeMap::new(), BTreeSet::new());
        for (&shard_id, assignment) in topology.groups.range(..METADATA_GROUP_ID) {
            let Some(&leader) = leaders.get(&shard_id) else { continue };
            let Some(node) = nodes.get_mut(&leader) else { continue };
            let cost = loads[&leader].shard_utilizations.get(&shard_id);
            node.costs.insert(shard_id, cost.copied().unwrap_or(0.0));
            let displaced_leader = assignment.temporary_leader.and(assignment.default_leader);
            relieved_nodes.extend(displaced_leader);
            let shard = ShardModel {
                leader,
                preferred_leader: assignment.get_preferred_leader(),
                displaced_leader,
                replicas: assignment.replicas.clone(),
                is_movable: assignment.moving_since.is_none(),
            };
            shards.insert(shard_id, shard);
        }
        Self { node_count: nodes.len(), nodes, shards, relieved_nodes }
    }

    /// Excludes the shard from the moves of this round.
    pub fn fix_shard(&mut self, shard_id: GroupId) {
        self.shards.entry(shard_id).and_modify(|shard| shard.is_movable = false);
    }

    /// Excludes the node from the moves of this round.
    pub fn remove_node(&mut self, node_id: NodeId) {
        self.nodes.remove(&node_id);
        self.shards.retain(|_, shard| shard.leader != node_id);
    }

    /// Counts the nodes that may lead, including those that this round excludes.
    pub fn count_nodes(&self) -> usize {
        self.node_count
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.nodes.keys().copied().collect()
    }

    /// Lists the shards that have a temporary leader.
    pub fn list_displaced_shards(&self) -> Vec<GroupId> {
        let shards = self.shards.iter().filter(|(_, shard)| shard.displaced_leader.is_some());
        shards.map(|(shard_id, _)| *shard_id).collect()
    }

    /// Returns whether the target is so busy that a shard would have to leave it again.
    pub fn is_target_busy(&self, Move { shard_id, source, target }: Move) -> bool {
        let min_pressure = (self.compute_pressure(source) + MIN_MARGIN).max(RELIEVED_PRESSURE);
        self.get_cost(shard_id) >= MIN_MOVED_COST && self.compute_pressure(target) > min_pressure
    }

    /// Lists the shards whose leader is not the preferred one and should stay, with that leader. Those
    /// have a busy target, or are heavy and need their warm caches more than an optional move.
    pub fn list_retained_leaders(
        &self,
        is_optional: impl Fn(Move) -> bool,
    ) -> Vec<(GroupId, NodeId)> {
        let should_stay = |shard_id, source, target: Option<NodeId>| {
            target.filter(|id| self.nodes.contains_key(id)).is_some_and(|target| {
                let next_move = Move { shard_id, source, target };
                self.is_target_busy(next_move)
                    || (self.get_cost(shard_id) >= HEAVY_SHARD_COST && is_optional(next_move))
            })
        };
        let retained = self.shards.iter().filter(|(shard_id, it)| {
            (it.is_movable && it.replicas.contains(&it.leader))
                && it.preferred_leader != Some(it.leader)
                && should_stay(**shard_id, it.leader, it.preferred_leader)
        });
        retained.map(|(shard_id, shard)| (*shard_id, shard.leader)).collect()
    }

    /// Lists the shards that are due to return to `target`, but would take the reserve of a heavy
    /// shard that it leads or gets back. Each has its current leader.
    pub fn list_excess_returns(&self, target: NodeId) -> Vec<(GroupId, NodeId)> {
        let Some(node) = self.nodes.get(&target) else { return Vec::new() };
        let returning = self.shards.iter().filter(|(_, it)| {
            it.leader != target && it.displaced_leader.or(it.preferred_leader) == Some(target)
        });
        let mut moves = Vec::from_iter(returning.map(|(&shard_id, it)| {
            let next_move = Move { shard_id, source: it.leader, target };
            (next_move, COLD_COST_FACTOR * self.convert_cost(next_move))
        }));
        moves.sort_by(|a, b| b.1.total_cmp(&a.1));
        let is_heavy = |it: &Move| self.get_cost(it.shard_id) >= HEAVY_SHARD_COST;
        if !self.has_heavy_shard(target) && !moves.iter().any(|(it, _)| is_heavy(it)) {
            return Vec::new();
        }
        let max_cost = moves.first().map_or(0.0, |(_, cost)| *cost);
        let mut pressure = node.compute_pressure(max_cost) - max_cost;
        moves.retain(|(it, cost)| {
            let shard = &self.shards[&it.shard_id];
            let is_excess = (shard.is_movable && shard.replicas.contains(&it.source))
                && (MIN_MOVED_COST..HEAVY_SHARD_COST).contains(&self.get_cost(it.shard_id))
                && pressure + cost > HIGH_UTILIZATION;
            pressure += if is_excess { 0.0 } else { *cost };
            is_excess
        });
        moves.into_iter().map(|(it, _)| (it.shard_id, it.source)).collect()
    }

    pub fn get_cost(&self, shard_id: GroupId) -> f64 {
        self.nodes[&self.shards[&shard_id].leader].costs[&shard_id]
    }

    pub fn compute_pressure(&self, node_id: NodeId) -> f64 {
        self.nodes[&node_id].compute_pressure(0.0)
    }

    pub fn has_heavy_shard(&self, node_id: NodeId) -> bool {
        self.nodes[&node_id].costs.values().any(|cost| *cost >= HEAVY_SHARD_COST)
    }

    /// A move costs each sleeping device of the shard a forwarded request, so it needs a real queue,
    /// or a heavy shard that is about to have one.
    pub fn is_overloaded(&self, node_id: NodeId) -> bool {
        let node = &self.nodes[&node_id];
        let is_at_risk =
            self.has_heavy_shard(node_id) && node.compute_pressure(0.0) >= OVERLOAD_PRESSURE;
        node.utilization >= HIGH_UTILIZATION && (node.is_saturated || is_at_risk)
    }

    /// Returns the cost of the moved shard on its target.
    fn convert_cost(&self, Move { shard_id, source, target }: Move) -> f64 {
        self.get_cost(shard_id) * self.nodes[&source].processor_count
            / self.nodes[&target].processor_count
    }

    fn predict_target_pressure(&self, next_move: Move) -> f64 {
        self.nodes[&next_move.target].compute_pressure(self.convert_cost(next_move))
    }

    /// Lists the moves of the movable shards of `source` to their other replicas.
    fn iter_moves(&self, source: NodeId) -> impl Iterator<Item = Move> {
        let shard_ids = self.nodes[&source].costs.keys().filter(|id| self.shards[id].is_movable);
        shard_ids.flat_map(move |&shard_id| {
            let replicas = self.shards[&shard_id].replicas.iter();
            (replicas.filter(move |id| **id != source && self.nodes.contains_key(id)))
                .map(move |&target| Move { shard_id, source, target })
        })
    }

    /// Returns whether the shard may move, and its target may receive it.
    pub fn allows(&self, &Move { shard_id, source, target }: &Move) -> bool {
        // The lower thresholds are the hysteresis.
        self.shards[&shard_id].is_movable
            && !self.nodes[&target].has_slower_disk(&self.nodes[&source], 0.5)
            && self.nodes[&target].received_count < MAX_RECEIVED_COUNT
    }

    /// Lists the nodes whose disk is slow.
    pub fn list_slow_disks(&self) -> Vec<NodeId> {
        let slow_nodes = self.nodes.iter().filter(|(_, it)| it.sync_seconds >= SLOW_SYNC_SECONDS);
        slow_nodes.map(|(node_id, _)| *node_id).collect()
    }

    /// Returns a move from `sources` to a much faster disk, to the target with the lowest pressure and the fewest shards.
    pub fn find_disk_move(&self, sources: &[NodeId]) -> Option<Move> {
        let moves = (sources.iter().flat_map(|source| self.iter_moves(*source)))
            .filter(|it| self.nodes[&it.source].has_slower_disk(&self.nodes[&it.target], 1.0));
        find_minimum(moves, |it| {
            [self.predict_target_pressure(it), self.nodes[&it.target].costs.len() as f64]
        })
    }

    /// Returns the move to the shard's default leader, and the pressure of that node afterwards.
    pub fn evaluate_return(&self, shard_id: GroupId) -> Option<(Move, f64)> {
        let shard = &self.shards[&shard_id];
        let target = (shard.displaced_leader).filter(|id| {
            *id != shard.leader && shard.replicas.contains(id) && self.nodes.contains_key(id)
        })?;
        let next_move = Move { shard_id, source: shard.leader, target };
        Some((next_move, self.predict_target_pressure(next_move)))
    }

    /// Lists the moves for load from `source`, either of its busiest shard or of the others.
    fn iter_load_moves(&self, source: NodeId, is_busiest: bool) -> impl Iterator<Item = Move> {
        let busiest_id = self.nodes[&source].find_busiest_shard().map(|(shard_id, _)| shard_id);
        self.iter_moves(source).filter(move |it| {
            (Some(it.shard_id) == busiest_id) == is_busiest
                && self.get_cost(it.shard_id) >= MIN_MOVED_COST
                && self.allows(it)
        })
    }

    /// Returns how far the target of the move must stay below the relieved node.
    fn get_margin(&self, Move { target, .. }: Move) -> f64 {
        if self.relieved_nodes.contains(&target) { MIN_REPEAT_MARGIN } else { MIN_MARGIN }
    }

    /// Returns the shortest sequence of moves that relieves `source`, if there is one.
    pub fn find_relief(&self, source: NodeId) -> Option<Relief> {
        let pressure = self.compute_pressure(source);
        let Some(moves) = self.find_chain(source, pressure) else {
            return self.find_busiest_relief(source, pressure);
        };
        let imbalance = pressure - self.compute_pressure(moves.last()?.target);
        Some(Relief { moves, imbalance, is_busiest: false })
    }

    /// Returns a move of the busiest shard of `source`, to a node that has room for it, or whose
    /// hypervisor withholds much less. The latter then has to give up its other shards.
    fn find_busiest_relief(&self, source: NodeId, pressure: f64) -> Option<Relief> {
        let node = &self.nodes[&source];
        let compute_gain = |it: Move| {
            let is_starved = node.is_saturated && self.get_cost(it.shard_id) >= HEAVY_SHARD_COST;
            let withheld_gain =
                node.withheld_utilization - self.nodes[&it.target].withheld_utilization;
            // The reserve moves with the shard, so it counts on both nodes.
            let pressure_gain = pressure - self.predict_target_pressure(it);
            if is_starved { pressure_gain.max(withheld_gain) } else { pressure_gain }
        };
        let best_move = find_minimum(self.iter_load_moves(source, true), |it| -compute_gain(it))?;
        let imbalance = compute_gain(best_move);
        (imbalance >= MIN_BUSIEST_MARGIN).then(|| Relief {
            moves: vec![best_move],
            imbalance,
            is_busiest: true,
        })
    }

    /// Searches breadth first for a node that stays below `pressure` with a further shard. A node
    /// on the path passes on one of its own shards, and stays below `pressure` too.
    fn find_chain(&self, source: NodeId, pressure: f64) -> Option<Vec<Move>> {
        let compute_excess =
            |it: Move| self.predict_target_pressure(it) + self.get_margin(it) - pressure;
        let mut visited = BTreeSet::from([source]);
        let mut chains = VecDeque::from([Vec::<Move>::new()]);
        while let Some(chain) = chains.pop_front() {
            let (sender, min_cost) =
                chain.last().map_or((source, 0.0), |it| (it.target, compute_excess(*it)));
            let moves = Vec::from_iter(self.iter_load_moves(sender, false).filter(|it| {
                !visited.contains(&it.target) && self.get_cost(it.shard_id) >= min_cost
            }));
            let extend_chain = |next_move| [&chain[..], &[next_move]].concat();
            let sender_pressure = self.compute_pressure(sender);
            let final_moves = moves.iter().copied().filter(|it| compute_excess(*it) <= 0.0);
            // Devices still know the default leader, so a return is the cheapest move.
            let final_move = find_minimum(final_moves, |it| {
                let is_return = self.shards[&it.shard_id].displaced_leader == Some(it.target);
                let relieved_pressure = sender_pressure - self.get_cost(it.shard_id);
                let peak = self.predict_target_pressure(it).max(relieved_pressure);
                (!is_return, peak, self.compute_pressure(it.target))
            });
            if let Some(final_move) = final_move {
                return Some(extend_chain(final_move));
            }
            while chain.len() + 1 < MAX_CHAIN_LENGTH
                && let Some(next_move) = find_minimum(
                    moves.iter().copied().filter(|it| !visited.contains(&it.target)),
                    compute_excess,
                )
            {
                visited.insert(next_move.target);
                chains.push_back(extend_chain(next_move));
            }
        }
        None
    }

    pub fn apply_move(&mut self, next_move: Move) {
        let Move { shard_id, source, target } = next_move;
        let (source_cost, target_cost) = (self.get_cost(shard_id), self.convert_cost(next_move));
        self.nodes.entry(source).and_modify(|node| {
            node.costs.remove(&shard_id);
            node.utilization -= source_cost;
        });
        self.nodes.entry(target).and_modify(|node| {
            node.costs.insert(shard_id, target_cost);
            node.utilization += target_cost;
            node.received_count += 1;
        });
        self.shards.entry(shard_id).and_modify(|it| (it.leader, it.is_movable) = (target, false));
    }
}

/// Returns the first of the `moves` with the lowest key.
fn find_minimum<Key: PartialOrd>(
    moves: impl Iterator<Item = Move>,
    compute_key: impl Fn(Move) -> Key,
) -> Option<Move> {
    let keyed_moves = moves.map(|it| (compute_key(it), it));
    keyed_moves.reduce(|best, it| if it.0 < best.0 { it } else { best }).map(|(_, it)| it)
}
