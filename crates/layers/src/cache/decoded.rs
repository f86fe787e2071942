//! The cache of decoded values, keyed by the immutable object position that they came from.

use std::any::Any;
use std::collections::HashMap;
use std::sync::Arc;

use foldhash::fast::FixedState;
use parking_lot::RwLock;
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

/// The values that are never evicted, each with the number of its pins.
#[derive(Default)]
struct PinnedValues {
    entries: HashMap<DecodedKey, (Entry, usize), FixedState>,
    byte_count: u64,
}

pub(crate) struct DecodedCache {
    values: Cache<DecodedKey, Entry, EntryWeighter, FixedState>,
    pinned: RwLock<PinnedValues>,
    max_pinned_bytes: u64,
}

impl DecodedCache {
    /// Half of `byte_limit` is for pinned values.
    pub fn new(byte_limit: u64) -> Self {
        let max_pinned_bytes = byte_limit / 2;
        let values = build_cache(
            byte_limit - max_pinned_bytes,
            4096,
            EntryWeighter,
            DefaultLifecycle::default(),
        );
        Self { values, pinned: RwLock::default(), max_pinned_bytes }
    }

    pub fn get_value<T: Send + Sync + 'static>(&self, key: DecodedKey) -> Option<Arc<T>> {
        let find_pinned = || Some(self.pinned.read().entries.get(&key)?.0.clone());
        self.values.get(&key).or_else(find_pinned)?.value.downcast().ok()
    }

    /// Keeps `value` until [`Self::unpin_value`]. Returns false if it does not fit. Followers
    /// leave half of the space to leaders.
    pub fn pin_value(
        &self,
        key: DecodedKey,
        value: Arc<dyn Any + Send + Sync>,
        memory_bytes: usize,
        is_leader: bool,
    ) -> bool {
        let byte_limit = self.max_pinned_bytes / if is_leader { 1 } else { 2 };
        let PinnedValues { entries, byte_count } = &mut *self.pinned.write();
        let weight = (memory_bytes + ENTRY_OVERHEAD_BYTES) as u64;
        if let Some((_, pin_count)) = entries.get_mut(&key) {
            *pin_count += 1;
        } else if *byte_count + weight <= byte_limit {
            *byte_count += weight;
            entries.insert(key, (Entry { value, weight }, 1));
        } else {
            return false;
        }
        true
    }

    pub fn unpin_value(&self, key: DecodedKey) {
        let PinnedValues { entries, byte_count } = &mut *self.pinned.write();
        match entries.remove(&key).expect("the value is pinned") {
            (entry, 1) => *byte_count -= entry.weight,
            (entry, pin_count) => _ = entries.insert(key, (entry, pin_count - 1)),
        }
    }

    pub fn insert_value<T: Send + Sync + 'static>(
        &self,
        key: DecodedKey,
        value: Arc<T>,
        memory_bytes: usize,
    ) {
        self.values
            .insert(key, Entry { value, weight: (memory_bytes + ENTRY_OVERHEAD_BYTES) as u64 });
    }

    pub fn evict_objects(&self, is_evicted: impl Fn(ObjectId) -> bool) {
        self.values.retain(|(object, _), _| !is_evicted(*object));
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.values.weight() + self.pinned.read().byte_count
    }
}
