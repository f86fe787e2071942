//! Opening a snapshot, and summarizing its changes. `pages` reads its pages.
//!
//! A view pins nothing. Each call is served by the page table, which knows the retention floor, or
//! takes retention, tail and manifest from one applied state. So it returns the snapshot's exact bytes or `SnapshotExpired`.

use std::sync::Arc;

use lazypage_core::{Lsn, PageSet, Result, SnapshotId, VolumeId, error, wire::SnapshotInfo};
use lazypage_layers::PageTable;

use crate::{Shard, state::Volume};

/// Reads of one snapshot. Each call gets `SnapshotExpired` once the expiry is logged.
#[derive(Clone)]
pub struct SnapshotView {
    pub(crate) shard: Shard,
    pub(crate) info: SnapshotInfo,
    pub(crate) table: Arc<PageTable>,
}

impl Shard {
    /// Opens the applied head. Call [`Self::read_barrier`] first for a linearizable read.
    pub fn open_head(&self, volume_id: VolumeId) -> Result<SnapshotView> {
        let state = self.lock_state();
        let volume = state.get_volume(volume_id)?;
        Ok(self.create_view(volume, volume.head.snapshot))
    }

    /// `volume` must be in the locked state, and `info` one of its applied snapshots.
    pub(crate) fn create_view(&self, volume: &Volume, info: SnapshotInfo) -> SnapshotView {
        let table = volume.page_table.get_or_init(|| {
            let (head, floor) = (volume.head.snapshot, volume.retention.get_snapshot_floor());
            Arc::new(self.layer_store.create_page_table(head.volume_id, head.id.lsn, floor))
        });
        SnapshotView { shard: self.clone(), info, table: table.clone() }
    }

    /// Opens a retained snapshot, on any replica.
    ///
    /// A follower waits until it has applied `lsn`, and otherwise gives `Unavailable`. Only the
    /// leader gives `SnapshotNotFound`.
    pub async fn open_snapshot(&self, volume_id: VolumeId, lsn: Lsn) -> Result<SnapshotView> {
        self.catch_up_until(|state| {
            state.get_volume(volume_id).is_ok_and(|volume| volume.head.snapshot.id.lsn >= lsn)
        })
        .await?;
        let info = self.find_snapshot(volume_id, lsn, |volume| volume.check_readable(lsn)).await?;
        let info = info.ok_or_else(|| {
            error!(Corrupt, "retained snapshot {lsn} of volume {volume_id} has no commit record")
        })?;
        Ok(self.create_view(self.lock_state().get_stored_volume(volume_id)?, info))
    }

    /// Describes the snapshot `lsn`, which may have expired, if its commit record is still kept.
    /// `check_volume` sees the same applied state.
    pub(crate) async fn find_snapshot(
        &self,
        volume_id: VolumeId,
        lsn: Lsn,
        check_volume: impl Fn(&Volume) -> Result<()>,
    ) -> Result<Option<SnapshotInfo>> {
        let read = self.read_volume(volume_id, |volume| {
            check_volume(volume)?;
            let (known, head) = (volume.find_snapshot(lsn), volume.head.snapshot);
            let manifest = volume.manifest.clone();
            Ok(async move {
                if known.is_some() {
                    return Ok(known);
                }
                Ok(self.layer_store.get_commit(&manifest, lsn).await?.map(|commit| SnapshotInfo {
                    id: SnapshotId { lsn, hash: commit.hash },
                    page_count: commit.page_count,
                    ..head
                }))
            })
        });
        read.await
    }
}

impl SnapshotView {
    /// Returns the snapshot's id, page size and page count.
    pub fn get_info(&self) -> SnapshotInfo {
        self.info
    }

    /// Returns whether `ancestor`, which may have expired, is this snapshot or an earlier one of
    /// its history. Below the record floor no hash is kept, and the answer is `true`.
    pub async fn is_ancestor(&self, ancestor: SnapshotId) -> Result<bool> {
        if ancestor.lsn >= self.info.id.lsn {
            return Ok(ancestor == self.info.id);
        }
        let found = self.shard.find_snapshot(self.info.volume_id, ancestor.lsn, |_| Ok(())).await?;
        Ok(found.is_none_or(|info| info.id == ancestor))
    }

    /// Returns the pages whose version is newer than `since`, which may have expired.
    ///
    /// Truncated pages are included, also those past the end of the snapshot.
    pub async fn summarize_changes(&self, since: Lsn) -> Result<PageSet> {
        let (layer_store, lsn) = (&self.shard.layer_store, self.info.id.lsn);
        let read = self.shard.read_volume(self.info.volume_id, |volume| {
            volume.check_readable(lsn)?;
            let in_tail = volume.tail.summarize_changes(since, lsn);
            let manifest = volume.get_read_manifest(lsn)?;
            Ok(async move {
                let mut changed = layer_store.summarize(&manifest, since, lsn).await?;
                changed.0 |= in_tail.0;
                Ok(changed)
            })
        });
        read.await
    }
}
