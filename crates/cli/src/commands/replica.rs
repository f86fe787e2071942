//! `replica`: the life of a replica's directory.

use anyhow::{Result, ensure};
use clap::Subcommand;
use lazypage_client::{DeleteOptions, FileStore};
use serde_json::json;

use crate::{
    context::{GlobalArguments, ReplicaArguments},
    output::Report,
};

#[derive(Subcommand)]
pub enum ReplicaCommand {
    /// Release a replica's leases and delete its files
    Delete {
        #[command(flatten)]
        replica: ReplicaArguments,
        /// Drop the queued and refused writes, which otherwise prevent the deletion
        #[arg(long)]
        discard_writes: bool,
        /// Use no network, and leave the leases to expire
        #[arg(long)]
        offline: bool,
    },
}

pub fn run_replica_command(global: &GlobalArguments, command: ReplicaCommand) -> Result<Report> {
    let ReplicaCommand::Delete { replica: arguments, discard_writes, offline } = command;
    let directory = arguments.get_directory()?;
    ensure!(FileStore::contains_replica(directory), "{} has no replica", directory.display());
    let replica = arguments.open_replica(global)?;
    replica.set_offline(offline);
    replica.delete(DeleteOptions { discards_writes: discard_writes })?;
    let volume = arguments.volume;
    Ok(Report::new(json!({ "volume": volume }), format!("deleted the replica of {volume}")))
}
