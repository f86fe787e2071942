//! The cache of uncompressed pages that are not, or not known to be, those of their volume's head.
//!
//! Each entry is a fact about committed history, so nothing invalidates one. A volume whose LSNs
//! may be used again gets a new table. See `journal/decisions/storage-cpu.md`.

use std::sync::Arc;

use foldhash::fast::FixedState;
use lazypage_core::{Lsn, PageIndex};
use quick_cache::Weighter;
use quick_cache::sync::{Cache, DefaultLifecycle};

use super::arena::SharedPage;
use super::options::build_cache;

/// The memory that an entry takes apart from its page.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

/// The id of a table, the index of a page, and the LSN that wrote it.
type PageKey = (u64, PageIndex, Lsn);

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<PageKey, Arc<SharedPage>> for EntryWeighter {
    fn weight(&self, _: &PageKey, page: &Arc<SharedPage>) -> u64 {
        page.count_bytes() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

pub(crate) struct PageCache(Cache<PageKey, Arc<SharedPage>, EntryWeighter, FixedState>);

impl PageCache {
    pub fn new(byte_limit: u64) -> Self {
        Self(build_cache(byte_limit, 4096, EntryWeighter, DefaultLifecycle::default()))
    }

    pub fn get_page(&self, key: PageKey) -> Option<Arc<SharedPage>> {
        self.0.get(&key)
    }

    /// Adds a page of a commit that is applied.
    pub fn insert_page(&self, key: PageKey, page: SharedPage) {
        if !self.0.contains_key(&key) {
            self.0.insert(key, Arc::new(page));
        }
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.0.weight()
    }
}
