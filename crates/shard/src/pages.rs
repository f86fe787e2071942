//! Reads of the pages of one snapshot, over the page table, the tail and the layers.
//!
//! A hit in the page table needs no state lock. Any other page is looked up in the tail under that
//! lock, and decoded without it. Only applied commits are read, so only they enter a cache.

use std::sync::Arc;

use lazypage_core::{CompressedPage, Lsn, PageIndex, PageSet, Result, bail};
use lazypage_layers::{Manifest, PageArena, SharedSnapshot, VolumeReader};

use crate::{
    PageVersion, RawPage, SnapshotView,
    deltas::resolve_deltas,
    state::{TailPage, Volume},
};

/// Bounds the time for which one call keeps commands from being applied.
const VERSION_BATCH_LENGTH: usize = 8192;

/// For more pages than this, a summary of the whole volume costs less than their versions.
const MAX_VERSION_LOOKUP_COUNT: u64 = 2048;
/// A lookup in the tail costs about as much as summarizing this many of its versions.
const WRITES_PER_LOOKUP: usize = 8;

/// What the tail has of a page, and whether the layers must be read too.
type Lookup<T> = (T, bool);

/// Returns whether a staged commit in the tail lies in (`version`, `lsn`].
fn has_staged_after(volume: &Volume, version: Lsn, lsn: Lsn) -> bool {
    let mut staged_lsns = volume.tail.get_staged_layers().iter().map(|(lsn, _)| *lsn);
    staged_lsns.any(|staged_lsn| version < staged_lsn && staged_lsn <= lsn)
}

/// Returns those of `indexes` whose lookup in the tail needs the layers too.
fn list_layer_indexes<T>(indexes: &[PageIndex], lookups: &[Lookup<T>]) -> Vec<PageIndex> {
    let pairs = indexes.iter().zip(lookups);
    pairs.filter(|(_, (_, needs_layers))| *needs_layers).map(|(index, _)| *index).collect()
}

/// Pairs each lookup in the tail with its result from the layers, or with the default.
fn pair_with_layers<T, L: Default>(
    lookups: Vec<Lookup<T>>,
    in_layers: Vec<L>,
) -> impl Iterator<Item = (T, L)> {
    let mut in_layers = in_layers.into_iter();
    lookups.into_iter().map(move |(in_tail, needs_layers)| {
        (in_tail, needs_layers.then(|| in_layers.next()).flatten().unwrap_or_default())
    })
}

impl SnapshotView {
    fn check_indexes(&self, indexes: &[PageIndex]) -> Result<()> {
        let (lsn, page_count) = (self.info.id.lsn, self.info.page_count);
        if let Some(index) = indexes.iter().find(|index| **index >= page_count) {
            bail!(PageOutOfRange, "page {index} is past the {page_count} pages of snapshot {lsn}");
        }
        Ok(())
    }

    /// Returns the manifest with the staged commits in the tail. Fails if the snapshot has expired
    /// in the state that has `volume`.
    fn get_manifest(&self, volume: &Volume) -> Result<Manifest> {
        volume.check_readable(self.info.id.lsn)?;
        volume.get_read_manifest(self.info.id.lsn)
    }

    fn open_reader<'a>(&'a self, manifest: &'a Manifest) -> VolumeReader<'a> {
        VolumeReader {
            store: &self.shard.layer_store,
            table: &self.table,
            page_size: self.info.page_size,
            manifest,
            lsn: self.info.id.lsn,
        }
    }

    fn look_up_page(&self, volume: &Volume, index: PageIndex) -> Lookup<TailPage> {
        let lsn = self.info.id.lsn;
        let page = volume.tail.find_page(index, lsn, |it| self.table.find_version(index, it));
        let needs_layers = page.base.is_none() || has_staged_after(volume, page.version, lsn);
        (page, needs_layers)
    }

    fn look_up_version(&self, volume: &Volume, index: PageIndex) -> Lookup<Lsn> {
        match volume.tail.find_version(index, self.info.id.lsn) {
            Some(version) => (version, has_staged_after(volume, version, self.info.id.lsn)),
            None => (0, true),
        }
    }

    /// Returns the page of `in_tail`. Without a base, it starts from `in_layer`.
    fn resolve_tail_page(&self, in_tail: TailPage, in_layer: CompressedPage) -> Result<RawPage> {
        let TailPage { version, base, deltas, .. } = in_tail;
        let base = base.unwrap_or(in_layer).decompress(self.info.page_size)?;
        Ok(RawPage { version, bytes: resolve_deltas(base, &deltas)? })
    }

    /// Returns the newer of the two versions, and caches it. An older one in a layer may be the
    /// base of the other.
    fn merge_raw_versions(
        &self,
        index: PageIndex,
        in_tail: TailPage,
        in_layer: RawPage,
    ) -> Result<RawPage> {
        let page = match in_layer.version > in_tail.version || in_tail.version == 0 {
            true => in_layer,
            false => self.resolve_tail_page(in_tail, CompressedPage(in_layer.bytes))?,
        };
        self.table.insert_page(index, self.info.id.lsn, &page);
        Ok(page)
    }

    fn find_in_table(&self, index: PageIndex) -> Option<RawPage> {
        self.table.read_page(index, self.info.id.lsn)
    }

    /// Reads a page that the table lacks, if that needs no I/O.
    fn try_load_page(&self, index: PageIndex) -> Result<Option<RawPage>> {
        let (manifest, (in_tail, needs_layers)) = {
            let state = self.shard.lock_state();
            let volume = state.get_stored_volume(self.info.volume_id)?;
            (self.get_manifest(volume)?, self.look_up_page(volume, index))
        };
        let in_layer = match needs_layers {
            true => self.open_reader(&manifest).try_read_page(index),
            false => Some(RawPage::default()),
        };
        in_layer.map(|in_layer| self.merge_raw_versions(index, in_tail, in_layer)).transpose()
    }

    /// Returns an uncompressed page if that needs no I/O. On `None`, call [`Self::read_raw_pages`].
    pub fn try_read_raw_page(&self, index: PageIndex) -> Result<Option<RawPage>> {
        self.check_indexes(&[index])?;
        self.find_in_table(index).map_or_else(|| self.try_load_page(index), |page| Ok(Some(page)))
    }

    /// Returns the shared memory that holds the cached pages.
    pub fn get_page_arena(&self) -> &Arc<PageArena> {
        self.shard.layer_store.get_page_arena()
    }

    /// Returns the name of this snapshot in shared memory. What a worker has read under it counts
    /// only after [`Self::confirm_shared_reads`].
    pub fn share_snapshot(&self) -> SharedSnapshot {
        self.table.share_snapshot(self.info.id.lsn)
    }

    /// Counts a worker's reads of `indexes`. Fails if the snapshot has expired.
    pub fn confirm_shared_reads(&self, indexes: &[PageIndex]) -> Result<()> {
        if indexes.is_empty() || self.table.record_shared_reads(indexes, self.info.id.lsn) {
            return Ok(());
        }
        let state = self.shard.lock_state();
        state.get_stored_volume(self.info.volume_id)?.check_readable(self.info.id.lsn)
    }

    /// Returns uncompressed pages in the order of `indexes`, and caches them. `PageOutOfRange` if
    /// one is past the end.
    pub async fn read_raw_pages(&self, indexes: &[PageIndex]) -> Result<Vec<RawPage>> {
        self.check_indexes(indexes)?;
        let found: Vec<_> = indexes.iter().map(|index| self.find_in_table(*index)).collect();
        let missing = indexes.iter().zip(&found).filter(|(_, page)| page.is_none());
        let missing: Vec<_> = missing.map(|(index, _)| *index).collect();
        let mut loaded = match missing.is_empty() && !indexes.is_empty() {
            true => Vec::new().into_iter(),
            // The box keeps the future of a hit small.
            false => Box::pin(self.load_pages(&missing)).await?.into_iter(),
        };
        Ok(found.into_iter().filter_map(|page| page.or_else(|| loaded.next())).collect())
    }

    async fn load_pages(&self, indexes: &[PageIndex]) -> Result<Vec<RawPage>> {
        let read = self.shard.read_volume(self.info.volume_id, |volume| {
            let manifest = self.get_manifest(volume)?;
            let lookups: Vec<_> = indexes.iter().map(|it| self.look_up_page(volume, *it)).collect();
            Ok(async move {
                let layer_indexes = list_layer_indexes(indexes, &lookups);
                let in_layers = self.open_reader(&manifest).read_pages(&layer_indexes).await?;
                Ok(pair_with_layers(lookups, in_layers))
            })
        });
        let pairs = indexes.iter().zip(read.await?);
        pairs
            .map(|(index, (in_tail, in_layer))| self.merge_raw_versions(*index, in_tail, in_layer))
            .collect()
    }

    /// Returns pages compressed singly, for a scan. A page in a layer is neither decompressed nor
    /// cached, but one in the tail may be compressed for each call.
    pub async fn read_pages(&self, indexes: &[PageIndex]) -> Result<Vec<PageVersion>> {
        self.check_indexes(indexes)?;
        let read = self.shard.read_volume(self.info.volume_id, |volume| {
            let manifest = self.get_manifest(volume)?;
            let lookups: Vec<_> = indexes.iter().map(|it| self.look_up_page(volume, *it)).collect();
            Ok(async move {
                let (store, lsn) = (&self.shard.layer_store, self.info.id.lsn);
                let in_layers = store
                    .read_pages(&manifest, lsn, &list_layer_indexes(indexes, &lookups))
                    .await?;
                Ok(pair_with_layers(lookups, in_layers))
            })
        });
        let merge_versions = |index, in_tail: TailPage, in_layer: lazypage_layers::PageVersion| {
            if in_layer.lsn > in_tail.version || in_tail.version == 0 {
                return Ok(PageVersion { version: in_layer.lsn, page: in_layer.page });
            }
            if let Some(page) = in_tail
                .base
                .clone()
                .filter(|_| in_tail.deltas.is_empty() && !in_tail.is_base_cached)
            {
                return Ok(PageVersion { version: in_tail.version, page });
            }
            let page = self.resolve_tail_page(in_tail, in_layer.page)?;
            self.table.insert_page(index, self.info.id.lsn, &page);
            Ok(PageVersion { version: page.version, page: CompressedPage::compress(&page.bytes) })
        };
        let pairs = indexes.iter().zip(read.await?);
        pairs
            .map(|(index, (in_tail, in_layer))| merge_versions(*index, in_tail, in_layer))
            .collect()
    }

    /// Returns those of `pages` whose version is newer than `since`, which may have expired.
    pub async fn find_changed_pages(&self, pages: &PageSet, since: Lsn) -> Result<PageSet> {
        if pages.len() > MAX_VERSION_LOOKUP_COUNT {
            return Ok(PageSet(self.summarize_changes(since).await?.0 & &pages.0));
        }
        let read = self.shard.read_volume(self.info.volume_id, |volume| {
            let (manifest, tail, lsn) =
                (self.get_manifest(volume)?, &volume.tail, self.info.id.lsn);
            let mut changed = if tail.count_writes(since)
                <= WRITES_PER_LOOKUP * pages.len() as usize
            {
                tail.summarize_changes(since, lsn).0 & &pages.0
            } else {
                pages.iter().filter(|index| tail.find_version(*index, lsn) > Some(since)).collect()
            };
            Ok(async move {
                if manifest.get_last_lsn() > since {
                    let indexes = pages.iter().filter(|it| !changed.contains(*it)).collect();
                    let store = &self.shard.layer_store;
                    changed.extend(store.find_changed_pages(&manifest, since, lsn, indexes).await?);
                }
                Ok(PageSet(changed))
            })
        });
        read.await
    }

    /// Returns versions in the order of `indexes`, which may be past the end. It reads no page.
    pub async fn get_versions(&self, indexes: &[PageIndex]) -> Result<Vec<Lsn>> {
        let mut versions = Vec::with_capacity(indexes.len());
        for batch in indexes.chunks(VERSION_BATCH_LENGTH) {
            let read = self.shard.read_volume(self.info.volume_id, |volume| {
                let manifest = self.get_manifest(volume)?;
                let lookups: Vec<_> =
                    batch.iter().map(|it| self.look_up_version(volume, *it)).collect();
                Ok(async move {
                    let layer_indexes = list_layer_indexes(batch, &lookups);
                    let in_layers = self
                        .shard
                        .layer_store
                        .get_versions(&manifest, self.info.id.lsn, &layer_indexes)
                        .await?;
                    Ok(pair_with_layers(lookups, in_layers))
                })
            });
            versions.extend(read.await?.map(|(in_tail, in_layer)| in_tail.max(in_layer)));
        }
        Ok(versions)
    }
}
