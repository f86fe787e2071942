//! The cache of uncompressed pages that are not, or not known to be, those of their volume's head.
//!
//! Each entry is a fact about committed history, so nothing invalidates one. A volume whose LSNs
//! may be used again gets a new id. See `journal/decisions/storage-cpu.md`.

use bytes::Bytes;
use foldhash::fast::FixedState;
use lazypage_core::{Lsn, PageIndex, VolumeId};
use quick_cache::Weighter;
use quick_cache::sync::{Cache, DefaultLifecycle};

use super::options::build_cache;

/// The memory that an entry takes apart from its page.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

type PageKey = (VolumeId, PageIndex, Lsn);

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<PageKey, Bytes> for EntryWeighter {
    fn weight(&self, _: &PageKey, page: &Bytes) -> u64 {
        page.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

pub(crate) struct PageCache(Cache<PageKey, Bytes, EntryWeighter, FixedState>);

impl PageCache {
    pub fn new(byte_limit: u64) -> Self {
        Self(build_cache(byte_limit, 4096, EntryWeighter, DefaultLifecycle::default()))
    }

    /// Returns the page that the commit `version` wrote.
    pub fn get_page(&self, volume_id: VolumeId, index: PageIndex, version: Lsn) -> Option<Bytes> {
        self.0.get(&(volume_id, index, version))
    }

    /// Adds a page of a commit that is applied. `page` must not be a slice of a larger buffer.
    pub fn insert_page(&self, volume_id: VolumeId, index: PageIndex, version: Lsn, page: Bytes) {
        if !self.0.contains_key(&(volume_id, index, version)) {
            self.0.insert((volume_id, index, version), page);
        }
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.0.weight()
    }
}
