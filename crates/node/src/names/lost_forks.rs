//! Reserves the names of a lost cluster's forks during a rebuild or a restore.
//!
//! A rebuild starts without delegations, and the home shard's checkpoint may precede a fork. So a volume
//! takes a name only after each shard has confirmed that it has no such fork to adopt or to register. A
//! shard that has registered all its forks is not asked again, and the first generation asks none.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use lazypage_core::{Result, bail};
use lazypage_shard::Shard;
use parking_lot::Mutex;

use super::{NameRequest, call_shard, repair::register_forks};
use crate::node::Node;

/// From this cluster version, the nodes answer `CheckLostFork`.
const LOST_FORK_CLUSTER_VERSION: u32 = 5;
/// Each request may read a checkpoint.
const SHARDS_IN_FLIGHT: usize = 8;

/// For each shard, the last generation in which it is known to have adopted and registered all its forks.
#[derive(Default)]
pub struct RegisteredGenerations(Mutex<BTreeMap<u32, u32>>);

impl RegisteredGenerations {
    pub(super) fn get_generation(&self, shard_id: u32) -> Option<u32> {
        self.0.lock().get(&shard_id).copied()
    }

    fn record_generation(&self, shard_id: u32, generation: u32) {
        let mut generations = self.0.lock();
        let known = generations.entry(shard_id).or_default();
        *known = generation.max(*known);
    }
}

/// On the leader of `shard`, fails with `VolumeExists` if any shard has yet to adopt a fork named `name`.
/// Otherwise the home shard then knows each adopted one. Without `name`, it only updates
/// [`RegisteredGenerations`].
pub(super) async fn check_all_shards(node: &Node, shard: &Shard, name: Option<&str>) -> Result<()> {
    if !shard.has_cluster_version(LOST_FORK_CLUSTER_VERSION) {
        return Ok(());
    }
    let Some(generation) = shard.find_adopting_generation().await? else { return Ok(()) };
    let registered = &node.registered_generations;
    let shard_ids = 0..node.topology.get_shard_count();
    let shard_ids =
        Vec::from_iter(shard_ids.filter(|id| registered.get_generation(*id) < Some(generation)));
    let check_shard = async |shard_id: u32| {
        let request = NameRequest::CheckLostFork(name.map(str::to_owned));
        match call_shard(node, shard_id, request).await {
            Ok(reply) => {
                if let Some(generation) = reply.registered_generation {
                    registered.record_generation(shard_id, generation);
                }
                Ok(())
            }
            Err(error) if name.is_some() => Err(error),
            Err(_) => Ok(()),
        }
    };
    for shard_ids in shard_ids.chunks(SHARDS_IN_FLIGHT) {
        let mut calls = Vec::new();
        for shard_id in shard_ids {
            calls.push(check_shard(*shard_id));
        }
        try_join_all(calls).await?;
    }
    Ok(())
}

/// The part of `shard`, which this node leads, in [`check_all_shards`].
pub(super) async fn check_lost_fork(node: &Node, shard: &Shard, name: &str) -> Result<()> {
    if shard.list_lost_fork_names().await?.is_some_and(|names| names.contains(name)) {
        bail!(
            VolumeExists,
            "volume {name:?} already exists, as a fork that is not recovered yet; wait for \
             `lazypage cluster rebuild` or `lazypage backup restore`, or repeat it"
        );
    }
    let mut fork_names = shard.list_fork_names();
    register_forks(node, shard, fork_names.remove_entry(name).into_iter().collect()).await
}

/// Registers every fork of `shard`, which this node leads, and records it if none remains to be adopted.
pub(super) async fn register_all_forks(node: &Node, shard: &Shard) -> Result<()> {
    let (registered, generation) = (&node.registered_generations, shard.get_generation_number());
    let has_adopted_all = registered.get_generation(shard.get_id()) < generation
        && matches!(shard.list_lost_fork_names().await, Ok(Some(names)) if names.is_empty());
    register_forks(node, shard, shard.list_fork_names()).await?;
    if let Some(generation) = generation.filter(|_| has_adopted_all) {
        registered.record_generation(shard.get_id(), generation);
    }
    Ok(())
}
