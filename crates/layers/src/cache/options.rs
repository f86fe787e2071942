//! Configuration and counters of the node-wide cache.

use std::hash::Hash;
use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::time::Duration;

use foldhash::fast::FixedState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{Lifecycle, OptionsBuilder, Weighter};

/// Budgets and request sizes of a [`crate::LayerStore`].
#[derive(Debug, Clone)]
pub struct CacheOptions {
    /// Memory for object blocks (9/16), decoded indexes (3/16), the uncompressed pages of heads
    /// (3/16) and older ones (1/16).
    pub memory_bytes: u64,
    /// The directory of the disk tier, which deletes any other file in it. `None` disables that tier.
    pub disk_directory: Option<PathBuf>,
    /// The size limit of the disk tier. It also takes at most half of the space that is free without it.
    pub disk_bytes: u64,
    /// Whether the disk tier gets each block that is read or written, so that a restart loses none.
    /// Otherwise it gets those that memory evicts.
    pub writes_through: bool,
    /// The unit of the cache of object bytes.
    pub block_bytes: u64,
    /// A miss fetches the aligned range of this size around it.
    pub min_fetch_bytes: u64,
    /// A layer of at most this size is fetched whole when it is first opened.
    pub whole_layer_bytes: u64,
    /// The largest read-ahead window of a sequential scan.
    pub max_read_ahead_bytes: u64,
    /// The limit on concurrent reads from object storage.
    pub max_concurrent_requests: usize,
    /// The timeout of one request to object storage.
    pub request_timeout: Duration,
    /// Writers start a new object when the current one reaches this size.
    pub target_object_bytes: u64,
    /// The write rate limit of each compaction run. `None` is unlimited.
    pub compaction_bytes_per_second: Option<u64>,
}

impl Default for CacheOptions {
    fn default() -> Self {
        Self {
            memory_bytes: 1 << 30,
            disk_directory: None,
            disk_bytes: u64::MAX,
            writes_through: true,
            block_bytes: 32 << 10,
            min_fetch_bytes: 128 << 10,
            whole_layer_bytes: 1 << 20,
            max_read_ahead_bytes: 16 << 20,
            max_concurrent_requests: 128,
            request_timeout: Duration::from_secs(60),
            target_object_bytes: 16 << 20,
            compaction_bytes_per_second: Some(100 << 20),
        }
    }
}

impl CacheOptions {
    /// Returns the options for storage that answers within a millisecond, where the bytes of a
    /// request cost more than its round trip (journal/decisions/cold-start.md).
    pub fn for_low_latency() -> Self {
        Self {
            disk_bytes: 2 << 30,
            writes_through: false,
            block_bytes: 8 << 10,
            min_fetch_bytes: 8 << 10,
            whole_layer_bytes: 32 << 10,
            ..Self::default()
        }
    }

    pub(crate) fn get_decoded_bytes(&self) -> u64 {
        self.memory_bytes / 16 * 3
    }

    pub(crate) fn get_older_page_bytes(&self) -> u64 {
        self.memory_bytes / 16
    }

    pub(crate) fn get_table_bytes(&self) -> u64 {
        self.memory_bytes / 16 * 3
    }

    pub(crate) fn get_read_ahead_limit(&self) -> u64 {
        self.max_read_ahead_bytes.min(self.memory_bytes / 16)
    }
}

/// Counters since a [`crate::LayerStore`] was opened, and its current memory use.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StorageStatistics {
    pub get_requests: u64,
    pub get_bytes: u64,
    pub put_requests: u64,
    pub put_bytes: u64,
    /// Reads from the files of a store on the same machine that needed no waiting.
    pub local_reads: u64,
    /// Blocks read from the disk tier.
    pub disk_hits: u64,
    /// Searches for the version of a page, and the layers whose bitmap they tested.
    pub page_lookups: u64,
    pub probed_layers: u64,
    /// Bytes of the memory budget in use.
    pub memory_bytes: u64,
    /// The size of the disk tier.
    pub disk_bytes: u64,
}

/// The result of [`build_cache`].
pub type WeightedCache<K, V, W, L = DefaultLifecycle<K, V>> = Cache<K, V, W, FixedState, L>;

/// Builds a cache of `byte_limit`. An item must fit one shard, so a shard has 8 MiB or more.
pub fn build_cache<
    K: Eq + Hash,
    V: Clone,
    W: Weighter<K, V> + Clone,
    L: Lifecycle<K, V> + Clone,
>(
    byte_limit: u64,
    mean_item_bytes: u64,
    weighter: W,
    lifecycle: L,
) -> WeightedCache<K, V, W, L> {
    let options = OptionsBuilder::new()
        .weight_capacity(byte_limit)
        // New blocks share the other half. With the default 3%, blocks that were flushed or read
        // ahead are evicted before their first use.
        .hot_allocation(0.5)
        .estimated_items_capacity((byte_limit / mean_item_bytes).max(1) as usize)
        .shards(1 << (byte_limit >> 23).clamp(1, 64).ilog2())
        .build()
        .expect("both capacities are set");
    // The default hasher's seed depends on addresses, so a seeded simulation would not reproduce.
    let hasher = FixedState::with_seed(RandomState::new().hash_one(0));
    Cache::with_options(options, weighter, hasher, lifecycle)
}
