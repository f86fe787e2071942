//! A shard's right to write and delete objects: its generation, and the fence after a takeover.

use std::sync::atomic::Ordering::Relaxed;

use lazypage_core::{ErrorKind, Result, bail, error};
use lazypage_layers::ObjectId;

use crate::{
    Shard,
    checkpoint::{Checkpoint, CheckpointId, list_checkpoints},
    command::Operation,
    machine::CheckpointSummary,
    naming::{NameReservation, compose_era_start},
    ownership::Claimable,
    state::{Generation, LINEAGE_CLUSTER_VERSION},
};

impl Shard {
    /// Returns the shard's generation. If it has none, it logs that of the cluster, which must own
    /// the object storage.
    pub(crate) async fn ensure_generation(&self, term: u64) -> Result<Generation> {
        let generation = self.lock_state().header.generation;
        if let Some(generation) = generation {
            if let Some(ownership) =
                self.config.ownership.as_ref().filter(|it| !it.has_found_claim())
                && ownership.verify_claim(Claimable::Never).await.is_err()
            {
                ownership.verify_claim(self.select_claimable().await?).await?;
            }
            self.verify_forced_state(compose_era_start(generation.current, term)).await?;
            return Ok(generation);
        }
        let generation = match &self.config.ownership {
            Some(ownership) => ownership.acquire_generation().await?,
            None => 0,
        };
        let shard_count = self.config.shard_count;
        let id_nonce = match &self.config.ownership {
            Some(ownership) if self.has_cluster_version(LINEAGE_CLUSTER_VERSION) => {
                Some(ownership.get_cluster_id().await)
            }
            _ => None,
        };
        let operation = Operation::Initialize { generation, shard_count, id_nonce };
        self.propose_in_term(term, operation).await?;
        let generation = self.lock_state().header.generation;
        generation.ok_or_else(|| error!(Internal, "shard {} has no generation", self.id))
    }

    /// The state may have come from a peer, so only a checkpoint shows that the storage is the shard's.
    async fn select_claimable(&self) -> Result<Claimable> {
        let is_own = self.group.get_metrics().snapshot_index == 0
            || !list_checkpoints(&*self.object_store, self.id).await?.is_empty();
        Ok(if is_own { Claimable::Always } else { Claimable::Never })
    }

    /// Halts a forced shard if the sweep of a checkpoint that its log lacks has deleted some of its
    /// objects. Its own checkpoint and sweep would destroy that newer, complete state. It also halts
    /// if another force has used the epochs from `first_epoch`, whose objects would outrank its own.
    async fn verify_forced_state(&self, first_epoch: u64) -> Result<()> {
        let machine = self.group.get_state_machine();
        if !machine.is_unverified.load(Relaxed) {
            return Ok(());
        }
        let mut ids = list_checkpoints(&*self.object_store, self.id).await?;
        // This term's first checkpoint may have begun during the listing.
        if ids.iter().any(|id| id.epoch >= first_epoch) && machine.is_unverified.load(Relaxed) {
            return Err(machine.halt_with_error(error!(
                Unavailable,
                "the forced replica of shard {} has missed an earlier force; stop the node, and run \
                 `lazypage cluster force` on it again",
                self.id
            )));
        }
        let loaded_id = *machine.loaded_checkpoint.lock();
        ids.retain(|id| Some(*id) > loaded_id);
        if let Some(object) = self.find_swept_object(&ids).await? {
            return Err(machine.halt_with_error(error!(
                Unavailable,
                "the forced replica of shard {} is too old: its object {object} has been deleted; \
                 rebuild the cluster from object storage",
                self.id
            )));
        }
        machine.is_unverified.store(false, Relaxed);
        Ok(())
    }

    /// Returns an object of the applied state that the sweep of one of the checkpoints `ids` may have
    /// deleted. A store that has missed the deletion lists the object only until its next repair.
    async fn find_swept_object(&self, ids: &[CheckpointId]) -> Result<Option<ObjectId>> {
        for &id in ids {
            let summary = match Checkpoint::read_object(&*self.object_store, id).await {
                Err(error) if error.kind == ErrorKind::Corrupt => continue,
                result => CheckpointSummary::new(id, &result?)?,
            };
            let mut objects = self.collect_referenced_objects().into_iter().map(|object| object.id);
            if let Some(object) = objects.find(|object| summary.is_garbage_object(*object)) {
                return Ok(Some(object));
            }
        }
        if ids.is_empty() { Ok(None) } else { self.find_missing_object().await }
    }

    /// Returns whether the storage has this replica's checkpoint or a later one, and all its layers.
    pub async fn is_storage_complete(&self) -> Result<bool> {
        let loaded_id = *self.group.get_state_machine().loaded_checkpoint.lock();
        let newest_id = list_checkpoints(&*self.object_store, self.id).await?.into_iter().max();
        Ok(newest_id >= loaded_id && self.find_missing_object().await?.is_none())
    }

    /// Returns an object that the applied state refers to, and that a listing lacks.
    async fn find_missing_object(&self) -> Result<Option<ObjectId>> {
        let referenced = self.collect_referenced_objects();
        let lengths = self.list_readable_objects(&referenced).await?;
        Ok(referenced.iter().map(|object| object.id).find(|id| !lengths.contains_key(id)))
    }

    /// On the leader, returns names for new objects.
    pub(crate) async fn reserve_names(&self) -> Result<NameReservation> {
        let term = self.get_serving_term()?;
        Ok(self.names.reserve_names(self.ensure_generation(term).await?.current, term))
    }

    /// Fails if the state has halted, or once this node knows that its
    /// object storage or its `shard_count` is not the shard's.
    pub(crate) fn check_fence(&self) -> Result<()> {
        self.group.get_state_machine().check_running()?;
        let Some(ownership) = &self.config.ownership else { return Ok(()) };
        ownership.check_fence()?;
        let Some(generation) = self.lock_state().header.generation else { return Ok(()) };
        let (expected, actual) = (generation.shard_count, self.config.shard_count);
        if expected != actual {
            bail!(Unavailable, "shard_count is {actual}, but the cluster has {expected} shards");
        }
        ownership.check_generation(generation.current)
    }

    /// Returns whether the shard was forced, and its leader has yet to verify its objects.
    pub fn is_unverified(&self) -> bool {
        self.group.get_state_machine().is_unverified.load(Relaxed)
    }

    /// Fails unless the cluster owns the object storage at some time after the call.
    pub(crate) async fn confirm_storage_owner(&self) -> Result<()> {
        match &self.config.ownership {
            Some(ownership) => ownership.confirm_owner().await,
            None => Ok(()),
        }
    }

    /// Returns once this process may store checkpoints. The shard must have a generation.
    pub(crate) async fn confirm_storage_writer(&self) -> Result<()> {
        match &self.config.ownership {
            Some(ownership) => ownership.confirm_writer().await,
            None => Ok(()),
        }
    }

    pub(crate) async fn refresh_storage_owner(&self) -> Result<()> {
        match &self.config.ownership {
            Some(ownership) => ownership.refresh_owner().await,
            None => Ok(()),
        }
    }
}
