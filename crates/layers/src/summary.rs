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

/// Index blocks that are loaded together.
const SCAN_BATCH_BLOCKS: usize = 1024;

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
            if from_lsn < layer.first_lsn && layer.last_lsn <= to_lsn {
                summary |= &root.pages.0;
                summary |= root.truncations.get_pages();
                continue;
            }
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
        let entries: Vec<_> = (root.index_blocks.iter())
            .filter(|entry| entry.max_lsn_offset >= low && entry.min_lsn_offset <= high)
            .collect();
        let (mut newest_pages, mut older_pages) = <(BitmapBuilder, BitmapBuilder)>::default();
        for batch in entries.chunks(SCAN_BATCH_BLOCKS) {
            let extents = batch.iter().map(|entry| layer.resolve_blob(entry.blob));
            let extents = extents.collect::<Result<Vec<_>>>()?;
            let blocks: Vec<Arc<IndexBlock>> = self.load_metadata(&extents).await?;
            for (entry, block) in batch.iter().zip(blocks) {
                newest_pages.add_pages(&block.pages, &block.newest, low, high);
                // An older version matters only if the first of its chain is above the range.
                if entry.max_lsn_offset > high {
                    older_pages.add_pages(&block.older_pages, &block.older, low, high);
                }
            }
        }
        Ok(newest_pages.finish_bitmap() | older_pages.finish_bitmap())
    }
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
