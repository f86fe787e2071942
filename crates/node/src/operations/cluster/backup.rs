//! Serves the requests of `lazypage backup`.

use std::time::Duration;

use bytes::Bytes;
use lazypage_backup::{Repository, RestorePoint, SourceRecord};
use lazypage_core::{
    Digest, Result, bail, error,
    wire::{AdminReply, BackupOperation, ClusterIdentity, Frame},
};
use lazypage_layers::StoredObject;
use lazypage_shard::NewestPoint;
use lazypage_transport::{find_shard_id, server::FrameSink};
use serde_json::json;

use super::{get_ownership, send_json, send_to_all_shards};
use crate::{context::Context, node::Node, request::AuthorizedRequest, routing::route_request};

const FRAME_BYTES: usize = 256 << 10;
/// An object is read in parts of this length, so that a request holds no more.
const READ_BYTES: u64 = 4 << 20;
const SOURCE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Serves `operation`, which is that of `request`, on the contacted node.
pub async fn run_backup_operation(
    node: &Node,
    request: &AuthorizedRequest,
    operation: &BackupOperation,
    sink: &FrameSink,
) -> Result<()> {
    let shard_count = node.topology.get_shard_count();
    match operation {
        BackupOperation::Identify => {
            let cluster_id = (node.topology.directory.get_topology().cluster_id)
                .ok_or_else(|| error!(Unavailable, "the cluster has no id yet"))?;
            let identity = ClusterIdentity { cluster_id: Digest(cluster_id), shard_count };
            let mut reply = json!(identity);
            reply["time_ms"] = node.clock.read_time_ms().into();
            send_json(sink, reply).await
        }
        BackupOperation::CaptureShard { shard_id, .. }
        | BackupOperation::ReadObject { shard_id, .. } => {
            if *shard_id >= shard_count {
                bail!(
                    InvalidArgument,
                    "shard_id is {shard_id}, but there are {shard_count} shards"
                );
            }
            route_request(node, *shard_id, request.clone(), sink).await
        }
        BackupOperation::StageRestore { source } => {
            get_ownership(node).verify_storage().await?;
            // The shards refuse another backup than the one that they read from.
            send_to_all_shards(node, request, sink).await?;
            node.restore_source.store_location(source).await
        }
        BackupOperation::CheckRestore
        | BackupOperation::ListRestoreStages
        | BackupOperation::CountUncopiedBytes => send_to_all_shards(node, request, sink).await,
        BackupOperation::FindHold => match node.restore_source.read_record().await? {
            Some(record) => send_json(sink, json!(record.hold_id)).await,
            None => Ok(()),
        },
        BackupOperation::FinishRestore => {
            send_to_all_shards(node, request, sink).await?;
            node.restore_source.delete_location().await
        }
    }
}

/// Serves one shard's part of `operation`, on its leader, after a read barrier.
pub async fn run_backup_part(context: &Context<'_>, operation: &BackupOperation) -> Result<()> {
    let Context { node, shard, sink, .. } = *context;
    match operation {
        BackupOperation::Identify | BackupOperation::FindHold => Ok(()),
        BackupOperation::CaptureShard { known_version, .. } => {
            let (version, state) = shard.capture_state(*known_version).await?;
            send_bytes(sink, version.0.to_vec().into()).await?;
            // The state includes the shard's whole backlog, so it is never encoded at once.
            let Some(state) = state else { return Ok(()) };
            for chunk in state.encode_chunks() {
                send_bytes(sink, chunk).await?;
            }
            Ok(())
        }
        BackupOperation::ReadObject { object: name, .. } => {
            let object = StoredObject::from_backup_name(name)
                .ok_or_else(|| error!(InvalidArgument, "{name:?} is not the name of an object"))?;
            for start in (0..object.length).step_by(READ_BYTES as usize) {
                let range = start..object.length.min(start.saturating_add(READ_BYTES));
                send_bytes(sink, shard.read_captured_object(object, range).await?).await?;
            }
            Ok(())
        }
        BackupOperation::CheckRestore => shard.check_restorable().await,
        BackupOperation::ListRestoreStages => {
            send_json(sink, json!(shard.get_restore_stage())).await
        }
        BackupOperation::StageRestore { source } => {
            let SourceRecord { location, hold_id } = SourceRecord::decode_json(source.as_bytes())?;
            let repository = Repository::open(&location)?;
            let Some(hold) = repository.read_hold(hold_id).await? else {
                bail!(InvalidArgument, "{} finds another backup at that location", node.name);
            };
            let state = repository.read_state(&hold.point, shard.get_id()).await?;
            Box::pin(shard.stage_restore(&state, &LaterPoints { repository, restored: hold.point }))
                .await
        }
        BackupOperation::CountUncopiedBytes => {
            send_json(sink, json!(shard.count_uncopied_bytes().await?)).await
        }
        BackupOperation::FinishRestore => match shard.count_uncopied_bytes().await? {
            0 => Ok(()),
            byte_count => bail!(
                InvalidArgument,
                "shard {} has yet to copy {byte_count} bytes from the backup",
                shard.get_id()
            ),
        },
    }
}

/// The restore points after `restored`.
struct LaterPoints {
    repository: Repository,
    restored: RestorePoint,
}

impl NewestPoint for LaterPoints {
    async fn read_state(&self, shard_id: u32) -> Result<Option<Bytes>> {
        self.repository.read_later_state(&self.restored, shard_id).await
    }

    fn get_restored_time_ms(&self, shard_id: u32) -> u64 {
        self.restored.get_shard_time_ms(shard_id)
    }

    fn find_home_shard(&self, name: &str) -> u32 {
        find_shard_id(name, self.restored.cluster.shard_count)
    }
}

async fn send_bytes(sink: &FrameSink, bytes: Bytes) -> Result<()> {
    for chunk in bytes.chunks(FRAME_BYTES) {
        sink.send_frame(&Frame::Admin(AdminReply::Bytes(bytes.slice_ref(chunk)))).await?;
    }
    Ok(())
}

/// Learns whether the cluster reads from a backup, before a store's failure could hide that.
pub async fn load_restore_source(node: &Node) {
    while node.restore_source.refresh_repository().await.is_err() {
        tokio::time::sleep(SOURCE_RETRY_INTERVAL).await;
    }
}
