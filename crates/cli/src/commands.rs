//! The command tree. Each submodule declares its own arguments and returns a [`Report`].

mod backup;
mod cluster;
mod credentials;
mod demo;
mod feed;
mod local_cluster;
mod outbox;
mod page;
mod rebuild;
mod recovery;
mod replica;
mod server;
mod shell;
mod snapshot_choice;
mod sql;
mod sql_output;
mod status;
mod support;
mod topology;
mod transfer;
mod volume;

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use lazypage_client::admin::ImportKind;

use crate::{
    context::{GlobalArguments, ReplicaArguments},
    output::Report,
};

#[derive(Subcommand)]
pub enum Command {
    /// Run the wake cycle on two devices and a temporary cluster
    Demo,
    /// Start, inspect, change or stop a cluster
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Copy a cluster to another region, or restore it from there
    #[command(subcommand)]
    Backup(backup::BackupCommand),
    /// Create a volume from a SQLite file, which is only read
    Import {
        file: PathBuf,
        volume: String,
        /// The file is an export of this volume in another cluster, whose devices move to this one
        #[arg(long = "restore")]
        is_restore: bool,
        /// The file is a new database, so the writes that devices have already queued for it commit
        #[arg(long = "new", conflicts_with = "is_restore")]
        is_new: bool,
    },
    /// Write a volume as a plain SQLite file
    Export {
        volume: String,
        file: PathBuf,
        #[command(flatten)]
        snapshot: snapshot_choice::SnapshotChoice,
    },
    /// Run SQL as one transaction, on a replica or on the servers, or open a shell
    Sql(sql::SqlArguments),
    /// Upload a replica's queued writes and move it to the latest snapshot
    Sync(ReplicaArguments),
    /// Inspect and resolve a replica's queued and refused writes
    #[command(subcommand)]
    Outbox(outbox::OutboxCommand),
    /// Delete a replica
    #[command(subcommand)]
    Replica(replica::ReplicaCommand),
    /// Create, inspect, restore or delete volumes
    #[command(subcommand)]
    Volume(volume::VolumeCommand),
    /// Retain snapshots by name
    #[command(subcommand)]
    Snapshot(volume::SnapshotCommand),
    /// Inspect or end the leases of sleeping devices
    #[command(subcommand)]
    Lease(volume::LeaseCommand),
    /// Flush, compact and collect a volume's garbage now
    Gc { volume: String },
    /// Commit or read raw pages
    #[command(subcommand)]
    Page(page::PageCommand),
    /// List the pages that were written between two snapshots
    Changes(page::ChangesArguments),
    /// Read the rows that each commit has changed
    #[command(subcommand)]
    Feed(feed::FeedCommand),
    /// Create access tokens
    #[command(subcommand)]
    Token(credentials::TokenCommand),
    /// List devices, or cut one off
    #[command(subcommand)]
    Device(volume::DeviceCommand),
    /// Generate and rotate certificates and token keys
    Keys {
        #[command(subcommand)]
        command: credentials::KeysCommand,
        /// The cluster's key directory
        #[arg(long, global = true, value_name = "DIR", default_value = "keys")]
        key_dir: PathBuf,
    },
    /// Run one machine's node and store in the foreground, from the cluster file in --config
    Serve(server::ServeArguments),
    /// Run one node in the foreground, from its --config file
    Node,
    /// Run one object store in the foreground, from its --config file
    Store,
}

impl Command {
    pub fn is_server(&self) -> bool {
        matches!(self, Self::Serve(_) | Self::Node | Self::Store)
    }
}

pub fn run_command(command: Command, global: &GlobalArguments) -> Result<Report> {
    match command {
        Command::Demo => demo::run_demo_command(global.json),
        Command::Sql(arguments) => sql::run_sql_command(global, &arguments),
        Command::Sync(arguments) => outbox::run_sync_command(&arguments.open_replica(global)?),
        Command::Outbox(command) => outbox::run_outbox_command(global, command),
        Command::Replica(command) => replica::run_replica_command(global, command),
        Command::Cluster(command) => cluster::run_cluster_command(global, command),
        Command::Backup(command) => backup::run_backup_command(global, command),
        Command::Import { file, volume, is_restore, is_new } => {
            let kind = if is_new { ImportKind::New } else { is_restore.into() };
            transfer::run_import_command(&global.connect_admin()?, &file, &volume, kind)
        }
        Command::Export { volume, file, snapshot } => {
            let admin = global.connect_admin()?;
            let export = |lsn| transfer::run_export_command(&admin, &volume, &file, lsn);
            snapshot.run_command(&admin, &volume, export)
        }
        Command::Volume(command) => volume::run_volume_command(&global.connect_admin()?, command),
        Command::Snapshot(command) => {
            volume::run_snapshot_command(&global.connect_admin()?, command)
        }
        Command::Lease(command) => volume::run_lease_command(&global.connect_admin()?, command),
        Command::Gc { volume } => volume::run_gc_command(&global.connect_admin()?, &volume),
        Command::Page(command) => page::run_page_command(&global.connect_admin()?, command),
        Command::Changes(arguments) => {
            page::run_changes_command(&global.connect_admin()?, arguments)
        }
        Command::Feed(command) => feed::run_feed_command(&global.connect_admin()?, command),
        Command::Token(command) => credentials::run_token_command(global, command),
        Command::Device(command) => volume::run_device_command(&global.connect_admin()?, command),
        Command::Keys { command, key_dir } => credentials::run_keys_command(&key_dir, command),
        Command::Serve(arguments) => {
            server::run_serve_command(&global.get_server_config_path()?, &arguments)
        }
        Command::Node => server::run_node_command(&global.get_server_config_path()?),
        Command::Store => server::run_store_command(&global.get_server_config_path()?),
    }
}
