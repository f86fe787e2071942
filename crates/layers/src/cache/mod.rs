//! The node-wide cache of object bytes, in memory and on local disk.
//!
//! The unit is an aligned block of an object. Objects are immutable and the key has their
//! content hash, so a cached block is never stale. A block is fetched by at most one task at a time;
//! that task outlives the callers that wait for it, so cancelling a read wastes no request.

pub(crate) mod arena;
pub(crate) mod decoded;
mod disk;
pub(crate) mod frames;
mod mapping;
mod options;
pub(crate) mod pages;
pub(crate) mod pending_puts;
pub(crate) mod tables;

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::fast::FixedState;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use lazypage_core::UploadPriority;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{Lifecycle, Weighter};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use self::disk::DiskCache;
pub use self::options::{CacheOptions, StorageStatistics, WeightedCache, build_cache};
use crate::progress::record_completed_read;
use crate::{Extent, FallbackStorage, LayerError, ObjectId, Result, StoredObject, create_object};

/// The most bytes in one request. Longer ranges are split into parallel requests.
const MAX_REQUEST_BYTES: u64 = 2 << 20;
/// A longer read would delay the other work of its thread.
const MAX_LOCAL_BYTES: u64 = 256 << 10;
/// The limit on the neighbouring blocks that one read adds. Those of scattered pages are rarely used.
const MAX_NEIGHBOUR_BYTES: u64 = 2 << 20;
/// Each read of the disk tier has a blocking thread, and each thread keeps a heap of its own.
const MAX_CONCURRENT_DISK_READS: usize = 16;
/// Read-ahead is skipped while this many bytes are being fetched.
const READ_AHEAD_PENDING_BYTES: u64 = 128 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct BlockKey {
    object: StoredObject,
    index: u64,
}

#[derive(Clone)]
struct BlockWeighter;

impl Weighter<BlockKey, Bytes> for BlockWeighter {
    fn weight(&self, _: &BlockKey, block: &Bytes) -> u64 {
        block.len() as u64 + 128
    }
}

/// Passes the blocks that the memory tier evicts to the disk tier, unless that gets all at once.
#[derive(Clone)]
struct BlockLifecycle(Option<DiskCache>);

impl Lifecycle<BlockKey, Bytes> for BlockLifecycle {
    type RequestState = ();

    fn on_evict(&self, _: &mut (), key: BlockKey, block: Bytes) {
        if let Some(disk) = &self.0 {
            disk.insert_block(key, block);
        }
    }
}

/// Consecutive blocks of one object that are loaded together.
struct BlockRun {
    first: BlockKey,
    block_count: usize,
    is_on_disk: bool,
}

impl BlockRun {
    fn iter_keys(&self) -> impl Iterator<Item = BlockKey> + use<> {
        let first = self.first;
        (0..self.block_count as u64)
            .map(move |step| BlockKey { index: first.index + step, ..first })
    }
}

type RunFuture = Shared<BoxFuture<'static, Result<Arc<[Bytes]>>>>;

/// A block that is in memory, or its position in a run that is being loaded.
#[derive(Clone)]
enum BlockSource {
    Loaded(Bytes),
    Pending(RunFuture, usize),
}

/// Returns a range of the object with the given name, unverified, if that needs no waiting.
pub type LocalReader = Arc<dyn Fn(&str, Range<u64>) -> Option<Bytes> + Send + Sync>;

pub(crate) struct BlockCache {
    pub local_reader: OnceLock<LocalReader>,
    pub fallback: OnceLock<Arc<dyn FallbackStorage>>,
    pub pending_puts: pending_puts::PendingPuts<ObjectId>,
    local_read_count: AtomicU64,
    store: Arc<dyn ObjectStore>,
    options: CacheOptions,
    memory: Cache<BlockKey, Bytes, BlockWeighter, FixedState, BlockLifecycle>,
    pub disk: Option<DiskCache>,
    pending: Mutex<HashMap<BlockKey, (RunFuture, usize)>>,
    request_permits: Semaphore,
    disk_read_permits: Semaphore,
    /// The runtime that opened the cache. Reads from all runtimes share its blocking threads.
    runtime: Option<Handle>,
    statistics: Mutex<StorageStatistics>,
}

impl BlockCache {
    pub fn new(store: Arc<dyn ObjectStore>, options: CacheOptions) -> Result<Self> {
        assert!(options.block_bytes > 0, "block_bytes is 0");
        let disk = (options.disk_directory.as_deref())
            .map(|directory| {
                DiskCache::open(directory, options.disk_bytes, options.block_bytes).map_err(
                    |error| {
                        LayerError::storage(format!(
                            "disk cache in {}: {error}",
                            directory.display()
                        ))
                    },
                )
            })
            .transpose()?;
        let memory_bytes = options.memory_bytes
            - options.get_decoded_bytes()
            - options.get_table_bytes()
            - options.get_older_page_bytes();
        Ok(Self {
            local_reader: OnceLock::new(),
            fallback: OnceLock::new(),
            pending_puts: Default::default(),
            local_read_count: AtomicU64::new(0),
            store,
            memory: options::build_cache(
                memory_bytes,
                options.block_bytes,
                BlockWeighter,
                BlockLifecycle(disk.clone().filter(|_| !options.writes_through)),
            ),
            disk,
            pending: Mutex::default(),
            request_permits: Semaphore::new(options.max_concurrent_requests.max(1)),
            disk_read_permits: Semaphore::new(MAX_CONCURRENT_DISK_READS),
            runtime: Handle::try_current().ok(),
            statistics: Mutex::default(),
            options,
        })
    }

    fn iter_block_keys(&self, extent: &Extent) -> impl Iterator<Item = BlockKey> + use<> {
        let object = extent.get_stored_object();
        (extent.offset / self.options.block_bytes
            ..extent.get_end().div_ceil(self.options.block_bytes))
            .map(move |index| BlockKey { object, index })
    }

    /// Returns the bytes of `extent`, without a copy if they lie in one block.
    fn assemble_extent(
        &self,
        extent: &Extent,
        mut get_block: impl FnMut(&BlockKey) -> Option<Bytes>,
    ) -> Option<Bytes> {
        let mut assembled = Vec::new();
        for key in self.iter_block_keys(extent) {
            let block = get_block(&key)?;
            let block_offset = key.index * self.options.block_bytes;
            let start = extent.offset.saturating_sub(block_offset) as usize;
            let end = (extent.get_end() - block_offset).min(self.options.block_bytes) as usize;
            let part = block.get(start..end)?;
            if part.len() as u64 == extent.length {
                return Some(block.slice(start..end));
            }
            assembled.reserve_exact(extent.length as usize - assembled.len());
            assembled.extend_from_slice(part);
        }
        Some(assembled.into())
    }

    pub fn get_options(&self) -> &CacheOptions {
        &self.options
    }

    pub fn get_statistics(&self) -> StorageStatistics {
        StorageStatistics {
            memory_bytes: self.memory.weight(),
            disk_bytes: self.disk.as_ref().map_or(0, DiskCache::get_byte_count),
            local_reads: self.local_read_count.load(Relaxed),
            ..*self.statistics.lock()
        }
    }

    /// Returns the bytes of `extent` if all of them are in memory.
    pub fn try_read_extent(&self, extent: &Extent) -> Option<Bytes> {
        self.assemble_extent(extent, |key| self.memory.get(key))
    }

    /// Like [`Self::try_read_extent`], but also tries the files of a store on this machine. The
    /// kernel caches those, so the bytes do not enter this cache.
    pub fn try_read_locally(&self, extent: &Extent) -> Option<Bytes> {
        self.try_read_extent(extent).or_else(|| {
            let read_range =
                self.local_reader.get().filter(|_| extent.length <= MAX_LOCAL_BYTES)?;
            let bytes = read_range(&extent.object.to_string(), extent.offset..extent.get_end())?;
            self.local_read_count.fetch_add(1, Relaxed);
            Some(bytes)
        })
    }

    /// Returns whether the first byte of `extent` is in memory or being loaded.
    pub fn is_resident(&self, extent: &Extent) -> bool {
        let index = extent.offset / self.options.block_bytes;
        let key = BlockKey { object: extent.get_stored_object(), index };
        self.memory.contains_key(&key) || self.pending.lock().contains_key(&key)
    }

    /// Returns the bytes of each extent. Missing blocks are coalesced into parallel requests.
    pub async fn read_extents(self: &Arc<Self>, extents: &[Extent]) -> Result<Vec<Bytes>> {
        let mut blocks = HashMap::new();
        for (key, source) in self.locate_blocks(extents) {
            let block = match source {
                BlockSource::Loaded(block) => block,
                BlockSource::Pending(run, position) => {
                    let blocks = run.await?;
                    record_completed_read();
                    blocks[position].clone()
                }
            };
            blocks.insert(key, block);
        }
        let assemble = |extent: &Extent| {
            self.assemble_extent(extent, |key| blocks.get(key).cloned())
                .ok_or_else(|| LayerError::corrupt(format!("{extent:?} exceeds its object")))
        };
        extents.iter().map(assemble).collect()
    }

    /// Returns the bytes of `extent`. Unless its blocks are cached, it requests only those bytes, and
    /// does not cache them.
    pub async fn read_exact_extent(self: &Arc<Self>, extent: &Extent) -> Result<Bytes> {
        let is_cached = |key: BlockKey| {
            self.memory.contains_key(&key)
                || self.pending.lock().contains_key(&key)
                || self.is_on_disk(&key)
        };
        if self.iter_block_keys(extent).all(is_cached) {
            return Ok(self.read_extents(&[*extent]).await?.remove(0));
        }
        let bytes =
            self.fetch_range(extent.get_stored_object(), extent.offset..extent.get_end()).await?;
        record_completed_read();
        Ok(bytes)
    }

    /// Starts loading `extents` in the background, unless many blocks are already being loaded.
    pub fn prefetch_extents(self: &Arc<Self>, extents: &[Extent]) {
        if self.permits_read_ahead(self.pending.lock().len()) {
            self.locate_blocks(extents);
        }
    }

    /// Evicts the blocks of `extent`, so that the next read fetches them again.
    pub fn evict_extent(&self, extent: &Extent) {
        self.iter_block_keys(extent).for_each(|key| _ = self.memory.remove(&key));
        self.disk.iter().for_each(|disk| disk.evict_objects([extent.get_stored_object()]));
    }

    pub fn evict_objects(&self, is_evicted: impl Fn(ObjectId) -> bool) {
        self.memory.retain(|key, _| !is_evicted(key.object.id));
        if let Some(disk) = &self.disk {
            disk.evict_objects(
                disk.list_objects().into_iter().filter(|object| is_evicted(object.id)),
            );
        }
    }

    /// Stores a new object, then caches its blocks.
    pub async fn write_object(
        &self,
        object: ObjectId,
        data: Bytes,
        priority: UploadPriority,
    ) -> Result<StoredObject> {
        let path = object.to_path();
        let _put_guard = self.pending_puts.register_put(object, data.len());
        let request = create_object(&*self.store, &path, data.clone(), priority);
        match tokio::time::timeout(self.options.request_timeout, request).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => return Err(LayerError::storage(format!("put {object}: {error}"))),
            Err(_) => return Err(LayerError::storage(format!("put {object}: timed out"))),
        }
        {
            let mut statistics = self.statistics.lock();
            statistics.put_requests += 1;
            statistics.put_bytes += data.len() as u64;
        }
        let object = StoredObject::from_content(object, &data);
        for (index, block) in (0..).zip(data.chunks(self.options.block_bytes as usize)) {
            self.insert_block(BlockKey { object, index }, block);
            tokio::task::coop::consume_budget().await;
        }
        Ok(object)
    }

    /// Caches a copy of `block`: a slice would keep its whole buffer allocated.
    fn insert_block(&self, key: BlockKey, block: &[u8]) -> Bytes {
        let block = Bytes::copy_from_slice(block);
        self.memory.insert(key, block.clone());
        if let Some(disk) = self.disk.as_ref().filter(|_| self.options.writes_through) {
            disk.insert_block(key, block.clone());
        }
        block
    }

    fn permits_read_ahead(&self, pending_block_count: usize) -> bool {
        pending_block_count as u64 * self.options.block_bytes < READ_AHEAD_PENDING_BYTES
    }

    fn is_on_disk(&self, key: &BlockKey) -> bool {
        self.disk.as_ref().is_some_and(|disk| disk.contains_block(key))
    }

    /// Returns a source for every block of `extents`, and starts loading the missing ones.
    fn locate_blocks(self: &Arc<Self>, extents: &[Extent]) -> HashMap<BlockKey, BlockSource> {
        let mut sources = HashMap::new();
        let mut missing = BTreeSet::new();
        for extent in extents {
            for key in self.iter_block_keys(extent) {
                if sources.contains_key(&key) || missing.contains(&key) {
                    continue;
                }
                match self.memory.get(&key) {
                    Some(block) => drop(sources.insert(key, BlockSource::Loaded(block))),
                    None => _ = missing.insert(key),
                }
            }
        }
        if missing.is_empty() {
            return sources;
        }

        let mut pending = self.pending.lock();
        missing.retain(|key| {
            // A load inserts its blocks into `memory` before it removes them from `pending`.
            let source = match pending.get(key) {
                Some((run, position)) => Some(BlockSource::Pending(run.clone(), *position)),
                None => self.memory.get(key).map(BlockSource::Loaded),
            };
            source.map(|source| sources.insert(*key, source)).is_none()
        });
        let mut requested = missing.clone();
        if self.permits_read_ahead(pending.len()) {
            let is_cached = |key: &BlockKey| {
                pending.contains_key(key) || self.memory.contains_key(key) || self.is_on_disk(key)
            };
            self.add_neighbours(&missing, is_cached, &mut requested);
        }
        for run in self.group_runs(&requested) {
            let keys = run.iter_keys();
            let future = self.spawn_load(run);
            for (position, key) in keys.enumerate() {
                pending.insert(key, (future.clone(), position));
                if missing.contains(&key) {
                    sources.insert(key, BlockSource::Pending(future.clone(), position));
                }
            }
        }
        sources
    }

    /// Adds to `requested` the rest of each missing block's aligned group, up to a total limit.
    fn add_neighbours(
        &self,
        missing: &BTreeSet<BlockKey>,
        is_cached: impl Fn(&BlockKey) -> bool,
        requested: &mut BTreeSet<BlockKey>,
    ) {
        let group_blocks = (self.options.min_fetch_bytes / self.options.block_bytes).max(1);
        let neighbour_bytes = self.options.get_read_ahead_limit().min(MAX_NEIGHBOUR_BYTES);
        let block_limit = missing.len() + (neighbour_bytes / self.options.block_bytes) as usize;
        for key in missing.iter().filter(|key| !self.is_on_disk(key)) {
            if requested.len() >= block_limit {
                break;
            }
            let start = key.index - key.index % group_blocks;
            let end =
                (start + group_blocks).min(key.object.length.div_ceil(self.options.block_bytes));
            let keys = (start..end).map(|index| BlockKey { index, ..*key });
            requested.extend(keys.filter(|key| !is_cached(key)));
        }
    }

    fn group_runs(&self, blocks: &BTreeSet<BlockKey>) -> Vec<BlockRun> {
        let mut runs: Vec<BlockRun> = Vec::new();
        for &key in blocks {
            let is_on_disk = self.is_on_disk(&key);
            match runs.last_mut() {
                Some(run)
                    if run.first.object == key.object
                        && run.first.index + run.block_count as u64 == key.index
                        && run.is_on_disk == is_on_disk
                        && (run.block_count as u64)
                            < MAX_REQUEST_BYTES / self.options.block_bytes =>
                {
                    run.block_count += 1;
                }
                _ => runs.push(BlockRun { first: key, block_count: 1, is_on_disk }),
            }
        }
        runs
    }

    fn spawn_load(self: &Arc<Self>, run: BlockRun) -> RunFuture {
        let cache = self.clone();
        let task = tokio::spawn(async move {
            let result = cache.load_run(&run).await;
            let mut pending = cache.pending.lock();
            run.iter_keys().for_each(|key| drop(pending.remove(&key)));
            result
        });
        task.map(|result| result.map_err(LayerError::storage)?).boxed().shared()
    }

    async fn load_run(self: &Arc<Self>, run: &BlockRun) -> Result<Arc<[Bytes]>> {
        if run.is_on_disk
            && let Some(blocks) = self.read_run_from_disk(run).await
        {
            return Ok(blocks);
        }
        let (object, block_bytes) = (run.first.object, self.options.block_bytes);
        let start = run.first.index * block_bytes;
        let end = (start + run.block_count as u64 * block_bytes).min(object.length);
        if end.saturating_sub(start).div_ceil(block_bytes) != run.block_count as u64 {
            return Err(LayerError::corrupt(format!("a read exceeds {object:?}")));
        }
        let data = self.fetch_range(object, start..end).await?;
        let blocks = run.iter_keys().zip(data.chunks(block_bytes as usize));
        Ok(blocks.map(|(key, block)| self.insert_block(key, block)).collect())
    }

    /// Reads from the node's own storage, and after a failure from the fallback.
    pub async fn fetch_range(&self, object: StoredObject, range: Range<u64>) -> Result<Bytes> {
        let result = self.fetch_own_range(object.id, range.clone()).await;
        match (&result, self.fallback.get()) {
            // While one store is silent, `lazypage store` cannot deny an object.
            (Err(error), Some(fallback))
                if matches!(error, LayerError::ObjectMissing(_)) || fallback.is_known() =>
            {
                let _permit = self.request_permits.acquire().await.map_err(LayerError::storage)?;
                let read = fallback.read_range(object, range);
                let read = tokio::time::timeout(self.options.request_timeout, read).await;
                read.map_err(LayerError::storage)??.map_or(result, Ok)
            }
            _ => result,
        }
    }

    async fn fetch_own_range(
        &self,
        object: ObjectId,
        Range { start, end }: Range<u64>,
    ) -> Result<Bytes> {
        let _permit = self.request_permits.acquire().await.map_err(LayerError::storage)?;
        let path = object.to_path();
        let request = self.store.get_range(&path, start..end);
        let data = match tokio::time::timeout(self.options.request_timeout, request).await {
            Ok(Ok(data)) => data,
            Ok(Err(object_store::Error::NotFound { .. })) => {
                return Err(LayerError::ObjectMissing(object));
            }
            Ok(Err(error)) => return Err(LayerError::storage(format!("get {object}: {error}"))),
            Err(_) => return Err(LayerError::storage(format!("get {object}: timed out"))),
        };
        {
            let mut statistics = self.statistics.lock();
            statistics.get_requests += 1;
            statistics.get_bytes += data.len() as u64;
        }
        if start + data.len() as u64 != end {
            let length = data.len();
            return Err(LayerError::corrupt(format!(
                "{object}: {length} bytes for {start}..{end}"
            )));
        }
        Ok(data)
    }

    #[allow(clippy::disallowed_methods, reason = "the simulation does not reach it")]
    async fn read_run_from_disk(self: &Arc<Self>, run: &BlockRun) -> Option<Arc<[Bytes]>> {
        let _permit = self.disk_read_permits.acquire().await.ok()?;
        let (cache, keys) = (self.clone(), run.iter_keys());
        let read_blocks = move || {
            let disk = cache.disk.as_ref()?;
            let read_block = |key| {
                let block = disk.read_block(&key)?;
                cache.memory.insert(key, block.clone());
                Some(block)
            };
            keys.map(read_block).collect::<Option<Arc<[Bytes]>>>()
        };
        let runtime = self.runtime.clone().unwrap_or_else(Handle::current);
        let blocks = runtime.spawn_blocking(read_blocks).await.ok()??;
        self.statistics.lock().disk_hits += blocks.len() as u64;
        Some(blocks)
    }
}
