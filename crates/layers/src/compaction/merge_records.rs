//! The streaming merge of records and of outcome indexes. It holds one block of each input at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use super::Retention;
use super::merge::load_uncached;
use crate::format::BlobRange;
use crate::format::outcomes::{OutcomeEntry, OutcomeNode};
use crate::format::records::{Record, RecordBlock};
use crate::format::root::Root;
use crate::writer::LayerWriter;
use crate::{Layer, LayerError, LayerStore, Result};

/// Reads the outcome index of one input in key order, with the numbers of the output.
pub(super) struct OutcomeCursor<'a> {
    layer: &'a Layer,
    leaves: std::vec::IntoIter<BlobRange>,
    entries: VecDeque<OutcomeEntry>,
    /// The outcomes below the record floor. They precede the others, since records are in LSN order.
    dropped_count: u64,
    /// The number that the output has given to the first kept outcome.
    first_number: u64,
}

fn is_needed(record: &Record, retention: &Retention) -> bool {
    let lsn = record.get_lsn();
    lsn >= retention.get_record_floor()
        || matches!(record, Record::Commit(_)) && retention.retains_any(lsn..lsn + 1)
}

/// Copies the records that are still needed. Returns the arguments of [`merge_outcome_indexes`].
pub(super) async fn merge_records<'a>(
    store: &LayerStore,
    writer: &mut LayerWriter<'_, '_>,
    inputs: &[(&'a Layer, Arc<Root>)],
    retention: &Retention,
) -> Result<Vec<OutcomeCursor<'a>>> {
    let mut cursors = Vec::new();
    for (layer, root) in inputs {
        let (first_number, mut dropped_count) = (writer.get_outcome_count(), 0);
        // A layer of release 0.3.0 or earlier has no index, so its entries are sorted in memory.
        let mut entries = Vec::new();
        for block_entry in &root.record_blocks {
            store.read_ahead(layer, block_entry.blob.offset);
            let block: RecordBlock = load_uncached(store, layer, block_entry.blob).await?;
            for record in &block.records {
                if is_needed(record, retention) {
                    let entry = writer.add_record(record).await?;
                    entries.extend(entry.filter(|_| layer.outcome_index.is_none()));
                } else if matches!(record, Record::Outcome(_)) {
                    if writer.get_outcome_count() > first_number {
                        return Err(LayerError::corrupt("outcome records are not in LSN order"));
                    }
                    dropped_count += 1;
                }
            }
        }
        entries.sort_unstable();
        let leaves = store.list_outcome_nodes(layer).await?.get_leaves().to_vec().into_iter();
        cursors.push(OutcomeCursor {
            layer,
            leaves,
            entries: entries.into(),
            dropped_count,
            first_number,
        });
    }
    Ok(cursors)
}

pub(super) async fn merge_outcome_indexes(
    store: &LayerStore,
    writer: &mut LayerWriter<'_, '_>,
    mut cursors: Vec<OutcomeCursor<'_>>,
) -> Result<()> {
    for cursor in &mut cursors {
        cursor.refill_entries(store).await?;
    }
    loop {
        let remaining = cursors.iter_mut().filter(|cursor| !cursor.entries.is_empty());
        let Some(cursor) = remaining.min_by_key(|cursor| cursor.entries[0]) else { return Ok(()) };
        let entry = cursor.entries.pop_front().expect("the cursor has an entry");
        writer.add_outcome_entry(entry).await?;
        cursor.refill_entries(store).await?;
    }
}

impl OutcomeCursor<'_> {
    /// Afterwards, `entries` is empty only at the end of the index.
    async fn refill_entries(&mut self, store: &LayerStore) -> Result<()> {
        while self.entries.is_empty()
            && let Some(blob) = self.leaves.next()
        {
            store.read_ahead(self.layer, blob.offset);
            let leaf: OutcomeNode = load_uncached(store, self.layer, blob).await?;
            for entry in leaf.iter_entries().filter_map(|entry| entry.to_outcome_entry()) {
                if let Some(kept_index) = entry.outcome_number.checked_sub(self.dropped_count) {
                    let outcome_number = self.first_number.saturating_add(kept_index);
                    self.entries.push_back(OutcomeEntry { outcome_number, ..entry });
                }
            }
        }
        Ok(())
    }
}
