//! Random commits, leases and reads while garbage collection runs constantly at minimal retention
//! and nodes, links and object storage fail. Every answer is compared with the model.
//!
//! `LAZYPAGE_SHARD_SEEDS=FIRST..END` selects the seeds.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use lazypage_core::{ErrorKind, LeaseId, Lsn, Result};
use lazypage_layers::CompactionPolicy;
use lazypage_shard::{RequestBudget, Shard, ShardConfig};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::sleep;

use crate::support::*;

const STEP_COUNT: usize = 400;
const MAX_PAGE_COUNT: u32 = 60;

pub struct Scenario {
    pub cluster: TestShard,
    pub rng: StdRng,
    pub models: Vec<VolumeModel>,
    /// The volume index, id and LSN of each acknowledged lease that was not released.
    pub leases: Vec<(usize, LeaseId, Lsn)>,
    leased_read_count: usize,
    expired_read_count: usize,
}

/// Returns `None` for a transient error, and panics on any other.
pub fn accept_transient<T>(result: Result<T>) -> Option<T> {
    result.inspect_err(|error| assert!(error.kind.is_transient(), "{error}")).ok()
}

impl Scenario {
    async fn start(seed: u64, request_budget: Option<RequestBudget>) -> Self {
        let config = ShardConfig {
            request_budget,
            snapshot_retention: Duration::ZERO,
            flush_bytes: 8 << 10,
            idle_delay: Duration::from_millis(40),
            flush_interval: Duration::from_millis(100),
            checkpoint_interval: Duration::from_millis(100),
            compaction: CompactionPolicy { min_garbage_bytes: 0, ..Default::default() },
            ..ShardConfig::default()
        };
        let cluster = TestShard::start_on_store(config, FaultyStore::new(seed), seed).await;
        let leader = cluster.wait_for_leader().await;
        let mut models = Vec::new();
        for number in 1..=3 {
            models.push(VolumeModel::create_volume(&leader, number).await);
        }
        cluster.store.set_faults(0.02, Duration::from_millis(30));
        let rng = StdRng::seed_from_u64(seed);
        Self {
            cluster,
            rng,
            models,
            leases: Vec::new(),
            leased_read_count: 0,
            expired_read_count: 0,
        }
    }

    pub async fn run_step(&mut self) {
        let leader = self.cluster.wait_for_any_leader().await;
        let volume_index = self.rng.random_range(0..self.models.len());
        let volume_id = self.models[volume_index].id;
        match self.rng.random_range(0..100) {
            0..45 => self.commit_randomly(&leader, volume_index).await,
            45..55 => {
                let lease_id = self.rng.random();
                let lease = leader.take_lease(volume_id, "tablet", lease_id, Vec::new()).await;
                if let Some(view) = accept_transient(lease) {
                    assert_eq!(view.get_info().id, self.models[volume_index].get_head().id);
                    self.leases.push((volume_index, lease_id, view.get_info().id.lsn));
                }
            }
            55..60 if !self.leases.is_empty() => {
                let lease_index = self.rng.random_range(0..self.leases.len());
                let (index, lease_id, _) = self.leases.swap_remove(lease_index);
                accept_transient(
                    leader.release_leases(self.models[index].id, vec![lease_id]).await,
                );
            }
            60..85 => self.read_randomly(volume_index).await,
            85..90 => {
                drop(tokio::spawn(async move { leader.collect_garbage_now(volume_id).await }))
            }
            90..94 => self.inject_fault(&leader).await,
            _ => sleep(Duration::from_millis(self.rng.random_range(0..300))).await,
        }
    }

    async fn commit_randomly(&mut self, leader: &Shard, volume_index: usize) {
        let (rng, model) = (&mut self.rng, &mut self.models[volume_index]);
        let mut page_count = model.get_head().page_count;
        if page_count == 0 || rng.random_bool(0.15) {
            page_count = rng.random_range(1..=MAX_PAGE_COUNT);
        }
        let chunk_size = rng.random_bool(0.1).then_some(8);
        let draws = 0..rng.random_range(1..if chunk_size.is_some() { 40 } else { 8 });
        let indexes: BTreeSet<_> = draws.map(|_| rng.random_range(0..page_count)).collect();
        let write = model.prepare_write(page_count, indexes);
        let is_acknowledged =
            accept_transient(model.propose_write(leader, &write, chunk_size).await).is_some();
        // Any later command decides the write: it is applied before that command, or never.
        let is_applied = loop {
            let leader = self.cluster.wait_for_any_leader().await;
            if is_acknowledged || leader.release_leases(model.id, Vec::new()).await.is_ok() {
                let lookup = leader.find_outcome(model.id, write.reference).await;
                if let Some(lookup) = accept_transient(lookup) {
                    break lookup.record.is_some();
                }
            }
        };
        assert!(is_applied || !is_acknowledged);
        if is_applied {
            model.apply_write(&write);
        }
    }

    /// Reads a leased or an arbitrary snapshot on any replica.
    async fn read_randomly(&mut self, mut volume_index: usize) {
        let replica = &self.cluster.replicas[&self.rng.random_range(1..=3)];
        let mut lsn = self.rng.random_range(0..=self.models[volume_index].get_lsn());
        let is_leased = !self.leases.is_empty() && self.rng.random_bool(0.7);
        if is_leased {
            (volume_index, _, lsn) = self.leases[self.rng.random_range(0..self.leases.len())];
        }
        match self.models[volume_index].verify_snapshot(replica, lsn).await {
            Err(error) if error.kind == ErrorKind::SnapshotExpired && !is_leased => {
                self.expired_read_count += 1;
            }
            result => {
                self.leased_read_count +=
                    usize::from(accept_transient(result).is_some() && is_leased)
            }
        }
    }

    async fn inject_fault(&mut self, leader: &Shard) {
        self.cluster.cluster.heal_network();
        let leader_id = leader.get_status().leader.unwrap_or(1);
        match self.rng.random_range(0..5) {
            0 => self.cluster.restart_node(leader_id).await,
            1 => self.cluster.restart_node(self.rng.random_range(1..=3)).await,
            2 => drop(self.cluster.restart_all_nodes().await),
            _ => {
                // All replicas finish recovery first: two that cannot vote would halt the shard.
                while !self.cluster.replicas.values().all(|r| r.get_status().is_recovered) {
                    sleep(Duration::from_millis(20)).await;
                }
                let is_leader = self.rng.random();
                let node_id = if is_leader { leader_id } else { self.cluster.get_follower_id() };
                self.cluster.cluster.isolate_node(node_id);
            }
        }
    }

    /// Ends the faults, and checks every leased snapshot cold and that no garbage remains.
    async fn verify_final_state(mut self) {
        assert!(self.leased_read_count > 0 && self.expired_read_count > 0);
        self.cluster.cluster.heal_network();
        self.cluster.store.set_faults(0.0, Duration::ZERO);
        let leader = self.cluster.restart_all_nodes().await;
        let heads =
            self.models.iter().enumerate().map(|(index, model)| (index, 0, model.get_lsn()));
        for (index, _, lsn) in self.leases.iter().copied().chain(heads) {
            self.models[index].verify_snapshot(&leader, lsn).await.unwrap();
        }
        sleep_seconds(10).await;
        let leader = self.cluster.wait_for_any_leader().await;
        let statistics = leader.get_statistics();
        sleep_seconds(3).await;
        assert_eq!(leader.get_statistics(), statistics, "background work has ended");
        assert!(self.cluster.store.count_layer_bytes().await <= statistics.stored_bytes * 5 / 4);
        for model in &self.models {
            leader.purge_volume(model.id).await.unwrap();
        }
        sleep_seconds(2).await;
        assert_eq!(self.cluster.store.count_layer_bytes().await, 0);
    }
}

pub fn get_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("LAZYPAGE_SHARD_SEEDS") else { return 0..12 };
    let (first, end) = text.split_once("..").expect("LAZYPAGE_SHARD_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn leased_snapshots_survive_constant_collection_and_faults() {
    run_scenarios(get_seeds(), async |scenario| {
        for _ in 0..STEP_COUNT {
            scenario.run_step().await;
        }
    });
}

#[test]
fn leased_snapshots_survive_faults_without_a_request_budget() {
    run_scenarios_with_budget(
        get_seeds().step_by(3),
        crate::budget::create_empty_budget(),
        async |scenario| {
            for _ in 0..STEP_COUNT {
                scenario.run_step().await;
            }
        },
    );
}

/// Runs `run_steps` on a new scenario for each of `seeds`, and then checks the final state.
pub fn run_scenarios(seeds: impl Iterator<Item = u64>, run_steps: impl AsyncFn(&mut Scenario)) {
    run_scenarios_with_budget(seeds, None, run_steps);
}

fn run_scenarios_with_budget(
    seeds: impl Iterator<Item = u64>,
    request_budget: Option<RequestBudget>,
    run_steps: impl AsyncFn(&mut Scenario),
) {
    for seed in seeds {
        println!("seed {seed}");
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true).build().unwrap().block_on(async {
            let mut scenario = Scenario::start(seed, request_budget.clone()).await;
            run_steps(&mut scenario).await;
            scenario.verify_final_state().await;
        });
    }
}
