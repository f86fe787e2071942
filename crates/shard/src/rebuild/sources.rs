//! Finds the volumes that a rebuild must adopt.
//!
//! They are in the last checkpoint of each earlier generation that no later one has adopted whole:
//! a cluster may have been lost during its own rebuild.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::TryStreamExt;
use lazypage_core::{Error, ErrorKind, Result, VolumeId, bail, error};
use lazypage_layers::ObjectId;

use super::split_lasting_error;
use crate::{
    Shard,
    background::list_layer_objects,
    checkpoint::{Checkpoint, CheckpointId, convert_storage_error, list_checkpoints},
    command::Timestamp,
    deletion::sort_by_deletion,
    naming::extract_generation,
    ownership::check_shard_count,
    state::{DeletedNames, Deletion, Generation, RetiredNames, Volume},
};

/// The number of consecutive generations through which a volume's id is followed.
const MAX_ADOPTION_COUNT: u32 = 8;
/// Every shard of a cluster has stored a checkpoint once one shard's clock has reached this.
const FIRST_CHECKPOINT_DEADLINE_MS: u64 = 60_000;

/// A volume of a lost cluster.
pub(super) struct LostVolume {
    pub volume: Volume,
    pub generation: u32,
    /// The shard clock of its checkpoint.
    pub clock_ms: u64,
    /// The volumes of later generations that have its name, and so must be adopted first.
    pub newer_namesakes: Vec<Arc<Volume>>,
}

/// What object storage holds of one shard's earlier generations.
#[derive(Default)]
pub(super) struct Sources {
    /// Those of the newest generation come first.
    pub volumes: Vec<LostVolume>,
    /// The time of the newest checkpoint that has a volume.
    pub time: Option<Timestamp>,
    /// The checkpoints account for all objects from this generation on.
    pub oldest_generation: u32,
    /// The highest purge watermark of the checkpoints.
    pub purge_watermark: Option<ObjectId>,
    /// The deleted names of the checkpoints.
    pub deleted_names: DeletedNames,
    /// The retired names of the checkpoints.
    pub retired_names: RetiredNames,
    /// The names that the checkpoints delegate to the shards of forks.
    pub delegated_names: BTreeSet<String>,
    /// Why the volumes of the generations before that one are unknown.
    pub damage: Option<Error>,
    /// For each generation that was read, the volumes that it has or had.
    known_ids: Vec<(u32, BTreeSet<VolumeId>)>,
    /// The [`Generation::id_nonce`] of each generation that was read and has one.
    id_nonces: BTreeMap<u32, [u8; 16]>,
    named_volumes: BTreeMap<Arc<str>, Vec<Arc<Volume>>>,
}

/// Returns the nonce from which a generation derives the ids of the volumes that it adopts.
fn build_adoption_nonce(generation: u32, id_nonce: Option<[u8; 16]>) -> Vec<u8> {
    generation.to_le_bytes().into_iter().chain(id_nonce.into_iter().flatten()).collect()
}

/// Gives `volume` the id that it has after its adoption by `generation`. The id is derived, so a
/// repeated rebuild adopts nothing twice. With `recovery_time_ms`, it records the previous history.
pub(super) fn assign_adopted_id(
    volume: &mut Volume,
    generation: Generation,
    recovery_time_ms: Option<u64>,
) {
    // A copy of object storage may lack the newest checkpoint, and so an undelete. A generation
    // without a nonce is of release 0.4.0, which kept such an id.
    if volume.has_final_head() && generation.id_nonce.is_some() {
        volume.record_predecessor();
    }
    if !volume.has_final_head() {
        let nonce = build_adoption_nonce(generation.current, generation.id_nonce);
        volume.reissue_id(&nonce, recovery_time_ms);
    }
}

fn create_missing_checkpoint_error() -> Error {
    error!(Corrupt, "object storage has layers but no checkpoint that names their volumes")
}

impl Sources {
    /// A volume may have passed through generations whose checkpoints release 0.2.0 has swept.
    fn has_successor(&self, volume: &Volume, generation: u32) -> bool {
        self.known_ids.iter().any(|&(last, ref known_ids)| {
            let mut ids = vec![volume.head.snapshot.volume_id];
            for adopter in generation.max(last.saturating_sub(MAX_ADOPTION_COUNT)) + 1..=last {
                let nonce = build_adoption_nonce(adopter, self.id_nonces.get(&adopter).copied());
                let derive_id = |id: &VolumeId| Volume::derive_id(*id, &nonce);
                ids.extend(Vec::from_iter(ids.iter().map(derive_id)));
            }
            ids.iter().any(|id| known_ids.contains(id))
        })
    }

    fn add_checkpoint(&mut self, generation: u32, Checkpoint { header, mut volumes }: Checkpoint) {
        let ids = volumes.iter().map(|volume| volume.head.snapshot.volume_id);
        let ids = ids.chain(header.iter_adopted_ids()).chain(header.iter_purged_ids()).collect();
        volumes.retain(|volume| !self.has_successor(volume, generation));
        self.known_ids.push((generation, ids));
        self.id_nonces.extend(header.generation.and_then(|it| Some((generation, it.id_nonce?))));
        for (digest, retired_name) in &header.retired_names {
            self.retired_names.entry(*digest).or_insert_with(|| retired_name.clone());
        }
        self.delegated_names.extend(header.name_directory.delegations.keys().cloned());
        self.purge_watermark = self.purge_watermark.max(header.purge_watermark);
        self.deleted_names.insert_older_ids(header.iter_deleted_names().collect());
        sort_by_deletion(&header, &mut volumes);
        for volume in volumes {
            self.time.get_or_insert(header.time);
            let mut newer_namesakes = Vec::new();
            if volume.is_named() {
                let namesakes = self.named_volumes.entry(volume.name.clone()).or_default();
                newer_namesakes.clone_from(namesakes);
                namesakes.push(volume.clone());
            }
            let (volume, clock_ms) = (Arc::unwrap_or_clone(volume), header.time.clock_ms);
            self.volumes.push(LostVolume { volume, generation, clock_ms, newer_namesakes });
        }
    }

    /// Replaces the clock of each deletion with the lowest value that keeps their order. They then
    /// precede the deletions on the new cluster's clock.
    fn rank_deletions(&mut self) {
        let generations =
            self.volumes.chunk_by_mut(|first, second| first.generation == second.generation);
        let deletions = generations.rev().flatten().filter_map(|it| it.volume.deletion.as_mut());
        let mut previous = Timestamp::default();
        for Deletion { time, .. } in deletions {
            time.clock_ms = previous.clock_ms + u64::from(time.wall_ms <= previous.wall_ms);
            previous = *time;
        }
    }
}

impl Shard {
    /// With `allow_damaged`, it continues past a generation whose checkpoint is missing.
    pub(super) async fn find_sources(&self, allow_damaged: bool) -> Result<Sources> {
        let mut sources = Sources::default();
        match self.read_checkpoints(&mut sources, allow_damaged).await {
            Err(error) if error.kind == ErrorKind::Corrupt => sources.damage = Some(error),
            result => result?,
        }
        sources.rank_deletions();
        Ok(sources)
    }

    /// `Corrupt` means that a checkpoint is damaged or missing.
    async fn read_checkpoints(&self, sources: &mut Sources, allow_damaged: bool) -> Result<()> {
        let mut ids = list_checkpoints(&*self.object_store, self.id).await?;
        ids.sort();
        let objects = list_layer_objects(&*self.object_store, self.id).await?;
        let epochs = ids.iter().map(|id| id.epoch).chain(objects.keys().map(|object| object.term));
        let generations = BTreeSet::from_iter(epochs.map(extract_generation));
        let own = self.lock_state().header.generation;
        if own.is_some_and(|own| generations.last() > Some(&own.current)) {
            bail!(
                InvalidArgument,
                "another cluster's objects were added to the object storage after this cluster's \
                 bootstrap; bootstrap the nodes again, and then repeat the rebuild"
            );
        }
        sources.oldest_generation = own.map_or(u32::MAX, |own| own.oldest_owned);
        while let Some(&id) =
            ids.iter().rfind(|id| extract_generation(id.epoch) < sources.oldest_generation)
        {
            let later_generations = extract_generation(id.epoch) + 1..sources.oldest_generation;
            if generations.range(later_generations).next().is_some() {
                // That generation may have had newer commits of this checkpoint's volumes.
                sources.damage = Some(create_missing_checkpoint_error());
                if !allow_damaged {
                    return Ok(());
                }
            }
            let checkpoint = Checkpoint::read_object(&*self.object_store, id).await?;
            let Some(generation) = checkpoint.header.generation else {
                bail!(Corrupt, "checkpoint {} has no generation", id.to_path());
            };
            if !checkpoint.volumes.is_empty() {
                check_shard_count(generation.shard_count, self.config.shard_count)?;
            }
            sources.oldest_generation = generation.oldest_owned.min(extract_generation(id.epoch));
            sources.add_checkpoint(generation.current, checkpoint);
        }
        if generations.first().is_some_and(|oldest| *oldest < sources.oldest_generation) {
            return Err(create_missing_checkpoint_error());
        }
        if sources.known_ids.is_empty() && own.is_none_or(|own| own.oldest_owned == own.current) {
            self.check_shard_was_new(sources.oldest_generation).await?;
        }
        Ok(())
    }

    /// Fails if another shard's checkpoint below `generation_limit` shows that this one had one too.
    async fn check_shard_was_new(&self, generation_limit: u32) -> Result<()> {
        let listing = self.object_store.list(Some(&"checkpoints".into()));
        let objects: Vec<_> = listing.try_collect().await.map_err(convert_storage_error)?;
        let ids = objects
            .iter()
            .filter_map(|it| Some((it.last_modified, CheckpointId::parse_path(&it.location)?)));
        let Some((_, id)) =
            ids.filter(|(_, id)| extract_generation(id.epoch) < generation_limit).max()
        else {
            return Ok(());
        };
        // That shard reports its own damage.
        if let Ok(checkpoint) =
            split_lasting_error(Checkpoint::read_object(&*self.object_store, id).await)?
            && checkpoint.header.time.clock_ms >= FIRST_CHECKPOINT_DEADLINE_MS
        {
            bail!(Corrupt, "object storage has checkpoints of other shards, but none of this one");
        }
        Ok(())
    }
}
