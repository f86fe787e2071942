//! The uncommitted head of a volume, as the executor's page source.
//!
//! A page is read from the overlay if a pending commit wrote it, and otherwise from any applied
//! snapshot at or after the last pruned commit. Overlay pages reach no client and no shared cache.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use lazypage_core::{ErrorKind, PageIndex, PageSize, Result, bail, wire::SnapshotInfo};
use lazypage_script::{PageSource, SourceSnapshot};
use lazypage_shard::{Shard, SnapshotView};

use crate::{blocking::block_on, prefetch::describe_snapshot};

/// The pages of pending commits.
#[derive(Default)]
pub struct Overlay {
    /// Each page, with the outcome count that its commit makes.
    pages: HashMap<PageIndex, (u64, Bytes)>,
    /// Every pending version, oldest first: outcome count, index and size.
    versions: VecDeque<(u64, PageIndex, usize)>,
    pending_bytes: usize,
}

impl Overlay {
    /// Adds the pages of the commit that makes `outcome_count`.
    pub fn insert_pages(&mut self, outcome_count: u64, pages: &[(PageIndex, Bytes)]) {
        for (index, page) in pages {
            self.pages.insert(*index, (outcome_count, page.clone()));
            self.versions.push_back((outcome_count, *index, page.len()));
            self.pending_bytes += page.len();
        }
    }

    /// Drops the pages of the first `applied_count` writes.
    pub fn prune_pages(&mut self, applied_count: u64) {
        while let Some((count, index, size)) =
            self.versions.pop_front_if(|(count, ..)| *count <= applied_count)
        {
            self.pending_bytes -= size;
            if self.pages.get(&index).is_some_and(|(latest, _)| *latest == count) {
                self.pages.remove(&index);
            }
        }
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
    /// Lent by the engine for one transaction.
    pub overlay: Overlay,
    /// Whether a page that is not in memory is fetched. Otherwise the read fails: `NotResident`.
    pub may_fetch: bool,
    /// Opened at the first read of a transaction.
    applied: Option<SnapshotView>,
}

impl HeadSource {
    /// Creates a source with an empty overlay.
    pub fn new(shard: Shard, head: SnapshotInfo) -> Self {
        Self { shard, head, overlay: Overlay::default(), may_fetch: false, applied: None }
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
        found.page.decompress_into(page)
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
        if let Some((_, pending)) = self.overlay.pages.get(&index) {
            page.copy_from_slice(pending);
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
