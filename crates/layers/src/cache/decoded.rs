//! The cache of decoded values, keyed by the immutable object position that they came from.

use std::any::Any;
use std::sync::Arc;

use foldhash::fast::FixedState;
use quick_cache::Weighter;
use quick_cache::sync::{Cache, DefaultLifecycle};

use super::options::build_cache;
use crate::ObjectId;

/// An object and a byte offset in it.
pub(crate) type DecodedKey = (ObjectId, u64);

/// The memory that an entry takes apart from the heap memory of its value.
const ENTRY_OVERHEAD_BYTES: usize = 256;

#[derive(Clone)]
struct Entry {
    value: Arc<dyn Any + Send + Sync>,
    weight: u64,
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<DecodedKey, Entry> for EntryWeighter {
    fn weight(&self, _: &DecodedKey, entry: &Entry) -> u64 {
        entry.weight
    }
}

pub(crate) struct DecodedCache(Cache<DecodedKey, Entry, EntryWeighter, FixedState>);

impl DecodedCache {
    pub fn new(byte_limit: u64) -> Self {
        Self(build_cache(byte_limit, 4096, EntryWeighter, DefaultLifecycle::default()))
    }

    pub fn get_value<T: Send + Sync + 'static>(&self, key: DecodedKey) -> Option<Arc<T>> {
        self.0.get(&key)?.value.downcast().ok()
    }

    pub fn insert_value<T: Send + Sync + 'static>(
        &self,
        key: DecodedKey,
        value: Arc<T>,
        memory_bytes: usize,
    ) {
        self.0.insert(key, Entry { value, weight: (memory_bytes + ENTRY_OVERHEAD_BYTES) as u64 });
    }

    pub fn evict_objects(&self, is_evicted: impl Fn(ObjectId) -> bool) {
        self.0.retain(|(object, _), _| !is_evicted(*object));
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.0.weight()
    }
}
