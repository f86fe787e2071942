//! A fork is a volume on its parent's shard that starts with the parent's layers.
//!
//! No command links the two afterwards. The sweep spares the objects that any volume refers to.

use std::sync::Arc;

use lazypage_core::{
    ContentDigest, Result, SnapshotId, TransactionId, VolumeId, bail,
    wire::{CommitInfo, SnapshotInfo},
};
use serde::{Deserialize, Serialize};

use super::{
    ShardState, Volume,
    retention::Retention,
    slots::{RowidSlots, select_first_slot},
};
use crate::{VolumeHead, command::Fork};

/// The first snapshot of a fork, which no layer has a record of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ForkOrigin {
    pub parent_name: String,
    /// The `ancestor_id` of the parent, of its parent, and so on.
    pub(super) ancestor_ids: Vec<VolumeId>,
    pub snapshot: SnapshotId,
    pub page_count: u32,
    pub time_ms: u64,
    device: String,
    transaction_id: TransactionId,
}

impl ForkOrigin {
    /// Returns the first line of the fork's log.
    pub fn describe_commit(&self) -> CommitInfo {
        let Self { snapshot, time_ms, transaction_id, .. } = *self;
        let device = self.device.clone();
        CommitInfo { lsn: snapshot.lsn, time_ms, device, transaction_id, is_retained: false }
    }
}

impl ShardState {
    /// Iterates over the volumes, deleted or not, that descend from `volume`.
    pub fn iter_forks<'a>(&'a self, volume: &'a Volume) -> impl Iterator<Item = &'a Arc<Volume>> {
        self.iter_volumes().filter(|fork| {
            let pair = fork.fork_origin.as_ref().zip(volume.ancestor_id);
            pair.is_some_and(|(origin, id)| origin.ancestor_ids.contains(&id))
        })
    }

    pub(super) fn fork_volume(&mut self, fork: Fork) -> Result<()> {
        let Fork { id, name, parent: snapshot, device, name_fence, lineage } = fork;
        if self.has_created_volume(id, &name)? {
            return Ok(());
        }
        name_fence.map_or(Ok(()), |fence| self.check_name_fence(fence))?;
        self.check_name_is_free(&name)?;
        let (parent, lsn) = (self.get_volume(snapshot.volume_id)?.clone(), snapshot.id.lsn);
        parent.check_readable(lsn)?;
        if lsn > parent.manifest.get_last_lsn() {
            bail!(Unavailable, "snapshot {lsn} of volume {:?} is not flushed", parent.name);
        }
        let ancestor_id = self.update_volume(snapshot.volume_id, |parent| {
            *parent.ancestor_id.get_or_insert(snapshot.volume_id)
        })?;
        let older_ids = parent.fork_origin.iter().flat_map(|origin| &origin.ancestor_ids);
        // A hash of its own keeps a snapshot of the parent from passing as one of the fork.
        let transaction_id = TransactionId(id.0);
        let hash = match lsn {
            0 => SnapshotId::create_initial(id).hash,
            _ => snapshot.id.derive_next(transaction_id, 0, ContentDigest::default()).hash,
        };
        let time = self.header.time;
        let origin = ForkOrigin {
            parent_name: parent.name.to_string(),
            ancestor_ids: [ancestor_id].into_iter().chain(older_ids.copied()).collect(),
            snapshot: SnapshotId { lsn, hash },
            page_count: snapshot.page_count,
            time_ms: time.wall_ms,
            device,
            transaction_id,
        };
        // Such a write knows its volume only by name, and the fork may get that name.
        let first_undated_lsn = parent.first_undated_lsn.filter(|undated_lsn| *undated_lsn <= lsn);
        let parent_restore_ms = lineage.imported_at_ms.and(parent.restored_at_ms);
        let snapshot = SnapshotInfo { volume_id: id, id: origin.snapshot, ..snapshot };
        let mut retention = Retention::starting_at(lsn, time.clock_ms);
        if lsn > 0 {
            retention.update_feed_positions(|positions| {
                positions.record_snapshot(&self.header.consumers, lsn, lsn, time.clock_ms);
            });
        }
        self.insert_volume(Arc::new(Volume {
            name: name.into(),
            head: VolumeHead { snapshot, ..VolumeHead::default() },
            manifest: parent.manifest.fork_at(lsn),
            retention,
            slots: RowidSlots::starting_at(select_first_slot(id)),
            restored_at_ms: first_undated_lsn.and(Some(time.wall_ms)).or(parent_restore_ms),
            first_undated_lsn,
            fork_origin: Some(Box::new(origin)),
            lineage,
            ..Volume::default()
        }));
        self.change_counts.storage += 1;
        Ok(())
    }

    /// Returns whether a duplicate of this request has created the volume `id`.
    pub fn has_created_volume(&self, id: VolumeId, name: &str) -> Result<bool> {
        match self.volumes.get(&id) {
            Some(volume) if *volume.name == *name => Ok(true),
            Some(_) => bail!(InvalidArgument, "id {id} belongs to a volume with another name"),
            None if self.has_had_volume(id) => {
                bail!(VolumeNotFound, "the volume with the id {id} was deleted; use a new id")
            }
            None => Ok(false),
        }
    }
}
