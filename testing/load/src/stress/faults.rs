//! The run's own cluster, its schedule of process faults and its changes of topology.

use std::{
    path::Path,
    sync::mpsc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::Result;
use lazypage_cluster::{ClusterOptions, LocalCluster};
use lazypage_placement::Change;
use rand::{Rng, rngs::StdRng};

use crate::{
    clock::LoadClock,
    cluster::OwnCluster,
    faults::{
        injector::Injector,
        schedule::{Action, Fault, Target},
    },
    stress::run::Context,
};

/// Only these lose their disks: two lost disks can lose data.
const WIPED_PROCESS_NAMES: [&str; 2] = ["node2", "store3"];
const MAX_TOPOLOGY_INTERVAL: Duration = Duration::from_secs(6);

/// Starts a cluster that flushes, expires snapshots and evicts cached pages all the time.
pub fn start_cluster(directory: &Path, node_count: usize) -> Result<OwnCluster> {
    let mut options = ClusterOptions { node_count, ..ClusterOptions::for_tests() };
    options.tuning.retention = Duration::from_secs(1);
    options.tuning.flush_interval = Duration::from_millis(300);
    options.tuning.checkpoint_interval = Duration::from_secs(1);
    options.tuning.memory_cache_bytes = 4 << 20;
    options.tuning.disk_cache_bytes = Some(16 << 20);
    let cluster = LocalCluster::create(directory, options)?;
    cluster.start_all()?;
    Ok(OwnCluster::new(cluster))
}

/// Injects one fault at a time until `end`, and leaves every process running. A server that exits
/// by itself is a violation.
pub fn inject_faults(
    context: &Context,
    own: &OwnCluster,
    mean_interval: Duration,
    mut random: StdRng,
    end: Instant,
) -> Result<()> {
    let injector = &Injector::prepare_faults(own, &[], &|| None, &|_| Ok(()))?;
    let clock = LoadClock::new(SystemTime::now());
    let (stop_sender, stop_receiver) = mpsc::channel();
    std::thread::scope(move |scope| {
        scope.spawn(move || {
            let (_, violations) = injector.watch_servers(stop_receiver);
            violations.messages.into_iter().for_each(|message| context.add_violation(message));
        });
        let _stop_sender = stop_sender;
        loop {
            let [delay, duration] = [(); 2].map(|()| mean_interval.mul_f64(random.random()));
            if Instant::now() + delay >= end {
                return Ok(());
            }
            std::thread::sleep(delay);
            let (index, action) = draw_action(own, &mut random);
            let (at_s, duration_s) = (clock.get_time_s(), duration.as_secs_f64());
            let fault = Fault { at_s, duration_s, action, target: Target::Process(index) };
            if let Some(report) = injector.inject_fault(&fault, clock)? {
                context.increment_count(format!("fault_{}", report.action.to_lowercase()));
            }
            if action != Action::Pause {
                own.cluster.start_all()?;
            }
        }
    })
}

/// Returns the index of a process, and what happens to it.
fn draw_action(own: &OwnCluster, random: &mut StdRng) -> (usize, Action) {
    let index = random.random_range(0..own.processes.len());
    let may_wipe = WIPED_PROCESS_NAMES.contains(&own.processes[index].name.as_str());
    let action = match random.random_range(0..10) {
        0..4 => Action::Pause,
        4 => Action::KillAll,
        5..8 if may_wipe => Action::Wipe,
        _ => Action::Kill,
    };
    (index, action)
}

/// Drains and activates one of `node_count` nodes at a time until `end`, without waiting for the
/// replicas to move.
pub fn rebalance_nodes(
    context: &Context,
    node_count: usize,
    mut random: StdRng,
    end: Instant,
) -> Result<()> {
    let admin = context.create_client()?.get_admin();
    while Instant::now() < end {
        let node_id = random.random_range(1..=node_count as u64);
        for change in [Change::DrainNode(node_id), Change::ActivateNode(node_id)] {
            admin.change_topology(serde_json::to_string(&change)?)?;
            context.increment_count("topology_changes");
            std::thread::sleep(MAX_TOPOLOGY_INTERVAL.mul_f64(random.random()));
        }
    }
    Ok(())
}
