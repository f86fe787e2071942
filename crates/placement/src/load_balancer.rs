//! Moves leadership away from overloaded nodes and slow disks, and back once they have capacity again.
//!
//! It performs no I/O, and the caller supplies the time. A shard's *cost* is the share of its leader's
//! processors that its requests use. A node's *pressure* is its utilization, plus the demand that the
//! utilization does not show. `journal/decisions/cpu-balancing.md` explains the constants.
//!
//! Invariants:
//! - No move goes to a much slower disk.
//! - A node's busiest shard moves for load only if no other can, and only to a node that has, or can
//!   make, much more room. Any other move for load leaves its receiver below the node that it relieves.
//! - A node that returns from a failure gets its default leaderships back, unless it would be overloaded.
//! - No shard moves twice within `SHARD_COOLDOWN`, and no move is based on a measurement that
//!   predates an earlier move of the same node.

mod cluster_model;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazypage_consensus::{GroupId, NodeId};
use tokio::time::Instant;

use self::cluster_model::{ClusterModel, HEAVY_SHARD_COST, Move, RELIEVED_PRESSURE, Relief};
use crate::{NodeLoad, Topology};

/// The pressure up to which a node takes its leaderships back.
const RETURN_PRESSURE: f64 = 0.4;
/// A node is relieved once its imbalance, integrated over the seconds of its overload, reaches this.
const MIN_IMBALANCE_SECONDS: f64 = 0.5;
/// The same before its busiest shard moves.
const MIN_BUSIEST_IMBALANCE_SECONDS: f64 = 4.0;
/// A higher imbalance counts as this, so that no shorter burst than about 1.5 s moves a leader.
const MAX_IMBALANCE: f64 = 0.35;
/// How much of the integral is forgotten in each second without an overload.
const IMBALANCE_DECAY_PER_SECOND: f64 = 0.04;
/// Each recent move for load per node adds this to the divisor of an imbalance. So leaders stop
/// following a load that keeps changing, and still leave a node that stays overloaded. A node
/// with a heavy shard is exempt.
const DAMPING_PER_MOVE: f64 = 6.0;
/// The time constant with which such moves are forgotten.
const DAMPING_DECAY_TIME: Duration = Duration::from_secs(120);
/// Limits the weight of a round that follows a gap in the planning.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(1);
/// A disk that is slow for a shorter time keeps its leaderships.
const SLOW_DISK_CONFIRMATION_TIME: Duration = Duration::from_millis(1400);
/// The time for a transfer, and for the measurements to follow it.
const NODE_COOLDOWN: Duration = Duration::from_secs(4);
const SHARD_COOLDOWN: Duration = Duration::from_secs(30);
/// The least time between two moves of busiest shards, anywhere in the cluster.
const BUSIEST_SHARD_COOLDOWN: Duration = Duration::from_secs(300);
/// After this time under load, many devices have stored a temporary leader.
const MIN_ESTABLISHED_DURATION: Duration = Duration::from_secs(120);
/// Such a leader stays for this long after the load has ended, which includes the next daily peak.
const ESTABLISHED_LEADER_RETENTION: Duration = Duration::from_secs(25 * 3600);
/// A node that has returned reclaims leaderships for this long, which covers the planner's moves.
const RECLAIM_DURATION: Duration = Duration::from_secs(60);

/// For how long a shard's default leader has lacked the capacity to take it back.
struct Displacement {
    duration: Duration,
    last_time: Instant,
}

/// Remembers recent overloads and moves.
#[derive(Default)]
pub struct LoadBalancer {
    round_time: Option<Instant>,
    imbalance_seconds: BTreeMap<NodeId, f64>,
    /// Since when each node's disk has been slow in every round.
    slow_disk_times: BTreeMap<NodeId, Instant>,
    node_move_times: BTreeMap<NodeId, Instant>,
    shard_move_times: BTreeMap<GroupId, Instant>,
    busiest_move_time: Option<Instant>,
    /// A decaying count of the moves for load.
    recent_move_count: f64,
    displacements: BTreeMap<GroupId, Displacement>,
    /// The last time at which each reclaiming or absent node could not lead.
    absence_times: BTreeMap<NodeId, Instant>,
    /// Those of the previous round.
    default_leaders: BTreeMap<GroupId, Option<NodeId>>,
}

impl LoadBalancer {
    /// Updates the temporary leaders in `topology`. `loads` holds the nodes that may lead, and
    /// `leaders` the node that serves each shard.
    pub fn move_leaders(
        &mut self,
        topology: &mut Topology,
        loads: &BTreeMap<NodeId, NodeLoad>,
        leaders: &BTreeMap<GroupId, NodeId>,
        now: Instant,
    ) {
        let elapsed = (now - self.round_time.replace(now).unwrap_or(now)).min(MAX_ROUND_DURATION);
        self.node_move_times.retain(|_, time| now - *time < NODE_COOLDOWN);
        self.shard_move_times.retain(|_, time| now - *time < SHARD_COOLDOWN);
        self.busiest_move_time.take_if(|time| now - *time >= BUSIEST_SHARD_COOLDOWN);
        self.imbalance_seconds.retain(|node_id, _| loads.contains_key(node_id));
        let mut model = ClusterModel::new(topology, loads, leaders);
        self.shard_move_times.keys().for_each(|shard_id| model.fix_shard(*shard_id));
        self.absence_times.retain(|_, time| now - *time < RECLAIM_DURATION);
        let absent_nodes =
            topology.list_active_nodes().into_iter().filter(|id| !loads.contains_key(id));
        self.absence_times.extend(absent_nodes.map(|id| (id, now)));
        self.retain_leaders(topology, &mut model, now);
        self.node_move_times.keys().for_each(|node_id| model.remove_node(*node_id));
        let get_slow_time = |id| (id, self.slow_disk_times.get(&id).copied().unwrap_or(now));
        self.slow_disk_times = model.list_slow_disks().into_iter().map(get_slow_time).collect();
        let slow_disks = self.slow_disk_times.iter();
        let confirmed = slow_disks.filter(|(_, time)| now - **time >= SLOW_DISK_CONFIRMATION_TIME);
        let sources = Vec::from_iter(confirmed.map(|(node_id, _)| *node_id));
        while let Some(next_move) = model.find_disk_move(&sources) {
            self.apply_move(topology, &mut model, next_move, now);
        }
        self.relieve_nodes(topology, &mut model, elapsed, now);
        self.return_leaders(topology, &mut model, elapsed, now);
    }

    /// A move is optional if the planner has just chosen its target, to even out the numbers of shards.
    fn retain_leaders(&mut self, topology: &mut Topology, model: &mut ClusterModel, now: Instant) {
        let is_optional = |Move { shard_id, target, .. }| {
            let default_leader = topology.groups[&shard_id].default_leader;
            let is_reassigned =
                self.default_leaders.get(&shard_id).is_some_and(|id| *id != default_leader);
            is_reassigned && !self.absence_times.contains_key(&target)
        };
        for (shard_id, leader) in model.list_retained_leaders(is_optional) {
            set_preferred_leader(topology, shard_id, leader);
        }
        for &target in self.absence_times.keys() {
            for (shard_id, leader) in model.list_excess_returns(target) {
                set_preferred_leader(topology, shard_id, leader);
                // The measurements of `target` need time to show its heavy shard.
                model.fix_shard(shard_id);
                self.shard_move_times.insert(shard_id, now);
            }
        }
        self.default_leaders =
            topology.groups.iter().map(|(id, it)| (*id, it.default_leader)).collect();
    }

    fn relieve_nodes(
        &mut self,
        topology: &mut Topology,
        model: &mut ClusterModel,
        elapsed: Duration,
        now: Instant,
    ) {
        self.recent_move_count *= (-elapsed.div_duration_f64(DAMPING_DECAY_TIME)).exp();
        let moves_per_node = self.recent_move_count / model.count_nodes().max(1) as f64;
        let mut sources = BTreeSet::new();
        for node_id in model.list_nodes() {
            let relief = model.is_overloaded(node_id).then(|| model.find_relief(node_id)).flatten();
            let rate = relief.map_or(-IMBALANCE_DECAY_PER_SECOND, |it| {
                let is_urgent = it.is_busiest || model.has_heavy_shard(node_id);
                let damping = if is_urgent { 0.0 } else { DAMPING_PER_MOVE * moves_per_node };
                it.imbalance.min(MAX_IMBALANCE) / (1.0 + damping)
            });
            let integral = self.imbalance_seconds.entry(node_id).or_default();
            *integral = (*integral + rate * elapsed.as_secs_f64())
                .clamp(0.0, MIN_BUSIEST_IMBALANCE_SECONDS);
            if rate > 0.0 && *integral >= MIN_IMBALANCE_SECONDS {
                sources.insert((node_id, *integral >= MIN_BUSIEST_IMBALANCE_SECONDS));
            }
        }
        // The highest pressure has the first choice of receivers.
        while let Some(&(source, may_move_busiest)) = (sources.iter())
            .max_by(|a, b| model.compute_pressure(a.0).total_cmp(&model.compute_pressure(b.0)))
        {
            let relief = model.find_relief(source);
            let is_allowed = |it: &Relief| {
                !it.is_busiest || (may_move_busiest && self.busiest_move_time.is_none())
            };
            let Some(Relief { moves, is_busiest, .. }) = relief.filter(is_allowed) else {
                sources.remove(&(source, may_move_busiest));
                continue;
            };
            self.recent_move_count += moves.len() as f64;
            self.absence_times.retain(|id, _| moves.iter().all(|it| it.source != *id));
            moves.into_iter().for_each(|it| self.apply_move(topology, model, it, now));
            self.busiest_move_time = self.busiest_move_time.or(is_busiest.then_some(now));
            if is_busiest || model.compute_pressure(source) <= RELIEVED_PRESSURE {
                sources.remove(&(source, may_move_busiest));
            }
        }
    }

    fn return_leaders(
        &mut self,
        topology: &mut Topology,
        model: &mut ClusterModel,
        elapsed: Duration,
        now: Instant,
    ) {
        self.displacements.retain(|shard_id, it| {
            topology.groups.get(shard_id).is_some_and(|it| it.temporary_leader.is_some())
                && now - it.last_time < ESTABLISHED_LEADER_RETENTION
        });
        for shard_id in model.list_displaced_shards() {
            let Some((next_move, pressure)) = model.evaluate_return(shard_id) else { continue };
            if self.absence_times.contains_key(&next_move.target)
                && !model.is_target_busy(next_move)
                && model.allows(&next_move)
            {
                self.apply_move(topology, model, next_move, now);
                continue;
            }
            let new_displacement = Displacement { duration: Duration::ZERO, last_time: now };
            let displacement = self.displacements.entry(shard_id).or_insert(new_displacement);
            if pressure > RETURN_PRESSURE || model.get_cost(shard_id) >= HEAVY_SHARD_COST {
                *displacement =
                    Displacement { duration: displacement.duration + elapsed, last_time: now };
            } else if displacement.duration < MIN_ESTABLISHED_DURATION && model.allows(&next_move) {
                self.apply_move(topology, model, next_move, now);
            }
        }
    }

    fn apply_move(
        &mut self,
        topology: &mut Topology,
        model: &mut ClusterModel,
        next_move: Move,
        now: Instant,
    ) {
        let Move { shard_id, source, target } = next_move;
        tracing::info!(
            shard_id,
            source_id = source,
            target_id = target,
            cost = model.get_cost(shard_id),
            source_pressure = model.compute_pressure(source),
            target_pressure = model.compute_pressure(target),
            "moving a leader for load"
        );
        set_preferred_leader(topology, shard_id, target);
        model.apply_move(next_move);
        self.shard_move_times.insert(shard_id, now);
        for node_id in [source, target] {
            self.node_move_times.insert(node_id, now);
            self.imbalance_seconds.remove(&node_id);
        }
    }
}

fn set_preferred_leader(topology: &mut Topology, shard_id: GroupId, leader: NodeId) {
    let assignment = topology.groups.entry(shard_id).or_default();
    assignment.temporary_leader =
        Some(leader).filter(|_| assignment.default_leader != Some(leader));
}
