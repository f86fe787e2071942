//! Deletes the objects that a committed checkpoint proves to be garbage.
//!
//! Replaced layers, deleted volumes, abandoned uploads and the output of crashed leaders are all
//! one case: a listed object that the checkpoint does not refer to, at or below its watermark.
//! That proof never becomes false, so a deposed or paused leader may still act on it.
//! It holds for a rebuilt cluster too, if the checkpoint was stored before that one took over.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use lazypage_core::Result;
use lazypage_layers::ObjectId;
use object_store::{ObjectMeta, ObjectStore, path::Path};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Shard,
    checkpoint::{Checkpoint, CheckpointId, convert_storage_error, list_checkpoints},
    machine::CheckpointSummary,
    naming::{compose_epoch, compose_era_start, extract_generation},
};

/// A put of a crashed leader, or one that has failed, may still create its object for a while.
const LATE_PUT_DELAY: Duration = Duration::from_secs(5);

/// Lists the layer objects of `shard`, of all generations, with their lengths.
pub(crate) async fn list_layer_objects(
    store: &dyn ObjectStore,
    shard: u32,
) -> Result<HashMap<ObjectId, u64>> {
    let listing = store.list(Some(&ObjectId::get_shard_prefix(shard)));
    let objects: Vec<_> = listing.try_collect().await.map_err(convert_storage_error)?;
    let parse_meta = |meta: &ObjectMeta| Some((ObjectId::from_path(&meta.location)?, meta.size));
    Ok(objects.iter().filter_map(parse_meta).collect())
}

impl CheckpointSummary {
    fn is_owned(&self, epoch: u64) -> bool {
        extract_generation(epoch) >= self.oldest_owned_generation
    }

    pub fn is_garbage_object(&self, object: ObjectId) -> bool {
        self.is_owned(object.term)
            && Some(object) <= self.watermark
            && !self.referenced_objects.contains(&object)
    }

    fn is_garbage_checkpoint(&self, id: CheckpointId) -> bool {
        self.is_owned(id.epoch) && id < self.id
    }
}

impl Shard {
    pub(super) async fn run_sweep_loop(&self) {
        let mut committed = self.background.committed_checkpoint.subscribe();
        let count_errors = || self.background.counters.lock().background_error_count;
        let (start_time, start_error_count) = (Instant::now(), count_errors());
        let mut previous_error_count = None;
        while committed.changed().await.is_ok() {
            if start_time.elapsed() >= LATE_PUT_DELAY {
                // This sweep sees the late puts of earlier leaders.
                previous_error_count.get_or_insert(start_error_count);
            }
            let Some(checkpoint) = committed.borrow_and_update().clone() else { continue };
            if self.finish_step("sweep", self.sweep_objects(&checkpoint).await).await.is_none() {
                committed.mark_changed();
            }
            // Listings are the cost of a sweep, so frequent checkpoints share one.
            sleep(self.config.idle_delay).await;
            let error_count = Some(count_errors());
            if previous_error_count != error_count {
                // An idle shard writes no further checkpoint, so this sweep is repeated.
                let delay = LATE_PUT_DELAY.saturating_sub(self.config.idle_delay);
                if timeout(delay, committed.changed()).await.is_err() {
                    previous_error_count = error_count;
                }
                committed.mark_changed();
            }
        }
    }

    pub(super) async fn sweep_objects(&self, checkpoint: &CheckpointSummary) -> Result<()> {
        self.background.counters.lock().list_count += 2;
        debug_assert!(
            checkpoint.watermark <= self.lock_state().header.watermark,
            "the watermark of a checkpoint is committed"
        );
        self.confirm_storage_owner().await?;
        // Older checkpoints go first, so that none remains whose objects are gone.
        let checkpoints = list_checkpoints(&*self.object_store, self.id).await?;
        let garbage = checkpoints.into_iter().filter(|&id| checkpoint.is_garbage_checkpoint(id));
        self.delete_objects(garbage.map(CheckpointId::to_path).collect()).await?;
        self.sweep_layers(checkpoint).await
    }

    /// Frees the space of purged volumes without a new checkpoint, which full storage refuses. It
    /// sweeps by the newest stored checkpoint, without the volumes that the log has purged since.
    pub(super) async fn sweep_purged_volumes(&self, term: u64) -> Result<()> {
        let generation = self.ensure_generation(term).await?.current;
        let ids = list_checkpoints(&*self.object_store, self.id).await?;
        // A force or a rebuild gives the volumes other ids.
        let epochs = compose_era_start(generation, term)..=compose_epoch(generation, term);
        let Some(id) = ids.into_iter().max().filter(|id| epochs.contains(&id.epoch)) else {
            return Ok(());
        };
        let mut checkpoint = Checkpoint::read_object(&*self.object_store, id).await?;
        // The state is then at least as new as the checkpoint.
        self.read_barrier().await?;
        let summary = {
            let state = self.lock_state();
            checkpoint
                .volumes
                .retain(|it| state.get_stored_volume(it.head.snapshot.volume_id).is_ok());
            // These two keep the state whole even if a copy of the cluster stored the checkpoint.
            checkpoint.volumes.extend(state.iter_volumes().cloned());
            checkpoint.header.watermark = checkpoint.header.watermark.min(state.header.watermark);
            CheckpointSummary::new(id, &checkpoint)?
        };
        self.confirm_storage_owner().await?;
        self.sweep_layers(&summary).await
    }

    async fn sweep_layers(&self, checkpoint: &CheckpointSummary) -> Result<()> {
        let objects = list_layer_objects(&*self.object_store, self.id).await?;
        let garbage: BTreeSet<_> =
            objects.into_keys().filter(|&object| checkpoint.is_garbage_object(object)).collect();
        if !garbage.is_empty() {
            self.layer_store
                .evict_objects(|object| object.shard == self.id && garbage.contains(&object));
        }
        self.delete_objects(garbage.into_iter().map(ObjectId::to_path).collect()).await
    }

    async fn delete_objects(&self, paths: Vec<Path>) -> Result<()> {
        let mut results = self.object_store.delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) => self.background.counters.lock().deleted_object_count += 1,
                Err(object_store::Error::NotFound { .. }) => {}
                Err(cause) => return Err(convert_storage_error(cause)),
            }
        }
        Ok(())
    }
}
