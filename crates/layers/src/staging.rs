//! Large commits: chunks are stored as they arrive, and one merged index makes them a layer.
//!
//! A chunk is a layer at LSN 0. Sealing adopts the chunks' extents, so no page is written twice.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use lazypage_core::{CompressedPage, Lsn, PageIndex, PageSize};
use serde::{Deserialize, Serialize};

use crate::format::BlobRange;
use crate::format::chain::PageBytes;
use crate::format::index::IndexBlock;
use crate::format::root::Root;
use crate::sink::ObjectSink;
use crate::writer::{LayerHeader, LayerWriter};
use crate::{Extent, Layer, LayerError, LayerStore, ObjectNamer, Result};

/// Chunks whose indexes are loaded concurrently while sealing.
const CONCURRENT_CHUNK_COUNT: usize = 64;

/// Stored pages that belong to no snapshot yet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedChunk {
    layer: Layer,
    first_page: PageIndex,
    page_limit: u64,
}

/// All pages of a large commit, indexed together and independent of the commit's LSN.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedLayer {
    layer: Layer,
}

impl StagedChunk {
    /// Iterates over the object ranges that the chunk references.
    pub fn iter_extents(&self) -> impl Iterator<Item = Extent> + '_ {
        self.layer.iter_extents()
    }

    /// Returns the number of distinct pages.
    pub fn get_page_count(&self) -> u32 {
        self.layer.statistics.changed_page_count
    }
}

impl StagedLayer {
    /// Iterates over the object ranges that the layer references, those of its chunks included.
    pub fn iter_extents(&self) -> impl Iterator<Item = Extent> + '_ {
        self.layer.iter_extents()
    }

    /// Returns the number of distinct pages. It is below the chunks' sum if they share a page.
    pub fn get_page_count(&self) -> u32 {
        self.layer.statistics.changed_page_count
    }

    /// Returns the layer in which every page has the version `lsn`.
    pub fn to_layer(&self, lsn: Lsn) -> Layer {
        self.to_layer_over(lsn, u32::MAX)
    }

    pub(crate) fn to_layer_over(&self, lsn: Lsn, base_page_count: u32) -> Layer {
        let mut layer = Layer { first_lsn: lsn, last_lsn: lsn, ..self.layer.clone() };
        layer.statistics.base_page_count = base_page_count;
        layer.statistics.overwritten_page_count = self.get_page_count().min(base_page_count);
        layer
    }
}

impl LayerStore {
    /// Stores one chunk durably. `pages` may be in any order; the last duplicate wins.
    pub async fn write_staged_chunk(
        &self,
        page_size: PageSize,
        mut pages: Vec<(PageIndex, CompressedPage)>,
        namer: &dyn ObjectNamer,
    ) -> Result<StagedChunk> {
        keep_last_of_each_page(&mut pages);
        let first_page = pages.first().map_or(0, |(page, _)| *page);
        let page_limit = pages.last().map_or(0, |(page, _)| u64::from(*page) + 1);
        let mut sink = ObjectSink::new(self, namer);
        let mut writer =
            LayerWriter::new(&mut sink, LayerHeader { page_size, ..Default::default() });
        for (page, content) in pages {
            writer.add_version(page, 0, PageBytes::Compressed(content)).await?;
        }
        let mut layer = writer.finish_layer().await?;
        sink.finish_uploads().await?.complete_layer(&mut layer);
        Ok(StagedChunk { layer, first_page, page_limit })
    }

    /// Stores one index over `chunks`. If several hold a page, the last of them wins.
    ///
    /// Memory is 24 bytes for each page of the largest group of chunks whose page ranges overlap.
    pub async fn seal_staged_chunks(
        &self,
        page_size: PageSize,
        chunks: &[StagedChunk],
        namer: &dyn ObjectNamer,
    ) -> Result<StagedLayer> {
        if chunks.iter().any(|chunk| chunk.layer.page_size != page_size) {
            let message = format!("a chunk's page size is not {}", page_size.as_usize());
            return Err(LayerError::InvalidInput(message));
        }
        let mut sink = ObjectSink::new(self, namer);
        let mut writer =
            LayerWriter::new(&mut sink, LayerHeader { page_size, ..Default::default() });
        let mut placed_chunks = Vec::new();
        for chunk in chunks {
            let offsets: Vec<_> =
                chunk.iter_extents().map(|extent| writer.adopt_extent(extent)).collect();
            placed_chunks.push((chunk.clone(), offsets.first().copied().unwrap_or(0)));
        }
        placed_chunks.sort_by_key(|(chunk, _)| chunk.first_page);

        let mut indexes = stream::iter(placed_chunks)
            .map(|(chunk, offset)| self.load_chunk_index(chunk, offset))
            .buffered(CONCURRENT_CHUNK_COUNT);
        let (mut overlapping, mut page_limit) = (Vec::new(), 0);
        while let Some((chunk, chains)) = indexes.try_next().await? {
            if u64::from(chunk.first_page) >= page_limit {
                index_chains(&mut writer, std::mem::take(&mut overlapping)).await?;
            }
            overlapping.extend(chains);
            page_limit = page_limit.max(chunk.page_limit);
        }
        index_chains(&mut writer, overlapping).await?;
        let mut layer = writer.finish_layer().await?;
        sink.finish_uploads().await?.complete_layer(&mut layer);
        Ok(StagedLayer { layer })
    }

    /// Returns the chains of a chunk that starts at `chunk_offset` of the sealed layer.
    async fn load_chunk_index(
        &self,
        chunk: StagedChunk,
        chunk_offset: u64,
    ) -> Result<(StagedChunk, Vec<(PageIndex, BlobRange)>)> {
        let layer = &chunk.layer;
        let root: Arc<Root> = self.load_block(layer, layer.root).await?;
        let mut chains = Vec::new();
        for entry in &root.index_blocks {
            let block: Arc<IndexBlock> = self.load_block(layer, entry.blob).await?;
            for (chain, &page) in block.pages.iter().enumerate() {
                let blob = block.get_chain_range(chain);
                chains.push((page, BlobRange { offset: chunk_offset + blob.offset, ..blob }));
            }
        }
        Ok((chunk, chains))
    }
}

async fn index_chains(
    writer: &mut LayerWriter<'_, '_>,
    mut chains: Vec<(PageIndex, BlobRange)>,
) -> Result<()> {
    // Offsets follow the caller's order of chunks.
    chains.sort_by_key(|(_, blob)| blob.offset);
    keep_last_of_each_page(&mut chains);
    for (page, blob) in chains {
        writer.index_chain(page, &[0], blob, blob.length).await?;
    }
    Ok(())
}

/// Sorts `entries` by page and removes all but the last entry of each page.
fn keep_last_of_each_page<T>(entries: &mut Vec<(PageIndex, T)>) {
    entries.reverse();
    entries.sort_by_key(|(page, _)| *page);
    entries.dedup_by_key(|(page, _)| *page);
}
