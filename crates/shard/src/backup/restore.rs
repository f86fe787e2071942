//! A shard's part in a restore.
//!
//! The shard moves to a generation above that of the backup, and stores the captured state as the
//! checkpoint of the generation before. A rebuild then adopts its volumes like those of a lost cluster.
//! Reads fall back to the backup until the leader has copied their objects.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use lazypage_core::{Digest, Result, UploadPriority, bail, error, wire::RestoreStage};
use lazypage_layers::{FallbackStorage, ObjectId, StoredObject, create_object};
use object_store::ObjectStoreExt;
use tokio::time::sleep;

use super::namesakes::{NewestPoint, add_later_namesakes, read_checkpoint};
use crate::{
    CopyLimiter, Shard,
    background::list_layer_objects,
    checkpoint::{Checkpoint, CheckpointId, convert_storage_error},
    command::Operation,
    naming::compose_epoch,
    ownership::check_shard_count,
    shard::convert_to_millis,
    state::{Generation, LINEAGE_CLUSTER_VERSION},
};

/// Two clusters that restore one backup get the same generation, and so the same object names, with at
/// most the reciprocal of this probability.
const GENERATION_OFFSET_COUNT: u32 = 4096;
/// The limit of each shard's [`CopyLimiter`].
const COPY_UNIT_COUNT: u32 = 16;
const ADOPTION_POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Shard {
    /// On the leader, fails unless a restore may begin or has begun.
    pub async fn check_restorable(&self) -> Result<()> {
        if self.lock_state().header.restored_state.is_some() {
            return Ok(());
        }
        // The volumes of a lost cluster in this cluster's storage would be swept.
        self.check_rebuild_complete().await?;
        self.lock_state().check_has_no_volume()
    }

    /// Returns how far the shard is in a restore.
    pub fn get_restore_stage(&self) -> RestoreStage {
        let header = &self.lock_state().header;
        if header.restored_state.is_none() {
            RestoreStage::NotStarted
        } else if header.has_unfinished_restore() && header.count_adopted_volumes() == 0 {
            RestoreStage::Staged
        } else {
            RestoreStage::Serving
        }
    }

    /// On the leader, makes the volumes of the captured `state` the source of the next rebuild. A
    /// repeated call has no further effect, and one with another state fails.
    pub async fn stage_restore(&self, state: &[u8], newest: &impl NewestPoint) -> Result<()> {
        self.check_restorable().await?;
        let term = self.get_serving_term()?;
        let own = self.ensure_generation(term).await?;
        let mut checkpoint = Checkpoint::decode(state).await?;
        let source = (checkpoint.header.generation)
            .ok_or_else(|| error!(Corrupt, "the state of shard {} has no generation", self.id))?;
        check_shard_count(source.shard_count, self.config.shard_count)?;
        // The backup expires only objects below the generation of the cluster that continues it.
        let later = read_checkpoint(newest, self.id).await?;
        let later_generation = later.as_ref().and_then(|it| it.header.generation);
        let last_generation = source.current.max(later_generation.map_or(0, |it| it.current));
        let generation =
            own.current.max(last_generation) + 2 + own.current % GENERATION_OFFSET_COUNT;
        let state_digest = Digest::hash_bytes(state);
        self.propose_in_term(term, Operation::BeginRestore { generation, state_digest }).await?;
        if self.lock_state().header.rebuild_report.is_some() {
            return Ok(());
        }
        // With `oldest_owned` at 0, the checkpoint also accounts for this cluster's earlier generation.
        let current = self.ensure_generation(term).await?.current - 1;
        checkpoint.header.generation =
            Some(Generation { current, oldest_owned: 0, id_nonce: None, ..source });
        if let Some(later) = later.filter(|_| self.has_cluster_version(LINEAGE_CLUSTER_VERSION)) {
            add_later_namesakes(&mut checkpoint, &later, self.id, newest).await?;
        }
        let lease_ms = convert_to_millis(self.config.lease_duration);
        let lease_deadline_ms = checkpoint.header.time.clock_ms.saturating_add(lease_ms);
        for volume in &mut checkpoint.volumes {
            Arc::make_mut(volume).prepare_restore(lease_deadline_ms)?;
        }
        self.confirm_storage_writer().await?;
        let id = CheckpointId { shard: self.id, epoch: compose_epoch(current, 0), sequence: 0 };
        // The backup may have got another newest point since an earlier call.
        if self.object_store.head(&id.to_path()).await.is_ok() {
            return Ok(());
        }
        let pending_puts = &self.group.get_state_machine().pending_puts;
        checkpoint.write_object(&*self.object_store, id, pending_puts).await.map(drop)
    }

    /// Lists the shard's objects in its own storage, and those of `referenced` that only the backup has.
    pub(crate) async fn list_readable_objects(
        &self,
        referenced: &BTreeSet<StoredObject>,
    ) -> Result<HashMap<ObjectId, u64>> {
        let mut lengths = list_layer_objects(&*self.object_store, self.id).await?;
        let absent =
            referenced.iter().filter(|object| lengths.get(&object.id) != Some(&object.length));
        let absent = Vec::from_iter(absent.copied());
        if let Some(fallback) = self.layer_store.get_fallback().filter(|_| !absent.is_empty()) {
            let stored = fallback.select_stored(absent).await?;
            lengths.extend(stored.into_iter().map(|object| (object.id, object.length)));
        }
        Ok(lengths)
    }

    /// Returns the referenced objects that the shard's own storage lacks, or has with another length.
    async fn list_uncopied_objects(&self) -> Result<BTreeSet<StoredObject>> {
        let mut objects = self.collect_referenced_objects();
        let lengths = list_layer_objects(&*self.object_store, self.id).await?;
        // A sweep may have deleted an object during the listing.
        let referenced = self.collect_referenced_objects();
        objects.retain(|object| {
            lengths.get(&object.id) != Some(&object.length) && referenced.contains(object)
        });
        Ok(objects)
    }

    /// On the leader, returns the length of the objects that the shard's own storage lacks. It fails
    /// until the restore has adopted every volume.
    pub async fn count_uncopied_bytes(&self) -> Result<u64> {
        self.check_recovery_complete().await?;
        Ok(self.list_uncopied_objects().await?.iter().map(|object| object.length).sum())
    }

    /// Copies the objects of adopted volumes from the backup. An adoption is the only command that
    /// adds a reference to an object of the backup.
    pub(crate) async fn run_restore_loop(&self) {
        let Some(fallback) = self.layer_store.get_fallback() else { return };
        let mut copied_count = 0;
        loop {
            sleep(ADOPTION_POLL_INTERVAL).await;
            let adopted_count = self.lock_state().header.count_adopted_volumes();
            if adopted_count != copied_count
                && self.finish_step("restore", self.copy_objects(fallback).await).await.is_some()
            {
                copied_count = adopted_count;
            }
        }
    }

    /// An object that fails does not delay the others.
    async fn copy_objects(&self, fallback: &dyn FallbackStorage) -> Result<()> {
        if !fallback.find_backup().await? {
            return Ok(());
        }
        self.confirm_storage_writer().await?;
        let limiter = &CopyLimiter::new(COPY_UNIT_COUNT);
        let result = stream::iter(self.list_uncopied_objects().await?.into_iter().rev())
            .map(|object| async move {
                let _permit = limiter.admit_object(object).await;
                self.copy_object(fallback, object).await
            })
            .buffer_unordered(COPY_UNIT_COUNT as usize)
            .fold(Ok(()), |first, result| async { first.and(result) })
            .await;
        // An object may have become garbage, and been swept, before its copy.
        self.repeat_sweep();
        result
    }

    async fn copy_object(
        &self,
        fallback: &dyn FallbackStorage,
        object: StoredObject,
    ) -> Result<()> {
        let Some(content) = fallback.read_range(object, 0..object.length).await? else {
            bail!(Corrupt, "the backup lacks object {}", object.id);
        };
        object.verify_content(&content)?;
        create_object(&*self.object_store, &object.id.to_path(), content, UploadPriority::Low)
            .await
            .map_err(convert_storage_error)
    }
}
