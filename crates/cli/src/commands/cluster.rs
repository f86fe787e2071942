//! The `cluster` command tree.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};

use super::local_cluster::{self, UpArguments};
use crate::{context::GlobalArguments, output::Report};

#[derive(Args)]
pub struct LocalDirectory {
    /// The directory of a cluster on this machine
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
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
    /// List the processes of a local cluster
    Status(LocalDirectory),
    /// Start one stopped process of a local cluster, detached
    Start {
        /// As listed by `cluster status`
        name: String,
        #[command(flatten)]
        local: LocalDirectory,
    },
    /// Stop one process of a local cluster
    Stop {
        /// As listed by `cluster status`
        name: String,
        #[command(flatten)]
        local: LocalDirectory,
    },
    /// Stop all processes of a local cluster, and keep its data
    Down(LocalDirectory),
}

pub fn run_cluster_command(global: &GlobalArguments, command: ClusterCommand) -> Result<Report> {
    match command {
        ClusterCommand::Up { local, arguments } => {
            local_cluster::run_up_command(&local.data_dir, &arguments, global.json)
        }
        ClusterCommand::Status(local) => {
            Ok(local_cluster::report_processes(&local_cluster::open_cluster(&local.data_dir)?))
        }
        ClusterCommand::Start { name, local } => {
            local_cluster::run_start_command(&local.data_dir, &name)
        }
        ClusterCommand::Stop { name, local } => {
            local_cluster::run_stop_command(&local.data_dir, &name)
        }
        ClusterCommand::Down(local) => local_cluster::run_down_command(&local.data_dir),
    }
}
