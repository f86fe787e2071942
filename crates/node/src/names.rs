//! Finds the shard of a volume, and moves a name between shards.
//!
//! A fork lives on its parent's shard, to which the *home shard* of its name delegates that name.
//! `state/names.rs` in `lazypage-shard` has the protocol.

mod calls;
mod lost_forks;
mod repair;

use calls::{NameReply, call_shard};
pub use calls::{NameRequest, serve_name_request};
use lazypage_core::{
    Result, TransactionId, VolumeId, bail,
    wire::{DeletedVolume, Operation, Request, VolumeAdminOperation, VolumeRef},
};
use lazypage_shard::{Delegation, NameClaim, Shard};
use lazypage_transport::find_shard_id;
pub use lost_forks::RegisteredGenerations;
pub use repair::{repair_all_shards, run_name_repair, share_deleted_names};

use crate::node::Node;

fn find_home_shard(node: &Node, name: &str) -> u32 {
    find_shard_id(name, node.topology.get_shard_count())
}

/// Returns the likely shard of `volume`, from the local replicas alone.
pub fn guess_shard(node: &Node, volume: &VolumeRef) -> u32 {
    let home_id = find_home_shard(node, &volume.name);
    let holder = match node.topology.get_shard(home_id) {
        Some(home) => home.get_delegation(&volume.name).holder,
        None => (node.topology.list_shards().iter())
            .find(|shard| shard.has_named_volume(&volume.name))
            .map(Shard::get_id),
    };
    holder.unwrap_or(home_id)
}

/// Returns the shard that must serve `request`, unless that is `shard`.
pub async fn find_other_shard(
    node: &Node,
    shard: &Shard,
    request: &Request,
) -> Result<Option<u32>> {
    use VolumeAdminOperation::{
        Create, Delete, Fork, ListDeleted, ListForks, Purge, ReadFeedCommit, Undelete,
    };
    let Request::Volume { volume, operation } = request else { return Ok(None) };
    let (name, home_id) = (&volume.name, find_home_shard(node, &volume.name));
    // An earlier attempt may have created the fork, whose parent is gone since.
    if let Operation::Admin(Fork { name: fork_name, id, .. }) = operation
        && shard.resolve_volume(volume).is_err()
        && let Some(shard_id) = Box::pin(find_stored_fork(node, fork_name, *id)).await?
    {
        return Ok((shard_id != shard.get_id()).then_some(shard_id));
    }
    let shard_id = match (operation, volume.id) {
        _ if shard.get_id() == home_id && shard.get_delegation(name).shard_ids.is_empty() => {
            home_id
        }
        (Operation::Admin(Create { .. } | ListDeleted), _) => home_id,
        (
            Operation::Admin(
                Delete { .. } | Undelete { .. } | Purge | ListForks | ReadFeedCommit { .. },
            ),
            Some(id),
        ) => match shard.has_stored_volume(id, name) {
            true => shard.get_id(),
            false => Box::pin(find_stored_fork(node, name, id)).await?.unwrap_or(home_id),
        },
        _ if shard.resolve_volume(volume).is_ok() => shard.get_id(),
        _ => Box::pin(read_delegation(node, name)).await?.holder.unwrap_or(home_id),
    };
    Ok((shard_id != shard.get_id()).then_some(shard_id))
}

/// Reads the delegation of `name` linearizably.
async fn read_delegation(node: &Node, name: &str) -> Result<Delegation> {
    let request = NameRequest::ReadDelegation(name.to_owned());
    Ok(call_shard(node, find_home_shard(node, name), request).await?.delegation)
}

/// Returns the shard that has the fork `id`, deleted or not, or another deleted volume with that id.
async fn find_stored_fork(node: &Node, name: &str, id: VolumeId) -> Result<Option<u32>> {
    let shard_ids = read_delegation(node, name).await?.shard_ids;
    for shard_id in shard_ids.into_iter().chain([find_home_shard(node, name)]) {
        let NameReply { fork_names, deleted_volumes, .. } =
            call_shard(node, shard_id, NameRequest::ListVolumes(name.to_owned())).await?;
        if fork_names.get(name) == Some(&Some(id))
            || deleted_volumes.iter().any(|volume| volume.info.head.volume_id == id)
        {
            return Ok(Some(shard_id));
        }
    }
    Ok(None)
}

/// On the leader of the home shard of `name`, lists its deleted volumes in the order of their
/// deletion. Those of different shards are ordered by the clocks of their leaders.
pub async fn list_deleted_volumes(
    node: &Node,
    home: &Shard,
    name: &str,
) -> Result<Vec<DeletedVolume>> {
    let request = NameRequest::ListVolumes(name.to_owned());
    let mut volumes = call_shard(node, home.get_id(), request.clone()).await?.deleted_volumes;
    for shard_id in home.get_delegation(name).shard_ids {
        let mut index = 0;
        for volume in call_shard(node, shard_id, request.clone()).await?.deleted_volumes {
            let is_earlier = |other: &&DeletedVolume| other.deleted_at_ms <= volume.deleted_at_ms;
            index += volumes[index..].iter().take_while(is_earlier).count();
            volumes.insert(index, volume);
            index += 1;
        }
    }
    Ok(volumes)
}

/// Returns the Unix time of the earliest commit of the write `id` on a deleted volume that had `name`, and
/// is on another shard than `shard`.
pub async fn find_deleted_commit_time(
    node: &Node,
    shard: &Shard,
    name: &str,
    id: TransactionId,
) -> Result<Option<u64>> {
    let home_id = find_home_shard(node, name);
    let mut shard_ids = match shard.get_id() == home_id {
        true => shard.get_delegation(name).shard_ids,
        false => read_delegation(node, name).await?.shard_ids,
    };
    shard_ids.insert(home_id);
    shard_ids.remove(&shard.get_id());
    let mut times_ms = Vec::new();
    for shard_id in shard_ids {
        let request = NameRequest::FindDeletedCommit(name.to_owned(), id);
        times_ms.extend(call_shard(node, shard_id, request).await?.commit_time_ms);
    }
    Ok(times_ms.into_iter().min())
}

/// Like [`claim_name`], for a volume that does not have `name` yet. It also fails with `VolumeExists` if a
/// rebuild has yet to recover a fork with that name.
pub async fn claim_unused_name(node: &Node, shard: &Shard, name: &str) -> Result<NameClaim> {
    Box::pin(lost_forks::check_all_shards(node, shard, Some(name))).await?;
    claim_name(node, shard, name).await
}

/// Lets a volume of `shard`, which this node leads, take `name`. Fails with `VolumeExists` if a volume
/// of another shard has it. The claim has the fence for the command, unless `shard` is the home shard.
async fn claim_name(node: &Node, shard: &Shard, name: &str) -> Result<NameClaim> {
    let home_id = find_home_shard(node, name);
    if shard.get_id() == home_id {
        return delegate_name(node, shard, name, None)
            .await
            .map(|()| shard.describe_name_use(name));
    }
    let fence = shard.get_name_fence();
    let request = NameRequest::Delegate { name: name.to_owned(), holder: shard.get_id() };
    call_shard(node, home_id, request)
        .await
        .map(|reply| NameClaim { fence: Some(fence), ..reply.name_use })
}

/// Has the home shard of `name` record that the volume `id` of `shard` is about to give it up.
pub async fn retire_name(node: &Node, shard: &Shard, name: &str, id: VolumeId) -> Result<()> {
    let Some(retired_name) = shard.prepare_name_retirement(id) else { return Ok(()) };
    let request = NameRequest::Retire { name: name.to_owned(), retired_name };
    call_shard(node, find_home_shard(node, name), request).await.map(drop)
}

/// Returns whether another volume has taken `name` since the volume `id` of `shard` was deleted.
pub async fn has_later_namesake(
    node: &Node,
    shard: &Shard,
    name: &str,
    id: VolumeId,
) -> Result<bool> {
    // A namesake retires the name before it gives it up, so one of these requests finds it.
    if let Some(holder) = read_delegation(node, name).await?.holder {
        let request = NameRequest::ListForkNames(vec![name.to_owned()]);
        let fork_names = call_shard(node, holder, request).await?.fork_names;
        if fork_names.get(name).copied().flatten().is_some_and(|fork_id| fork_id != id) {
            return Ok(true);
        }
    }
    let request = NameRequest::ReadDelegation(name.to_owned());
    let name_use = call_shard(node, find_home_shard(node, name), request).await?.name_use;
    let is_last_holder = shard.has_volume_had_id(id, name_use.retired_id.unwrap_or(id))?;
    // A concurrent undelete makes this volume the holder.
    Ok(!is_last_holder || name_use.is_held && shard.get_deletion_time_ms(id)?.is_some())
}

/// On the leader of the home shard, takes `name` from its holder and gives it to `holder`.
async fn delegate_name(node: &Node, home: &Shard, name: &str, holder: Option<u32>) -> Result<()> {
    Box::pin(home.adopt_lost_name(name)).await?;
    let mut delegation = home.get_delegation(name);
    match delegation.holder {
        None if holder.is_none() => return Ok(()),
        Some(old_holder) if Some(old_holder) != holder => {
            let request = NameRequest::Release(vec![name.to_owned()]);
            let fork_names = Box::pin(call_shard(node, old_holder, request)).await?.fork_names;
            if let Some(Some(id)) = fork_names.get(name) {
                bail!(VolumeExists, "volume {name:?} already exists, with the id {id}");
            }
        }
        _ => {}
    }
    delegation.holder = holder;
    delegation.shard_ids.extend(holder);
    home.set_delegation(name, delegation).await
}
