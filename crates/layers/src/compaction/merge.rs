//! The streaming merge of consecutive layers. It holds one index block of each input at a time.
//!
//! A version is dropped only if a newer version or truncation *in the inputs* supersedes it and no
//! snapshot between the two is retained. Layers outside the merge therefore cannot be affected.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use lazypage_core::{Lsn, PageIndex};
use roaring::RoaringBitmap;

use super::merge_records::{merge_outcome_indexes, merge_records};
use super::{Retention, merge_keys::merge_keys};
use crate::format::chain::{MAX_CHAIN_LENGTH, decode_chain};
use crate::format::index::IndexBlock;
use crate::format::root::{Root, Truncation, Truncations};
use crate::format::{BlobRange, Metadata};
use crate::manifest::LayerStatistics;
use crate::sink::ObjectSink;
use crate::writer::{LayerHeader, LayerWriter};
use crate::{Layer, LayerStore, Result};

/// A chain of at least this length that loses no version is copied without being decoded.
const MIN_COPIED_CHAIN_LENGTH: usize = MAX_CHAIN_LENGTH / 4;

pub(super) async fn merge_layers(
    store: &LayerStore,
    sink: &mut ObjectSink<'_>,
    layers: &[Layer],
    retention: &Retention,
) -> Result<Layer> {
    let inputs = store.open_layers(layers.iter().collect()).await?;
    let (oldest, newest) = (&layers[0], &layers[layers.len() - 1]);
    let (first_lsn, last_lsn) = (oldest.first_lsn, newest.last_lsn);
    let statistics = LayerStatistics {
        base_page_count: oldest.statistics.base_page_count,
        retained_count: retention.count_retained(first_lsn..last_lsn),
        record_floor: retention.get_record_floor(),
        ..LayerStatistics::default()
    };
    let truncations = merge_truncations(&inputs, retention);
    let header = LayerHeader {
        first_lsn,
        last_lsn,
        page_size: oldest.page_size,
        truncations: truncations.clone(),
        statistics,
    };
    let mut writer = LayerWriter::new(sink, header);
    let own_inputs =
        Vec::from_iter(inputs.iter().filter(|(layer, _)| !layer.is_inherited()).cloned());
    let outcome_cursors = merge_records(store, &mut writer, &own_inputs, retention).await?;
    merge_keys(store, &mut writer, &own_inputs, retention.get_record_floor()).await?;
    merge_versions(store, &mut writer, &inputs, &truncations, retention).await?;
    merge_outcome_indexes(store, &mut writer, outcome_cursors).await?;
    writer.finish_layer().await
}

/// Decodes a block without evicting the decoded blocks that readers use.
pub(super) async fn load_uncached<T: Metadata>(
    store: &LayerStore,
    layer: &Layer,
    blob: BlobRange,
) -> Result<T> {
    T::decode_payload(&store.load_payloads(&[layer.resolve_blob(blob)?]).await?[0])
}

/// Removes from each truncation the pages that are truncated again before a retained snapshot.
fn merge_truncations(inputs: &[(&Layer, Arc<Root>)], retention: &Retention) -> Truncations {
    let mut merged = Vec::new();
    let (mut superseded, mut next_lsn) = (RoaringBitmap::new(), Lsn::MAX);
    let truncations = inputs.iter().flat_map(|(layer, root)| {
        root.truncations.get_entries().iter().filter(|truncation| truncation.lsn <= layer.last_lsn)
    });
    for truncation in truncations.rev() {
        if retention.retains_any(truncation.lsn..next_lsn) {
            superseded.clear();
        }
        let pages = &truncation.pages.0 - &superseded;
        superseded |= &pages;
        next_lsn = truncation.lsn;
        if !pages.is_empty() {
            merged.push(Truncation { lsn: truncation.lsn, pages: pages.into() });
        }
    }
    merged.reverse();
    Truncations::new(merged)
}

async fn merge_versions(
    store: &LayerStore,
    writer: &mut LayerWriter<'_, '_>,
    inputs: &[(&Layer, Arc<Root>)],
    truncations: &Truncations,
    retention: &Retention,
) -> Result<()> {
    let mut cursors = Vec::new();
    for (layer, root) in inputs.iter().rev() {
        let mut cursor = ChainCursor { layer, root, next_block: 0, chains: VecDeque::new() };
        cursor.refill_chains(store).await?;
        cursors.push(cursor);
    }
    while let Some(page) = cursors.iter().filter_map(ChainCursor::peek_page).min() {
        let mut next_lsn = Lsn::MAX;
        for cursor in &mut cursors {
            while let Some(chain) = cursor.chains.pop_front_if(|chain| chain.page == page) {
                let mut kept_positions = Vec::new();
                let versions = chain.lsns.iter().enumerate();
                for (position, &lsn) in versions.filter(|(_, lsn)| **lsn <= cursor.layer.last_lsn) {
                    let end = next_lsn.min(truncations.find_next(page, lsn).unwrap_or(Lsn::MAX));
                    if end == Lsn::MAX || retention.retains_any(lsn..end) {
                        kept_positions.push(position);
                    }
                    next_lsn = lsn;
                }
                write_versions(writer, cursor.layer, chain, &kept_positions).await?;
                cursor.refill_chains(store).await?;
            }
        }
    }
    Ok(())
}

async fn write_versions(
    writer: &mut LayerWriter<'_, '_>,
    layer: &Layer,
    chain: LoadedChain,
    kept_positions: &[usize],
) -> Result<()> {
    let Some(&last_position) = kept_positions.last() else {
        writer.record_work(1).await;
        return Ok(());
    };
    if kept_positions.len() == chain.lsns.len() && chain.lsns.len() >= MIN_COPIED_CHAIN_LENGTH {
        return writer.add_chain(chain.page, &chain.lsns, chain.payload).await;
    }
    let versions = decode_chain(&chain.payload, last_position + 1, layer.page_size)?;
    for (position, content) in versions.into_iter().enumerate() {
        if kept_positions.contains(&position) {
            writer.add_version(chain.page, chain.lsns[position], content).await?;
        }
    }
    Ok(())
}

struct LoadedChain {
    page: PageIndex,
    lsns: Vec<Lsn>,
    payload: Bytes,
}

/// Reads the chains of a layer in order. `chains` is empty only at the end of the layer.
struct ChainCursor<'a> {
    layer: &'a Layer,
    root: &'a Root,
    next_block: usize,
    chains: VecDeque<LoadedChain>,
}

impl ChainCursor<'_> {
    fn peek_page(&self) -> Option<PageIndex> {
        self.chains.front().map(|chain| chain.page)
    }

    async fn refill_chains(&mut self, store: &LayerStore) -> Result<()> {
        while self.chains.is_empty()
            && let Some(entry) = self.root.index_blocks.get(self.next_block)
        {
            self.next_block += 1;
            let block: IndexBlock = load_uncached(store, self.layer, entry.blob).await?;
            if !block.pages.is_empty() {
                store.read_ahead(self.layer, block.get_chain_range(0).offset);
            }
            let extents = (0..block.pages.len())
                .map(|chain| self.layer.resolve_blob(block.get_chain_range(chain)))
                .collect::<Result<Vec<_>>>()?;
            for (chain, payload) in store.load_payloads(&extents).await?.into_iter().enumerate() {
                let lsns =
                    block.iter_lsn_offsets(chain).map(|offset| self.layer.first_lsn + offset);
                let (page, lsns) = (block.pages[chain], lsns.collect());
                self.chains.push_back(LoadedChain { page, lsns, payload });
            }
        }
        Ok(())
    }
}
