//! The run's own cluster, and its process faults. The simulator injects more kinds.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Result;
use lazypage_cluster::{ClusterOptions, LocalCluster};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::run::Context;

/// Only these lose their disks: two lost disks can lose data.
const WIPED_PROCESS_NAMES: [&str; 2] = ["node2", "store3"];

/// Starts a cluster that flushes, expires snapshots and evicts cached pages all the time.
pub fn start_cluster(directory: &Path) -> Result<LocalCluster> {
    let mut options = ClusterOptions::for_tests();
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
