//! The exact change summary between two snapshots, from bitmaps and indexes.
//!
//! A page's version at B is newer than A if and only if some stored version of it is in (A, B]:
//! compaction keeps the version at B while B is retained, and never changes a version's LSN.
//! A layer inside the range contributes its bitmap. Only a layer that A or B divides is scanned.

use std::ops::RangeInclusive;
use std::sync::Arc;

use lazypage_core::{Lsn, PageSet};
use roaring::RoaringBitmap;

use crate::format::index::{IndexBlock, IndexBlockEntry};
use crate::format::root::Root;
use crate::{Layer, LayerStore, Manifest, Result};

/// Consecutive index blocks that are loaded, and condensed into [`GroupChanges`], together.
const GROUP_BLOCK_COUNT: usize = 256;
/// A group is condensed if a range concerns more than this fraction of its blocks.
const DENSE_GROUP_DIVISOR: usize = 8;

impl LayerStore {
    /// Returns the pages whose version at `to_lsn` is newer than `from_lsn`, which may have expired.
    ///
    /// Truncated pages are included, also those at or above the page count at `to_lsn`.
    pub async fn summarize(
        &self,
        manifest: &Manifest,
        from_lsn: Lsn,
        to_lsn: Lsn,
    ) -> Result<PageSet> {
        let mut summary = RoaringBitmap::new();
        if from_lsn >= to_lsn {
            return Ok(summary.into());
        }
        let layers = manifest.get_layers().iter().filter(|layer| {
            layer.last_lsn > from_lsn
                && layer.first_lsn <= to_lsn
                && layer.statistics.changed_page_count > 0
        });
        for (layer, root) in self.open_layers(layers.collect()).await? {
            if layer.is_within(from_lsn, to_lsn) {
                summary |= &root.pages.0;
                summary |= root.truncations.get_pages();
                continue;
            }
            let to_lsn = to_lsn.min(layer.last_lsn);
            for truncation in root.truncations.get_entries() {
                if from_lsn < truncation.lsn && truncation.lsn <= to_lsn {
                    summary |= &truncation.pages.0;
                }
            }
            let offsets = (from_lsn + 1).saturating_sub(layer.first_lsn)..=to_lsn - layer.first_lsn;
            summary |= self.scan_index(layer, &root, offsets).await?;
        }
        Ok(summary.into())
    }

    /// Returns the pages that have a version with an LSN offset in `offsets`.
    async fn scan_index(
        &self,
        layer: &Layer,
        root: &Root,
        offsets: RangeInclusive<u64>,
    ) -> Result<RoaringBitmap> {
        let (low, high) = offsets.into_inner();
        let is_inside =
            |entry: &IndexBlockEntry| entry.min_lsn_offset >= low && entry.max_lsn_offset <= high;
        if root.index_blocks.iter().all(is_inside) {
            return Ok(root.pages.0.clone());
        }
        let (mut newest_pages, mut older_pages) = <(BitmapBuilder, BitmapBuilder)>::default();
        for group in root.index_blocks.chunks(GROUP_BLOCK_COUNT) {
            let entries: Vec<_> = (group.iter())
                .filter(|entry| entry.max_lsn_offset >= low && entry.min_lsn_offset <= high)
                .collect();
            let base_offset = group.iter().map(|entry| entry.min_lsn_offset).min().unwrap_or(0);
            if entries.len() * DENSE_GROUP_DIVISOR > group.len()
                && low > base_offset
                && group.iter().all(|entry| entry.max_lsn_offset <= high)
            {
                let changes = self.load_group_changes(layer, group, base_offset).await?;
                newest_pages.add_pages(&changes.pages, &changes.newest, low, high);
                continue;
            }
            let blocks = self.load_index_blocks(layer, &entries).await?;
            for (entry, block) in entries.iter().zip(blocks) {
                newest_pages.add_pages(&block.pages, &block.newest, low, high);
                // An older version matters only if the first of its chain is above the range.
                if entry.max_lsn_offset > high {
                    older_pages.add_pages(&block.older_pages, &block.older, low, high);
                }
            }
        }
        Ok(newest_pages.finish_bitmap() | older_pages.finish_bitmap())
    }

    async fn load_index_blocks(
        &self,
        layer: &Layer,
        entries: &[&IndexBlockEntry],
    ) -> Result<Vec<Arc<IndexBlock>>> {
        let extents = entries.iter().map(|entry| layer.resolve_blob(entry.blob));
        self.load_metadata(&extents.collect::<Result<Vec<_>>>()?).await
    }

    /// Returns the pages of `group` that are newer than `base_offset`, its lowest LSN offset.
    async fn load_group_changes(
        &self,
        layer: &Layer,
        group: &[IndexBlockEntry],
        base_offset: u64,
    ) -> Result<Arc<GroupChanges>> {
        // The second byte of an index block is the key of nothing else.
        let first_block = layer.resolve_blob(group[0].blob)?;
        let key = (first_block.object, first_block.offset + 1);
        if let Some(changes) = self.decoded.get_value(key) {
            return Ok(changes);
        }
        let entries: Vec<_> =
            group.iter().filter(|entry| entry.max_lsn_offset > base_offset).collect();
        let mut changes = GroupChanges::default();
        for block in self.load_index_blocks(layer, &entries).await? {
            for (&page, &newest) in block.pages.iter().zip(&block.newest) {
                if newest > base_offset && changes.pages.last() != Some(&page) {
                    changes.pages.push(page);
                    changes.newest.push(newest);
                }
            }
        }
        let memory_bytes = changes.pages.capacity() * (size_of::<u32>() + size_of::<u64>());
        let changes = Arc::new(changes);
        self.decoded.insert_value(key, changes.clone(), memory_bytes);
        Ok(changes)
    }
}

/// The newest LSN offset of each page in a group of index blocks, without the pages that still have
/// the group's oldest version. After an import is merged with its changes, those are nearly all.
#[derive(Default)]
struct GroupChanges {
    pages: Vec<u32>,
    newest: Vec<u64>,
}

/// Builds a bitmap from ascending pages through one dense 65,536-bit container, without a branch
/// on whether a page is included.
struct BitmapBuilder {
    bitmap: RoaringBitmap,
    container: u32,
    bits: Box<[u8; 8192]>,
}

impl Default for BitmapBuilder {
    fn default() -> Self {
        Self { bitmap: RoaringBitmap::new(), container: 0, bits: Box::new([0; 8192]) }
    }
}

impl BitmapBuilder {
    /// Adds each of `pages` whose entry in `offsets` is in `low..=high`.
    fn add_pages(&mut self, pages: &[u32], offsets: &[u64], low: u64, high: u64) {
        for (&page, &offset) in pages.iter().zip(offsets) {
            if page >> 16 != self.container {
                self.flush_container();
                self.container = page >> 16;
            }
            let is_included = offset.wrapping_sub(low) <= high - low;
            self.bits[usize::from(page as u16 >> 3)] |= u8::from(is_included) << (page & 7);
        }
    }

    fn finish_bitmap(mut self) -> RoaringBitmap {
        self.flush_container();
        self.bitmap
    }

    #[cold]
    fn flush_container(&mut self) {
        self.bitmap |= RoaringBitmap::from_lsb0_bytes(self.container << 16, &self.bits[..]);
        self.bits.fill(0);
    }
}
