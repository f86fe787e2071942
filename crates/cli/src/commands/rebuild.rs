//! `cluster rebuild`: recovers the volumes from object storage after all nodes lost their data.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use lazypage_shard::RebuildReport;
use serde_json::json;

use super::local_cluster::{open_cluster, select_local_config};
use crate::{
    context::GlobalArguments,
    output::{Report, format_time},
};

#[derive(Args)]
pub struct RebuildArguments {
    /// The directory of a cluster on this machine [default: the cluster in --config]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

pub fn run_rebuild_command(
    global: &GlobalArguments,
    arguments: &RebuildArguments,
) -> Result<Report> {
    let Some(directory) = &arguments.data_dir else { return rebuild_cluster(global) };
    let cluster = open_cluster(directory)?;
    cluster.bootstrap_lost_nodes()?;
    cluster.start_all()?;
    rebuild_cluster(&select_local_config(global, &cluster))
}

fn rebuild_cluster(global: &GlobalArguments) -> Result<Report> {
    let (mut volumes, mut dropped_lease_count, mut dropped_upload_count) = (Vec::new(), 0, 0);
    for shard_report in global.connect_admin()?.rebuild_cluster()? {
        let report: RebuildReport = serde_json::from_str(&shard_report)?;
        dropped_lease_count += report.dropped_lease_count;
        dropped_upload_count += report.dropped_upload_count;
        volumes.extend(report.volumes.iter().map(|volume| {
            json!({
                "name": volume.name,
                "lsn": volume.lsn,
                "id": volume.id.to_string(),
                "previous_id": volume.previous_id.to_string(),
                "checkpoint_time_ms": report.checkpoint_time_ms,
                "checkpoint_time": report.checkpoint_time_ms.map(format_time),
            })
        }));
    }
    let text = format!(
        "recovered {} volume(s). Lost: commits after each LSN, volumes created since their shard's \
         checkpoint, {dropped_lease_count} lease(s) and {dropped_upload_count} unfinished upload(s).",
        volumes.len()
    );
    let json = json!({ "dropped_lease_count": dropped_lease_count, "dropped_upload_count": dropped_upload_count });
    let mut report = Report::from_list("volumes", volumes, &["name", "lsn", "checkpoint_time"]);
    report.append_report(Report::new(json, text));
    Ok(report)
}
