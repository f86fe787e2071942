//! `backup restore` and `backup release`.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use lazypage_backup::{ClusterSource, PointSearch, Repository, RestorePoint, SourceRecord};
use lazypage_client::{Client, admin::Admin};
use lazypage_core::{
    Access, Digest, ErrorKind, error,
    wire::{BackupOperation, RebuildOptions, RestoreStage},
};
use lazypage_transport::{ClientConfig, token::ALL_VOLUMES};
use serde_json::json;
use tokio::runtime::Runtime;

use super::{Cluster, CredentialArguments, warn_of_damaged_points};
use crate::{
    commands::{credentials::load_admin_issuer, rebuild::run_rebuild, snapshot_choice::parse_time},
    context::GlobalArguments,
    output::{Report, describe_failure, format_time},
};

const TEMPORARY_TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);
const COPY_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Each poll lists all objects, so the pause after it is at least this multiple of its duration.
const COPY_POLL_PAUSE_RATIO: u32 = 10;

#[derive(Args)]
struct SourceArguments {
    /// The --target of `backup run`. Every node must be able to read it
    #[arg(long, value_name = "URL")]
    source: String,
    #[command(flatten)]
    credentials: CredentialArguments,
}

#[derive(Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    location: SourceArguments,
    /// Declare that no device can reach the cluster that was backed up
    #[arg(long, required = true)]
    old_cluster_is_stopped: bool,
    /// Use the newest restore point at or before this time: RFC 3339, or a duration before now
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<SystemTime>,
    /// Read every page of the backup first, and check its checksum
    #[arg(long)]
    verify: bool,
    /// Also restore the volumes that lack an object; a read of a lost page fails. Also accept earlier revocations, or an earlier or empty state of a shard, in place of damaged ones
    #[arg(long)]
    allow_damaged: bool,
    /// Also revoke this device, as when the backup has no intact list; may be repeated
    #[arg(long = "revoked-device", value_name = "NAME", requires = "allow_damaged")]
    revoked_devices: Vec<String>,
    /// Declare that no device was revoked, if the backup has no intact list
    #[arg(long, conflicts_with = "revoked_devices", requires = "allow_damaged")]
    no_revoked_devices: bool,
}

#[derive(Args)]
pub struct ReleaseArguments {
    #[command(flatten)]
    location: SourceArguments,
    /// Declare that this cluster, from `backup status`, will never run again [default: wait until the cluster in --config has copied its pages]
    #[arg(long, value_name = "ID")]
    destroyed_cluster: Option<Digest>,
}

pub fn restore_cluster(
    runtime: &Runtime,
    global: &GlobalArguments,
    arguments: &RestoreArguments,
) -> Result<Report> {
    let location = arguments.location.credentials.parse_url(&arguments.location.source)?;
    let repository = Repository::open(&location)?;
    let time_ms = arguments.at.map_or(u64::MAX, |time| {
        time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
    });
    let RestoreArguments { verify, allow_damaged, .. } = *arguments;
    let PointSearch { point: requested, damaged_paths } =
        runtime.block_on(repository.search_points(time_ms))?;
    warn_of_damaged_points(&damaged_paths);
    // `--at` selects the data. It does not undo a revocation.
    let revoked_devices = runtime.block_on(collect_revoked_devices(&repository, arguments))?;
    let cluster = Cluster(connect_unrevoked_admin(global, &revoked_devices)?);
    let (identity, admin) = (cluster.identify_cluster()?, &cluster.0);
    admin.run_backup_step::<()>(BackupOperation::CheckRestore)?;
    let mut point = runtime.block_on(repository.hold_point(
        identity.cluster_id,
        identity.shard_count,
        time_ms,
    ))?;
    if requested.is_some_and(|requested| requested.sequence > point.sequence) {
        eprintln!(
            "warning: this cluster continues its earlier restore; a later restore point needs a new cluster"
        );
    }
    let source = serde_json::to_string(&SourceRecord { location, hold_id: identity.cluster_id })?;
    // The revocations are stored before any rebuild can adopt a volume. Once a shard serves, storing
    // them again would undo a later `device restore`.
    let stages = list_restore_stages(admin)?;
    let is_serving = stages.contains(&RestoreStage::Serving);
    if allow_damaged && !is_serving {
        let replacement = replace_damaged_states(&repository, identity.cluster_id, &point, &stages);
        point = runtime.block_on(replacement)?;
    }
    // `CheckRestore` has shown that the cluster owns its storage, so this only imports the revocations.
    admin.take_over_storage(false, Some(if is_serving { Vec::new() } else { revoked_devices }))?;
    match admin.run_backup_step::<()>(BackupOperation::StageRestore { source }) {
        Err(error) if error.kind == ErrorKind::Corrupt && !allow_damaged && !is_serving => {
            let advice = "--allow-damaged restores an earlier state of that shard, or an empty one";
            return Err(error!(Corrupt, "{}; {advice}", error.message).into());
        }
        result => drop(result?),
    }
    let options = RebuildOptions { is_dry_run: false, skip_checksums: !verify, allow_damaged };
    let time = format_time(point.get_time_ms());
    let mut report = run_rebuild(admin, options, |counts| {
        format!(
            "restored {counts}, with every commit from before {time}. The cluster reads from the \
             backup until it has copied their pages: run `lazypage backup release` to wait for that."
        )
    })?;
    report.json["time"] = json!(time);
    // The rebuild verifies no volume that an earlier call has adopted.
    if verify && is_serving && report.exit_code == 0 {
        match runtime.block_on(repository.verify_point_objects(&point, &mut BTreeSet::new())) {
            Err(error) if error.kind == ErrorKind::Corrupt && allow_damaged => {
                eprintln!("warning: {}", error.message);
            }
            result => result?,
        }
    }
    Ok(report_lost_shards(report, &point))
}

/// Returns the backup's newest revocations, and those of the command line.
async fn collect_revoked_devices(
    repository: &Repository,
    arguments: &RestoreArguments,
) -> Result<Vec<String>> {
    let stored = repository.read_newest_revocations(arguments.allow_damaged).await?;
    if stored.is_none() && arguments.revoked_devices.is_empty() && !arguments.no_revoked_devices {
        let advice = "pass --revoked-device for each, or --no-revoked-devices";
        let error = error!(Corrupt, "the backup has no intact list of revoked devices; {advice}");
        return Err(error.into());
    }
    let devices = stored.into_iter().flatten().chain(arguments.revoked_devices.iter().cloned());
    Ok(Vec::from_iter(BTreeSet::from_iter(devices)))
}

/// Replaces the damaged states of `point` for the shards that have not begun the restore, and returns the
/// point that is held then.
async fn replace_damaged_states(
    repository: &Repository,
    cluster_id: Digest,
    point: &RestorePoint,
    stages: &[RestoreStage],
) -> Result<RestorePoint> {
    let unstaged = (0..).zip(stages).filter(|(_, stage)| **stage == RestoreStage::NotStarted);
    let shard_ids = Vec::from_iter(unstaged.map(|(shard_id, _)| shard_id));
    let held = repository.replace_damaged_states(cluster_id, &shard_ids).await?;
    for shard_id in shard_ids {
        let time_ms = held.get_shard_time_ms(shard_id);
        if time_ms != point.get_shard_time_ms(shard_id) {
            let time = format_time(time_ms);
            eprintln!("warning: the state of shard {shard_id} is damaged; using that of {time}");
        }
    }
    Ok(held)
}

/// Makes `report` an error if a shard of `point` is restored without its volumes.
fn report_lost_shards(mut report: Report, point: &RestorePoint) -> Report {
    let shard_ids = point.list_lost_shards();
    if !shard_ids.is_empty() {
        let error = error!(
            Corrupt,
            "the backup has no intact state of shard(s) {shard_ids:?}, so their volumes are lost. \
             The cluster serves the listed ones"
        );
        let failure = describe_failure(&error.into());
        report.exit_code = failure.exit_code;
        report.append_report(failure);
    }
    report.json["lost_shards"] = json!(shard_ids);
    report
}

/// Returns the stage of each shard, or none for a cluster of release 0.4.0.
fn list_restore_stages(admin: &Admin) -> Result<Vec<RestoreStage>> {
    match admin.run_backup_step(BackupOperation::ListRestoreStages) {
        Err(error) if error.kind == ErrorKind::UnsupportedVersion => Ok(Vec::new()),
        stages => Ok(stages?),
    }
}

/// Fails if a restore has reached only some shards. A rebuild would omit the volumes of the others.
pub fn check_no_partial_restore(admin: &Admin) -> Result<()> {
    let stages = list_restore_stages(admin)?;
    let missing_count = stages.iter().filter(|stage| **stage == RestoreStage::NotStarted).count();
    if 0 < missing_count && missing_count < stages.len() {
        let advice = "repeat `lazypage backup restore`";
        let error =
            error!(InvalidArgument, "a restore has not reached {missing_count} shard(s); {advice}");
        return Err(error.into());
    }
    Ok(())
}

/// `cluster init` names its token `admin`. If the backup revokes the token in use, the restore signs
/// one with another name.
fn connect_unrevoked_admin(global: &GlobalArguments, revoked_devices: &[String]) -> Result<Admin> {
    let config = global.load_client_config()?;
    let device = lazypage_transport::token::read_unverified_device(&config.token);
    let Some(device) = device.filter(|device| revoked_devices.contains(device)) else {
        return global.connect_admin();
    };
    let issuer = load_admin_issuer(global).with_context(|| {
        format!("the backup revokes {device:?}; use an admin token with another name")
    })?;
    eprintln!(
        "warning: the backup revokes {device:?}; from now on, use an admin token with another name"
    );
    let name = format!("restore-{}", Digest(rand::random()));
    let token = lazypage_cluster::issue_token(
        &issuer,
        &name,
        &[ALL_VOLUMES],
        Access::Admin,
        TEMPORARY_TOKEN_LIFETIME,
    )?;
    Ok(Client::connect(&ClientConfig { token, ..config })?.with_timeout(global.timeout).get_admin())
}

pub fn release_hold(
    runtime: &Runtime,
    global: &GlobalArguments,
    arguments: &ReleaseArguments,
) -> Result<Report> {
    let location = arguments.location.credentials.parse_url(&arguments.location.source)?;
    let repository = Repository::open(&location)?;
    let cluster_id = match arguments.destroyed_cluster {
        Some(cluster_id) => cluster_id,
        None => {
            let cluster = Cluster(global.connect_admin()?);
            wait_for_copy(&cluster.0, global.timeout)?;
            let hold_id = cluster.0.run_backup_step(BackupOperation::FindHold)?.pop();
            cluster.0.run_backup_step::<()>(BackupOperation::FinishRestore)?;
            hold_id.unwrap_or(cluster.identify_cluster()?.cluster_id)
        }
    };
    let holds = runtime.block_on(repository.list_hold_ids())?;
    let had_hold = holds.contains(&cluster_id);
    // A repeated release succeeds.
    ensure!(
        had_hold || holds.is_empty(),
        "cluster {cluster_id} has no hold on this backup, but {} other cluster(s) have; see `lazypage backup status`",
        holds.len()
    );
    runtime.block_on(repository.release_hold(cluster_id))?;
    let json = json!({ "cluster_id": cluster_id.to_string(), "had_hold": had_hold });
    Ok(Report::new(json, format!("cluster {cluster_id} does not need the backup")))
}

/// Waits until the cluster has all its objects. It fails after `timeout` without progress.
fn wait_for_copy(admin: &Admin, timeout: Duration) -> Result<()> {
    let (mut min_bytes, mut progress_time) = (u64::MAX, Instant::now());
    loop {
        let start_time = Instant::now();
        let counts = admin.run_backup_step::<u64>(BackupOperation::CountUncopiedBytes)?;
        match counts.into_iter().sum() {
            0 => return Ok(()),
            byte_count if byte_count < min_bytes => {
                eprintln!("{byte_count} bytes remain to be copied");
                (min_bytes, progress_time) = (byte_count, Instant::now());
            }
            byte_count if progress_time.elapsed() >= timeout => {
                let advice = "see storage_faults in `lazypage cluster status`";
                return Err(error!(
                    Unavailable,
                    "the copy of {byte_count} bytes has stalled; {advice}"
                )
                .into());
            }
            _ => {}
        }
        std::thread::sleep(COPY_POLL_INTERVAL.max(start_time.elapsed() * COPY_POLL_PAUSE_RATIO));
    }
}
