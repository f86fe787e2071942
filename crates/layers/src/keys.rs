//! Lookups in the indexes of the key lists.

use std::sync::Arc;

use lazypage_core::script::{KeyEntry, KeyQuery};

use crate::format::keys::{KeyBlock, KeyBlockEntry};
use crate::records::iter_record_layers;
use crate::{LayerStore, Manifest, Result};

/// Key blocks that one lookup loads at a time.
const BLOCKS_IN_FLIGHT: usize = 32;

/// Iterates over the query's ranges of rowids, as far as they are within the bounds of `block`.
fn iter_queried_ranges<'a>(
    query: KeyQuery<'a>,
    block: &KeyBlockEntry,
) -> impl Iterator<Item = std::ops::RangeInclusive<i64>> + use<'a> {
    let get_bound = |(event, table, rowid), unbounded| {
        if (event, table) == (query.event, query.table) { rowid } else { unbounded }
    };
    query.rowids.intersect_range(get_bound(block.first, i64::MIN)..=get_bound(block.last, i64::MAX))
}

impl LayerStore {
    /// Returns the matches of `query` among the commits from the record floor on. For one rowid, it
    /// reads at most one block of each layer after `query.since`.
    pub async fn find_key_entries(
        &self,
        manifest: &Manifest,
        query: KeyQuery<'_>,
    ) -> Result<Vec<KeyEntry>> {
        let locate_rowid = |rowid| (query.event, query.table, rowid);
        let layers = iter_record_layers(manifest).filter(|layer| layer.last_lsn > query.since);
        let (mut candidates, mut extents) = (Vec::new(), Vec::new());
        for (layer, root) in self.open_layers(layers.collect()).await? {
            let blocks = &root.key_blocks;
            let start = blocks.partition_point(|block| block.last < locate_rowid(i64::MIN));
            let end = blocks.partition_point(|block| block.first <= locate_rowid(i64::MAX));
            for block in &blocks[start..end] {
                if block.max_lsn > query.since && iter_queried_ranges(query, block).next().is_some()
                {
                    candidates.push(*block);
                    extents.push(layer.resolve_blob(block.blob)?);
                }
            }
        }
        let mut entries = Vec::new();
        for (candidates, extents) in
            candidates.chunks(BLOCKS_IN_FLIGHT).zip(extents.chunks(BLOCKS_IN_FLIGHT))
        {
            let blocks: Vec<Arc<KeyBlock>> = self.load_metadata(extents).await?;
            for (candidate, block) in candidates.iter().zip(blocks) {
                for queried in iter_queried_ranges(query, candidate) {
                    let (first, last) = queried.into_inner();
                    let ranges = block.iter_overlapping(locate_rowid(first), locate_rowid(last));
                    entries.extend(ranges.filter(|range| range.lsn > query.since).map(|range| {
                        (range.first.2.max(first)..=range.last_rowid.min(last), range.lsn)
                    }));
                }
                if entries.len() >= query.max_entry_count {
                    return Ok(entries);
                }
            }
        }
        Ok(entries)
    }
}
