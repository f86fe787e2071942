//! The node-wide handle, and checksum-verified loading of blobs through its caches.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use lazypage_core::{Lsn, VolumeId};
use object_store::ObjectStore;

use crate::cache::BlockCache;
use crate::cache::decoded::DecodedCache;
use crate::cache::tables::TableBudget;
use crate::compaction::throttle::Throttle;
use crate::format::root::Root;
use crate::format::{BlobRange, Metadata, verify_checksum};
use crate::{
    CacheOptions, Extent, Layer, LayerError, LocalReader, ObjectId, PageArena, PageTable, Result,
    StorageStatistics, StoredObject,
};

/// With a shorter step, neighbouring random reads would pass for a scan.
const MIN_READ_AHEAD_STEP: u64 = 128 << 10;

/// Reads and writes layers in one object store, through one cache. Clones share the cache.
///
/// Its async methods need a tokio runtime. They complete without yielding if all is in memory.
#[derive(Clone)]
pub struct LayerStore {
    pub(crate) blocks: Arc<BlockCache>,
    pub(crate) decoded: Arc<DecodedCache>,
    pub(crate) throttle: Arc<Throttle>,
    pages: Arc<TableBudget>,
    lookup_counts: Arc<LookupCounts>,
}

#[derive(Default)]
struct LookupCounts {
    page_count: AtomicU64,
    layer_count: AtomicU64,
}

impl LayerStore {
    /// Creates empty caches in front of `store`.
    pub fn open(store: Arc<dyn ObjectStore>, options: CacheOptions) -> Result<Self> {
        let decoded = Arc::new(DecodedCache::new(options.get_decoded_bytes()));
        let pages = TableBudget::create(options.get_table_bytes(), options.get_older_page_bytes());
        let pages = Arc::new(pages.map_err(LayerError::storage)?);
        let blocks = Arc::new(BlockCache::new(store, options)?);
        Ok(Self { blocks, decoded, pages, throttle: Arc::default(), lookup_counts: Arc::default() })
    }

    /// Lets reads that miss the cache try `reader` before they wait for object storage. Only the
    /// first call has an effect.
    pub fn set_local_reader(&self, reader: LocalReader) {
        self.blocks.local_reader.get_or_init(|| reader);
    }

    /// Returns an empty table for a volume whose applied head is `head_lsn`, and whose snapshots are
    /// all retained from `floor_lsn` on.
    pub fn create_page_table(
        &self,
        volume_id: VolumeId,
        head_lsn: Lsn,
        floor_lsn: Lsn,
    ) -> PageTable {
        PageTable::new(self.pages.clone(), volume_id, head_lsn, floor_lsn)
    }

    /// Returns the shared memory that holds the pages of all tables.
    pub fn get_page_arena(&self) -> &Arc<PageArena> {
        &self.pages.arena
    }

    /// Returns an object of `shard` whose put has neither succeeded nor failed in a normal time.
    pub fn find_overdue_put(&self, shard: u32) -> Option<crate::ObjectId> {
        self.blocks.pending_puts.list_overdue_puts().into_iter().find(|it| it.shard == shard)
    }

    /// Returns the request counters and the cache's memory use.
    pub fn get_statistics(&self) -> StorageStatistics {
        let mut statistics = self.blocks.get_statistics();
        statistics.memory_bytes += self.decoded.get_memory_bytes() + self.pages.get_memory_bytes();
        statistics.page_lookups = self.lookup_counts.page_count.load(Relaxed);
        statistics.probed_layers = self.lookup_counts.layer_count.load(Relaxed);
        statistics
    }

    /// Frees what the caches hold of the objects that satisfy `is_evicted`. It visits every entry.
    pub fn evict_objects(&self, is_evicted: impl Fn(ObjectId) -> bool) {
        self.blocks.evict_objects(&is_evicted);
        self.decoded.evict_objects(&is_evicted);
    }

    /// Lists the objects of which the disk tier has a block.
    pub fn list_disk_objects(&self) -> Vec<StoredObject> {
        self.blocks.disk.iter().flat_map(|disk| disk.list_objects()).collect()
    }

    /// Deletes what the disk tier has of `object`, within a second.
    pub fn evict_disk_object(&self, object: StoredObject) {
        self.blocks.disk.iter().for_each(|disk| disk.evict_objects([object]));
    }

    pub(crate) fn record_lookups(&self, page_count: usize, layer_count: usize) {
        self.lookup_counts.page_count.fetch_add(page_count as u64, Relaxed);
        self.lookup_counts.layer_count.fetch_add(layer_count as u64, Relaxed);
    }

    /// Returns the payload of the blob at each extent.
    pub(crate) async fn load_payloads(&self, extents: &[Extent]) -> Result<Vec<Bytes>> {
        self.verify_blobs(self.blocks.read_extents(extents).await?, extents)
    }

    /// Returns the payloads of `blobs`, which were read from `extents`.
    fn verify_blobs(&self, blobs: Vec<Bytes>, extents: &[Extent]) -> Result<Vec<Bytes>> {
        let verify_blob = |(blob, extent): (Bytes, &Extent)| {
            verify_checksum(blob).map_err(|_| {
                self.blocks.evict_extent(extent);
                let Extent { object, offset, .. } = extent;
                LayerError::corrupt(format!("checksum mismatch in {object} at offset {offset}"))
            })
        };
        blobs.into_iter().zip(extents).map(verify_blob).collect()
    }

    /// Starts loading the bytes of `layer` from `offset` on if those before it are resident, as in
    /// a scan. The window is four times the resident length, so it needs no state for each reader.
    pub(crate) fn read_ahead(&self, layer: &Layer, offset: u64) {
        let options = self.blocks.get_options();
        let limit = options.get_read_ahead_limit();
        let step = options.min_fetch_bytes.max(MIN_READ_AHEAD_STEP.min(limit / 16)).max(1);
        let is_resident = |offset: u64| {
            layer.resolve_range(offset..offset + 1).any(|extent| self.blocks.is_resident(&extent))
        };
        if is_resident(offset + limit / 8) && is_resident(offset) {
            return;
        }
        let mut distance = step;
        while distance <= offset.min(limit / 4) && is_resident(offset - distance) {
            distance *= 2;
        }
        // One resident predecessor is common in random reads too.
        if distance > 2 * step {
            let window = layer.resolve_range(offset..offset + limit.min(2 * distance));
            self.blocks.prefetch_extents(&window.collect::<Vec<_>>());
        }
    }

    /// Returns the decoded blob at `extent` if that needs no waiting.
    pub(crate) fn try_load_metadata<T: Metadata>(&self, extent: &Extent) -> Option<Arc<T>> {
        self.decoded.get_value((extent.object, extent.offset)).or_else(|| {
            let payload = verify_checksum(self.blocks.try_read_locally(extent)?).ok()?;
            self.decode_metadata(extent, &payload).ok()
        })
    }

    /// Returns the decoded blob at each extent. Those not cached are fetched in parallel.
    pub(crate) async fn load_metadata<T: Metadata>(
        &self,
        extents: &[Extent],
    ) -> Result<Vec<Arc<T>>> {
        let mut values: Vec<_> =
            extents.iter().map(|extent| self.try_load_metadata(extent)).collect();
        let missing: Vec<_> = (0..values.len()).filter(|&slot| values[slot].is_none()).collect();
        if !missing.is_empty() {
            let missing_extents: Vec<_> = missing.iter().map(|&slot| extents[slot]).collect();
            let blobs = match (T::IS_FETCHED_EXACTLY, &missing_extents[..]) {
                (true, [extent]) => vec![self.blocks.read_exact_extent(extent).await?],
                _ => self.blocks.read_extents(&missing_extents).await?,
            };
            let payloads = self.verify_blobs(blobs, &missing_extents)?;
            for (slot, payload) in missing.into_iter().zip(payloads) {
                values[slot] = Some(self.decode_metadata(&extents[slot], &payload)?);
            }
        }
        Ok(values.into_iter().flatten().collect())
    }

    fn decode_metadata<T: Metadata>(&self, extent: &Extent, payload: &[u8]) -> Result<Arc<T>> {
        // Another reader that waited for the same fetch may have decoded it already.
        if let Some(value) = self.decoded.get_value((extent.object, extent.offset)) {
            return Ok(value);
        }
        let value = Arc::new(T::decode_payload(payload)?);
        let key = (extent.object, extent.offset);
        self.decoded.insert_value(key, value.clone(), value.get_memory_bytes());
        Ok(value)
    }

    /// Returns one decoded blob of `layer`.
    pub(crate) async fn load_block<T: Metadata>(
        &self,
        layer: &Layer,
        blob: BlobRange,
    ) -> Result<Arc<T>> {
        let extent = layer.resolve_blob(blob)?;
        match self.try_load_metadata(&extent) {
            Some(value) => Ok(value),
            // The box keeps the future of a hit small.
            None => Ok(Box::pin(self.load_metadata(&[extent])).await?.remove(0)),
        }
    }

    /// Returns each layer with its root. A small layer that is not yet open is fetched whole, so
    /// that its index and pages cost no further round trip.
    pub(crate) async fn open_layers<'a>(
        &self,
        layers: Vec<&'a Layer>,
    ) -> Result<Vec<(&'a Layer, Arc<Root>)>> {
        let mut opened = Vec::new();
        let mut root_extents = Vec::new();
        let mut whole_extents = Vec::new();
        for layer in layers {
            let extent = layer.resolve_blob(layer.root)?;
            let root = self.try_load_metadata(&extent);
            if root.is_none() {
                root_extents.push(extent);
                if layer.get_byte_count() <= self.blocks.get_options().whole_layer_bytes {
                    whole_extents.extend(layer.iter_extents());
                }
            }
            opened.push((layer, root));
        }
        if !whole_extents.is_empty() {
            self.blocks.prefetch_extents(&whole_extents);
        }
        let mut loaded = self.load_metadata(&root_extents).await?.into_iter();
        let attach_root = |(layer, root): (&'a Layer, Option<Arc<Root>>)| {
            (layer, root.or_else(|| loaded.next()).expect("one root is loaded for each miss"))
        };
        Ok(opened.into_iter().map(attach_root).collect())
    }
}
