//! The load balancer and the planner against a model of six servers in three zones, with generated
//! loads like that of `workloads/national.toml`.
//!
//! A server saturates at 80% utilization, and then serves its busiest shard last. A moved shard has
//! cold caches for 10 s, and its devices keep costing the default leader. Measurements are noisy,
//! and miss a part of each shard's cost that differs from the balancer's assumption.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lazypage_placement::{
    LoadBalancer, METADATA_GROUP_ID, NodeAddress, NodeLoad, Observation, Topology, plan_topology,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

const NODE_IDS: [u64; 6] = [1, 2, 3, 4, 5, 6];
const SHARD_COUNT: usize = 48;
const SEED_COUNT: u64 = 10;
const ROUND_DURATION: Duration = Duration::from_millis(500);
const SATURATION_UTILIZATION: f64 = 0.8;
/// Costs of a shard, relative to that on its leader.
const FOLLOWER_COST: f64 = 0.07;
const FORWARDING_COST: f64 = 0.12;
const COLD_CACHE_COST: f64 = 0.4;
const COLD_CACHE_DURATION: Duration = Duration::from_secs(10);
const DEAD_NODE_TIMEOUT: Duration = Duration::from_secs(30);
/// The shard of the largest database.
const HOT_SHARD_ID: usize = 0;

struct Fleet {
    topology: Topology,
    balancer: LoadBalancer,
    /// The utilization that each shard needs on a leader of average speed.
    demands: Vec<f64>,
    /// By node: the CPU time per unit of demand, and the utilization that its host withholds.
    slowdowns: BTreeMap<u64, f64>,
    withheld_shares: BTreeMap<u64, f64>,
    /// The ratio of the reported cost of a shard to its real one.
    measurement_bias: f64,
    failure_times: BTreeMap<u64, Instant>,
    /// Until then, the planner would change nothing.
    has_had_failure: bool,
    /// Each shard's leader, and when it took over.
    leaders: Vec<(u64, Option<Instant>)>,
    loads: BTreeMap<u64, NodeLoad>,
    rng: StdRng,
    time: Instant,
}

/// What happened during some rounds.
#[derive(Debug, Default)]
struct Summary {
    /// The shard of each change of leader.
    moved_shard_ids: Vec<usize>,
    /// The seconds in which the hot shard got less than it needs.
    hot_overload_s: f64,
}

impl Summary {
    fn count_moves(&self, shard_id: usize) -> usize {
        self.moved_shard_ids.iter().filter(|id| **id == shard_id).count()
    }
}

impl Fleet {
    /// The ordinary shards keep a server `mean_utilization` busy. `hot_demand` is added to one.
    fn new(mean_utilization: f64, hot_demand: f64, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let addresses = NODE_IDS.map(|id| NodeAddress {
            zone: Some(format!("zone{}", id % 3)),
            id,
            name: format!("node{id}"),
            peer_address: String::new(),
            device_address: String::new(),
        });
        let topology = Topology::build_initial(&addresses, SHARD_COUNT as u32).unwrap();
        let mean_demand = mean_utilization / (8.0 + 16.0 * FOLLOWER_COST);
        let mut demands =
            Vec::from_iter((0..SHARD_COUNT).map(|_| mean_demand * rng.random_range(0.8..1.2)));
        demands[HOT_SHARD_ID] += hot_demand;
        let shards = topology.groups.range(..METADATA_GROUP_ID);
        Self {
            leaders: shards.map(|(_, it)| (it.default_leader.unwrap(), None)).collect(),
            topology,
            balancer: LoadBalancer::default(),
            demands,
            slowdowns: NODE_IDS.map(|id| (id, rng.random_range(0.93..1.07))).into(),
            withheld_shares: NODE_IDS.map(|id| (id, 0.0)).into(),
            measurement_bias: rng.random_range(0.75..1.25),
            failure_times: BTreeMap::new(),
            has_had_failure: false,
            loads: BTreeMap::new(),
            rng,
            time: Instant::now(),
        }
    }

    fn get_hot_leader(&self) -> u64 {
        self.leaders[HOT_SHARD_ID].0
    }

    fn count_leaderships(&self, node_id: u64) -> usize {
        self.leaders.iter().filter(|(leader, _)| *leader == node_id).count()
    }

    fn scale_demands(&mut self, factor: f64) {
        self.demands.iter_mut().for_each(|demand| *demand *= factor);
    }

    fn fail_zone(&mut self, node_id: u64) {
        let zone_ids = NODE_IDS.into_iter().filter(|id| id % 3 == node_id % 3);
        self.failure_times.extend(zone_ids.map(|id| (id, self.time)));
        self.has_had_failure = true;
        self.loads.retain(|id, _| !self.failure_times.contains_key(id));
    }

    /// Updates the node's moving averages, and returns the shards that get less than they need.
    fn measure_node(&mut self, node_id: u64) -> Vec<usize> {
        let (mut costs, mut other_cost) = (BTreeMap::new(), self.withheld_shares[&node_id]);
        for (shard_id, (leader, start_time)) in self.leaders.iter().enumerate() {
            let assignment = &self.topology.groups[&(shard_id as u32)];
            let noise = self.rng.random_range(0.8..1.2);
            let cost = self.demands[shard_id] * self.slowdowns[&node_id] * noise;
            if *leader == node_id {
                let is_cold = start_time.is_some_and(|it| self.time - it < COLD_CACHE_DURATION);
                costs.insert(shard_id, cost * if is_cold { 1.0 + COLD_CACHE_COST } else { 1.0 });
            } else if assignment.default_leader == Some(node_id) {
                other_cost += cost * (FOLLOWER_COST + FORWARDING_COST);
            } else if assignment.has_host(node_id) {
                other_cost += cost * FOLLOWER_COST;
            }
        }
        // Flushes and compactions come in bursts.
        other_cost += self.rng.random_range(0.0..0.06);
        let demand = other_cost + costs.values().sum::<f64>();
        let mut capacity = (SATURATION_UTILIZATION - other_cost).max(0.0);
        let mut sorted_costs = Vec::from_iter(costs.iter_mut());
        sorted_costs.sort_by(|a, b| a.1.total_cmp(b.1));
        let mut starved_ids = Vec::new();
        let led_count = sorted_costs.len();
        for (index, (shard_id, cost)) in sorted_costs.iter_mut().enumerate() {
            let fair_share = capacity / (led_count - index) as f64;
            starved_ids.extend((**cost > fair_share).then_some(**shard_id));
            **cost = cost.min(fair_share);
            capacity -= **cost;
        }
        let smooth = |average: &mut f64, sample: f64| *average += 0.28 * (sample - *average);
        let load = self.loads.entry(node_id).or_default();
        smooth(&mut load.utilization, demand.min(SATURATION_UTILIZATION));
        smooth(&mut load.withheld_utilization, self.withheld_shares[&node_id]);
        (load.is_saturated, load.processor_count) = (!starved_ids.is_empty(), 8);
        for shard_id in 0..SHARD_COUNT {
            let cost = costs.get(&shard_id).map_or(0.0, |it| it * self.measurement_bias);
            smooth(load.shard_utilizations.entry(shard_id as u32).or_default(), cost);
        }
        starved_ids
    }

    /// Gives each shard to its preferred leader, or to the standby if that has failed.
    fn elect_leaders(&mut self, summary: &mut Summary) {
        for (shard_id, (leader, start_time)) in self.leaders.iter_mut().enumerate() {
            let is_live = |id: &u64| !self.failure_times.contains_key(id);
            let preferred = self.topology.groups[&(shard_id as u32)].get_preferred_leader();
            let standby = self.topology.find_standby(shard_id as u32, *leader);
            let replicas = &self.topology.groups[&(shard_id as u32)].replicas;
            let candidates = preferred.into_iter().chain([*leader]).chain(standby);
            let next_leader = candidates.chain(replicas.iter().copied()).find(is_live).unwrap();
            if std::mem::replace(leader, next_leader) != next_leader {
                *start_time = Some(self.time);
                summary.moved_shard_ids.push(shard_id);
            }
        }
    }

    fn run_rounds(&mut self, duration_s: u32) -> Summary {
        let mut summary = Summary::default();
        for _ in 0..2 * duration_s {
            self.time += ROUND_DURATION;
            self.elect_leaders(&mut summary);
            let live_ids = NODE_IDS.into_iter().filter(|id| !self.failure_times.contains_key(id));
            let live_nodes = BTreeSet::from_iter(live_ids);
            let starved_ids =
                Vec::from_iter(live_nodes.iter().flat_map(|id| self.measure_node(*id)));
            let round_s = ROUND_DURATION.as_secs_f64();
            summary.hot_overload_s += round_s * f64::from(starved_ids.contains(&HOT_SHARD_ID));
            let failures = self.failure_times.iter();
            let dead_nodes = failures.filter(|(_, time)| self.time - **time >= DEAD_NODE_TIMEOUT);
            let observation = Observation {
                live_nodes,
                dead_nodes: dead_nodes.map(|(id, _)| *id).collect(),
                settled_groups: self.topology.groups.keys().copied().collect(),
                ..Observation::default()
            };
            if self.has_had_failure {
                self.topology = plan_topology(&self.topology, &observation);
            }
            let leaders = (0..).zip(self.leaders.iter().map(|it| it.0)).collect();
            self.balancer.move_leaders(&mut self.topology, &self.loads, &leaders, self.time);
        }
        summary
    }
}

#[test]
fn hot_shard_stays_and_has_its_node_alone_within_ten_seconds() {
    for seed in 0..SEED_COUNT {
        let mut fleet = Fleet::new(0.45, 0.5, seed);
        let leader = fleet.get_hot_leader();
        let early = fleet.run_rounds(10);
        assert_eq!(fleet.get_hot_leader(), leader, "seed {seed}: {early:?}");
        assert_eq!(fleet.count_leaderships(leader), 1, "seed {seed}: {early:?}");
        let late = fleet.run_rounds(200);
        assert!(late.moved_shard_ids.len() <= 2, "seed {seed}: {late:?}");
    }
}

#[test]
fn no_shard_moves_twice_at_any_constant_load() {
    for seed in 0..5 * SEED_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let (utilization, hot_demand) = (rng.random_range(0.3..0.9), rng.random_range(0.1..0.6));
        let summary = Fleet::new(utilization, hot_demand, seed).run_rounds(300);
        let context = format!("seed {seed}, {utilization:.2}, {hot_demand:.2}: {summary:?}");
        assert!((0..SHARD_COUNT).all(|id| summary.count_moves(id) <= 1), "{context}");
        assert_eq!(summary.count_moves(HOT_SHARD_ID), 0, "{context}");
        assert!(summary.moved_shard_ids.len() <= 16, "{context}");
    }
}

#[test]
fn load_passes_through_saturated_neighbours() {
    for seed in 0..SEED_COUNT {
        let mut fleet = Fleet::new(0.4, 0.0, seed);
        let leader = fleet.get_hot_leader();
        for node_id in fleet.topology.groups[&(HOT_SHARD_ID as u32)].replicas.clone() {
            fleet.withheld_shares.insert(node_id, if node_id == leader { 0.5 } else { 0.31 });
        }
        let summary = fleet.run_rounds(10);
        assert!(fleet.count_leaderships(leader) <= 7, "seed {seed}: {summary:?}");
    }
}

#[test]
fn node_whose_host_withholds_cpu_gives_up_few_shards() {
    for seed in 0..SEED_COUNT {
        let mut fleet = Fleet::new(0.5, 0.0, seed);
        assert!(fleet.run_rounds(30).moved_shard_ids.is_empty());
        fleet.withheld_shares.insert(fleet.get_hot_leader(), 0.4);
        let (early, late) = (fleet.run_rounds(30), fleet.run_rounds(200));
        assert!((1..=5).contains(&early.moved_shard_ids.len()), "seed {seed}: {early:?}");
        assert!(late.moved_shard_ids.len() <= 2, "seed {seed}: {late:?}");
    }
}

#[test]
fn hot_shard_leaves_a_node_whose_host_keeps_withholding_cpu() {
    for seed in 0..SEED_COUNT {
        for (utilization, withheld_share) in [(0.02, 0.55), (0.4, 0.35)] {
            let mut fleet = Fleet::new(utilization, 0.4, seed);
            fleet.withheld_shares.insert(fleet.get_hot_leader(), withheld_share);
            assert_eq!(fleet.run_rounds(10).count_moves(HOT_SHARD_ID), 0, "seed {seed}");
            assert_eq!(fleet.run_rounds(50).count_moves(HOT_SHARD_ID), 1, "seed {seed}");
            let late = fleet.run_rounds(200);
            assert_eq!(late.count_moves(HOT_SHARD_ID), 0, "seed {seed}: {late:?}");
            assert!(late.hot_overload_s <= 10.0, "seed {seed}: {late:?}");
        }
    }
}

#[test]
fn hot_shard_moves_rarely_if_every_host_of_it_withholds_cpu() {
    let (mut fleet, mut move_count) = (Fleet::new(0.4, 0.4, 0), 0);
    for _ in 0..50 {
        let leader = fleet.get_hot_leader();
        fleet.withheld_shares =
            NODE_IDS.map(|id| (id, if id == leader { 0.4 } else { 0.0 })).into();
        move_count += fleet.run_rounds(10).count_moves(HOT_SHARD_ID);
    }
    assert!((1..=2).contains(&move_count), "{move_count}");
}

#[test]
fn hot_shard_moves_once_in_the_loss_of_its_zone_and_once_in_its_return() {
    for (seed, outage_s) in (0..SEED_COUNT).flat_map(|seed| [(seed, 60), (seed, 200)]) {
        let mut fleet = Fleet::new(0.3, 0.3, seed);
        fleet.run_rounds(60);
        let leader = fleet.get_hot_leader();
        fleet.fail_zone(leader);
        let outage = fleet.run_rounds(outage_s);
        assert_eq!(outage.count_moves(HOT_SHARD_ID), 1, "seed {seed}: {outage:?}");
        assert!(outage.hot_overload_s <= 10.0, "seed {seed}: {outage:?}");
        fleet.failure_times.clear();
        let mut summary = fleet.run_rounds(10);
        assert_eq!(fleet.get_hot_leader(), leader, "seed {seed}: {summary:?}");
        let late = fleet.run_rounds(110);
        summary.moved_shard_ids.extend(late.moved_shard_ids);
        summary.hot_overload_s += late.hot_overload_s;
        assert!((0..SHARD_COUNT).all(|id| summary.count_moves(id) <= 1), "{summary:?}");
        assert_eq!(summary.hot_overload_s, 0.0, "seed {seed}: {summary:?}");
    }
}

#[test]
fn leaders_return_after_a_burst_and_stay_after_a_long_peak() {
    for (peak_s, should_return) in [(40, true), (200, false)] {
        let mut fleet = Fleet::new(0.45, 0.5, 0);
        let move_count = fleet.run_rounds(peak_s).moved_shard_ids.len();
        fleet.scale_demands(0.1);
        let return_count = fleet.run_rounds(120).moved_shard_ids.len();
        assert!(move_count >= 7);
        assert_eq!(return_count, if should_return { move_count } else { 0 });
        fleet.time += Duration::from_secs(26 * 3600);
        assert_eq!(return_count + fleet.run_rounds(60).moved_shard_ids.len(), move_count);
    }
}

#[test]
fn leaders_stop_following_an_overload_that_keeps_changing_its_node() {
    for seed in 0..SEED_COUNT {
        let (mut fleet, mut move_count) = (Fleet::new(0.45, 0.0, seed), 0);
        for _ in 0..30 {
            let node_id = fleet.rng.random_range(1..=6);
            fleet.withheld_shares =
                NODE_IDS.map(|id| (id, if id == node_id { 0.45 } else { 0.0 })).into();
            move_count += fleet.run_rounds(8).moved_shard_ids.len();
        }
        assert!(move_count <= 30, "seed {seed}: {move_count} moves");
    }
}

#[test]
fn disk_that_is_slow_for_one_second_keeps_its_leaderships() {
    for (slow_s, expected_count) in [(1, 0), (3, 8)] {
        let mut fleet = Fleet::new(0.3, 0.0, 0);
        fleet.run_rounds(5);
        fleet.loads.get_mut(&1).unwrap().sync_seconds = 0.5;
        let move_count = fleet.run_rounds(slow_s).moved_shard_ids.len();
        assert_eq!(move_count, expected_count);
    }
}
