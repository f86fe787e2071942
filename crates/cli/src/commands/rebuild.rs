//! `cluster rebuild`: recovers the volumes from object storage after all nodes lost their data.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::Result;
use clap::Args;
use lazypage_client::admin::Admin;
use lazypage_cluster::Role;
use lazypage_core::{error, wire::RebuildOptions};
use lazypage_shard::{RebuildFailure, RebuildReport, RebuiltVolume};
use serde_json::{Value, json};

use super::{
    backup::check_no_partial_restore,
    local_cluster::{open_cluster, select_local_config},
};
use crate::{
    context::GlobalArguments,
    output::{Report, describe_failure, format_time},
};

#[derive(Args)]
pub struct RebuildArguments {
    /// The directory of a cluster on this machine [default: the cluster in --config]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Only verify the objects and report; safe while the cluster that owns them is running
    #[arg(long, conflicts_with = "force")]
    dry_run: bool,
    /// Declare that every node of the old cluster is stopped; refused if one of them answers
    #[arg(long, required_unless_present_any = ["force", "dry_run"])]
    old_cluster_is_stopped: bool,
    /// Take over even if the old nodes run; their commits since the last checkpoint are lost
    #[arg(long)]
    force: bool,
    /// A device that a cluster of release 0.1.0 had revoked; may be repeated
    #[arg(long = "revoked-device", value_name = "NAME")]
    revoked_devices: Vec<String>,
    /// Declare that a cluster of release 0.1.0 had revoked no device
    #[arg(long, conflicts_with = "revoked_devices")]
    no_revoked_devices: bool,
    /// Check that each object exists and has its length, without reading it
    #[arg(long)]
    skip_checksums: bool,
    /// Also recover the volumes that lack an object; a read of a lost page fails
    #[arg(long)]
    allow_damaged: bool,
}

pub fn run_rebuild_command(
    global: &GlobalArguments,
    arguments: &RebuildArguments,
) -> Result<Report> {
    let Some(directory) = &arguments.data_dir else { return rebuild_cluster(global, arguments) };
    let cluster = open_cluster(directory)?;
    // A dry run or an earlier attempt leaves the new nodes running.
    if cluster.list_processes().iter().any(|it| it.role == Role::Node && it.pid.is_none()) {
        cluster.bootstrap_lost_nodes()?;
    }
    cluster.start_all()?;
    let report = rebuild_cluster(&select_local_config(global, &cluster), arguments)?;
    if !arguments.dry_run && report.exit_code == 0 {
        cluster.finish_rebuild()?;
    }
    Ok(report)
}

fn rebuild_cluster(global: &GlobalArguments, arguments: &RebuildArguments) -> Result<Report> {
    let RebuildArguments { dry_run: is_dry_run, force, skip_checksums, allow_damaged, .. } =
        *arguments;
    let admin = global.connect_admin()?;
    if !is_dry_run {
        let has_list = arguments.no_revoked_devices || !arguments.revoked_devices.is_empty();
        admin.take_over_storage(force, has_list.then(|| arguments.revoked_devices.clone()))?;
        check_no_partial_restore(&admin)?;
    }
    run_rebuild(&admin, RebuildOptions { is_dry_run, skip_checksums, allow_damaged }, |counts| {
        format!(
            "{} {counts}. Lost: commits after each LSN, volumes created since their shard's \
             checkpoint, all leases of volumes that are not deleted, and unfinished uploads.",
            if is_dry_run { "a rebuild would recover" } else { "recovered" },
        )
    })
}

/// Shards that are recovered to different instants can each have a volume with one name. The servers
/// then delete the earlier holder, which this moves to the deleted volumes of its report.
fn move_deleted_namesakes(admin: &Admin, shards: &mut [RebuildReport]) -> Result<()> {
    let mut names = BTreeSet::new();
    if shards.iter().flat_map(|shard| &shard.volumes).all(|volume| names.insert(&volume.name)) {
        return Ok(());
    }
    let deleted_volumes = admin.list_deleted_volumes()?;
    let deleted_ids = BTreeSet::from_iter(deleted_volumes.iter().map(|it| it.info.head.volume_id));
    for shard in shards {
        let deleted = shard.volumes.extract_if(.., |volume| deleted_ids.contains(&volume.id));
        shard.deleted_volumes.extend(deleted);
    }
    Ok(())
}

/// Rebuilds every shard, and merges their reports. `format_summary` gets the numbers of volumes as text.
pub fn run_rebuild(
    admin: &Admin,
    options: RebuildOptions,
    format_summary: impl Fn(String) -> String,
) -> Result<Report> {
    let shards = admin.rebuild_volumes(options)?;
    let shards = shards.iter().map(|json| serde_json::from_str(json));
    let mut shards = shards.collect::<Result<Vec<RebuildReport>, _>>()?;
    if !options.is_dry_run {
        move_deleted_namesakes(admin, &mut shards)?;
    }

    let volumes = convert_volumes(&shards, |shard| &shard.volumes);
    let deleted_volumes = convert_volumes(&shards, |shard| &shard.deleted_volumes);
    let lease_count: u64 = shards.iter().map(|shard| shard.dropped_lease_count).sum();
    let upload_count: u64 = shards.iter().map(|shard| shard.dropped_upload_count).sum();
    let (volume_count, deleted_count) = (volumes.len(), deleted_volumes.len());
    let text =
        format_summary(format!("{volume_count} volume(s) and {deleted_count} deleted one(s)"));
    let json = json!({
        "deleted_volumes": deleted_volumes,
        "dropped_lease_count": lease_count,
        "dropped_upload_count": upload_count,
    });
    let mut report = Report::from_list("volumes", volumes, &["name", "lsn", "checkpoint_time"]);
    report.append_report(Report::new(json, text));
    Ok(report_failures(report, shards.into_iter().flat_map(|shard| shard.failures).collect()))
}

fn convert_volumes(
    shards: &[RebuildReport],
    select_volumes: fn(&RebuildReport) -> &Vec<RebuiltVolume>,
) -> Vec<Value> {
    let volumes = shards.iter().flat_map(|shard| {
        select_volumes(shard).iter().map(|volume| {
            json!({
                "name": volume.name,
                "lsn": volume.lsn,
                "id": volume.id.to_string(),
                "previous_id": volume.previous_id.to_string(),
                "checkpoint_time_ms": shard.checkpoint_time_ms,
                "checkpoint_time": shard.checkpoint_time_ms.map(format_time),
            })
        })
    });
    volumes.collect()
}

/// Adds `failures` to `report`, which becomes an error if one of them is not adopted.
fn report_failures(mut report: Report, failures: Vec<RebuildFailure>) -> Report {
    if failures.is_empty() {
        report.json["failures"] = json!([]);
        return report;
    }
    let rows = failures.iter().map(|failure| json!(failure)).collect();
    report.append_report(Report::from_list("failures", rows, &["volume", "is_adopted", "reason"]));
    let lost_names: Vec<_> = (failures.iter().filter(|failure| !failure.is_adopted))
        .map(|failure| failure.volume.as_deref().unwrap_or("(a whole shard)"))
        .collect();
    if !lost_names.is_empty() {
        let error = error!(
            Corrupt,
            "not recovered: {}. Their remaining objects are kept. Remove the cause and repeat the \
             command, or pass --allow-damaged",
            lost_names.join(", ")
        );
        let failure = describe_failure(&error.into());
        report.exit_code = failure.exit_code;
        report.append_report(failure);
    }
    report
}
