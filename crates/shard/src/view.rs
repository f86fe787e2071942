//! Reads of one snapshot, over the tail and the layers.
//!
//! A view pins nothing. Each call checks retention and takes the tail and the manifest from one
//! applied state, so it returns the snapshot's exact bytes or `SnapshotExpired`.

use lazypage_core::{
    Lsn, PageIndex, PageSet, PageSize, Result, SnapshotId, VolumeId, bail, error,
    wire::SnapshotInfo,
};

use crate::{
    PageVersion, RawPage, Shard,
    deltas::resolve_deltas,
    state::{TailPage, Volume},
};

/// Reads of one snapshot. Each call gets `SnapshotExpired` once the expiry is logged.
#[derive(Clone)]
pub struct SnapshotView {
    pub(crate) shard: Shard,
    pub(crate) info: SnapshotInfo,
}

/// Returns whether a staged commit in the tail lies in (`version`, `lsn`].
fn has_staged_after(volume: &Volume, version: Lsn, lsn: Lsn) -> bool {
    let mut staged_lsns = volume.tail.get_staged_layers().iter().map(|(lsn, _)| *lsn);
    staged_lsns.any(|staged_lsn| version < staged_lsn && staged_lsn <= lsn)
}

/// Returns what the tail has of a page, and whether the layers must be read too.
fn find_in_tail(volume: &Volume, index: PageIndex, lsn: Lsn) -> (TailPage, bool) {
    let page = volume.tail.find_page(index, lsn);
    let needs_layers = page.base.is_none() || has_staged_after(volume, page.version, lsn);
    (page, needs_layers)
}

/// Returns the newer of the two versions. An older one in a layer may be the base of the other.
fn merge_versions(
    in_tail: TailPage,
    in_layer: lazypage_layers::PageVersion,
    page_size: PageSize,
) -> Result<PageVersion> {
    if in_layer.lsn > in_tail.version {
        return Ok(PageVersion { version: in_layer.lsn, page: in_layer.page });
    }
    let page = resolve_deltas(in_tail.base.unwrap_or(in_layer.page), &in_tail.deltas, page_size)?;
    Ok(PageVersion { version: in_tail.version, page })
}

/// Returns those of `indexes` whose lookup in the tail needs the layers too.
fn list_layer_indexes<T>(indexes: &[PageIndex], lookups: &[(T, bool)]) -> Vec<PageIndex> {
    let pairs = indexes.iter().zip(lookups);
    pairs.filter(|(_, (_, needs_layers))| *needs_layers).map(|(index, _)| *index).collect()
}

/// Pairs each lookup in the tail with its result from the layers, or with the default.
fn pair_with_layers<T, L: Default>(
    lookups: Vec<(T, bool)>,
    in_layers: Vec<L>,
) -> impl Iterator<Item = (T, L)> {
    let mut in_layers = in_layers.into_iter();
    lookups.into_iter().map(move |(in_tail, needs_layers)| {
        (in_tail, needs_layers.then(|| in_layers.next()).flatten().unwrap_or_default())
    })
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
            let lookups: Vec<_> =
                indexes.iter().map(|&index| find_in_tail(volume, index, lsn)).collect();
            let manifest = volume.get_read_manifest(lsn)?;
            Ok(async move {
                let in_layers = match &list_layer_indexes(indexes, &lookups)[..] {
                    [] => Vec::new(),
                    indexes => layer_store.read_pages(&manifest, lsn, indexes).await?,
                };
                Ok(pair_with_layers(lookups, in_layers))
            })
        });
        let page_size = self.info.page_size;
        read.await?
            .map(|(in_tail, in_layer)| merge_versions(in_tail, in_layer, page_size))
            .collect()
    }

    /// Returns a page if it is in memory, without waiting.
    pub fn try_read_page(&self, index: PageIndex) -> Result<Option<PageVersion>> {
        self.check_index(index)?;
        let lsn = self.info.id.lsn;
        let state = self.shard.lock_state();
        let volume = state.get_volume(self.info.volume_id)?;
        volume.check_readable(lsn)?;
        let (in_tail, needs_layers) = find_in_tail(volume, index, lsn);
        let manifest = needs_layers.then(|| volume.get_read_manifest(lsn)).transpose()?;
        drop(state);
        let in_layer = match manifest {
            Some(manifest) => self.shard.layer_store.try_read_cached_page(&manifest, lsn, index),
            None => Some(Default::default()),
        };
        in_layer.map(|in_layer| merge_versions(in_tail, in_layer, self.info.page_size)).transpose()
    }

    /// Returns an uncompressed page if it is in memory, without waiting.
    pub fn try_read_raw_page(&self, index: PageIndex) -> Result<Option<RawPage>> {
        self.try_read_page(index)?.map(|found| self.decompress_page(found)).transpose()
    }

    /// Like [`Self::read_pages`], but the pages are uncompressed.
    pub async fn read_raw_pages(&self, indexes: &[PageIndex]) -> Result<Vec<RawPage>> {
        let pages = self.read_pages(indexes).await?;
        pages.into_iter().map(|found| self.decompress_page(found)).collect()
    }

    fn decompress_page(&self, PageVersion { version, page }: PageVersion) -> Result<RawPage> {
        Ok(RawPage { version, bytes: page.decompress(self.info.page_size)? })
    }

    /// Returns the version of a page if it is known without waiting.
    pub fn try_get_version(&self, index: PageIndex) -> Result<Option<Lsn>> {
        if index >= self.info.page_count {
            return Ok(None);
        }
        Ok(self.try_read_page(index)?.map(|found| found.version))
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
            let find_version = |&index: &PageIndex| match volume.tail.find_version(index, lsn) {
                Some(version) => (version, has_staged_after(volume, version, lsn)),
                None => (0, true),
            };
            let lookups: Vec<_> = indexes.iter().map(find_version).collect();
            let manifest = volume.get_read_manifest(lsn)?;
            Ok(async move {
                let in_layers = match &list_layer_indexes(indexes, &lookups)[..] {
                    [] => Vec::new(),
                    indexes => layer_store.get_versions(&manifest, lsn, indexes).await?,
                };
                let pairs = pair_with_layers(lookups, in_layers);
                Ok(pairs.map(|(in_tail, in_layer)| in_tail.max(in_layer)).collect())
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
