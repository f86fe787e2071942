//! One run: a cluster, a workload and faults, and then a final check of everything acknowledged.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

use lazypage_core::Result;
use rand::{random_bool, random_range};
use tokio::time::{Instant, sleep};

use crate::backlog_workload::run_backlog_workload;
use crate::faults::{FaultInjector, FaultModel};
use crate::operations::{check_successors, rebuild_cluster, run_operations};
use crate::page_workload::PageWorkload;
use crate::recorder::RunRecorder;
use crate::sql_workload::SqlWorkload;
use crate::world::{World, retry_operation};

const FAULT_DURATION: Duration = Duration::from_secs(40);
/// The SQL workload also has periods without faults, in which its devices make progress.
const SQL_DURATION: Duration = Duration::from_secs(60);

/// What the clients of a run do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum WorkloadKind {
    /// They write and read pages on the shards directly.
    Pages,
    /// Like `pages`, with a force, a rebuild and a purge between periods of `sequential` faults.
    Operations,
    /// They are real replicas that run SQL through the nodes.
    Sql,
    /// Like `sql`, with most writes on two rows whose rowids are reused, and with reservations.
    Contention,
    /// One replica writes. It must have no conflict, and the results of plain SQLite.
    SingleWriter,
    /// Like `single-writer`, with several writes on one read token.
    SharedTokens,
    /// One replica resolves its conflicts with another. Every cell of the result is compared.
    Resolutions,
    /// Replicas keep submitting writes during a long pause of the nodes. SQL runs are counted.
    Backlog,
}

impl WorkloadKind {
    /// Returns whether its devices are [`Application`](lazypage_sql_checker::Application)s.
    pub fn has_applications(self) -> bool {
        matches!(self, Self::Sql | Self::Contention)
    }
}

/// Runs one simulation, whose randomness the process's seed determines, and returns its counters.
pub async fn run_simulation(
    directory: PathBuf,
    kind: Option<WorkloadKind>,
    model: Option<FaultModel>,
    has_zones: bool,
    forces_offload: bool,
) -> BTreeMap<&'static str, u64> {
    let recorder = RunRecorder::default();
    assert!(metrics::set_global_recorder(recorder.clone()).is_ok());
    if kind == Some(WorkloadKind::Backlog) {
        let world = World::start_with_large_caches(directory).await;
        run_backlog_workload(world.clone(), &recorder).await;
        return world.get_counters();
    }
    let drawn_kind = if random_bool(0.5) { WorkloadKind::Pages } else { WorkloadKind::Sql };
    let has_ownership = kind == Some(WorkloadKind::Operations);
    let (drawn_model, world) = (
        FaultModel::draw_model(),
        World::start(directory, has_ownership, has_zones, forces_offload).await,
    );
    let mut injector = FaultInjector::new(world.clone(), model.unwrap_or(drawn_model));
    match kind.unwrap_or(drawn_kind) {
        WorkloadKind::Pages => {
            let mut workload = PageWorkload::start(world.clone()).await;
            inject_faults(&mut injector, FAULT_DURATION, 0.0).await;
            workload.stop_clients().await;
            if !workload.recover_cluster(injector).await {
                workload.check_serving_shards().await;
                check_successors(&*rebuild_cluster(&world).await, &workload, true).await;
            }
        }
        WorkloadKind::Operations => run_operations(world.clone()).await,
        kind => {
            let mut workload = SqlWorkload::start(world.clone(), kind).await;
            inject_faults(&mut injector, SQL_DURATION, 0.3).await;
            workload.stop_devices();
            let drain_outboxes = async || workload.drain_outboxes().await;
            let is_available =
                recover_cluster(&world, injector, drain_outboxes, async || Ok(())).await;
            workload.check_history(is_available).await;
            if !is_available {
                rebuild_cluster(&world).await;
            }
        }
    }
    let mut counters = world.get_counters();
    counters.insert("served_offloads", recorder.served_offload_count.load(Relaxed));
    counters.insert("failed_offloads", recorder.failed_offload_count.load(Relaxed));
    counters
}

pub async fn inject_faults(
    injector: &mut FaultInjector,
    duration: Duration,
    pause_probability: f64,
) {
    injector.change_conditions();
    let end_time = Instant::now() + duration;
    while Instant::now() < end_time {
        injector.inject_fault().await;
        if random_bool(pause_probability) {
            injector.end_outages().await;
            sleep(random_range(Duration::ZERO..Duration::from_secs(8))).await;
        }
    }
}

/// Ends the faults, and waits until `check` succeeds, both before and after a restart of all nodes.
/// `finish_calls` precedes that restart if the cluster is available. Returns `false` if a group has
/// halted in a way that the fault model allows.
pub async fn recover_cluster(
    world: &Arc<World>,
    mut injector: FaultInjector,
    finish_calls: impl AsyncFnOnce(),
    check: impl AsyncFn() -> Result<()>,
) -> bool {
    // The restart below would hide a node that is stuck.
    injector.end_faults().await;
    let check_availability = async || {
        // A node may still be exiting after a failure of its disk.
        world.start_stopped_nodes().await;
        world.check_recovery()?;
        for shard_id in 0..world.shard_config.shard_count {
            world.get_leader(shard_id)?.read_barrier().await?;
        }
        check().await
    };
    let availability = retry_operation(check_availability).await.inspect_err(|_| world.log_state());
    if availability.is_ok() {
        finish_calls().await;
    }
    // Restarting empties the caches, so the final reads prove that the objects exist.
    world.crash_nodes(world.disks.keys().copied()).await;
    world.start_stopped_nodes().await;
    let check_cluster = async || {
        world.check_recovery()?;
        check().await
    };
    let result = retry_operation(check_cluster).await;
    if let (Err(error), Ok(())) = (availability, &result) {
        panic!("the cluster recovered only after a restart: {error}");
    }
    world.count_event(match (&result, injector.model) {
        (Ok(()), _) => "final_checks",
        (_, FaultModel::OverlappingWipes) => "halts_after_overlapping_wipes",
        (_, FaultModel::OverlappingRestarts) if world.has_unreachable_bound() => {
            "halts_after_overlapping_restarts"
        }
        (_, FaultModel::LongOutages) if world.has_unreachable_bound() => "halts_after_long_outages",
        (Err(error), _) => {
            world.log_state();
            panic!("the cluster did not recover: {error}")
        }
    });
    result.is_ok()
}
