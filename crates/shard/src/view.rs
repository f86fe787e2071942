//! Reads of one snapshot, over the tail and the layers.
//!
//! A view pins nothing. Each call checks retention and takes the tail and the manifest from one
//! applied state, so it returns the snapshot's exact bytes or `SnapshotExpired`.

use lazypage_core::{
    Lsn, PageIndex, PageSet, Result, SnapshotId, VolumeId, bail, error, wire::SnapshotInfo,
};

use crate::{PageVersion, Shard, state::Volume};

/// Reads of one snapshot. Each call gets `SnapshotExpired` once the expiry is logged.
#[derive(Clone)]
pub struct SnapshotView {
    pub(crate) shard: Shard,
    pub(crate) info: SnapshotInfo,
}

/// What the tail knows about some pages.
struct TailLookup {
    /// The newest version of each page in the tail, or the default.
    versions: Vec<PageVersion>,
    /// The offsets in `versions` of the pages for which a layer may hold a newer version.
    unresolved_offsets: Vec<usize>,
    unresolved_indexes: Vec<PageIndex>,
}

/// Returns the version of a page in the tail, and whether no layer can hold a newer one.
fn find_in_tail(volume: &Volume, index: PageIndex, lsn: Lsn) -> (PageVersion, bool) {
    let Some(page) = volume.tail.find_page(index, lsn) else {
        return (PageVersion::default(), false);
    };
    let mut staged_lsns = volume.tail.get_staged_layers().iter().map(|(lsn, _)| *lsn);
    let is_final = !staged_lsns.any(|staged_lsn| page.version < staged_lsn && staged_lsn <= lsn);
    (page, is_final)
}

impl TailLookup {
    fn search_tail(volume: &Volume, indexes: &[PageIndex], lsn: Lsn) -> Self {
        let mut lookup = Self {
            versions: Vec::with_capacity(indexes.len()),
            unresolved_offsets: Vec::new(),
            unresolved_indexes: Vec::new(),
        };
        for (offset, &index) in indexes.iter().enumerate() {
            let (page, is_final) = find_in_tail(volume, index, lsn);
            lookup.versions.push(page);
            if !is_final {
                lookup.unresolved_offsets.push(offset);
                lookup.unresolved_indexes.push(index);
            }
        }
        lookup
    }
}

fn select_newer(in_tail: PageVersion, in_layer: lazypage_layers::PageVersion) -> PageVersion {
    if in_layer.lsn > in_tail.version {
        return PageVersion { version: in_layer.lsn, page: in_layer.page };
    }
    in_tail
}

impl Shard {
    /// Opens the applied head. Call [`Self::read_barrier`] first for a linearizable read.
    pub fn open_head(&self, volume_id: VolumeId) -> Result<SnapshotView> {
        Ok(SnapshotView { shard: self.clone(), info: self.get_head(volume_id)?.snapshot })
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
        Ok(SnapshotView { shard: self.clone(), info })
    }

    /// Describes the snapshot `lsn`, which may have expired, if its commit record is still kept.
    /// `check_volume` sees the same applied state.
    async fn find_snapshot(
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

    fn check_index(&self, index: PageIndex) -> Result<()> {
        let (lsn, page_count) = (self.info.id.lsn, self.info.page_count);
        if index >= page_count {
            bail!(PageOutOfRange, "page {index} is past the {page_count} pages of snapshot {lsn}");
        }
        Ok(())
    }

    /// Returns the pages in the order of `indexes`. `PageOutOfRange` if one is past the end.
    pub async fn read_pages(&self, indexes: &[PageIndex]) -> Result<Vec<PageVersion>> {
        indexes.iter().try_for_each(|&index| self.check_index(index))?;
        let (layer_store, lsn) = (&self.shard.layer_store, self.info.id.lsn);
        let read = self.shard.read_volume(self.info.volume_id, |volume| {
            volume.check_readable(lsn)?;
            let TailLookup { mut versions, unresolved_offsets, unresolved_indexes } =
                TailLookup::search_tail(volume, indexes, lsn);
            let manifest = volume.get_read_manifest(lsn)?;
            Ok(async move {
                if !unresolved_indexes.is_empty() {
                    let pages = layer_store.read_pages(&manifest, lsn, &unresolved_indexes).await?;
                    for (offset, page) in unresolved_offsets.into_iter().zip(pages) {
                        versions[offset] =
                            select_newer(std::mem::take(&mut versions[offset]), page);
                    }
                }
                Ok(versions)
            })
        });
        read.await
    }

    /// Returns a page if it is in memory, without waiting.
    pub fn try_read_page(&self, index: PageIndex) -> Result<Option<PageVersion>> {
        self.check_index(index)?;
        let lsn = self.info.id.lsn;
        let state = self.shard.lock_state();
        let volume = state.get_volume(self.info.volume_id)?;
        volume.check_readable(lsn)?;
        let (in_tail, is_final) = find_in_tail(volume, index, lsn);
        if is_final {
            return Ok(Some(in_tail));
        }
        let manifest = volume.get_read_manifest(lsn)?;
        drop(state);
        let in_layer = self.shard.layer_store.try_read_cached_page(&manifest, lsn, index);
        Ok(in_layer.map(|in_layer| select_newer(in_tail, in_layer)))
    }

    /// Returns versions in the order of `indexes`, which may be past the end. It reads no page.
    pub async fn get_versions(&self, indexes: &[PageIndex]) -> Result<Vec<Lsn>> {
        /// Bounds the time for which one call keeps commands from being applied.
        const BATCH_SIZE: usize = 8192;
        let mut versions = Vec::with_capacity(indexes.len());
        for batch in indexes.chunks(BATCH_SIZE) {
            versions.extend(self.get_batch_versions(batch).await?);
        }
        Ok(versions)
    }

    async fn get_batch_versions(&self, indexes: &[PageIndex]) -> Result<Vec<Lsn>> {
        let (layer_store, lsn) = (&self.shard.layer_store, self.info.id.lsn);
        let read = self.shard.read_volume(self.info.volume_id, |volume| {
            volume.check_readable(lsn)?;
            let lookup = TailLookup::search_tail(volume, indexes, lsn);
            let manifest = volume.get_read_manifest(lsn)?;
            Ok(async move {
                let mut versions: Vec<_> =
                    lookup.versions.iter().map(|page| page.version).collect();
                if !lookup.unresolved_indexes.is_empty() {
                    let found =
                        layer_store.get_versions(&manifest, lsn, &lookup.unresolved_indexes);
                    for (offset, version) in lookup.unresolved_offsets.iter().zip(found.await?) {
                        versions[*offset] = versions[*offset].max(version);
                    }
                }
                Ok(versions)
            })
        });
        read.await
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
