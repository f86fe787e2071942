//! The run's own cluster, its process faults and its changes of topology. The simulator injects more kinds.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Result;
use lazypage_cluster::{ClusterOptions, LocalCluster};
use lazypage_placement::Change;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::stress::run::Context;

/// Only these lose their disks: two lost disks can lose data.
const WIPED_PROCESS_NAMES: [&str; 2] = ["node2", "store3"];
const MAX_TOPOLOGY_INTERVAL: Duration = Duration::from_secs(6);

/// Starts a cluster that flushes, expires snapshots and evicts cached pages all the time.
pub fn start_cluster(directory: &Path, node_count: usize) -> Result<LocalCluster> {
    let mut options = ClusterOptions { node_count, ..ClusterOptions::for_tests() };
    options.tuning.retention = Duration::from_secs(1);
    options.tuning.flush_interval = Duration::from_millis(300);
    options.tuning.checkpoint_interval = Duration::from_secs(1);
    options.tuning.memory_cache_bytes = 4 << 20;
    options.tuning.disk_cache_bytes = 16 << 20;
    let cluster = LocalCluster::create(directory, options)?;
    cluster.start_all()?;
    Ok(cluster)
}

/// Injects one fault at a time until `end`, and leaves every process running.
pub fn inject_faults(
    context: &Context,
    cluster: &LocalCluster,
    mean_interval: Duration,
    mut random: StdRng,
    end: Instant,
) -> Result<()> {
    let processes = cluster.list_processes();
    loop {
        let [delay, duration] = [(); 2].map(|()| mean_interval.mul_f64(random.random()));
        if Instant::now() + delay >= end {
            return Ok(());
        }
        std::thread::sleep(delay);
        let name = &processes.choose(&mut random).expect("a cluster has processes").name;
        let (kind, result) = match random.random_range(0..10) {
            0..4 => ("pause", cluster.pause_process(name)),
            4 => ("kill_all", cluster.kill_all()),
            5..8 if WIPED_PROCESS_NAMES.contains(&name.as_str()) => {
                ("wipe", cluster.wipe_process(name))
            }
            _ => ("kill", cluster.kill_process(name)),
        };
        result?;
        context.increment_count(format!("fault_{kind}"));
        std::thread::sleep(duration);
        if kind == "pause" { cluster.resume_process(name)? } else { cluster.start_all()? }
    }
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
