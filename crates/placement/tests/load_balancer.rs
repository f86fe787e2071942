//! The load balancer against a model of machines with different speeds and noisy measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use lazypage_placement::{LoadBalancer, METADATA_GROUP_ID, NodeAddress, NodeLoad, Topology};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

/// The share of a leader's cost that a follower has too.
const FOLLOWER_COST: f64 = 0.12;

struct Model {
    topology: Topology,
    balancer: LoadBalancer,
    /// The utilization per unit of work, by node.
    costs: BTreeMap<u64, f64>,
    rates: Vec<f64>,
    averages: BTreeMap<u64, f64>,
    do_requests_wait: bool,
    rng: StdRng,
    time: Instant,
}

impl Model {
    /// Draws speeds that differ by up to a factor of two, and rates by up to three.
    fn new(node_count: u64, mean_utilization: f64, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let addresses = Vec::from_iter((1..=node_count).map(|id| NodeAddress {
            zone: None,
            id,
            name: format!("node{id}"),
            peer_address: String::new(),
            device_address: String::new(),
        }));
        let unit_cost = mean_utilization / (1.5 * 200.0 * (8.0 + 16.0 * FOLLOWER_COST));
        Self {
            topology: Topology::build_initial(&addresses, 8 * node_count as u32).unwrap(),
            balancer: LoadBalancer::default(),
            costs: (1..=node_count)
                .map(|id| (id, unit_cost * rng.random_range(1.0..2.0)))
                .collect(),
            rates: (0..8 * node_count).map(|_| rng.random_range(100.0..300.0)).collect(),
            averages: BTreeMap::new(),
            do_requests_wait: true,
            rng,
            time: Instant::now(),
        }
    }

    fn list_leaders(&self) -> Vec<u64> {
        let shards = self.topology.groups.range(..METADATA_GROUP_ID);
        shards.map(|(_, it)| it.get_preferred_leader().unwrap()).collect()
    }

    /// Returns the demand, which may exceed a utilization of 1, and the costs of the local shards.
    fn compute_load(&self, node_id: u64) -> NodeLoad {
        let mut load = NodeLoad { is_saturated: self.do_requests_wait, ..NodeLoad::default() };
        for (&shard_id, assignment) in self.topology.groups.range(..METADATA_GROUP_ID) {
            if assignment.has_host(node_id) {
                let rate = self.rates[shard_id as usize];
                let is_led = assignment.get_preferred_leader() == Some(node_id);
                load.utilization +=
                    self.costs[&node_id] * rate * if is_led { 1.0 } else { FOLLOWER_COST };
                let request_share = if is_led { 1.0 - FOLLOWER_COST } else { 0.0 };
                load.shard_utilizations
                    .insert(shard_id, self.costs[&node_id] * rate * request_share);
            }
        }
        load
    }

    fn compute_peak_demand(&self) -> f64 {
        self.costs.keys().map(|id| self.compute_load(*id).utilization).fold(0.0, f64::max)
    }

    /// Runs two rounds per second, and returns the number of moves.
    fn run_rounds(&mut self, duration_s: u32) -> usize {
        let mut move_count = 0;
        for _ in 0..2 * duration_s {
            let mut loads: BTreeMap<_, _> =
                self.costs.keys().map(|id| (*id, self.compute_load(*id))).collect();
            for (node_id, load) in &mut loads {
                let sample = (load.utilization + self.rng.random_range(-0.1..0.1)).clamp(0.0, 1.0);
                let average = self.averages.entry(*node_id).or_default();
                let served_share = load.utilization.max(1.0).recip();
                load.shard_utilizations.values_mut().for_each(|cost| *cost *= served_share);
                *average += 0.28 * (sample - *average);
                load.utilization = *average;
            }
            let leaders = self.list_leaders();
            self.time += Duration::from_millis(500);
            let leader_map = (0..).zip(leaders.iter().copied()).collect();
            self.balancer.move_leaders(&mut self.topology, &loads, &leader_map, self.time);
            move_count += leaders.iter().zip(self.list_leaders()).filter(|(a, b)| *a != b).count();
        }
        move_count
    }
}

#[test]
fn peak_falls_within_ten_seconds_and_leaders_then_stay() {
    for node_count in [3, 6, 24] {
        for seed in 0..10 {
            let mut model = Model::new(node_count, 0.75, seed);
            let initial_peak = model.compute_peak_demand();
            let early_count = model.run_rounds(10);
            let early_peak = model.compute_peak_demand();
            let settling_count = model.run_rounds(110);
            let late_count = model.run_rounds(300);
            let peak = model.compute_peak_demand();
            let summary = format!(
                "{node_count} nodes, seed {seed}: peak {initial_peak:.2}, {early_peak:.2}, {peak:.2}; \
                 moves {early_count}, {settling_count}, {late_count}"
            );
            assert!(early_peak < initial_peak && peak < 1.0, "{summary}");
            assert!(late_count <= node_count as usize, "{summary}");
        }
    }
}

#[test]
fn leader_of_a_hot_shard_gives_up_its_other_shards() {
    let mut model = Model::new(24, 0.5, 0);
    model.rates[0] = 2500.0;
    let leader = model.list_leaders()[0];
    model.run_rounds(15);
    let leaders = model.list_leaders();
    assert_eq!(leaders[0], leader);
    assert_eq!(leaders.iter().filter(|id| **id == leader).count(), 1);
}

#[test]
fn leaders_return_when_the_load_ends_and_do_not_move_under_light_load() {
    let mut model = Model::new(6, 0.8, 0);
    let default_leaders = model.list_leaders();
    assert!(model.run_rounds(20) > 0);
    model.rates.iter_mut().for_each(|rate| *rate /= 4.0);
    model.run_rounds(60);
    assert_eq!(model.list_leaders(), default_leaders);
    assert_eq!(model.run_rounds(300), 0);
}

#[test]
fn busy_node_keeps_its_leaders_while_no_request_waits() {
    let mut model = Model::new(6, 0.8, 0);
    model.do_requests_wait = false;
    assert_eq!(model.run_rounds(60), 0);
    model.do_requests_wait = true;
    assert!(model.run_rounds(5) > 0);
}
