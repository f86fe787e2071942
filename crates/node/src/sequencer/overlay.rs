//! The uncommitted head of a volume, as the executor's page source.
//!
//! A page is read from the overlay if a pending commit wrote it, and otherwise from any applied
//! snapshot at or after the last pruned commit. Overlay pages reach no client and no shared cache.
//! The overlay also caches applied pages, which stay valid because its engine is the only writer.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use lazypage_core::{ErrorKind, PageIndex, PageSize, Result, bail, wire::SnapshotInfo};
use lazypage_script::{PageSource, SourceSnapshot};
use lazypage_shard::{Shard, SnapshotView};
use parking_lot::Mutex;

use crate::{blocking::block_on, prefetch::describe_snapshot};

/// The size of each of the two generations of cached pages.
const CACHE_GENERATION_BYTES: usize = 16 << 20;

/// The pages of pending commits, and recently used applied pages. All are uncompressed.
#[derive(Default)]
pub struct Overlay {
    /// Each page, with the outcome count that its commit makes.
    pending: HashMap<PageIndex, (u64, Bytes)>,
    /// Every pending version, oldest first: outcome count, index and size.
    versions: VecDeque<(u64, PageIndex, usize)>,
    pending_bytes: usize,
    /// The current and the previous generation. An index is in at most one of the three maps.
    cached: [HashMap<PageIndex, Bytes>; 2],
}

impl Overlay {
    /// Adds the pages of the commit that makes `outcome_count`.
    pub fn insert_pages(&mut self, outcome_count: u64, pages: Vec<(PageIndex, Bytes)>) {
        for (index, page) in pages {
            self.cached.iter_mut().for_each(|generation| _ = generation.remove(&index));
            self.versions.push_back((outcome_count, index, page.len()));
            self.pending_bytes += page.len();
            self.pending.insert(index, (outcome_count, page));
        }
    }

    /// Moves the pages of the first `applied_count` writes to the cache.
    pub fn prune_pages(&mut self, applied_count: u64) {
        while let Some((count, index, size)) =
            self.versions.pop_front_if(|(count, ..)| *count <= applied_count)
        {
            self.pending_bytes -= size;
            if self.pending.get(&index).is_some_and(|(latest, _)| *latest == count)
                && let Some((_, page)) = self.pending.remove(&index)
            {
                self.cache_page(index, page);
            }
        }
    }

    /// Returns the head's version of a page, if it is pending or cached.
    pub fn find_page(&mut self, index: PageIndex) -> Option<Bytes> {
        let pending = self.pending.get(&index).map(|(_, page)| page);
        if let Some(page) = pending.or_else(|| self.cached[0].get(&index)) {
            return Some(page.clone());
        }
        let page = self.cached[1].remove(&index)?;
        self.cache_page(index, page.clone());
        Some(page)
    }

    fn cache_page(&mut self, index: PageIndex, page: Bytes) {
        if self.cached[0].len() * page.len() >= CACHE_GENERATION_BYTES {
            self.rotate_cache();
        }
        self.cached[0].insert(index, page);
    }

    /// Starts a generation, and evicts the pages that were not used since the previous one started.
    pub fn rotate_cache(&mut self) {
        self.cached[1] = std::mem::take(&mut self.cached[0]);
    }

    /// Returns the uncompressed size of all pending commits.
    pub fn get_pending_bytes(&self) -> usize {
        self.pending_bytes
    }
}

/// The source of the executor's SQLite connection.
pub struct HeadSource {
    shard: Shard,
    pub head: SnapshotInfo,
    overlay: Arc<Mutex<Overlay>>,
    /// Whether a page that is not in memory is fetched. Otherwise the read fails: `NotResident`.
    pub may_fetch: bool,
    /// Opened at the first read of a transaction.
    applied: Option<SnapshotView>,
}

impl HeadSource {
    /// Creates a source for `head`, whose pending commits are in `overlay`.
    pub fn new(shard: Shard, head: SnapshotInfo, overlay: Arc<Mutex<Overlay>>) -> Self {
        Self { shard, head, overlay, may_fetch: false, applied: None }
    }

    fn read_applied_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        let view = match &mut self.applied {
            Some(view) => view,
            empty => empty.insert(self.shard.open_head(self.head.volume_id)?),
        };
        if index >= view.get_info().page_count {
            page.fill(0);
            return Ok(());
        }
        let found = match view.try_read_page(index)? {
            Some(found) => found,
            None if self.may_fetch => block_on(view.read_pages(&[index]))?.swap_remove(0),
            None => bail!(NotResident, "page {index} is not in the node's memory"),
        };
        found.page.decompress_into(page)?;
        self.overlay.lock().cache_page(index, Bytes::copy_from_slice(page));
        Ok(())
    }
}

impl PageSource for HeadSource {
    fn get_page_size(&self) -> PageSize {
        self.head.page_size
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        self.applied = None;
        Ok(describe_snapshot(&self.head))
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        if let Some(found) = self.overlay.lock().find_page(index) {
            page.copy_from_slice(&found);
            return Ok(());
        }
        loop {
            match self.read_applied_page(index, page) {
                // A pending commit was applied and superseded the view. The newer one is as good.
                Err(error) if error.kind == ErrorKind::SnapshotExpired => self.applied = None,
                result => return result,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_has_its_newest_version_or_none() {
        let create_page = |byte| Bytes::from(vec![byte; CACHE_GENERATION_BYTES / 2]);
        let find_byte = |overlay: &mut Overlay, index| overlay.find_page(index).map(|page| page[0]);
        let mut overlay = Overlay::default();
        (0..3).for_each(|index| overlay.cache_page(index, create_page(0)));
        overlay.insert_pages(1, vec![(0, create_page(1))]);
        overlay.insert_pages(2, vec![(0, create_page(2))]);
        for applied_count in 0..3 {
            overlay.prune_pages(applied_count);
            assert_eq!(find_byte(&mut overlay, 0), Some(2));
        }
        assert_eq!(overlay.get_pending_bytes(), 0);
        (3..7).for_each(|index| overlay.cache_page(index, create_page(0)));
        assert_eq!([0, 6].map(|index| find_byte(&mut overlay, index)), [None, Some(0)]);
        (0..2).for_each(|_| overlay.rotate_cache());
        assert_eq!(find_byte(&mut overlay, 6), None);
    }
}
