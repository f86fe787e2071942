//! Rebuilding a shard from object storage alone.
//!
//! A cluster's generation is above every one in object storage. Its object names are therefore
//! new, and its sweeps leave earlier generations alone until a rebuild has adopted all their
//! volumes. A rebuild copies no page.

use std::{collections::HashMap, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use lazypage_core::{Error, ErrorKind, Result, bail, wire::RebuildOptions};
use lazypage_layers::{LayerError, ObjectId};

use crate::{
    RebuildFailure, RebuildReport, RebuiltVolume, Shard,
    background::{convert_tail, list_layer_objects},
    checkpoint::{Checkpoint, list_checkpoints},
    command::Operation,
    naming::{NameReservation, extract_generation},
    ownership::check_shard_count,
    state::{Generation, Volume},
};

/// Volumes that are verified and adopted at a time.
const VOLUMES_IN_FLIGHT: usize = 16;
/// A dry run starts again this often if it finds damage, since a running owner replaces objects.
const DRY_RUN_ATTEMPT_COUNT: usize = 3;

/// What the adoption of each volume of one checkpoint needs.
struct Rebuild {
    options: RebuildOptions,
    source: Generation,
    lost_clock_ms: u64,
    object_lengths: HashMap<ObjectId, u64>,
    /// This cluster's generation and names. A dry run has none.
    target: Option<(u32, NameReservation)>,
}

/// Passes on an error that a retry may cure, and returns any other as the value.
fn split_lasting_error<T>(result: Result<T>) -> Result<Result<T>> {
    match result {
        Err(error) if error.kind.is_transient() => Err(error),
        result => Ok(result),
    }
}

/// No sweep removes an object of the newest checkpoint, so a missing one is lost.
fn convert_layer_error(error: LayerError) -> Error {
    match error {
        LayerError::ObjectMissing(_) => Error::new(ErrorKind::Corrupt, error.to_string()),
        error => error.into(),
    }
}

impl Shard {
    /// On the leader, fails if this cluster must not take over the object storage: it has been
    /// superseded there, or has another number of shards.
    pub async fn check_takeover(&self) -> Result<()> {
        self.refresh_storage_owner().await?;
        self.check_fence()
            .map_err(|error| Error::new(ErrorKind::InvalidArgument, error.message))?;
        match self.find_lost_checkpoint().await {
            // The rebuild reports it, and recovers the other shards.
            Err(error) if error.kind == ErrorKind::Corrupt => Ok(()),
            result => result.map(drop),
        }
    }

    /// On the leader of a cluster that has taken over the object storage, verifies and adopts the
    /// volumes of the lost cluster's last checkpoint.
    ///
    /// Each volume keeps its name, LSNs, outcome records and named snapshots, and gets a new id. A
    /// deleted one keeps its id and leases too. While the report has a failure, no object of the
    /// lost cluster is deleted, and a repeated call tries the remaining volumes again.
    pub async fn rebuild_from_object_storage(
        &self,
        options: RebuildOptions,
    ) -> Result<RebuildReport> {
        let mut report = self.rebuild_once(options).await?;
        for _ in 1..DRY_RUN_ATTEMPT_COUNT {
            if options.is_dry_run && !report.failures.is_empty() {
                report = self.rebuild_once(options).await?;
            }
        }
        for RebuildFailure { volume, reason, is_adopted } in &report.failures {
            tracing::error!(shard = self.id, volume, reason, is_adopted, "a rebuild found damage");
        }
        Ok(report)
    }

    async fn rebuild_once(&self, options: RebuildOptions) -> Result<RebuildReport> {
        let mut target = None;
        if !options.is_dry_run {
            self.refresh_storage_owner().await?;
            let names = self.reserve_names().await?;
            target = Some((self.ensure_generation(names.term).await?.current, names));
        }
        let (source, checkpoint) = match self.find_lost_checkpoint().await {
            Ok(Some(found)) => found,
            Ok(None) => return self.repeat_report(options).await,
            Err(error) if error.kind == ErrorKind::Corrupt => {
                let reason = format!("shard {}: {}", self.id, error.message);
                let failures = vec![RebuildFailure { volume: None, reason, is_adopted: false }];
                return Ok(RebuildReport { failures, ..Default::default() });
            }
            Err(error) => return Err(error),
        };
        let object_lengths = list_layer_objects(&*self.object_store, self.id).await?;
        let lost_time = checkpoint.header.time;
        let rebuild =
            Rebuild { options, source, lost_clock_ms: lost_time.clock_ms, object_lengths, target };
        let initial =
            RebuildReport { checkpoint_time_ms: Some(lost_time.wall_ms), ..Default::default() };
        let report = stream::iter(checkpoint.volumes)
            .map(|volume| self.rebuild_volume(&rebuild, Arc::unwrap_or_clone(volume)))
            .buffered(VOLUMES_IN_FLIGHT)
            .try_fold(initial, |report, part| async { Ok(report.append_report(part)) })
            .await?;
        if let Some((_, names)) = &rebuild.target {
            if report.failures.iter().all(|failure| failure.is_adopted) {
                let (oldest_generation, report) = (source.oldest_owned, report.clone().into());
                let operation = Operation::AdoptGenerations { oldest_generation, report };
                self.propose_in_term(names.term, operation).await?;
            }
            self.write_checkpoint().await?;
        }
        Ok(report)
    }

    async fn repeat_report(&self, options: RebuildOptions) -> Result<RebuildReport> {
        let report = self.lock_state().header.rebuild_report.clone();
        if report.is_some() && !options.is_dry_run {
            // The earlier call may have failed before its checkpoint.
            self.write_checkpoint().await?;
        }
        Ok(report.map(Arc::unwrap_or_clone).unwrap_or_default())
    }

    /// Returns the report of one volume.
    async fn rebuild_volume(&self, rebuild: &Rebuild, mut volume: Volume) -> Result<RebuildReport> {
        let mut report = RebuildReport::default();
        if volume.head.is_importing {
            return Ok(RebuildReport { dropped_upload_count: 1, ..report });
        }
        let (previous_id, lease_count) =
            (volume.head.snapshot.volume_id, volume.retention.get_leases().len());
        report.dropped_upload_count = volume.uploads.len() as u64;
        volume.drop_uploads();
        if let Some((generation, _)) = &rebuild.target
            && !volume.has_final_head()
        {
            // The new id is derived, so a repeated rebuild adopts nothing twice.
            volume.reissue_id(&generation.to_le_bytes());
        }
        report.dropped_lease_count = (lease_count - volume.retention.get_leases().len()) as u64;
        let (name, head) = (volume.name.to_string(), volume.head.snapshot);
        let list = if volume.deletion.is_some() {
            &mut report.deleted_volumes
        } else {
            &mut report.volumes
        };
        let (mut failure, mut is_adopted) = (None, true);
        if !self.lock_state().has_had_volume(head.volume_id) {
            failure = split_lasting_error(self.verify_volume(rebuild, &volume).await)?.err();
            is_adopted = failure.is_none() || rebuild.options.allow_damaged;
            if is_adopted
                && let Err(error) = split_lasting_error(self.adopt_volume(rebuild, volume).await)?
            {
                (failure, is_adopted) = (Some(error), false);
            }
        }
        if is_adopted {
            let (id, lsn) = (head.volume_id, head.id.lsn);
            list.push(RebuiltVolume { name: name.clone(), previous_id, id, lsn });
        }
        let describe_failure =
            |error: Error| RebuildFailure { volume: Some(name), reason: error.message, is_adopted };
        report.failures.extend(failure.map(describe_failure));
        Ok(report)
    }

    /// Checks the length of every object that `volume` refers to, and then every checksum.
    async fn verify_volume(&self, rebuild: &Rebuild, volume: &Volume) -> Result<()> {
        for extent in volume.iter_extents() {
            let (object, expected) = (extent.object, extent.object_length);
            match rebuild.object_lengths.get(&object) {
                None => return Err(convert_layer_error(LayerError::ObjectMissing(object))),
                Some(&length) if length != expected => {
                    bail!(Corrupt, "object {object} has {length} bytes, expected {expected}")
                }
                Some(_) => {}
            }
        }
        if !rebuild.options.skip_checksums {
            for layer in volume.get_read_manifest(volume.head.snapshot.id.lsn)?.get_layers() {
                self.layer_store.verify_layer(layer).await.map_err(convert_layer_error)?;
            }
        }
        Ok(())
    }

    async fn adopt_volume(&self, rebuild: &Rebuild, mut volume: Volume) -> Result<()> {
        let Some((_, names)) = &rebuild.target else { return Ok(()) };
        volume.move_to_new_clock(rebuild.lost_clock_ms, self.read_clock(names.term));
        match self.flush_detached_tail(&mut volume, names).await {
            Err(error) if error.kind == ErrorKind::Corrupt && rebuild.options.allow_damaged => {}
            result => result?,
        }
        let source_generation = rebuild.source.current;
        let operation = Operation::AdoptVolume { source_generation, volume: volume.into() };
        self.propose_in_term(names.term, operation).await.map(drop)
    }

    /// Returns the last checkpoint of the newest earlier generation that still has volumes.
    /// `Corrupt` means that the shard's checkpoint is damaged or missing.
    async fn find_lost_checkpoint(&self) -> Result<Option<(Generation, Checkpoint)>> {
        let mut ids = list_checkpoints(&*self.object_store, self.id).await?;
        ids.sort();
        let own = self.lock_state().header.generation;
        let mut generation_limit = own.map_or(u32::MAX, |own| own.oldest_owned);
        while let Some(&id) = ids.iter().rfind(|id| extract_generation(id.epoch) < generation_limit)
        {
            let checkpoint = Checkpoint::read_object(&*self.object_store, id).await?;
            let Some(source) = checkpoint.header.generation else {
                bail!(Corrupt, "checkpoint {} has no generation", id.to_path());
            };
            // A cluster that was started on this storage and abandoned hides no earlier one.
            generation_limit = source.oldest_owned;
            if !checkpoint.volumes.is_empty() {
                check_shard_count(source.shard_count, self.config.shard_count)?;
                return Ok(Some((source, checkpoint)));
            }
        }
        let objects = list_layer_objects(&*self.object_store, self.id).await?;
        if objects.keys().any(|object| extract_generation(object.term) < generation_limit) {
            bail!(Corrupt, "object storage has layers but no checkpoint that names their volumes");
        }
        Ok(None)
    }

    /// Moves the tail of a volume that is in no state into layers, so that its command is small.
    /// After an error the volume is unchanged.
    async fn flush_detached_tail(
        &self,
        volume: &mut Volume,
        names: &NameReservation,
    ) -> Result<()> {
        let (entries, mut manifest) = (volume.tail.get_entries(), volume.manifest.clone());
        if !entries.is_empty() {
            let flush = convert_tail(&self.layer_store, volume, entries).await;
            let flush = flush.map_err(convert_layer_error)?;
            for layer in self.layer_store.write_flush(vec![flush], names).await?.concat() {
                manifest.append_layer(layer)?;
            }
            (volume.manifest, volume.tail) = (manifest, Default::default());
        }
        Ok(())
    }
}
