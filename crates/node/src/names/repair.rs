//! Makes the delegations agree with the forks that exist.
//!
//! A rebuild starts without delegations, and a forced shard may have lost some. Both recover each
//! shard to another instant, so two volumes can then have one name. One of them was deleted, or
//! created, within the lost interval. The later holder keeps the name, and the other is deleted recoverably.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use lazypage_core::{ErrorKind, Result, TransactionId, VolumeId, bail};
use lazypage_shard::{NameHolder, Shard};

use super::{NameRequest, call_shard, claim_name, find_home_shard, lost_forks, read_delegation};
use crate::node::Node;

/// From this cluster version, the nodes answer `FindHolder` and `DeleteNamesake`.
const NAME_HOLDER_CLUSTER_VERSION: u32 = 5;
const REPAIR_INTERVAL: Duration = Duration::from_secs(10);
const NAMES_PER_REQUEST: usize = 1000;
/// From this cluster version, the home shard of a name records each deletion.
const RETIRED_NAMES_CLUSTER_VERSION: u32 = 5;

/// Repairs the shards that this node leads, until it is dropped. Without forks, a cluster that was
/// never rebuilt sends nothing.
pub async fn run_name_repair(node: &Node) {
    loop {
        tokio::time::sleep(REPAIR_INTERVAL).await;
        let shards = node.topology.list_shards();
        let shards =
            shards.iter().filter(|shard| shard.get_status().is_serving && !shard.is_unverified());
        let repair_shard = async |shard: &Shard| {
            let result = lost_forks::register_all_forks(node, shard).await;
            if let Err(error) = result.and(remove_unused_delegations(node, shard).await) {
                tracing::debug!(shard = shard.get_id(), %error, "cannot repair the names of forks");
            }
        };
        join_all(shards.clone().map(repair_shard)).await;
        // Afterwards a creation no longer depends on the availability of every shard.
        let initialized_shard = shards.into_iter().find(|it| it.get_generation_number().is_some());
        if let Some(shard) = initialized_shard {
            _ = lost_forks::check_all_shards(node, shard, None).await;
        }
    }
}

/// Returns once every fork can be found by its name.
pub async fn repair_all_shards(node: &Node) -> Result<()> {
    for shard_id in 0..node.topology.get_shard_count() {
        call_shard(node, shard_id, NameRequest::Repair).await?;
    }
    Ok(())
}

/// Before cluster version 5, only a fork's own shard recorded its deletion, as a digest that does not
/// reveal the home shard. A rebuild can lose the home shard's record too. This gives every shard the
/// digests that it lacks.
pub async fn share_deleted_names(node: &Node) -> Result<()> {
    if !node.topology.directory.has_cluster_version(RETIRED_NAMES_CLUSTER_VERSION) {
        return Ok(());
    }
    let list_names = async |shard_id| {
        let reply = call_shard(node, shard_id, NameRequest::ListDeletedNames).await?;
        Result::<_>::Ok(BTreeSet::from_iter(reply.deleted_names))
    };
    let (shard_ids, mut all_names) = (0..node.topology.get_shard_count(), BTreeSet::new());
    for shard_id in shard_ids.clone() {
        all_names.extend(list_names(shard_id).await?);
    }
    for shard_id in shard_ids.filter(|_| !all_names.is_empty()) {
        let missing_names = Vec::from_iter(&all_names - &list_names(shard_id).await?);
        for names in missing_names.chunks(16 * NAMES_PER_REQUEST) {
            call_shard(node, shard_id, NameRequest::AdoptDeletedNames(names.to_vec())).await?;
        }
    }
    Ok(())
}

/// Tells the home shards of `fork_names`, from [`Shard::list_fork_names`], that those forks are on `shard`.
pub(super) async fn register_forks(
    node: &Node,
    shard: &Shard,
    fork_names: BTreeMap<String, Option<VolumeId>>,
) -> Result<()> {
    let shard_id = shard.get_id();
    let mut names_by_home = BTreeMap::<u32, Vec<String>>::new();
    for name in fork_names.keys() {
        names_by_home.entry(find_home_shard(node, name)).or_default().push(name.clone());
    }
    names_by_home.remove(&shard_id);
    let register_batch = async |home_id, names: &[String]| {
        let request = NameRequest::Register { shard_id, names: names.to_vec() };
        for (name, holder) in names.iter().zip(call_shard(node, home_id, request).await?.holders) {
            if fork_names[name].is_some() && holder != Some(shard_id) {
                reclaim_name(node, shard, name).await?;
            }
        }
        Ok(())
    };
    let mut calls = Vec::new();
    for (&home_id, names) in &names_by_home {
        calls.extend(names.chunks(NAMES_PER_REQUEST).map(|names| register_batch(home_id, names)));
    }
    join_all(calls).await.into_iter().collect()
}

/// On the home shard, records that `shard_id` has forks of `names`, and returns their holders.
pub(super) async fn register_names(
    home: &Shard,
    shard_id: u32,
    names: &[String],
) -> Result<Vec<Option<u32>>> {
    let mut holders = Vec::new();
    for name in names {
        let mut delegation = home.get_delegation(name);
        holders.push(delegation.holder);
        if delegation.shard_ids.insert(shard_id) {
            home.set_delegation(name, delegation).await?;
        }
    }
    Ok(holders)
}

/// Claims the name of a fork. If another volume has that name, it deletes the earlier holder.
async fn reclaim_name(node: &Node, shard: &Shard, name: &str) -> Result<()> {
    // While the fence stays, no home shard has taken the name back in the regular way.
    let fence = shard.get_name_fence();
    while let Some(fork) = shard.find_name_holder(name) {
        match claim_name(node, shard, name).await {
            Err(error) if error.kind == ErrorKind::VolumeExists => {}
            result => return result.map(drop),
        }
        if !delete_earlier_holder(node, shard, name, fork).await? {
            return delete_namesake(shard, fork.volume_id, fence).await;
        }
    }
    Ok(())
}

/// Deletes the volume of another shard than `shard` that has `name`. Returns `false`, and deletes nothing,
/// unless `fork` is known to be the later holder.
async fn delete_earlier_holder(
    node: &Node,
    shard: &Shard,
    name: &str,
    fork: NameHolder,
) -> Result<bool> {
    if !node.topology.directory.has_cluster_version(NAME_HOLDER_CLUSTER_VERSION) {
        return Ok(false);
    }
    let other_id = read_delegation(node, name).await?.holder.unwrap_or(find_home_shard(node, name));
    let other =
        call_shard(node, other_id, NameRequest::FindHolder(name.to_owned())).await?.name_holder;
    // Only a fork that is still named has had the name at the same time as the other volume.
    shard.read_barrier().await?;
    let is_named = shard.find_name_holder(name).is_some_and(|it| it.volume_id == fork.volume_id);
    let Some(other) = other.filter(|_| is_named && other_id != shard.get_id()) else {
        bail!(Unavailable, "the holder of the name {name:?} has changed meanwhile");
    };
    if fork.is_later_than(&other) {
        call_shard(node, other_id, NameRequest::DeleteNamesake(other.volume_id)).await?;
    }
    Ok(fork.is_later_than(&other))
}

pub(super) async fn delete_namesake(shard: &Shard, id: VolumeId, fence: u64) -> Result<()> {
    shard.delete_namesake(id, TransactionId(rand::random()), fence).await?;
    tracing::warn!(%id, "deleted a volume, since a recovery gave its name to a later one too");
    Ok(())
}

/// Removes from the delegations of `home` each shard that has purged its forks of that name.
async fn remove_unused_delegations(node: &Node, home: &Shard) -> Result<()> {
    let mut names_by_shard = BTreeMap::<u32, Vec<String>>::new();
    for (name, delegation) in home.list_delegations() {
        for shard_id in delegation.shard_ids {
            names_by_shard.entry(shard_id).or_default().push(name.clone());
        }
    }
    for (shard_id, names) in names_by_shard {
        for names in names.chunks(NAMES_PER_REQUEST) {
            let request = NameRequest::ListForkNames(names.to_vec());
            let used_names = call_shard(node, shard_id, request).await?.fork_names;
            let unused_names = names.iter().filter(|name| !used_names.contains_key(*name));
            let delegations: BTreeMap<_, _> =
                unused_names.map(|name| (name.clone(), home.get_delegation(name))).collect();
            if delegations.is_empty() {
                continue;
            }
            let request = NameRequest::Release(delegations.keys().cloned().collect());
            let used_names = call_shard(node, shard_id, request).await?.fork_names;
            for (name, mut delegation) in delegations {
                if !used_names.contains_key(&name) {
                    delegation.shard_ids.remove(&shard_id);
                    delegation.holder.take_if(|holder| *holder == shard_id);
                    home.set_delegation(&name, delegation).await?;
                }
            }
        }
    }
    Ok(())
}
