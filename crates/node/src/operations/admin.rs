//! Manages one volume.

use lazypage_core::{
    Digest, Lsn, Result, TransactionId, VolumeId, bail, error,
    limits::{check_limit, check_name},
    wire::{AdminReply, Frame, VolumeAdminOperation, VolumeInfo, VolumeRef, WriteRef},
};
use lazypage_shard::{CreateRequest, ForkRequest};
use lazypage_transport::token::ALL_VOLUMES;

use super::{
    Context,
    exchange::send_outcomes,
    feed::{send_commits, send_new_commits},
    write::{Intent, Writer},
};
use crate::names::{claim_unused_name, has_later_namesake, list_deleted_volumes, retire_name};

/// Commits in one reply to `Log`.
const MAX_LOG_LENGTH: u32 = 10_000;
/// A recorded refusal has up to 22 KiB.
const REFUSALS_PER_FRAME: usize = 256;

/// Sends the frames of `operation`, except the last.
pub async fn run_admin_operation(
    context: &Context<'_>,
    volume: &VolumeRef,
    operation: VolumeAdminOperation,
) -> Result<()> {
    use VolumeAdminOperation::*;
    let shard = context.shard;
    let created_volume = match &operation {
        Create { id, .. } => Some((*id, &volume.name)),
        Fork { id, name, .. } => Some((*id, name)),
        _ => None,
    };
    // An earlier attempt may have created it. Its parent, its name or itself may be gone since.
    if let Some((id, name)) = created_volume {
        shard.read_barrier().await?;
        if let Some(info) = shard.find_created_volume(id, name)
            && !matches!(operation, Create { page_size, .. } if page_size != info.head.page_size)
        {
            if matches!(operation, Fork { .. }) {
                context.check_token(id)?;
            }
            let info = VolumeInfo { leader: context.node.name.clone(), ..info };
            return context.sink.send_frame(&Frame::Admin(AdminReply::Volume(info))).await;
        }
        if name == ALL_VOLUMES {
            bail!(
                InvalidArgument,
                "a volume cannot be named {name:?}, which in a token means all volumes"
            );
        }
    }
    if matches!(operation, Create { .. }) {
        claim_unused_name(context.node, shard, &volume.name).await?;
    }
    let volume_id = match operation {
        Fork { ref name, id, lsn } => {
            let (parent_id, device) =
                (context.resolve_linearizably(volume).await?, &context.claims.device);
            let (has_named_token, lease_id) =
                (!context.claims.includes_all_volumes(), rand::random());
            let request =
                ForkRequest { parent_id, lsn, id, name, device, has_named_token, lease_id };
            shard.fork_volume(request, claim_unused_name(context.node, shard, name)).await?;
            tracing::info!(volume = volume.name, fork = name, %id, device, "forked a volume");
            id
        }
        ReadFeed { since, waits } => {
            let id = context.resolve_linearizably(volume).await?;
            return Box::pin(send_new_commits(context, (&volume.name, id), since, waits)).await;
        }
        ReadFeedCommit { lsn } => {
            let Some(id) = find_stored_volume(context, volume).await? else {
                bail!(VolumeNotFound, "no volume {:?} has that id", volume.name);
            };
            return Box::pin(send_commits(context, (&volume.name, id), lsn.saturating_sub(1), lsn))
                .await;
        }
        ListForks => {
            let id = find_stored_volume(context, volume).await?;
            let forks = id.map_or(Ok(Vec::new()), |id| shard.list_forks(id))?;
            return context.sink.send_frame(&Frame::Admin(AdminReply::Volumes(forks))).await;
        }
        Create { id, page_size, is_importing, is_restore, keeps_tokens, is_declared_new } => {
            let claims = context.claims;
            let request = CreateRequest {
                name: &volume.name,
                volume_id: id,
                page_size,
                is_importing,
                is_restore,
                keeps_tokens,
                is_declared_new,
                exempt_device: (!claims.includes_all_volumes()).then_some(&*claims.device),
            };
            shard.propose_creation(request).await?;
            id
        }
        Delete { transaction_id } => return delete_volume(context, volume, transaction_id).await,
        Purge => return purge_volume(context, volume).await,
        Undelete { transaction_id } => undelete_volume(context, volume, transaction_id).await?,
        ListDeleted => {
            let volumes = list_deleted_volumes(context.node, shard, &volume.name).await?;
            return context
                .sink
                .send_frame(&Frame::Admin(AdminReply::DeletedVolumes(volumes)))
                .await;
        }
        Info if !context.may_read_history() => {
            let id = context.resolve_linearizably(volume).await?;
            shard.prevent_resumption(id, &context.claims.device).await?;
            id
        }
        _ => context.resolve_linearizably(volume).await?,
    };
    let reply = match operation {
        Create { .. }
        | Info
        | Delete { .. }
        | Undelete { .. }
        | Purge
        | ListDeleted
        | Fork { .. }
        | ListForks
        | ReadFeed { .. }
        | ReadFeedCommit { .. } => describe_volume(context, volume_id)?,
        Log { until, limit } => {
            AdminReply::Log(shard.list_commits(volume_id, until, limit.min(MAX_LOG_LENGTH)).await?)
        }
        ListRefusals { device, until, limit } => {
            check_limit("the number of listed refusals", limit, MAX_LOG_LENGTH)?;
            let (device, until) = (device.as_deref(), until.unwrap_or(Lsn::MAX));
            let refusals = shard.list_refusals(volume_id, device, until, limit as usize).await?;
            for refusals in refusals.chunks(REFUSALS_PER_FRAME) {
                let reply = AdminReply::Refusals(refusals.to_vec());
                context.sink.send_frame(&Frame::Admin(reply)).await?;
            }
            return Ok(());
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
        FindSnapshot { time_ms } => {
            AdminReply::Log(vec![shard.find_snapshot_by_time(volume_id, time_ms).await?])
        }
        SetRetention { transaction_id, retention_ms } => {
            shard.set_retention(volume_id, transaction_id, retention_ms).await?;
            describe_volume(context, volume_id)?
        }
    };
    context.sink.send_frame(&Frame::Admin(reply)).await
}

fn describe_volume(context: &Context<'_>, volume_id: VolumeId) -> Result<AdminReply> {
    let info = context.shard.get_volume_info(volume_id)?;
    Ok(AdminReply::Volume(VolumeInfo { leader: context.node.name.clone(), ..info }))
}

/// Returns the id that an operation needs, so that a delayed duplicate cannot affect a successor.
fn require_id(volume: &VolumeRef) -> Result<VolumeId> {
    volume
        .id
        .ok_or_else(|| error!(InvalidArgument, "the request lacks the id of {:?}", volume.name))
}

/// Returns the id of `volume` if a volume with that name has it, deleted or not.
async fn find_stored_volume(context: &Context<'_>, volume: &VolumeRef) -> Result<Option<VolumeId>> {
    let id = require_id(volume)?;
    context.shard.read_barrier().await?;
    let Context { node, shard, claims, .. } = *context;
    if !shard.has_stored_volume(id, &volume.name) {
        return Ok(None);
    }
    // A deleted volume records its namesakes only when it is undeleted.
    if !claims.includes_all_volumes()
        && let Some(deleted_at_ms) = shard.get_deletion_time_ms(id)?
        && claims.get_latest_issue_time_ms() >= Some(deleted_at_ms)
        && Box::pin(has_later_namesake(node, shard, &volume.name, id)).await?
    {
        bail!(
            PermissionDenied,
            "the token may be for a later volume that was named {:?}",
            volume.name
        );
    }
    context.check_token(id).map(Some)
}

/// Succeeds also if the volume is already deleted, since a request may be delivered twice.
async fn delete_volume(
    context: &Context<'_>,
    volume: &VolumeRef,
    transaction_id: TransactionId,
) -> Result<()> {
    let Some(id) = find_stored_volume(context, volume).await? else { return Ok(()) };
    let device = &context.claims.device;
    retire_name(context.node, context.shard, &volume.name, id).await?;
    context.shard.delete_volume(id, transaction_id, device).await?;
    tracing::warn!(volume = volume.name, %id, device, "deleted a volume");
    Ok(())
}

async fn undelete_volume(
    context: &Context<'_>,
    volume: &VolumeRef,
    transaction_id: TransactionId,
) -> Result<VolumeId> {
    let Some(id) = find_stored_volume(context, volume).await? else {
        bail!(VolumeNotFound, "no deleted volume {:?} has that id", volume.name);
    };
    let claim = claim_unused_name(context.node, context.shard, &volume.name);
    context.shard.undelete_claimed_volume(id, transaction_id, claim).await?;
    tracing::warn!(volume = volume.name, %id, device = context.claims.device, "undeleted a volume");
    Ok(id)
}

async fn purge_volume(context: &Context<'_>, volume: &VolumeRef) -> Result<()> {
    let Some(id) = find_stored_volume(context, volume).await? else { return Ok(()) };
    retire_name(context.node, context.shard, &volume.name, id).await?;
    context.shard.purge_volume(id).await?;
    tracing::warn!(volume = volume.name, %id, device = context.claims.device, "purged a volume");
    super::cluster::get_ownership(context.node).wait_for_acceptance().await;
    let Some(end_ms) = super::cluster::estimate_deferral_end_ms(context.node) else {
        return Ok(());
    };
    context.sink.send_frame(&Frame::Admin(AdminReply::DeletesDeferred { end_ms })).await
}
