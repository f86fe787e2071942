//! Generations, and rebuilding a shard from object storage alone.
//!
//! A new cluster's first leader takes a generation above every one in object storage. Its object
//! names are therefore new, and its sweeps leave earlier generations alone until a rebuild has
//! adopted their volumes. A rebuild copies no page.

use std::sync::Arc;

use futures::future::try_join_all;
use lazypage_core::{Result, bail, error};

use crate::{
    RebuildReport, RebuiltVolume, Shard,
    background::{convert_tail, list_layer_objects, read_bases},
    checkpoint::{Checkpoint, list_checkpoints},
    command::Operation,
    naming::{NameReservation, extract_generation},
    state::{Generation, Volume},
};

/// Volumes whose adoption is proposed together.
const ADOPTION_BATCH_SIZE: usize = 256;

impl Shard {
    /// Returns the shard's generation, and logs one first if it has none.
    pub(crate) async fn ensure_generation(&self, term: u64) -> Result<Generation> {
        if let Some(generation) = self.lock_state().header.generation {
            return Ok(generation);
        }
        let checkpoints = list_checkpoints(&*self.object_store, self.id).await?;
        let objects = list_layer_objects(&*self.object_store, self.id).await?;
        let epochs = checkpoints.iter().map(|id| id.epoch).chain(objects.iter().map(|id| id.term));
        let generation = epochs.max().map_or(0, |epoch| extract_generation(epoch) + 1);
        let shard_count = self.config.shard_count;
        self.propose_in_term(term, Operation::Initialize { generation, shard_count }).await?;
        let generation = self.lock_state().header.generation;
        generation.ok_or_else(|| error!(Internal, "shard {} has no generation", self.id))
    }

    /// On the leader, returns names for new objects.
    pub(crate) async fn reserve_names(&self) -> Result<NameReservation> {
        let term = self.get_serving_term()?;
        Ok(self.names.reserve_names(self.ensure_generation(term).await?.current, term))
    }

    /// On the leader of a new cluster, adopts the volumes of a lost cluster's last checkpoint.
    ///
    /// Each volume keeps its name, LSNs, outcome records and named snapshots, and gets a new id.
    /// A repeated call returns the same report. The lost cluster must not be running.
    pub async fn rebuild_from_object_storage(&self) -> Result<RebuildReport> {
        let names = self.reserve_names().await?;
        let own = self.ensure_generation(names.term).await?;
        let Some((source, checkpoint)) = self.find_lost_checkpoint(own).await? else {
            let report = self.lock_state().header.rebuild_report.clone();
            let Some(report) = report else { return Ok(RebuildReport::default()) };
            // The earlier call may have failed before its checkpoint.
            return self.write_checkpoint().await.map(|_| Arc::unwrap_or_clone(report));
        };
        let lost_time = checkpoint.header.time;
        let mut report =
            RebuildReport { checkpoint_time_ms: Some(lost_time.wall_ms), ..Default::default() };
        let mut proposals = Vec::new();
        for volume in checkpoint.volumes {
            let mut volume = Arc::unwrap_or_clone(volume);
            if volume.head.is_importing {
                report.dropped_upload_count += 1;
                continue;
            }
            report.dropped_upload_count += volume.uploads.len() as u64;
            report.dropped_lease_count += volume.retention.get_leases().len() as u64;
            let previous_id = volume.head.snapshot.volume_id;
            // The new id is derived, so a repeated rebuild adopts nothing twice.
            volume.reissue_id(&own.current.to_le_bytes());
            volume.retention.move_to_new_clock(lost_time.clock_ms, self.read_clock(names.term));
            self.flush_detached_tail(&mut volume, &names).await?;

            let (id, lsn) = (volume.head.snapshot.volume_id, volume.head.snapshot.id.lsn);
            report.volumes.push(RebuiltVolume {
                name: volume.name.to_string(),
                previous_id,
                id,
                lsn,
            });
            let operation =
                Operation::AdoptVolume { source_generation: source.current, volume: volume.into() };
            proposals.push(self.propose_in_term(names.term, operation));
            if proposals.len() == ADOPTION_BATCH_SIZE {
                try_join_all(proposals.drain(..)).await?;
            }
        }
        try_join_all(proposals).await?;
        let operation = Operation::AdoptGenerations {
            oldest_generation: source.oldest_owned,
            report: report.clone().into(),
        };
        self.propose_in_term(names.term, operation).await?;
        self.write_checkpoint().await?;
        Ok(report)
    }

    /// Returns the last checkpoint of the newest earlier generation that still has volumes.
    async fn find_lost_checkpoint(
        &self,
        own: Generation,
    ) -> Result<Option<(Generation, Checkpoint)>> {
        let mut ids = list_checkpoints(&*self.object_store, self.id).await?;
        ids.sort();
        let mut generation_limit = own.oldest_owned;
        while let Some(&id) = ids.iter().rfind(|id| extract_generation(id.epoch) < generation_limit)
        {
            let checkpoint = Checkpoint::read_object(&*self.object_store, id).await?;
            let Some(source) = checkpoint.header.generation else {
                bail!(Corrupt, "checkpoint {} has no generation", id.to_path());
            };
            // A cluster that was started on this storage and abandoned hides no earlier one.
            generation_limit = source.oldest_owned;
            if checkpoint.volumes.is_empty() {
                continue;
            }
            if source.shard_count != own.shard_count {
                bail!(
                    InvalidArgument,
                    "the lost cluster had {} shards and this one has {}; create it with {0}",
                    source.shard_count,
                    own.shard_count
                );
            }
            return Ok(Some((source, checkpoint)));
        }
        Ok(None)
    }

    /// Moves the tail of a volume that is in no state into layers, so that its command is small.
    async fn flush_detached_tail(
        &self,
        volume: &mut Volume,
        names: &NameReservation,
    ) -> Result<()> {
        let tail = std::mem::take(&mut volume.tail);
        if !tail.get_entries().is_empty() {
            let (entries, manifest) = (tail.get_entries(), volume.manifest.clone());
            let bases = read_bases(&self.layer_store, manifest, entries).await?;
            let flush = convert_tail(volume.head.snapshot.page_size, entries, bases)?;
            for layer in self.layer_store.write_flush(vec![flush], names).await?.concat() {
                volume.manifest.append_layer(layer)?;
            }
        }
        Ok(())
    }
}
