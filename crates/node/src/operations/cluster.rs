//! Operations on the whole cluster: the contacted node asks the leader of every shard.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream};
use lazypage_core::{
    Result, error,
    wire::{AdminReply, ClusterOperation, FeedOperation, Frame, FrameDecoder, VolumeInfo},
};
use lazypage_placement::{Change, ShardHost};
use lazypage_shard::{Shard, Takeover};
use lazypage_transport::server::FrameSink;
use serde_json::{Value, json};

mod backup;
mod feed;
mod location;
mod ownership;
mod revocations;

pub use location::Location;
use ownership::{activate_location, run_ownership_monitor};
pub use ownership::{estimate_deferral_end_ms, get_ownership};
use revocations::{follow_revocations, list_revoked_devices, store_revocation_state};

use super::Context;
use crate::{node::Node, request::AuthorizedRequest, routing::route_request};

const SHARDS_IN_FLIGHT: usize = 32;
const VOLUMES_PER_FRAME: usize = 1000;
const DEVICES_PER_FRAME: usize = 1000;
/// A status report describes a shard that is slower than this as unavailable.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const HOT_VOLUME_COUNT: usize = 10;
/// Compaction is throttled after an interval in which the processors were this busy.
const BUSY_UTILIZATION: f64 = 0.7;
const LOAD_INTERVAL: Duration = Duration::from_millis(250);
const UNFLUSHED_REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// Serves `operation`, which is that of `request`, on the contacted node.
pub async fn run_cluster_operation(
    node: &Node,
    request: &AuthorizedRequest,
    operation: &ClusterOperation,
    sink: &FrameSink,
) -> Result<()> {
    match operation {
        ClusterOperation::ChangeTopology { transaction_id, json } => {
            let change = node.topology.change_topology(*transaction_id, json);
            let device = match serde_json::from_str(json) {
                Ok(Change::RestoreDevice(device)) => device,
                Ok(Change::ActivateNode(_)) => return activate_location(node, change).await,
                Ok(Change::RaiseClusterVersion(_)) => {
                    change.await?;
                    return Box::pin(crate::names::share_deleted_names(node)).await;
                }
                _ => return change.await,
            };
            // Before a rebuild, the change could not be stored, and would still undo the revocation.
            get_ownership(node).verify_storage().await?;
            revocations::raise_sequence(node).await?;
            change.await?;
            return store_revocation_state(node, &device).await;
        }
        ClusterOperation::RevokeDevice { transaction_id, device } => {
            node.topology.revoke_device(*transaction_id, device).await?
        }
        ClusterOperation::ListRevokedDevices => {
            for devices in list_revoked_devices(node).await?.chunks(DEVICES_PER_FRAME) {
                send_json(sink, json!(devices)).await?;
            }
            return Ok(());
        }
        ClusterOperation::Status => {
            return send_json(sink, collect_status(node, request).await?).await;
        }
        ClusterOperation::Backup(operation) => {
            return Box::pin(backup::run_backup_operation(node, request, operation, sink)).await;
        }
        ClusterOperation::Feed(FeedOperation::Read { .. }) => {
            return feed::relay_batches(node, request, sink).await;
        }
        ClusterOperation::Feed(FeedOperation::Acknowledge { positions, .. }) => {
            return feed::collect_acknowledgements(node, request, positions.len()).await;
        }
        ClusterOperation::ListVolumes
        | ClusterOperation::ListDeletedVolumes
        | ClusterOperation::ListDevices { .. }
        | ClusterOperation::Feed(_)
        | ClusterOperation::TakeOverStorage { .. }
        | ClusterOperation::Rebuild(_) => {}
    }
    send_to_all_shards(node, request, sink).await?;
    match operation {
        ClusterOperation::TakeOverStorage { force, revoked_devices } => {
            let takeover = Takeover { force: *force, revoked_devices: revoked_devices.as_deref() };
            revocations::check_revocable(takeover.revoked_devices.unwrap_or_default())?;
            get_ownership(node).take_over_storage(takeover).await?;
            revocations::import_revocations(node).await.map(drop)
        }
        ClusterOperation::RevokeDevice { device, .. } => store_revocation_state(node, device).await,
        ClusterOperation::Rebuild(options) if !options.is_dry_run => {
            crate::names::repair_all_shards(node).await?;
            Box::pin(crate::names::share_deleted_names(node)).await
        }
        _ => Ok(()),
    }
}

/// Has the leader of each shard serve its part of `request`, and relays the replies in order.
async fn send_to_all_shards(
    node: &Node,
    request: &AuthorizedRequest,
    sink: &FrameSink,
) -> Result<()> {
    let mut replies = stream::iter(0..node.topology.get_shard_count())
        .map(|shard_id| send_shard_request(node, shard_id, request))
        .buffered(SHARDS_IN_FLIGHT);
    while let Some(replies) = replies.next().await {
        for reply in replies? {
            sink.send_frame(&Frame::Admin(reply)).await?;
        }
    }
    Ok(())
}

/// Probes object storage, follows its owner, throttles compaction, repairs the names of forks and prunes
/// the disk cache, until it is dropped.
pub async fn run_storage_monitor(node: &Node, location: Arc<Location>) {
    tokio::join!(
        run_ownership_monitor(node, location),
        follow_revocations(node),
        backup::load_restore_source(node),
        throttle_compaction(node),
        report_unflushed_bytes(node),
        crate::names::run_name_repair(node),
        lazypage_shard::run_cache_pruning(&node.layer_store, || node.topology.list_shards())
    );
}

async fn throttle_compaction(node: &Node) {
    let read_times = || (Instant::now(), node.topology.local.read_busy_time());
    loop {
        let (start_time, start_busy_time) = read_times();
        tokio::time::sleep(LOAD_INTERVAL).await;
        let (time, busy_time) = read_times();
        let utilization =
            busy_time.saturating_sub(start_busy_time).div_duration_f64(time - start_time);
        node.layer_store.set_node_busy(utilization >= BUSY_UTILIZATION);
    }
}

/// Lets the log keep disk space for the flush of the tails that checkpoints hold.
async fn report_unflushed_bytes(node: &Node) {
    loop {
        let shards = node.topology.list_shards();
        let byte_counts = Vec::from_iter(
            shards.into_iter().map(|it| (it.get_group().get_group_id(), it.get_unflushed_bytes())),
        );
        node.topology.local.host.set_unflushed_bytes(&byte_counts);
        tokio::time::sleep(UNFLUSHED_REPORT_INTERVAL).await;
    }
}

/// Returns why the node should get no requests, if it should not.
pub fn check_readiness(node: &Node) -> Result<(), String> {
    node.token_verifier.check_keys_current().map_err(|error| error.message)?;
    let shards = node.topology.list_shards();
    let mut faults = shards.iter().flat_map(Shard::list_storage_faults);
    if let Some(fault) = faults.find(|fault| fault.blocks_readiness) {
        return Err(format!("{}: {}", fault.step, fault.message));
    }
    if !node.topology.placement.is_ready() {
        return Err("a replica has not caught up with its group".to_owned());
    }
    if shards.iter().any(|shard| shard.is_unverified() && shard.get_status().is_serving) {
        return Err("the objects of a forced shard have not been verified".to_owned());
    }
    if get_ownership(node).is_awaiting_approval() {
        return Err("no running node has approved this start yet".to_owned());
    }
    if !node.topology.knows_revocations() {
        return Err("the revoked devices have not been read from object storage".to_owned());
    }
    Ok(())
}

/// Serves one shard's part of `operation`, on its leader.
pub async fn run_shard_part(context: &Context<'_>, operation: &ClusterOperation) -> Result<()> {
    let Context { node, shard, sink, .. } = *context;
    // These two also describe a shard that a takeover has fenced.
    if !matches!(operation, ClusterOperation::Status | ClusterOperation::TakeOverStorage { .. }) {
        shard.read_barrier().await?;
    }
    match operation {
        ClusterOperation::ListVolumes => {
            shard.check_rebuild_complete().await?;
            for volumes in shard.list_volumes().chunks(VOLUMES_PER_FRAME) {
                let name_leader = |info| VolumeInfo { leader: node.name.clone(), ..info };
                let volumes = volumes.iter().cloned().map(name_leader).collect();
                sink.send_frame(&Frame::Admin(AdminReply::Volumes(volumes))).await?;
            }
            Ok(())
        }
        ClusterOperation::RevokeDevice { transaction_id, device } => {
            // A leader grants the device further leases until it knows of the revocation.
            if !node.topology.is_device_revoked(device) {
                revocations::refresh_topology(node).await?;
            }
            shard.revoke_device_leases(*transaction_id, device).await
        }
        ClusterOperation::ListDeletedVolumes => {
            for volumes in shard.list_deleted_volumes()?.chunks(VOLUMES_PER_FRAME) {
                sink.send_frame(&Frame::Admin(AdminReply::DeletedVolumes(volumes.to_vec())))
                    .await?;
            }
            Ok(())
        }
        ClusterOperation::ListDevices { min_age_ms } => {
            for devices in shard.list_devices(*min_age_ms)?.chunks(DEVICES_PER_FRAME) {
                sink.send_frame(&Frame::Admin(AdminReply::Devices(devices.to_vec()))).await?;
            }
            Ok(())
        }
        ClusterOperation::Feed(operation) => {
            Box::pin(super::feed::run_feed_operation(context, operation)).await
        }
        ClusterOperation::TakeOverStorage { .. } => shard.check_takeover().await,
        ClusterOperation::Rebuild(options) => {
            // No volume is adopted before its leader knows the revoked devices.
            revocations::refresh_topology(node).await?;
            send_json(sink, json!(shard.rebuild_from_object_storage(*options).await?)).await
        }
        ClusterOperation::Backup(operation) => {
            Box::pin(backup::run_backup_part(context, operation)).await
        }
        ClusterOperation::Status => send_json(sink, describe_shard(context).await).await,
        ClusterOperation::ChangeTopology { .. } | ClusterOperation::ListRevokedDevices => Ok(()),
    }
}

async fn describe_shard(context: &Context<'_>) -> Value {
    let Context { node, shard, .. } = *context;
    let hot_volumes: Vec<_> = (node.sequencers.list_write_rates().into_iter())
        .filter_map(|(volume_id, rate)| Some((shard.get_volume_info(volume_id).ok()?.name, rate)))
        .take(HOT_VOLUME_COUNT)
        .map(|(name, writes_per_s)| json!({ "name": name, "commits_per_s": writes_per_s }))
        .collect();
    json!({
        "leader": node.name,
        "missing_objects": shard.find_missing_objects().await,
        "hot_volumes": hot_volumes,
        "storage": shard.get_statistics(),
        "storage_faults": shard.list_storage_faults(),
    })
}

async fn collect_status(node: &Node, request: &AuthorizedRequest) -> Result<Value> {
    let mut status = node.topology.describe_cluster().await?;
    let shards = (0..node.topology.get_shard_count()).map(|shard_id| async move {
        let replies =
            tokio::time::timeout(STATUS_TIMEOUT, send_shard_request(node, shard_id, request)).await;
        let mut shard = match replies.as_ref().map(|replies| replies.as_deref()) {
            Ok(Ok([AdminReply::Json(json)])) => serde_json::from_str(json).unwrap_or_default(),
            Ok(Err(error)) => json!({ "error": error.to_string() }),
            _ => json!({ "error": "no leader answered" }),
        };
        shard["id"] = shard_id.into();
        shard
    });
    let shards: Vec<Value> = futures::future::join_all(shards).await;
    let mut hot_volumes: Vec<&Value> =
        shards.iter().filter_map(|shard| shard["hot_volumes"].as_array()).flatten().collect();
    hot_volumes.sort_by_key(|volume| std::cmp::Reverse(volume["commits_per_s"].as_u64()));
    hot_volumes.truncate(HOT_VOLUME_COUNT);
    for field in ["volume_count", "stored_bytes", "unflushed_bytes"] {
        let values = shards.iter().filter_map(|shard| shard["storage"][field].as_u64());
        status[field] = values.sum::<u64>().into();
    }
    status["hot_volumes"] = json!(hot_volumes);
    status["shards"] = shards.into();
    status["deletes_deferred_until_ms"] = estimate_deferral_end_ms(node).into();
    Ok(status)
}

/// Has the leader of `shard_id` serve its part, and returns its replies.
async fn send_shard_request(
    node: &Node,
    shard_id: u32,
    request: &AuthorizedRequest,
) -> Result<Vec<AdminReply>> {
    let (replies, result) = collect_shard_replies(node, shard_id, request).await;
    result.map(|()| replies)
}

/// Like [`send_shard_request`], and also returns the replies that precede an error.
async fn collect_shard_replies(
    node: &Node,
    shard_id: u32,
    request: &AuthorizedRequest,
) -> (Vec<AdminReply>, Result<()>) {
    let mut replies = Vec::new();
    let (sink, mut receiver) = FrameSink::create_channel();
    let serve = async move { route_request(node, shard_id, request.clone(), &sink).await };
    let collect = async {
        let mut decoder = FrameDecoder::default();
        while let Some(bytes) = receiver.recv().await {
            decoder.push_bytes(&bytes);
            while let Some(frame) = decoder.take_frame()? {
                match frame {
                    Frame::Admin(reply) => replies.push(reply),
                    Frame::Error(error) => return Err(error),
                    Frame::Done => return Ok(()),
                    _ => {}
                }
            }
        }
        Err(error!(Unavailable, "the reply of shard {shard_id} is incomplete"))
    };
    let result = tokio::try_join!(serve, collect).map(drop);
    (replies, result)
}

async fn send_json(sink: &FrameSink, value: Value) -> Result<()> {
    sink.send_frame(&Frame::Admin(AdminReply::Json(value.to_string()))).await
}
