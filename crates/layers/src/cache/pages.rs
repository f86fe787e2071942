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
const ENTRY_OVERHEAD_BYTES: u64 = 128;
/// In a key, stands for the newest version that a read has found in the layers.
const NEWEST_VERSION: Lsn = Lsn::MAX;

type PageKey = (VolumeId, PageIndex, Lsn);

/// A page has `version` in every snapshot from `version` to `last_lsn`.
#[derive(Clone)]
pub(crate) struct VersionSpan {
    pub version: Lsn,
    pub last_lsn: Lsn,
    /// Absent if only the version has been read.
    pub bytes: Option<Bytes>,
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<PageKey, VersionSpan> for EntryWeighter {
    fn weight(&self, _: &PageKey, span: &VersionSpan) -> u64 {
        span.bytes.as_ref().map_or(0, Bytes::len) as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// The uncompressed page versions that a node has read.
pub struct PageCache(Cache<PageKey, VersionSpan, EntryWeighter>);

impl PageCache {
    pub(crate) fn new(byte_limit: u64) -> Self {
        Self(build_cache(byte_limit, 2048, EntryWeighter, DefaultLifecycle::default()))
    }

    /// Returns the page that the commit `version` wrote, if it was inserted under that version.
    pub fn get_page(&self, volume_id: VolumeId, index: PageIndex, version: Lsn) -> Option<Bytes> {
        self.0.get(&(volume_id, index, version))?.bytes
    }

    /// Adds a page of a commit that is applied. `page` must not be a slice of a larger buffer.
    pub fn insert_page(&self, volume_id: VolumeId, index: PageIndex, version: Lsn, page: Bytes) {
        let span = VersionSpan { version, last_lsn: version, bytes: Some(page) };
        self.0.insert((volume_id, index, version), span);
    }

    pub(crate) fn get_newest_span(
        &self,
        volume_id: VolumeId,
        index: PageIndex,
    ) -> Option<VersionSpan> {
        self.0.get(&(volume_id, index, NEWEST_VERSION))
    }

    pub(crate) fn set_newest_span(&self, volume_id: VolumeId, index: PageIndex, span: VersionSpan) {
        self.0.insert((volume_id, index, NEWEST_VERSION), span);
    }

    pub(crate) fn get_memory_bytes(&self) -> u64 {
        self.0.weight()
    }
}
