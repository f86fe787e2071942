//! The `cluster` command tree.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use clap::{Args, Subcommand};
use lazypage_cluster::{LocalCluster, Role, write_admin_config};
use lazypage_transport::keys::generate_keys;
use serde_json::json;

use super::{
    local_cluster::{self, UpArguments, open_cluster, select_local_config},
    rebuild::{RebuildArguments, run_rebuild_command},
    recovery::{ForceArguments, force_node, recover_without_nodes},
    server::load_deployment,
    status::report_status,
    topology::{self, TargetState},
};
use crate::{context::GlobalArguments, output::Report};

/// The process list is needed most when the cluster does not answer.
const LOCAL_STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Args)]
pub struct LocalDirectory {
    /// The directory of a cluster on this machine
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
}

#[derive(Args)]
pub struct ClusterTarget {
    /// The directory of a cluster on this machine [default: the cluster in --config]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

#[derive(Args)]
pub struct LocalProcess {
    /// As listed by `cluster status`
    name: String,
    #[command(flatten)]
    local: LocalDirectory,
}

#[derive(Args)]
pub struct Member {
    /// A node or store, as listed by `cluster status`
    name: String,
    #[command(flatten)]
    target: ClusterTarget,
}

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Create a cluster on loopback, or restart one with its saved settings
    Up {
        #[command(flatten)]
        local: LocalDirectory,
        #[command(flatten)]
        arguments: UpArguments,
    },
    /// Show processes, leaders, lag, hot volumes and storage
    Status(ClusterTarget),
    /// Start one stopped process of a local cluster, detached
    Start(LocalProcess),
    /// Stop one process of a local cluster
    Stop(LocalProcess),
    /// Stop all processes of a local cluster, and keep its data
    Down(LocalDirectory),
    /// Add a node and a store to a local cluster
    Add(LocalDirectory),
    /// Generate the keys and the admin's client.toml for the cluster file in --config
    Init {
        /// Where to write the client configuration
        #[arg(long, value_name = "FILE", default_value = "client.toml")]
        output: PathBuf,
    },
    /// Move all data off a node or store, and wait until that is done
    Drain(Member),
    /// End the draining of a node or store. For a node, also declare that no other copy of the
    /// nodes' disks will run again, which ends a deferral of deletes
    Activate(Member),
    /// Drain a node or store, running or dead, and remove it for good
    Remove(Member),
    /// Continue on the other nodes while they wait for a lost one. No commit is lost, unless one of
    /// their disks is an older copy
    Recover {
        /// A node that does not return; may be repeated
        #[arg(long = "lost-node", value_name = "NAME", required = true)]
        lost_nodes: Vec<String>,
        #[command(flatten)]
        target: ClusterTarget,
    },
    /// Raise the cluster version to the highest one that all nodes support. No node can be rolled
    /// back afterwards
    FinishUpgrade(ClusterTarget),
    /// After a lost majority, continue from one surviving node. Run it on that node's machine
    Force {
        #[command(flatten)]
        arguments: ForceArguments,
        #[command(flatten)]
        target: ClusterTarget,
    },
    /// After all nodes have lost their data, recover the volumes from object storage
    Rebuild(RebuildArguments),
}

pub fn run_cluster_command(global: &GlobalArguments, command: ClusterCommand) -> Result<Report> {
    match command {
        ClusterCommand::Up { local, arguments } => {
            local_cluster::run_up_command(&local.data_dir, &arguments, global.json)
        }
        ClusterCommand::Status(ClusterTarget { data_dir: None }) => report_status(global),
        ClusterCommand::Status(ClusterTarget { data_dir: Some(directory) }) => {
            report_local_status(global, &open_cluster(&directory)?)
        }
        ClusterCommand::Start(it) => local_cluster::run_start_command(&it.local.data_dir, &it.name),
        ClusterCommand::Stop(it) => local_cluster::run_stop_command(&it.local.data_dir, &it.name),
        ClusterCommand::Down(local) => local_cluster::run_down_command(&local.data_dir),
        ClusterCommand::Add(local) => add_local_machine(&open_cluster(&local.data_dir)?),
        ClusterCommand::Init { output } => initialize_cluster(global, &output),
        ClusterCommand::Drain(member) => change_member(global, &member, TargetState::Drained),
        ClusterCommand::Activate(member) => change_member(global, &member, TargetState::Active),
        ClusterCommand::Remove(member) => change_member(global, &member, TargetState::Removed),
        ClusterCommand::Recover { lost_nodes, target } => {
            let cluster = target.data_dir.as_deref().map(open_cluster).transpose()?;
            let local_config = cluster.map(|cluster| select_local_config(global, &cluster));
            recover_without_nodes(local_config.as_ref().unwrap_or(global), &lost_nodes)
        }
        ClusterCommand::FinishUpgrade(target) => {
            let cluster = target.data_dir.as_deref().map(open_cluster).transpose()?;
            let local_config = cluster.map(|cluster| select_local_config(global, &cluster));
            topology::raise_cluster_version(local_config.as_ref().unwrap_or(global))
        }
        ClusterCommand::Force { arguments, target } => {
            force_node(global, target.data_dir.as_deref(), &arguments)
        }
        ClusterCommand::Rebuild(arguments) => run_rebuild_command(global, &arguments),
    }
}

fn report_local_status(global: &GlobalArguments, cluster: &LocalCluster) -> Result<Report> {
    let mut report = local_cluster::report_processes(cluster);
    let mut processes = report.json["processes"].as_array().into_iter().flatten();
    if processes.all(|process| process["state"] == "ready") {
        let timeout = global.timeout.min(LOCAL_STATUS_TIMEOUT);
        match report_status(&GlobalArguments { timeout, ..select_local_config(global, cluster) }) {
            Ok(details) => report.append_report(details),
            Err(error) => eprintln!("note: the cluster did not report its status: {error:#}"),
        }
    }
    Ok(report)
}

fn add_local_machine(cluster: &LocalCluster) -> Result<Report> {
    let names = cluster.add_machine(&[Role::Node, Role::Store])?;
    for name in &names {
        cluster.start_process(name)?;
    }
    names.iter().try_for_each(|name| cluster.wait_until_process_ready(name))?;
    Ok(Report::new(json!({ "names": names }), format!("added {}", names.join(" and "))))
}

fn initialize_cluster(global: &GlobalArguments, output: &Path) -> Result<Report> {
    let deployment = load_deployment(&global.get_server_config_path()?)?;
    generate_keys(&deployment.key_dir)?;
    write_admin_config(output, &deployment)?;
    let (key_directory, output) = (deployment.key_dir.to_string_lossy(), output.to_string_lossy());
    Ok(Report::new(
        json!({ "key_dir": key_directory, "client_config": output }),
        format!("the keys are in {key_directory}, and {output} has an admin token"),
    ))
}

fn change_member(global: &GlobalArguments, member: &Member, state: TargetState) -> Result<Report> {
    let Some(directory) = &member.target.data_dir else {
        return topology::change_member(global, &member.name, state);
    };
    let cluster = open_cluster(directory)?;
    let report =
        topology::change_member(&select_local_config(global, &cluster), &member.name, state)?;
    if state == TargetState::Removed {
        cluster.forget_process(&member.name)?;
    }
    Ok(report)
}
