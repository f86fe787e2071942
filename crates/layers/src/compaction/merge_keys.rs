//! The streaming merge of key indexes. It holds one block of each input at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use lazypage_core::{Lsn, script::KeyIndex};

use super::merge::load_uncached;
use crate::format::keys::{KeyBlock, KeyBlockEntry, KeyPosition, KeyRange};
use crate::format::root::Root;
use crate::writer::LayerWriter;
use crate::{Layer, LayerStore, Result};

/// Writes the last commit of each rowid and event in `inputs`, which are oldest first, unless it is
/// below `floor_lsn`.
pub(super) async fn merge_keys(
    store: &LayerStore,
    writer: &mut LayerWriter<'_, '_>,
    inputs: &[(&Layer, Arc<Root>)],
    floor_lsn: Lsn,
) -> Result<()> {
    let mut cursors = Vec::from_iter(inputs.iter().map(|(layer, root)| KeyCursor {
        layer,
        blocks: root.key_blocks.iter(),
        ranges: VecDeque::new(),
    }));
    loop {
        for cursor in &mut cursors {
            cursor.refill_ranges(store, floor_lsn).await?;
        }
        // Every input's ranges up to this position are in memory.
        let last_ranges = cursors.iter().filter_map(|cursor| cursor.ranges.back());
        let Some(end) = last_ranges.map(KeyRange::get_last_position).min() else { return Ok(()) };
        let mut merged = KeyIndex::default();
        cursors.iter_mut().for_each(|cursor| cursor.move_ranges(end, &mut merged));
        writer.add_keys(&merged).await?;
    }
}

struct KeyCursor<'a> {
    layer: &'a Layer,
    blocks: std::slice::Iter<'a, KeyBlockEntry>,
    ranges: VecDeque<KeyRange>,
}

impl KeyCursor<'_> {
    /// Afterwards, `ranges` is empty only at the end of the layer.
    async fn refill_ranges(&mut self, store: &LayerStore, floor_lsn: Lsn) -> Result<()> {
        while self.ranges.is_empty()
            && let Some(entry) = self.blocks.find(|entry| entry.max_lsn >= floor_lsn)
        {
            store.read_ahead(self.layer, entry.blob.offset);
            let block: KeyBlock = load_uncached(store, self.layer, entry.blob).await?;
            self.ranges.extend(block.ranges.into_iter().filter(|range| range.lsn >= floor_lsn));
        }
        Ok(())
    }

    /// Moves the rowids up to `end` into `merged`.
    fn move_ranges(&mut self, end: KeyPosition, merged: &mut KeyIndex) {
        while let Some(mut range) = self.ranges.pop_front_if(|range| range.first <= end) {
            let (event, table, first_rowid) = range.first;
            if range.get_last_position() > end {
                self.ranges.push_front(KeyRange { first: (event, table, end.2 + 1), ..range });
                range.last_rowid = end.2;
            }
            merged.insert_entry(event, table, (first_rowid..=range.last_rowid, range.lsn));
        }
    }
}
