//! Manages one volume.

use lazypage_core::{
    Digest, Result, VolumeId, bail,
    limits::check_name,
    wire::{AdminReply, Frame, VolumeAdminOperation, VolumeInfo, VolumeRef, WriteRef},
};

use super::{
    Context,
    exchange::send_outcomes,
    write::{Intent, Writer},
};

/// Commits in one reply to `Log`.
const MAX_LOG_LENGTH: u32 = 10_000;

/// Sends the frames of `operation`, except the last.
pub async fn run_admin_operation(
    context: &Context<'_>,
    volume: &VolumeRef,
    operation: VolumeAdminOperation,
) -> Result<()> {
    use VolumeAdminOperation::*;
    let shard = context.shard;
    let volume_id = match operation {
        Create { id, page_size, is_importing } => {
            shard.create_volume(&volume.name, id, page_size, is_importing).await?;
            id
        }
        Delete => return delete_volume(context, volume).await,
        _ => context.resolve_linearizably(volume).await?,
    };
    let reply = match operation {
        Create { .. } | Info | Delete => describe_volume(context, volume_id)?,
        Log { until, limit } => {
            AdminReply::Log(shard.list_commits(volume_id, until, limit.min(MAX_LOG_LENGTH)).await?)
        }
        Restore { transaction_id: id, to_lsn, base_lsn } => {
            let digest = Digest::hash_bytes(format!("restore {to_lsn} on {base_lsn}").as_bytes());
            let (writer, intent) =
                (Writer::open(context, volume_id)?, Intent::Restore { to_lsn, base_lsn });
            let reference = WriteRef { id, created_lsn: None, is_supplied: true };
            let decision = writer.decide_write(reference, digest, &intent, None).await;
            return send_outcomes(context, vec![(id, decision)], &mut Default::default()).await;
        }
        CreateSnapshot { transaction_id, name, lsn } => {
            check_name(&name)?;
            let snapshot = shard.create_named_snapshot(volume_id, transaction_id, &name, lsn);
            AdminReply::Snapshots(vec![snapshot.await?])
        }
        ListSnapshots => AdminReply::Snapshots(shard.list_named_snapshots(volume_id)?),
        DeleteSnapshot { snapshot } => {
            return shard.delete_named_snapshot(volume_id, snapshot).await;
        }
        ListLeases => AdminReply::Leases(shard.list_leases(volume_id).await?),
        RevokeLease { lease_id } => return shard.release_leases(volume_id, vec![lease_id]).await,
        CollectGarbage => {
            shard.collect_garbage_now(volume_id).await?;
            describe_volume(context, volume_id)?
        }
        SetMinimumUserVersion { transaction_id, user_version } => {
            return shard.set_minimum_user_version(volume_id, transaction_id, user_version).await;
        }
    };
    context.sink.send_frame(&Frame::Admin(reply)).await
}

fn describe_volume(context: &Context<'_>, volume_id: VolumeId) -> Result<AdminReply> {
    let info = context.shard.get_volume_info(volume_id)?;
    Ok(AdminReply::Volume(VolumeInfo { leader: context.node.name.clone(), ..info }))
}

/// Succeeds also if the volume is already deleted, since a request may be delivered twice.
async fn delete_volume(context: &Context<'_>, volume: &VolumeRef) -> Result<()> {
    use lazypage_core::ErrorKind::{VolumeNotFound, VolumeRecreated};
    if volume.id.is_none() {
        bail!(InvalidArgument, "deleting volume {:?} requires its id", volume.name);
    }
    match context.resolve_linearizably(volume).await {
        Ok(volume_id) => context.shard.delete_volume(volume_id).await,
        Err(error) if matches!(error.kind, VolumeNotFound | VolumeRecreated) => Ok(()),
        Err(error) => Err(error),
    }
}
