//! Deletes the objects that a committed checkpoint proves to be garbage.
//!
//! Replaced layers, deleted volumes, abandoned uploads and the output of crashed leaders are all
//! one case: a listed object that the checkpoint does not refer to, at or below its watermark.
//! That proof never becomes false, so a deposed or paused leader may still act on it.
//! It holds for a rebuilt cluster too, if the checkpoint was stored before that one took over.
//! It does not hold if this cluster runs on older disk images, so a deferral retains objects.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use lazypage_consensus::DiskPressure;
use lazypage_core::Result;
use lazypage_layers::ObjectId;
use object_store::{ObjectMeta, ObjectStore, path::Path};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Ownership, Shard,
    checkpoint::{Checkpoint, CheckpointId, convert_storage_error, list_checkpoints},
    machine::CheckpointSummary,
    naming::{compose_epoch, compose_era_start, extract_generation},
};

/// A put of a crashed leader, or one that has failed, may still create its object for a while.
pub(super) const LATE_PUT_DELAY: Duration = Duration::from_secs(5);
/// A sweep lists the owners, the checkpoints and the layers. Deletes are not billed.
const SWEEP_REQUEST_COUNT: u32 = 3;
/// A sweep of this much garbage needs no budget.
const SWEPT_GARBAGE_BYTES: u64 = 64 << 20;
const DEFERRAL_POLL_INTERVAL: Duration = Duration::from_secs(2);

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

/// The objects that existed at this replica's first sweep during one deferral of deletes. They
/// include all that existed before the deferral.
#[derive(Default)]
pub(super) struct RetainedObjects {
    deferral_end_ms: Option<u64>,
    checkpoints: BTreeSet<CheckpointId>,
    layers: BTreeSet<ObjectId>,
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
        let (mut previous_error_count, mut is_repetition) = (None, false);
        let mut swept_bytes = self.count_replacing_bytes();
        loop {
            tokio::select! {
                biased;
                result = committed.changed() => {
                    if result.is_err() {
                        return;
                    }
                    // The first sweeps of a term, and those after an error, find late puts.
                    if previous_error_count == Some(count_errors()) && !is_repetition {
                        self.wait_until_sweep_is_due(swept_bytes).await;
                    }
                }
                // An idle shard writes no checkpoint that would start this sweep.
                () = self.wait_for_deferral_change() => {}
            }
            is_repetition = false;
            if start_time.elapsed() >= LATE_PUT_DELAY {
                // This sweep sees the late puts of earlier leaders.
                previous_error_count.get_or_insert(start_error_count);
            }
            let Some(checkpoint) = committed.borrow_and_update().clone() else { continue };
            swept_bytes = self.count_replacing_bytes();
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
                    (previous_error_count, is_repetition) = (error_count, true);
                }
                committed.mark_changed();
            }
        }
    }

    /// Counts the bytes of checkpoints and compaction outputs. Each replaces about as many.
    fn count_replacing_bytes(&self) -> u64 {
        let counters = self.background.counters.lock();
        counters.checkpoint_bytes + counters.compacted_bytes
    }

    /// Waits for budget, enough garbage, nearly full disks or the longest delay. Later checkpoints share the sweep.
    async fn wait_until_sweep_is_due(&self, swept_bytes: u64) {
        let start_time = Instant::now();
        while start_time.elapsed() < self.get_max_sweep_delay()
            && self.count_replacing_bytes() - swept_bytes < SWEPT_GARBAGE_BYTES
            && self.group.get_disk_pressure() == DiskPressure::None
            && !self.try_spend_budget(SWEEP_REQUEST_COUNT)
        {
            sleep(self.config.idle_delay).await;
        }
    }

    /// Resolves once the deferral for which this replica retains objects has ended or was replaced.
    async fn wait_for_deferral_change(&self) {
        let Some(ownership) = &self.config.ownership else { return std::future::pending().await };
        loop {
            sleep(DEFERRAL_POLL_INTERVAL).await;
            let end_ms = self.background.retained_objects.lock().deferral_end_ms;
            if end_ms.is_some() && end_ms != ownership.get_deferral_end_ms() {
                return;
            }
        }
    }

    pub(super) async fn sweep_objects(&self, checkpoint: &CheckpointSummary) -> Result<()> {
        self.background.counters.lock().list_count += 2;
        debug_assert!(
            checkpoint.watermark <= self.lock_state().header.watermark,
            "the watermark of a checkpoint is committed"
        );
        let retained = self.prepare_deletes().await?;
        // Older checkpoints go first, so that none remains whose objects are gone.
        let checkpoints = list_checkpoints(&*self.object_store, self.id).await?;
        let newest_id = checkpoints.iter().copied().max();
        let garbage = checkpoints.into_iter().filter(|id| {
            checkpoint.is_garbage_checkpoint(*id) && !retained.checkpoints.contains(id)
        });
        self.delete_objects(garbage.map(CheckpointId::to_path).collect()).await?;
        self.sweep_layers(checkpoint, &retained).await?;
        newest_id.into_iter().for_each(|id| self.outrank_checkpoint(checkpoint.id, id));
        Ok(())
    }

    /// Disk images of this cluster may have stored `listed_id`, and a rebuild adopts the checkpoint
    /// with the highest name. So a leader that has stored `own_id` moves to a higher term.
    fn outrank_checkpoint(&self, own_id: CheckpointId, listed_id: CheckpointId) {
        let sequence = self.group.get_state_machine().checkpoint_sequence.load(Relaxed);
        let generation = extract_generation(own_id.epoch);
        let epoch = compose_epoch(generation, self.group.get_status().term);
        if listed_id >= (CheckpointId { epoch, sequence, ..own_id })
            && extract_generation(listed_id.epoch) == generation
        {
            self.group.skip_term(listed_id.epoch - compose_epoch(generation, 0));
        }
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
        self.sweep_layers(&summary, &*self.prepare_deletes().await?).await
    }

    /// Deletes `object_ids`, which no state of the shard has ever referred to.
    pub(super) async fn delete_unreferenced_layers(
        &self,
        object_ids: BTreeSet<ObjectId>,
    ) -> Result<()> {
        let garbage = &object_ids - &self.prepare_deletes().await?.layers;
        self.layer_store.evict_objects(|object| garbage.contains(&object));
        self.delete_objects(garbage.into_iter().map(ObjectId::to_path).collect()).await
    }

    /// Confirms that the cluster owns the storage, and returns the objects that must not be deleted.
    async fn prepare_deletes(&self) -> Result<Arc<RetainedObjects>> {
        self.confirm_storage_owner().await?;
        let deferral_end_ms =
            self.config.ownership.as_ref().and_then(Ownership::get_deferral_end_ms);
        let cached = self.background.retained_objects.lock().clone();
        if cached.deferral_end_ms == deferral_end_ms {
            return Ok(cached);
        }
        let mut retained = RetainedObjects { deferral_end_ms, ..Default::default() };
        if deferral_end_ms.is_some() {
            // In this order, the layers of each retained checkpoint are retained too.
            retained.checkpoints.extend(list_checkpoints(&*self.object_store, self.id).await?);
            retained.layers.extend(list_layer_objects(&*self.object_store, self.id).await?.keys());
        }
        let retained = Arc::new(retained);
        *self.background.retained_objects.lock() = retained.clone();
        Ok(retained)
    }

    async fn sweep_layers(
        &self,
        checkpoint: &CheckpointSummary,
        retained: &RetainedObjects,
    ) -> Result<()> {
        let mut objects = list_layer_objects(&*self.object_store, self.id).await?;
        objects.retain(|object, _| !retained.layers.contains(object));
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
