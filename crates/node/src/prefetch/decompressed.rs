//! A cache of decompressed pages, keyed by page version and shared by all prefetches.
//!
//! The requests of one wake, and the wakes of one volume, touch mostly the same pages.

use std::sync::LazyLock;

use bytes::Bytes;
use lazypage_core::{Lsn, PageIndex, Result, VolumeId, wire::SnapshotInfo};
use lazypage_shard::PageVersion;
use quick_cache::{Weighter, sync::Cache};

const CAPACITY_BYTES: usize = 64 << 20;
const TYPICAL_PAGE_BYTES: usize = 4096;

type Key = (VolumeId, PageIndex, Lsn);

#[derive(Clone)]
struct PageWeighter;

impl Weighter<Key, Bytes> for PageWeighter {
    fn weight(&self, _: &Key, page: &Bytes) -> u64 {
        page.len() as u64
    }
}

static CACHE: LazyLock<Cache<Key, Bytes, PageWeighter>> = LazyLock::new(|| {
    Cache::with_weighter(CAPACITY_BYTES / TYPICAL_PAGE_BYTES, CAPACITY_BYTES as u64, PageWeighter)
});

/// Returns the bytes of `found`, which is the page `index` of the snapshot `info`.
pub fn decompress_page(
    info: &SnapshotInfo,
    index: PageIndex,
    found: &PageVersion,
) -> Result<Bytes> {
    let key = (info.volume_id, index, found.version);
    if let Some(page) = CACHE.get(&key) {
        return Ok(page);
    }
    let page = found.page.decompress(info.page_size)?;
    CACHE.insert(key, page.clone());
    Ok(page)
}
