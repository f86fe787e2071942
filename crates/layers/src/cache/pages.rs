//! The cache of uncompressed pages, and of the versions that pages have in the layers.
//!
//! Each entry is a fact about committed history, so nothing invalidates one. A volume whose LSNs
//! may be used again gets a new id. See `journal/storage-cpu.md`.

use bytes::Bytes;
use lazypage_core::{Lsn, PageIndex, VolumeId};
use quick_cache::Weighter;
use quick_cache::sync::{Cache, DefaultLifecycle};

use super::options::build_cache;

/// The memory that an entry takes apart from its page.
const ENTRY_OVERHEAD_BYTES: u64 = 96;
/// The fraction of the budget that holds versions. It covers several times as many pages as the rest.
const VERSION_BUDGET_DIVISOR: u64 = 8;

type PageKey = (VolumeId, PageIndex, Lsn);

/// A page has `version` in every snapshot from `version` to `last_lsn`.
#[derive(Clone, Copy)]
pub(crate) struct VersionSpan {
    pub version: Lsn,
    pub last_lsn: Lsn,
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<PageKey, Bytes> for EntryWeighter {
    fn weight(&self, _: &PageKey, page: &Bytes) -> u64 {
        page.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

impl Weighter<(VolumeId, PageIndex), VersionSpan> for EntryWeighter {
    fn weight(&self, _: &(VolumeId, PageIndex), _: &VersionSpan) -> u64 {
        ENTRY_OVERHEAD_BYTES
    }
}

/// The uncompressed page versions that a node has read.
pub struct PageCache {
    pages: Cache<PageKey, Bytes, EntryWeighter>,
    versions: Cache<(VolumeId, PageIndex), VersionSpan, EntryWeighter>,
}

impl PageCache {
    pub(crate) fn new(byte_limit: u64) -> Self {
        let version_bytes = byte_limit / VERSION_BUDGET_DIVISOR;
        let page_bytes = byte_limit - version_bytes;
        Self {
            pages: build_cache(page_bytes, 4096, EntryWeighter, DefaultLifecycle::default()),
            versions: build_cache(
                version_bytes,
                ENTRY_OVERHEAD_BYTES,
                EntryWeighter,
                DefaultLifecycle::default(),
            ),
        }
    }

    /// Returns the page that the commit `version` wrote.
    pub fn get_page(&self, volume_id: VolumeId, index: PageIndex, version: Lsn) -> Option<Bytes> {
        self.pages.get(&(volume_id, index, version))
    }

    /// Adds a page of a commit that is applied. `page` must not be a slice of a larger buffer.
    pub fn insert_page(&self, volume_id: VolumeId, index: PageIndex, version: Lsn, page: Bytes) {
        self.pages.insert((volume_id, index, version), page);
    }

    pub(crate) fn get_span(&self, volume_id: VolumeId, index: PageIndex) -> Option<VersionSpan> {
        self.versions.get(&(volume_id, index))
    }

    pub(crate) fn insert_span(&self, volume_id: VolumeId, index: PageIndex, span: VersionSpan) {
        self.versions.insert((volume_id, index), span);
    }

    pub(crate) fn get_memory_bytes(&self) -> u64 {
        self.pages.weight() + self.versions.weight()
    }
}
