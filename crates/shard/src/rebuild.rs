//! Rebuilding a shard from object storage alone.
//!
//! A cluster's generation is above every one in object storage. Its object names are therefore
//! new, and its sweeps leave earlier generations alone until a rebuild has adopted all their
//! volumes. A rebuild copies no page.

mod sources;

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use lazypage_core::{Digest, Error, ErrorKind, Result, bail, wire::RebuildOptions};
use lazypage_layers::{LayerError, ObjectId};
use sources::{LostVolume, Sources, assign_adopted_id};

use crate::{
    RebuildFailure, RebuildReport, RebuiltVolume, Shard,
    background::convert_tail,
    backup::collect_objects,
    command::Operation,
    naming::NameReservation,
    state::{DeletedNames, Generation, LINEAGE_CLUSTER_VERSION, RetiredNames, Volume},
};

/// Volumes that are verified and adopted at a time.
const VOLUMES_IN_FLIGHT: usize = 16;
/// The retired names that one command adopts.
const NAMES_PER_COMMAND: usize = 1024;
/// A dry run starts again this often if it finds damage, since a running owner replaces objects.
const DRY_RUN_ATTEMPT_COUNT: usize = 3;

/// What the adoption of each volume needs.
struct Rebuild {
    options: RebuildOptions,
    object_lengths: HashMap<ObjectId, u64>,
    /// This cluster's generation and names. A dry run has none.
    target: Option<(Generation, NameReservation)>,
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
        self.find_sources(false).await.map(drop)
    }

    /// On the leader, fails while object storage has volumes that a rebuild has yet to adopt. It reads
    /// the storage only until the shard has adopted its predecessors.
    pub async fn check_rebuild_complete(&self) -> Result<()> {
        let Some(generation) = self.find_incomplete_generation().await? else { return Ok(()) };
        for LostVolume { mut volume, .. } in self.find_sources(true).await?.volumes {
            assign_adopted_id(&mut volume, generation, None);
            if !volume.head.is_importing
                && !self.lock_state().has_had_volume(volume.head.snapshot.volume_id)
            {
                let (recovery, command) = match self.lock_state().header.has_unfinished_restore() {
                    true => ("restore", "backup restore"),
                    false => ("rebuild", "cluster rebuild"),
                };
                bail!(
                    InvalidArgument,
                    "the {recovery} has not recovered volume {:?} yet; wait for `lazypage \
                     {command}`, or repeat it",
                    volume.name
                );
            }
        }
        Ok(())
    }

    /// Returns this cluster's generation, if it may have predecessors that a rebuild has yet to adopt.
    async fn find_incomplete_generation(&self) -> Result<Option<Generation>> {
        let generation = self.find_later_generation().await?;
        let has_report = self.lock_state().header.rebuild_report.is_some();
        Ok(generation.filter(|it| it.oldest_owned >= it.current && !has_report))
    }

    /// Returns this cluster's generation, unless that is the first in its object storage.
    async fn find_later_generation(&self) -> Result<Option<Generation>> {
        let generation = self.lock_state().header.generation;
        let generation = match generation {
            Some(generation) => generation,
            None => self.ensure_generation(self.get_serving_term()?).await?,
        };
        let Some(ownership) = &self.config.ownership else { return Ok(None) };
        Ok((!ownership.is_first_generation(generation.current).await).then_some(generation))
    }

    /// Returns the number of the applied generation. A restore raises it.
    pub fn get_generation_number(&self) -> Option<u32> {
        self.lock_state().header.generation.map(|generation| generation.current)
    }

    /// On the leader, returns the number of the generation, if that may adopt or have adopted volumes.
    pub async fn find_adopting_generation(&self) -> Result<Option<u32>> {
        Ok(self.find_later_generation().await?.map(|generation| generation.current))
    }

    /// On the leader, returns the names of the lost cluster's forks that a rebuild has yet to adopt, without
    /// the deleted ones. It returns `None` while the checkpoint of a restore is not stored.
    pub async fn list_lost_fork_names(&self) -> Result<Option<BTreeSet<Arc<str>>>> {
        let mut names = BTreeSet::new();
        let Some(generation) = self.find_incomplete_generation().await? else {
            return Ok(Some(names));
        };
        let Sources { volumes, oldest_generation, .. } = self.find_sources(true).await?;
        if oldest_generation >= generation.current
            && self.lock_state().header.has_unfinished_restore()
        {
            return Ok(None);
        }
        for LostVolume { mut volume, .. } in volumes {
            if volume.fork_origin.is_some() && volume.is_named() {
                assign_adopted_id(&mut volume, generation, None);
                if !self.lock_state().has_had_volume(volume.head.snapshot.volume_id) {
                    names.insert(volume.name);
                }
            }
        }
        Ok(Some(names))
    }

    /// On the leader of the home shard of `name`, before a volume takes it. While a rebuild is
    /// incomplete, this adopts the lost cluster's uses of that name.
    pub async fn adopt_lost_name(&self, name: &str) -> Result<()> {
        if self.find_incomplete_generation().await?.is_none() {
            return Ok(());
        }
        let Sources { volumes, deleted_names, mut retired_names, delegated_names, .. } =
            self.find_sources(true).await?;
        let (digest, mut used_names) =
            (Digest::hash_bytes(name.as_bytes()), DeletedNames::default());
        let has_name = |it: &LostVolume| *it.volume.name == *name && !it.volume.head.is_importing;
        if deleted_names.contains_id(&digest)
            || delegated_names.contains(name)
            || volumes.iter().any(has_name)
        {
            used_names.insert_id(digest, ());
        }
        retired_names.retain(|other, _| *other == digest);
        self.adopt_names(self.get_serving_term()?, used_names, retired_names).await
    }

    async fn adopt_names(
        &self,
        term: u64,
        deleted_names: DeletedNames,
        retired_names: RetiredNames,
    ) -> Result<()> {
        let operation = Operation::AdoptDeletedNames(deleted_names.iter_ids().copied().collect());
        self.propose_in_term(term, operation).await?;
        if self.has_cluster_version(LINEAGE_CLUSTER_VERSION) {
            for names_batch in Vec::from_iter(retired_names).chunks(NAMES_PER_COMMAND) {
                let operation = Operation::AdoptRetiredNames(names_batch.iter().cloned().collect());
                self.propose_in_term(term, operation).await?;
            }
        }
        Ok(())
    }

    /// On the leader of a cluster that has taken over the object storage, verifies and adopts the
    /// volumes of the lost cluster's last checkpoint.
    ///
    /// Each volume keeps its name, LSNs, outcome records and named snapshots, and gets a new id. A
    /// deleted one keeps its leases too, and its devices continue. While the report has a failure, no object of the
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
            target = Some((self.ensure_generation(names.term).await?, names));
        }
        let Sources {
            volumes,
            time,
            oldest_generation,
            damage,
            purge_watermark,
            deleted_names,
            retired_names,
            ..
        } = self.find_sources(options.allow_damaged).await?;
        let failures = Vec::from_iter(damage.map(|error| {
            let reason = format!("shard {}: {}", self.id, error.message);
            // Otherwise a loss in an old generation would fail every later rebuild.
            let is_adopted = options.allow_damaged && !volumes.is_empty();
            RebuildFailure { volume: None, reason, is_adopted }
        }));
        let checkpoint_time_ms = time.map(|time| time.wall_ms);
        let initial = RebuildReport { checkpoint_time_ms, failures, ..Default::default() };
        // The garbage of a generation without volumes must be adopted too.
        let own_generation = self.lock_state().header.generation;
        let is_adopted = own_generation.is_none_or(|own| own.oldest_owned <= oldest_generation);
        // A shard without a predecessor also records that its rebuild is complete.
        let needs_report = target.is_some()
            && initial.failures.is_empty()
            && self.lock_state().header.rebuild_report.is_none();
        if volumes.is_empty() && is_adopted && !needs_report {
            return Ok(self.repeat_report(options).await?.append_report(initial));
        }
        if target.is_some() && volumes.iter().any(|it| it.volume.tail.get_byte_count() > 0) {
            // To a later rebuild, layers without a checkpoint of their generation are damage.
            self.write_checkpoint().await?;
        }
        let referenced = collect_objects(volumes.iter().map(|lost| &lost.volume));
        let object_lengths = self.list_readable_objects(&referenced).await?;
        let rebuild = Rebuild { options, object_lengths, target };
        let mut report = initial;
        let (first, second): (Vec<_>, _) =
            volumes.into_iter().partition(|it| it.newer_namesakes.is_empty());
        for volumes in [first, second] {
            report = stream::iter(volumes)
                .map(|lost| self.rebuild_volume(&rebuild, lost))
                .buffered(VOLUMES_IN_FLIGHT)
                .try_fold(report, |report, part| async { Ok(report.append_report(part)) })
                .await?;
        }
        if let Some((_, names)) = &rebuild.target {
            if let Some(watermark) = purge_watermark {
                self.propose_in_term(names.term, Operation::AdoptPurgeWatermark(watermark)).await?;
            }
            self.adopt_names(names.term, deleted_names, retired_names).await?;
            if report.failures.iter().all(|failure| failure.is_adopted) {
                let report = report.clone().into();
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
    async fn rebuild_volume(
        &self,
        rebuild: &Rebuild,
        mut lost: LostVolume,
    ) -> Result<RebuildReport> {
        let volume = &mut lost.volume;
        let mut report = RebuildReport::default();
        if volume.head.is_importing {
            return Ok(RebuildReport { dropped_upload_count: 1, ..report });
        }
        let (previous_id, lease_count) =
            (volume.head.snapshot.volume_id, volume.retention.get_leases().len());
        report.dropped_upload_count = volume.uploads.len() as u64;
        volume.drop_uploads();
        if let Some((generation, _)) = &rebuild.target {
            let has_lineage = self.has_cluster_version(LINEAGE_CLUSTER_VERSION);
            assign_adopted_id(
                volume,
                *generation,
                has_lineage.then(|| (self.config.wall_clock.0)()),
            );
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
            failure = split_lasting_error(self.verify_volume(rebuild, volume).await)?.err();
            is_adopted = failure.is_none() || rebuild.options.allow_damaged;
            if is_adopted
                && let Err(error) = split_lasting_error(self.adopt_volume(rebuild, lost).await)?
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

    async fn adopt_volume(&self, rebuild: &Rebuild, lost: LostVolume) -> Result<()> {
        let LostVolume { mut volume, generation: source_generation, clock_ms, newer_namesakes } =
            lost;
        let Some((generation, names)) = &rebuild.target else { return Ok(()) };
        for mut namesake in newer_namesakes.into_iter().map(Arc::unwrap_or_clone) {
            assign_adopted_id(&mut namesake, *generation, None);
            if !self.lock_state().has_had_volume(namesake.head.snapshot.volume_id) {
                bail!(
                    VolumeExists,
                    "a newer volume named {:?} must be recovered first",
                    volume.name
                );
            }
        }
        volume.move_to_new_clock(clock_ms, self.read_clock(names.term));
        match self.flush_detached_tail(&mut volume, names).await {
            Err(error) if error.kind == ErrorKind::Corrupt && rebuild.options.allow_damaged => {}
            result => result?,
        }
        let notifies_consumers = self.has_cluster_version(crate::feed::FEED_CLUSTER_VERSION);
        let operation =
            Operation::AdoptVolume { source_generation, volume: volume.into(), notifies_consumers };
        self.propose_in_term(names.term, operation).await.map(drop)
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
