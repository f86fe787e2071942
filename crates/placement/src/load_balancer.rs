//! Moves leadership away from saturated nodes and slow disks, and back once they have capacity again.
//!
//! It performs no I/O, and the caller supplies the time. A node's utilization is assumed to be
//! proportional to its work: the commands of the shards that it leads, plus a fraction of those
//! that it follows. The ratio of the two is measured per node, so it reflects the machine's speed.
//! `journal/decisions/placement.md` explains the constants.
//!
//! Invariants:
//! - No move goes to a much slower disk.
//! - Unless it leaves a slow disk, a move lowers the predicted utilization of the busier of its two nodes.
//! - No shard moves twice within `SHARD_COOLDOWN`, and no move is based on a measurement that
//!   predates an earlier move of the same node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazypage_consensus::{GroupId, NodeId};
use tokio::time::Instant;

use crate::load::HIGH_UTILIZATION;
use crate::{METADATA_GROUP_ID, NodeLoad, Topology};

/// The utilization up to which a node takes its leaderships back.
const LOW_UTILIZATION: f64 = 0.4;
/// How far a target must stay below the source's current utilization after a move.
const MIN_MARGIN: f64 = 0.06;
/// The same for a target that has given up a leadership. The difference is the hysteresis.
const MIN_REPEAT_MARGIN: f64 = 0.16;
/// The smallest predicted change in the source's utilization that justifies a transfer.
const MIN_RELIEF: f64 = 0.01;
/// The cost of a command on a follower, relative to its cost on the leader.
const FOLLOWER_COST: f64 = 0.2;
/// The number of commands per second below which a node's load is not attributed to its shards.
const MIN_COMMAND_RATE: f64 = 100.0;
/// The duration of an fsync from which a node gives up all its leaderships.
const SLOW_SYNC_SECONDS: f64 = 0.1;
/// How many times faster the disk of the node that takes them must be.
const SLOW_SYNC_RATIO: f64 = 4.0;
const MAX_MOVES_PER_NODE: usize = 3;
/// How long a node must have had a useful move. Shorter bursts of load move nothing.
const CONFIRMATION_TIME: Duration = Duration::from_millis(1400);
/// The time for a transfer, and for the measurements to follow it.
const NODE_COOLDOWN: Duration = Duration::from_secs(4);
const SHARD_COOLDOWN: Duration = Duration::from_secs(30);

/// One node during a round, with the predicted effect of the round's moves.
struct NodeModel {
    utilization: f64,
    is_saturated: bool,
    sync_seconds: f64,
    /// The change in utilization per command per second that it starts or stops leading.
    leader_cost: f64,
    led_rate: f64,
    move_count: usize,
}

impl NodeModel {
    /// Returns whether this node's disk is slow, and much slower than that of `other`. Both
    /// thresholds are multiplied by `factor`.
    fn has_slower_disk(&self, other: &Self, factor: f64) -> bool {
        self.sync_seconds >= factor * SLOW_SYNC_SECONDS.max(SLOW_SYNC_RATIO * other.sync_seconds)
    }
}

struct Move {
    shard_id: GroupId,
    source: NodeId,
    target: NodeId,
    rate: f64,
    /// The busiest source comes first, then the lowest resulting peak, then the idlest target.
    priority: [f64; 4],
}

/// Remembers recent moves.
#[derive(Default)]
pub struct LoadBalancer {
    /// Since when each node has had a useful move in every round.
    candidate_times: BTreeMap<NodeId, Instant>,
    node_move_times: BTreeMap<NodeId, Instant>,
    shard_move_times: BTreeMap<GroupId, Instant>,
}

impl LoadBalancer {
    /// Updates the temporary leaders in `topology`. `loads` holds the nodes that may lead.
    pub fn move_leaders(
        &mut self,
        topology: &mut Topology,
        loads: &BTreeMap<NodeId, NodeLoad>,
        now: Instant,
    ) {
        self.node_move_times.retain(|_, time| now - *time < NODE_COOLDOWN);
        self.shard_move_times.retain(|_, time| now - *time < SHARD_COOLDOWN);
        let mut nodes: BTreeMap<_, _> = (loads.iter())
            .filter(|(node_id, _)| !self.node_move_times.contains_key(node_id))
            .map(|(&node_id, load)| (node_id, build_node_model(topology, node_id, load)))
            .collect();
        let sources = self.list_moves(topology, loads, &nodes).into_iter().map(|it| it.source);
        self.candidate_times =
            sources.map(|id| (id, self.candidate_times.get(&id).copied().unwrap_or(now))).collect();
        loop {
            let confirmed_moves =
                self.list_moves(topology, loads, &nodes).into_iter().filter(|it| {
                    self.candidate_times
                        .get(&it.source)
                        .is_some_and(|time| now - *time >= CONFIRMATION_TIME)
                });
            let best = confirmed_moves
                .reduce(|best, it| if it.priority > best.priority { it } else { best });
            let Some(Move { shard_id, source, target, rate, .. }) = best else { return };
            tracing::info!(
                shard_id,
                source,
                target,
                source_utilization = nodes[&source].utilization,
                target_utilization = nodes[&target].utilization,
                "moving a leader for load"
            );
            let assignment = topology.groups.entry(shard_id).or_default();
            assignment.temporary_leader =
                Some(target).filter(|_| assignment.default_leader != Some(target));
            self.shard_move_times.insert(shard_id, now);
            for (node_id, rate_change) in [(source, -rate), (target, rate)] {
                self.node_move_times.insert(node_id, now);
                nodes.entry(node_id).and_modify(|node| {
                    node.utilization += node.leader_cost * rate_change;
                    node.led_rate += rate_change;
                    node.move_count += 1;
                });
            }
        }
    }

    /// Lists the moves that are useful and allowed.
    fn list_moves(
        &self,
        topology: &Topology,
        loads: &BTreeMap<NodeId, NodeLoad>,
        nodes: &BTreeMap<NodeId, NodeModel>,
    ) -> Vec<Move> {
        let moved_shards = topology.groups.values().filter(|it| it.temporary_leader.is_some());
        let relieved_nodes: BTreeSet<_> = moved_shards.filter_map(|it| it.default_leader).collect();
        let mut candidates = Vec::new();
        for (&shard_id, assignment) in topology.groups.range(..METADATA_GROUP_ID) {
            let Some(source) = assignment.get_preferred_leader() else { continue };
            let Some(source_node) = nodes.get(&source) else { continue };
            if assignment.moving_since.is_some() || self.shard_move_times.contains_key(&shard_id) {
                continue;
            }
            let rate = loads[&source].command_rates.get(&shard_id).copied().unwrap_or(0.0);
            for &target in assignment.replicas.iter().filter(|id| **id != source) {
                let Some(target_node) = nodes.get(&target) else { continue };
                let is_default = assignment.default_leader == Some(target);
                let margin =
                    if relieved_nodes.contains(&target) { MIN_REPEAT_MARGIN } else { MIN_MARGIN };
                if let Some(peak) =
                    evaluate_move(source_node, target_node, rate, margin, is_default)
                {
                    let priority = [
                        source_node.utilization,
                        -peak,
                        -target_node.utilization,
                        -target_node.led_rate,
                    ];
                    candidates.push(Move { shard_id, source, target, rate, priority });
                }
            }
        }
        candidates
    }
}

fn build_node_model(topology: &Topology, node_id: NodeId, load: &NodeLoad) -> NodeModel {
    let is_led = |shard_id| {
        topology.groups.get(shard_id).is_some_and(|it| it.get_preferred_leader() == Some(node_id))
    };
    let rates = load.command_rates.iter();
    let led_rate: f64 = rates.filter(|(id, _)| is_led(id)).map(|(_, rate)| rate).sum();
    let followed_rate = load.command_rates.values().sum::<f64>() - led_rate;
    let work = (led_rate + FOLLOWER_COST * followed_rate).max(MIN_COMMAND_RATE);
    let leader_cost = load.utilization / work * (1.0 - FOLLOWER_COST);
    NodeModel {
        utilization: load.utilization,
        is_saturated: load.is_saturated,
        sync_seconds: load.sync_seconds,
        leader_cost,
        led_rate,
        move_count: 0,
    }
}

/// If a shard with `rate` should move, returns the higher of the two utilizations afterwards.
fn evaluate_move(
    source: &NodeModel,
    target: &NodeModel,
    rate: f64,
    margin: f64,
    is_default: bool,
) -> Option<f64> {
    let relief = source.leader_cost * rate;
    let target_utilization = target.utilization + target.leader_cost * rate;
    if source.has_slower_disk(target, 1.0) {
        return Some(target_utilization);
    }
    // The lower thresholds are the hysteresis.
    if target.has_slower_disk(source, 0.5)
        || source.move_count.max(target.move_count) >= MAX_MOVES_PER_NODE
    {
        return None;
    }
    let is_return = is_default && target_utilization <= LOW_UTILIZATION;
    // A move costs each sleeping device of the shard a forwarded wake, so it needs a real queue.
    let is_relief = source.is_saturated
        && source.utilization >= HIGH_UTILIZATION
        && target_utilization <= source.utilization - margin
        && source.led_rate >= MIN_COMMAND_RATE
        && relief >= MIN_RELIEF
        // A dominant shard would saturate any node, so the others move instead.
        && 2.0 * rate <= source.led_rate;
    (is_return || is_relief).then(|| target_utilization.max(source.utilization - relief))
}
