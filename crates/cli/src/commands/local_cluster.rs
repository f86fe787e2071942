//! `cluster up`, `start`, `stop` and `down`: a cluster of real processes on loopback.

use std::{collections::BTreeSet, num::NonZeroU64, path::Path, time::Duration};

use anyhow::{Result, ensure};
use clap::Args;
use lazypage_cluster::{ClusterOptions, LocalCluster, ProcessStatus, Role, Tuning};
use serde_json::{Value, json};

use super::server::listen_for_shutdown;
use crate::context::GlobalArguments;
use crate::output::{Report, format_objects, print_report};

#[derive(Args)]
pub struct UpArguments {
    /// The number of nodes, and of stores [default: 3]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=100))]
    nodes: Option<u16>,
    /// The number of shards, fixed at creation [default: 24]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=4096))]
    shards: Option<u32>,
    /// The number of zones, at least 3. Machine N is in zone N % COUNT [default: no zones]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=100))]
    zones: Option<u32>,
    /// The first of five consecutive ports per node [default: free ports]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// How long a superseded snapshot stays readable without a lease [default: 15m]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
    /// How long a lease holds a sleeping device's snapshot [default: 45d]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    lease: Option<Duration>,
    /// Return once the cluster is ready, and leave it running
    #[arg(long, short)]
    detach: bool,
}

impl UpArguments {
    fn apply_tuning(&self, tuning: &mut Tuning) {
        tuning.retention = self.retention.unwrap_or(tuning.retention);
        tuning.lease = self.lease.unwrap_or(tuning.lease);
    }
}

pub fn run_up_command(directory: &Path, arguments: &UpArguments, is_json: bool) -> Result<Report> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut cluster = if LocalCluster::exists(directory) {
        reopen_cluster(directory, arguments)?
    } else {
        let mut options = build_options()?;
        options.node_count = arguments.nodes.map_or(options.node_count, usize::from);
        options.shard_count = arguments.shards.unwrap_or(options.shard_count);
        options.zone_count = arguments.zones.and_then(|count| NonZeroU64::new(count.into()));
        options.base_port = arguments.base_port;
        arguments.apply_tuning(&mut options.tuning);
        LocalCluster::create(directory, options)?
    };
    let was_stopped = cluster.list_processes().iter().all(|process| process.pid.is_none());
    ensure!(
        was_stopped || arguments.detach,
        "the cluster in {0} is already running; stop it with `lazypage cluster down --data-dir {0}`",
        directory.display()
    );
    cluster.set_detached(arguments.detach);
    if let Err(error) = cluster.start_all() {
        if was_stopped {
            cluster.kill_all()?;
        }
        return Err(error);
    }

    let mut report = report_processes(&cluster);
    let client_config = cluster.layout().client_config_file();
    report.text.extend(format!("\nexport LAZYPAGE_CONFIG={client_config:?}\n").bytes());
    if arguments.detach {
        return Ok(report);
    }
    runtime.block_on(async {
        let shutdown = listen_for_shutdown()?;
        cluster.register_supervisor()?;
        print_report(&report, is_json)?;
        eprintln!("The cluster is ready. Press Ctrl-C to stop it.");
        shutdown.await;
        cluster.stop_all()
    })?;
    Ok(Report::already_printed())
}

fn reopen_cluster(directory: &Path, arguments: &UpArguments) -> Result<LocalCluster> {
    let cluster = open_cluster(directory)?;
    let deployment = cluster.get_deployment();
    let node_count = deployment.list_machines(Role::Node).count() as u32;
    let base_port = deployment.machines.first().map_or(0, |machine| machine.base_port.into());
    let zones = BTreeSet::from_iter(deployment.machines.iter().flat_map(|machine| &machine.zone));
    for (flag, requested, saved) in [
        ("--nodes", arguments.nodes.map(u32::from), node_count),
        ("--shards", arguments.shards, deployment.shard_count),
        ("--zones", arguments.zones, zones.len() as u32),
        ("--base-port", arguments.base_port.map(u32::from), base_port),
    ] {
        ensure!(
            requested.is_none_or(|requested| requested == saved),
            "the cluster in {} has {flag} {saved}; omit {flag} or choose another --data-dir",
            directory.display()
        );
    }
    if arguments.retention.is_some() || arguments.lease.is_some() {
        cluster.edit_node_configs(|config| arguments.apply_tuning(&mut config.tuning))?;
        if cluster.list_processes().iter().any(|process| process.pid.is_some()) {
            eprintln!("note: --retention and --lease apply to a running node after its restart");
        }
    }
    cluster.apply_zones()?;
    cluster.write_client_config()?;
    Ok(cluster)
}

pub fn run_start_command(directory: &Path, name: &str) -> Result<Report> {
    let cluster = open_cluster(directory)?;
    let pid = cluster.start_process(name)?;
    // A node cannot become ready until the other voters answer it.
    cluster.wait_until_process_listening(name)?;
    let json = convert_process(&cluster.get_process(name)?);
    Ok(Report::new(json, format!("{name} is running with pid {pid}")))
}

pub fn run_stop_command(directory: &Path, name: &str) -> Result<Report> {
    open_cluster(directory)?.stop_process(name)?;
    Ok(Report::new(json!({ "name": name }), format!("stopped {name}")))
}

pub fn run_down_command(directory: &Path) -> Result<Report> {
    let cluster = open_cluster(directory)?;
    cluster.stop_all()?;
    let text = format!("stopped the cluster; its data remains in {}", directory.display());
    Ok(Report::new(report_processes(&cluster).json, text))
}

/// The launcher of a command never owns processes that it did not start.
pub fn open_cluster(directory: &Path) -> Result<LocalCluster> {
    LocalCluster::open(directory, build_options()?)
}

pub fn build_options() -> Result<ClusterOptions> {
    let binary = Some(std::env::current_exe()?);
    Ok(ClusterOptions { binary, is_detached: true, ..ClusterOptions::default() })
}

pub fn report_processes(cluster: &LocalCluster) -> Report {
    let processes = cluster.list_processes();
    // A paused process answers only after the probe's timeout.
    let processes: Vec<Value> = std::thread::scope(|scope| {
        let threads: Vec<_> =
            processes.iter().map(|it| scope.spawn(|| convert_process(it))).collect();
        threads.into_iter().filter_map(|thread| thread.join().ok()).collect()
    });
    let text = format_objects(&processes, &["name", "state", "pid", "metrics_address", "data_dir"]);
    let client_config = cluster.layout().client_config_file();
    let json = json!({
        "processes": processes,
        "endpoints": cluster.get_deployment().list_endpoints(),
        "client_config": client_config.to_string_lossy(),
    });
    Report::new(json, text)
}

fn convert_process(process: &ProcessStatus) -> Value {
    let state = match process.pid {
        None => "stopped",
        Some(_) if process.is_ready() => "ready",
        Some(_) => "not ready",
    };
    json!({
        "name": process.name,
        "role": process.role.as_str(),
        "state": state,
        "pid": process.pid,
        "data_dir": process.data_dir.to_string_lossy(),
        "log_file": process.log_file.to_string_lossy(),
        "metrics_address": process.metrics_address.to_string(),
    })
}

/// Returns `global` with the client configuration of `cluster`.
pub fn select_local_config(global: &GlobalArguments, cluster: &LocalCluster) -> GlobalArguments {
    GlobalArguments { config: Some(cluster.layout().client_config_file()), ..global.clone() }
}
