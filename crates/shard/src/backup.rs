//! A shard's part in a backup: it captures its applied state, and serves the objects of that state.
//!
//! A capture has the format of a checkpoint, but includes the unflushed writes. It needs no flush, put
//! or log entry, so the lag of a backup does not depend on the interval of checkpoints. It retains no
//! object: if a sweep comes first, the backup captures again.

mod limiter;
mod namesakes;
mod restore;

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use lazypage_core::{Digest, Result, VolumeId, bail, error, format::encode_value};
use lazypage_layers::{LayerError, ObjectId, StoredObject};
pub use limiter::CopyLimiter;
pub use namesakes::NewestPoint;

use crate::{Shard, checkpoint::Checkpoint, state::Volume};

/// What a backup needs to know about a captured state.
#[derive(Clone, Debug, Default)]
pub struct CaptureSummary {
    /// The objects that the state refers to.
    pub objects: BTreeSet<StoredObject>,
    /// No later state of the shard refers to one of its objects up to this name that `objects` lacks.
    pub watermark: Option<ObjectId>,
    /// The number of volumes that have a name.
    pub volume_count: u64,
    /// The volume that was purged last.
    pub last_purged_id: Option<VolumeId>,
    /// The Unix times of its last command and of each volume's last commit, on their leaders' clocks.
    pub change_times_ms: Vec<u64>,
    /// The digest of the captured state that the shard has restored, if any.
    pub restored_state: Option<Digest>,
}

impl CaptureSummary {
    /// Verifies and decodes the encoding of a state from [`Shard::capture_state`].
    pub async fn decode(state: &[u8]) -> Result<Self> {
        let Checkpoint { header, volumes } = Checkpoint::decode(state).await?;
        Ok(Self {
            objects: collect_objects(volumes.iter().map(|volume| &**volume)),
            watermark: header.watermark,
            volume_count: volumes.iter().filter(|volume| volume.is_named()).count() as u64,
            last_purged_id: header.iter_purged_ids().last(),
            change_times_ms: (volumes.iter().map(|volume| volume.last_commit_time_ms))
                .chain([header.time.wall_ms])
                .collect(),
            restored_state: header.restored_state,
        })
    }
}

/// Returns the encoding of a state without volumes, with the generation and the time of `other_state`,
/// which is that of another shard of the same cluster.
pub async fn build_empty_state(other_state: &[u8]) -> Result<Bytes> {
    let other = Checkpoint::decode(other_state).await?.header;
    let mut empty = Checkpoint { header: Default::default(), volumes: Vec::new() };
    (empty.header.generation, empty.header.time) = (other.generation, other.time);
    Ok(empty.encode().await)
}

pub(crate) fn collect_objects<'a>(
    volumes: impl Iterator<Item = &'a Volume>,
) -> BTreeSet<StoredObject> {
    volumes.flat_map(Volume::iter_extents).map(|extent| extent.get_stored_object()).collect()
}

impl Shard {
    /// On the leader, returns the version of the applied state, and the state unless the version is
    /// `known_version`. Call [`Self::read_barrier`] first.
    pub async fn capture_state(
        &self,
        known_version: Option<Digest>,
    ) -> Result<(Digest, Option<Checkpoint>)> {
        self.check_recovery_complete().await?;
        let term = self.get_serving_term()?;
        let state = self.lock_state();
        let position = (term, state.change_counts.commands, state.header.time);
        let version = Digest::hash_bytes(&encode_value(&position));
        Ok((version, (Some(version) != known_version).then(|| Checkpoint::capture_state(&state))))
    }

    /// On the leader, reads `range` of an object of a captured state. It fails with `SnapshotExpired`
    /// if the object has been collected, and with `Corrupt` if it is lost.
    pub async fn read_captured_object(
        &self,
        object: StoredObject,
        range: Range<u64>,
    ) -> Result<Bytes> {
        match self.layer_store.read_uncached(object, range).await {
            Err(LayerError::ObjectMissing(id)) => {
                self.read_barrier().await?;
                let state = self.lock_state();
                let refers_to_object =
                    |volume: &Volume| volume.iter_extents().any(|extent| extent.object == id);
                if let Some(volume) = state.iter_volumes().find(|volume| refers_to_object(volume)) {
                    bail!(Corrupt, "object {id} of volume {:?} is missing", volume.name);
                }
                Err(error!(SnapshotExpired, "object {id} has been collected"))
            }
            result => Ok(result?),
        }
    }

    /// Fails while a rebuild or a restore has yet to adopt a volume.
    async fn check_recovery_complete(&self) -> Result<()> {
        if self.lock_state().header.has_unfinished_restore() {
            bail!(InvalidArgument, "the restore of shard {} has not finished; repeat it", self.id);
        }
        self.check_rebuild_complete().await
    }

    pub(crate) fn collect_referenced_objects(&self) -> BTreeSet<StoredObject> {
        collect_objects(self.lock_state().iter_volumes().map(|volume| &**volume))
    }
}
