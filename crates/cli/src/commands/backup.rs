//! `backup`: copies a cluster to a second bucket or a directory, and restores it from there.

mod restore;

pub use restore::check_no_partial_restore;

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::{Args, Subcommand};
use lazypage_backup::{
    BackupLocation, BackupOptions, BackupProgress, ClusterSource, Repository, RestorePoint,
    read_time_ms, run_backup,
};
use lazypage_client::admin::Admin;
use lazypage_core::{
    ErrorKind, error,
    wire::{BackupOperation, ClusterIdentity},
};
use serde_json::{Value, json};
use tokio::{net::TcpListener, runtime::Runtime};

use super::server::listen_for_shutdown;
use crate::{
    context::GlobalArguments,
    memory_setup::{MemoryPages, configure_server_memory},
    output::{Report, format_duration, format_time},
};

const METRICS_INTERVAL: Duration = Duration::from_millis(250);
const MAX_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(Subcommand)]
pub enum BackupCommand {
    /// Copy what is new, continuously, and delete expired restore points
    Run(RunArguments),
    /// Show the backup's age, its restore points and the clusters that read from it
    Status {
        #[command(flatten)]
        location: TargetArguments,
        /// Also read every object of the oldest and the newest restore point, and check its hash
        #[arg(long)]
        verify: bool,
    },
    /// Restore all volumes into a new cluster, which serves them while it copies their pages
    Restore(restore::RestoreArguments),
    /// End a restored cluster's hold on the backup, once it has copied its pages
    Release(restore::ReleaseArguments),
}

#[derive(Args)]
struct CredentialArguments {
    /// For S3: take credentials from a web identity, the container or the instance metadata service
    #[arg(long)]
    use_credential_chain: bool,
}

impl CredentialArguments {
    fn parse_url(&self, url: &str) -> Result<BackupLocation> {
        Ok(BackupLocation::parse_url(url, self.use_credential_chain)?)
    }
}

#[derive(Args)]
pub struct TargetArguments {
    /// s3://BUCKET/PREFIX, with the AWS_* environment variables, or file:///DIRECTORY
    #[arg(long, value_name = "URL")]
    target: String,
    #[command(flatten)]
    credentials: CredentialArguments,
}

#[derive(Args)]
pub struct RunArguments {
    #[command(flatten)]
    location: TargetArguments,
    /// Exit once the target has every commit from before the start
    #[arg(long)]
    once: bool,
    /// The time between two restore points
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = humantime::parse_duration, conflicts_with = "once")]
    interval: Duration,
    /// Change how long the target keeps earlier restore points [default: unchanged, or 7d for a new target]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
    /// Serve /metrics at this address, without authentication
    #[arg(long, value_name = "ADDRESS")]
    metrics_listen: Option<SocketAddr>,
}

struct Cluster(Admin);

impl ClusterSource for Cluster {
    fn identify_cluster(&self) -> lazypage_core::Result<ClusterIdentity> {
        let identity = self.0.run_backup_step(BackupOperation::Identify)?.pop();
        identity.ok_or_else(|| error!(Internal, "the reply lacks the cluster's identity"))
    }

    fn read_node_time_ms(&self) -> lazypage_core::Result<Option<u64>> {
        let reply = self.0.run_backup_step::<Value>(BackupOperation::Identify)?.pop();
        Ok(reply.and_then(|reply| reply["time_ms"].as_u64()))
    }

    fn read_bytes(&self, operation: BackupOperation) -> lazypage_core::Result<Bytes> {
        self.0.read_backup_bytes(operation).map(Bytes::from)
    }

    fn list_revoked_devices(&self) -> lazypage_core::Result<Vec<String>> {
        self.0.list_revoked_devices()
    }
}

pub fn run_backup_command(global: &GlobalArguments, command: BackupCommand) -> Result<Report> {
    // With huge pages, each of the copying threads would keep several megabytes.
    configure_server_memory(MemoryPages::Small);
    let runtime = Runtime::new()?;
    let result = match command {
        BackupCommand::Run(arguments) => copy_cluster(&runtime, global, &arguments),
        BackupCommand::Status { location, verify } => {
            runtime.block_on(describe_backup(&location, verify))
        }
        BackupCommand::Restore(arguments) => restore::restore_cluster(&runtime, global, &arguments),
        BackupCommand::Release(arguments) => restore::release_hold(&runtime, global, &arguments),
    };
    // A backup may end at any moment, so a request in flight need not delay the exit.
    runtime.shutdown_background();
    result
}

/// Returns the seconds since the Unix time `time_ms`.
fn compute_lag_s(time_ms: u64) -> f64 {
    read_time_ms().saturating_sub(time_ms) as f64 / 1000.0
}

/// Rounds up, so that `--at` with the result selects `point` or a later one.
fn format_point_time(point: &RestorePoint) -> String {
    format_time(point.created_at_ms.next_multiple_of(1000))
}

fn copy_cluster(
    runtime: &Runtime,
    global: &GlobalArguments,
    arguments: &RunArguments,
) -> Result<Report> {
    let RunArguments { ref location, once, interval, retention, metrics_listen } = *arguments;
    ensure!(
        !interval.is_zero() && interval <= MAX_INTERVAL,
        "--interval must be above 0s and at most 24h"
    );
    let location = location.credentials.parse_url(&location.target)?;
    let cluster = Arc::new(Cluster(global.connect_admin()?));
    location.create_directory()?;
    let options = BackupOptions { interval: (!once).then_some(interval), retention };
    let progress = Arc::new(BackupProgress::default());
    runtime.block_on(async {
        let backup =
            run_backup(cluster.clone(), Repository::open(&location)?, options, progress.clone());
        tokio::select! {
            result = backup => Ok(result?),
            result = serve_metrics(metrics_listen, &progress) => result,
            () = listen_for_shutdown()? => {
                ensure!(!once, "the backup was interrupted by a signal");
                Ok(())
            }
        }
    })?;
    let time_ms = Some(progress.point_time_ms.load(Relaxed)).filter(|time_ms| *time_ms > 0);
    let json = json!({
        "copied_bytes": progress.copied_bytes.load(Relaxed),
        "repeated_capture_count": progress.repeated_capture_count.load(Relaxed),
        "time": time_ms.map(format_time),
    });
    Ok(Report::from_fields(json, &["copied_bytes", "time"]))
}

/// Returns only an error.
async fn serve_metrics(address: Option<SocketAddr>, progress: &BackupProgress) -> Result<()> {
    let Some(address) = address else { return std::future::pending().await };
    let listener = TcpListener::bind(address).await.context("cannot listen on --metrics-listen")?;
    tokio::spawn(lazypage_store::serve_monitoring(listener, || Ok(())));
    loop {
        // Without a restore point, the lag is the time since 1970.
        metrics::gauge!("lazypage_backup_lag_seconds")
            .set(compute_lag_s(progress.point_time_ms.load(Relaxed)));
        metrics::counter!("lazypage_backup_copied_bytes_total")
            .absolute(progress.copied_bytes.load(Relaxed));
        metrics::counter!("lazypage_backup_errors_total")
            .absolute(progress.error_count.load(Relaxed));
        tokio::time::sleep(METRICS_INTERVAL).await;
    }
}

fn warn_of_damaged_points(paths: &[String]) {
    for path in paths {
        eprintln!("warning: {path} of the backup is damaged, so that restore point is skipped");
    }
}

async fn describe_backup(arguments: &TargetArguments, verify: bool) -> Result<Report> {
    let repository = Repository::open(&arguments.credentials.parse_url(&arguments.target)?)?;
    let newest = (repository.find_point(u64::MAX).await?).ok_or_else(|| {
        error!(SnapshotNotFound, "the target has no restore point yet, or no intact one")
    })?;
    let (points, damaged_paths) = repository.read_all_points().await?;
    warn_of_damaged_points(&damaged_paths);
    let retention = repository.read_retention().await?;
    let mut verified_objects = BTreeSet::new();
    for point in points.first().into_iter().chain([&newest]).filter(|_| verify) {
        let result = repository.verify_point(point, &mut verified_objects).await;
        // A running backup may have expired the point meanwhile.
        if result.is_err() && repository.list_points().await?.contains_point(point) {
            result?;
        }
    }
    if let Some(path) = damaged_paths.first().filter(|_| verify) {
        return Err(
            error!(Corrupt, "{path} of the backup is lost or does not match its digest").into()
        );
    }
    let points = Vec::from_iter(points.iter().map(|point| {
        json!({ "time": format_point_time(point), "time_ms": point.created_at_ms, "volume_count": point.count_volumes() })
    }));
    let mut holds = Vec::new();
    for cluster_id in repository.list_hold_ids().await? {
        let time = match repository.read_hold(cluster_id).await {
            Err(error) if error.kind == ErrorKind::Corrupt && !verify => {
                eprintln!("warning: {}; no object expires until its release", error.message);
                None
            }
            hold => match hold? {
                Some(hold) => Some(format_point_time(&hold.point)),
                None => continue,
            },
        };
        holds.push(json!({ "cluster_id": cluster_id.to_string(), "time": time }));
    }
    let json = json!({
        "lag_s": compute_lag_s(newest.get_time_ms()),
        "time": format_time(newest.get_time_ms()),
        "cluster_id": newest.cluster.cluster_id.to_string(),
        "shard_count": newest.cluster.shard_count,
        "volume_count": newest.count_volumes(),
        "restore_point_count": points.len(),
        "oldest_time": points.first().map(|point| &point["time"]),
        "retention": retention.map(|it| format_duration(it.as_millis() as u64)),
        "retention_ms": retention.map(|it| it.as_millis() as u64),
        "restore_points": points,
        "damaged_points": damaged_paths,
        "holds": [],
    });
    let fields = [
        "lag_s",
        "time",
        "cluster_id",
        "shard_count",
        "volume_count",
        "restore_point_count",
        "oldest_time",
        "retention",
    ];
    let mut report = Report::from_fields(json, &fields);
    if !holds.is_empty() {
        report
            .append_report(Report::new(json!({}), "These restored clusters hold a restore point:"));
        report.append_report(Report::from_list("holds", holds, &["cluster_id", "time"]));
    }
    Ok(report)
}
