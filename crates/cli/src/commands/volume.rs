//! `volume`, `snapshot`, `lease`, `device` and `gc`.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use clap::Subcommand;
use lazypage_client::admin::Admin;
use lazypage_core::{
    LeaseId, Lsn, PageSize, TransactionId, VolumeId,
    wire::{DeletedVolume, LeaseInfo, NamedSnapshot, VolumeInfo},
};
use lazypage_placement::Change;
use serde_json::{Value, json};

use super::snapshot_choice::{SnapshotChoice, parse_time};
use crate::output::{Report, format_commit_time, format_duration, format_time};

const VOLUME_FIELDS: &[&str] =
    &["name", "lsn", "page_count", "page_size", "stored_bytes", "leader", "volume_id"];

#[derive(Subcommand)]
pub enum VolumeCommand {
    /// Create an empty volume at LSN 0
    Create {
        volume: String,
        /// A power of two from 512 to 65536
        #[arg(long, value_name = "BYTES", default_value = "4096", value_parser = parse_page_size)]
        page_size: PageSize,
    },
    /// Create a volume from a snapshot of another, without copying its pages
    Fork {
        volume: String,
        new_volume: String,
        #[command(flatten)]
        snapshot: SnapshotChoice,
    },
    /// Show the latest LSN, the size and the leader
    Info { volume: String },
    /// List all volumes
    List {
        /// List the deleted volumes that can still be undeleted instead
        #[arg(long)]
        deleted: bool,
    },
    /// Delete a volume; `volume undelete` recovers it for 7 days
    Delete {
        volume: String,
        /// Destroy it for good, with its snapshots and leases; it may already be deleted
        #[arg(long)]
        purge: bool,
        /// Which of several volumes with this name to purge, from `volume list --deleted`
        #[arg(long, value_name = "UUID", requires = "purge")]
        id: Option<VolumeId>,
    },
    /// Recover a deleted volume with its id, snapshots and leases
    Undelete {
        volume: String,
        /// From `volume list --deleted` [default: the last one deleted]
        #[arg(long, value_name = "UUID")]
        id: Option<VolumeId>,
    },
    /// List commits, newest first
    Log {
        volume: String,
        /// The newest LSN to list [default: the head]
        #[arg(long, value_name = "LSN")]
        until: Option<Lsn>,
        /// The number of commits to list
        #[arg(long, default_value_t = 1000)]
        limit: u32,
        /// List the refused writes and their causes instead
        #[arg(long)]
        refused: bool,
        /// List only the refusals of this device
        #[arg(long, value_name = "ID", requires = "refused")]
        device: Option<String>,
    },
    /// Make a new commit with the content of an earlier snapshot
    Restore {
        volume: String,
        /// The snapshot whose content to restore
        #[arg(long, value_name = "LSN", required_unless_present = "at")]
        to: Option<Lsn>,
        /// The newest retained snapshot at or before this time: RFC 3339, or a duration before now
        #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with = "to")]
        at: Option<SystemTime>,
        /// The current head; the restore is refused if the head has moved
        #[arg(long, value_name = "LSN")]
        base: Lsn,
        /// Identifies the commit, so that a retry is applied once
        #[arg(long, value_name = "UUID")]
        transaction_id: Option<TransactionId>,
    },
    /// Keep the last snapshot of each minute for a duration, and no older hourly one
    SetRetention {
        volume: String,
        /// Up to 366d; omit it to use the cluster's periods
        #[arg(value_parser = humantime::parse_duration)]
        duration: Option<Duration>,
    },
    /// Refuse scripts that were written for a lower `PRAGMA user_version`
    RequireUserVersion {
        volume: String,
        /// The lowest accepted version; omit it to accept all
        user_version: Option<i32>,
    },
}

#[derive(Subcommand)]
pub enum SnapshotCommand {
    /// Retain a snapshot under a name until it is deleted
    Create {
        volume: String,
        name: String,
        /// The snapshot to name [default: the head]
        #[arg(long, visible_alias = "lsn", value_name = "LSN")]
        snapshot: Option<Lsn>,
    },
    /// List named snapshots
    List { volume: String },
    /// Stop retaining a named snapshot
    Delete { volume: String, name: String },
}

#[derive(Subcommand)]
pub enum LeaseCommand {
    /// List the leases on a volume and the space that each holds
    List { volume: String },
    /// End a lease; its device resets to the latest snapshot on its next sync
    Revoke { volume: String, lease_id: LeaseId },
}

#[derive(Subcommand)]
pub enum DeviceCommand {
    /// List the last sync of each device with each volume, the oldest first
    List {
        /// List only the devices that have not synced for this long
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        behind: Option<std::time::Duration>,
    },
    /// Refuse all tokens of a device from now on, and free its leases
    Revoke { device: String },
    /// Accept the tokens of a revoked device again
    Restore { device: String },
    /// List the revoked devices
    ListRevoked,
}

pub fn run_volume_command(admin: &Admin, command: VolumeCommand) -> Result<Report> {
    Ok(match command {
        VolumeCommand::Create { volume, page_size } => {
            report_volume(&admin.create_volume(&volume, page_size)?)
        }
        VolumeCommand::Fork { volume, new_volume, snapshot } => {
            let fork = |lsn| Ok(report_volume(&admin.fork_volume(&volume, &new_volume, lsn)?));
            snapshot.run_command(admin, &volume, fork)?
        }
        VolumeCommand::Info { volume } => report_volume(&admin.get_volume_info(&volume)?),
        VolumeCommand::List { deleted: true } => {
            let volumes =
                admin.list_deleted_volumes()?.iter().map(convert_deleted_volume).collect();
            let columns = [
                "name",
                "lsn",
                "stored_bytes",
                "deleted_at",
                "deleted_by",
                "purge_at",
                "volume_id",
            ];
            Report::from_list("volumes", volumes, &columns)
        }
        VolumeCommand::List { deleted: false } => {
            let volumes = admin.list_volumes()?.iter().map(convert_volume).collect();
            Report::from_list("volumes", volumes, VOLUME_FIELDS)
        }
        VolumeCommand::Delete { volume, purge: true, id } => {
            let (id, forks) = admin.list_forks(&volume, id)?;
            let (id, deferral_end_ms) = admin.purge_volume_with_deferral(&volume, Some(id))?;
            let mut text = format!("purged volume {volume} with the id {id}\n");
            for VolumeInfo { name, head, .. } in &forks {
                text += &format!("the fork {name} with the id {} keeps its data\n", head.volume_id);
            }
            let forks = Vec::from_iter(forks.iter().map(convert_volume));
            let json = json!({ "name": volume, "volume_id": id.to_string(), "forks": forks });
            let mut report = Report::new(json, text);
            if let Some(end_ms) = deferral_end_ms {
                report.append_report(super::status::report_deferral(end_ms));
            }
            report
        }
        VolumeCommand::Delete { volume, purge: false, .. } => {
            admin.delete_volume(&volume)?;
            let text = format!(
                "deleted volume {volume}; `lazypage volume undelete` recovers it until it is purged"
            );
            Report::new(json!({ "name": volume }), text)
        }
        VolumeCommand::Undelete { volume, id } => {
            report_volume(&admin.undelete_volume(&volume, id)?)
        }
        VolumeCommand::Log { volume, until, limit, refused: true, device } => {
            super::support::list_refusals(admin, &volume, device.as_deref(), until, limit)?
        }
        VolumeCommand::Log { volume, until, limit, .. } => {
            let commits = admin.list_commits(&volume, until, limit)?.into_iter().map(|commit| {
                json!({
                    "lsn": commit.lsn,
                    "time": format_commit_time(commit.time_ms),
                    "time_ms": commit.time_ms,
                    "device": commit.device,
                    "transaction_id": commit.transaction_id.to_string(),
                    "is_retained": commit.is_retained,
                })
            });
            let columns = ["lsn", "time", "device", "transaction_id", "is_retained"];
            Report::from_list("commits", commits.collect(), &columns)
        }
        VolumeCommand::Restore { volume, to, at, base, transaction_id } => {
            SnapshotChoice { snapshot: to, at }.run_command(admin, &volume, |to| {
                let to = to.expect("--to or --at is required");
                let lsn = admin.restore_volume(&volume, to, base, transaction_id)?;
                let json = json!({ "lsn": lsn, "restored_lsn": to });
                Ok(Report::new(json, format!("LSN {lsn} has the content of LSN {to}")))
            })?
        }
        VolumeCommand::SetRetention { volume, duration } => {
            let info = admin.set_retention(&volume, duration)?;
            Report::from_fields(convert_volume(&info), &["name", "retention"])
        }
        VolumeCommand::RequireUserVersion { volume, user_version } => {
            admin.set_minimum_user_version(&volume, user_version)?;
            let json = json!({ "minimum_user_version": user_version });
            Report::from_fields(json, &["minimum_user_version"])
        }
    })
}

pub fn run_snapshot_command(admin: &Admin, command: SnapshotCommand) -> Result<Report> {
    Ok(match command {
        SnapshotCommand::Create { volume, name, snapshot } => {
            let snapshot = admin.create_snapshot(&volume, &name, snapshot)?;
            Report::new(convert_snapshot(&snapshot), format!("named LSN {} {name}", snapshot.lsn))
        }
        SnapshotCommand::List { volume } => {
            let snapshots = admin.list_snapshots(&volume)?.iter().map(convert_snapshot).collect();
            Report::from_list(
                "snapshots",
                snapshots,
                &["name", "lsn", "created_at", "is_automatic"],
            )
        }
        SnapshotCommand::Delete { volume, name } => {
            admin.delete_snapshot(&volume, &name)?;
            Report::new(json!({ "name": name }), format!("deleted snapshot {name}"))
        }
    })
}

pub fn run_lease_command(admin: &Admin, command: LeaseCommand) -> Result<Report> {
    Ok(match command {
        LeaseCommand::List { volume } => {
            let leases = admin.list_leases(&volume)?.iter().map(convert_lease).collect();
            let columns = ["lease_id", "device", "lsn", "expires_at", "held_bytes"];
            Report::from_list("leases", leases, &columns)
        }
        LeaseCommand::Revoke { volume, lease_id } => {
            admin.revoke_lease(&volume, lease_id)?;
            let json = json!({ "lease_id": lease_id.to_string() });
            Report::new(json, format!("revoked lease {lease_id}"))
        }
    })
}

pub fn run_device_command(admin: &Admin, command: DeviceCommand) -> Result<Report> {
    let (device, verb) = match &command {
        DeviceCommand::List { behind } => {
            return super::support::list_devices(admin, behind.unwrap_or_default());
        }
        DeviceCommand::ListRevoked => {
            let devices = admin.list_revoked_devices()?;
            let devices = devices.iter().map(|device| json!({ "device": device })).collect();
            return Ok(Report::from_list("devices", devices, &["device"]));
        }
        DeviceCommand::Revoke { device } => {
            admin.revoke_device(device).map(|()| (device, "revoked"))?
        }
        DeviceCommand::Restore { device } => {
            super::topology::submit_change(admin, &Change::RestoreDevice(device.clone()))?;
            (device, "restored")
        }
    };
    Ok(Report::new(json!({ "device": device }), format!("{verb} device {device}")))
}

pub fn run_gc_command(admin: &Admin, volume: &str) -> Result<Report> {
    Ok(report_volume(&admin.collect_garbage(volume)?))
}

fn parse_page_size(text: &str) -> Result<PageSize> {
    PageSize::new(text.parse()?).map_err(|error| anyhow::anyhow!(error.message))
}

fn report_volume(info: &VolumeInfo) -> Report {
    Report::from_fields(convert_volume(info), VOLUME_FIELDS)
}

fn convert_volume(info: &VolumeInfo) -> Value {
    json!({
        "name": info.name,
        "volume_id": info.head.volume_id.to_string(),
        "lsn": info.head.id.lsn,
        "snapshot_hash": info.head.id.hash.to_string(),
        "page_count": info.head.page_count,
        "page_size": info.head.page_size,
        "leader": info.leader,
        "stored_bytes": info.stored_bytes,
        "minimum_user_version": info.minimum_user_version,
        "retention": info.retention_ms.map(format_duration),
        "retention_ms": info.retention_ms,
        "forked_from": info.forked_from.as_ref().map(|(name, lsn)| json!({ "name": name, "lsn": lsn })),
    })
}

fn convert_deleted_volume(volume: &DeletedVolume) -> Value {
    let mut json = convert_volume(&volume.info);
    json["deleted_by"] = json!(volume.deleted_by);
    json["deleted_at"] = json!(format_time(volume.deleted_at_ms));
    json["purge_at"] = json!(format_time(volume.purge_at_ms));
    json
}

fn convert_snapshot(snapshot: &NamedSnapshot) -> Value {
    json!({
        "name": snapshot.name,
        "lsn": snapshot.lsn,
        "created_at": format_time(snapshot.created_at_ms),
        "is_automatic": snapshot.is_automatic,
    })
}

fn convert_lease(lease: &LeaseInfo) -> Value {
    json!({
        // A string, because many JSON parsers round integers above 2^53.
        "lease_id": lease.lease_id.to_string(),
        "device": lease.device,
        "lsn": lease.lsn,
        "expires_at": format_time(lease.expires_at_ms),
        "held_bytes": lease.held_bytes,
    })
}
