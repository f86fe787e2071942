//! Streams one layer into an [`ObjectSink`].
//!
//! Versions arrive by ascending page, then descending LSN; records arrive by ascending LSN. Memory
//! is bounded by the root. Index blocks are written in batches, so that reading all of them takes few
//! requests.

use bytes::Bytes;
use lazypage_core::{Lsn, PageIndex, PageSize, script::KeyIndex};

use crate::format::chain::{ChainBuilder, PageBytes, split_chain};
use crate::format::index::IndexBlockBuilder;
use crate::format::keys::KeyBlockBuilder;
use crate::format::outcomes::{
    FIRST_BLOCK_KEY, NodeEntry, OutcomeEntry, OutcomeNode, compute_fingerprint,
};
use crate::format::records::{Record, RecordBlockBuilder};
use crate::format::root::{Root, Truncations};
use crate::format::{BlobRange, append_checksum};
use crate::manifest::{LayerStatistics, PageFilter};
use crate::sink::ObjectSink;
use crate::{Extent, Layer, LayerError, Result};

/// Index blocks are buffered up to this size.
const DEFERRED_BYTES: usize = 2 << 20;
/// The writer yields to the runtime after this many units of work, each about a microsecond.
const WORK_PER_YIELD: usize = 256;

/// What must be known of a layer before its first version is written.
#[derive(Default)]
pub(crate) struct LayerHeader {
    pub first_lsn: Lsn,
    pub last_lsn: Lsn,
    pub page_size: PageSize,
    pub truncations: Truncations,
    /// `base_page_count`, `retained_count` and `record_floor`. The writer computes the rest.
    pub statistics: LayerStatistics,
}

pub(crate) struct LayerWriter<'a, 'b> {
    sink: &'a mut ObjectSink<'b>,
    header: LayerHeader,
    root: Root,
    extents: Vec<(u64, Extent)>,
    length: u64,
    chain: Option<ChainBuilder>,
    index_block: IndexBlockBuilder,
    record_block: RecordBlockBuilder,
    outcome_count: u64,
    indexed_outcome_count: u64,
    /// The entries of the outcome index that locate record blocks.
    outcome_blocks: Vec<NodeEntry>,
    /// The unfinished node of the outcome index at each height.
    outcome_nodes: Vec<OutcomeNode>,
    key_block: KeyBlockBuilder,
    /// The payloads of the last index blocks of `root`.
    deferred: Vec<Vec<u8>>,
    deferred_bytes: usize,
    work_since_yield: usize,
}

impl<'a, 'b> LayerWriter<'a, 'b> {
    pub fn new(sink: &'a mut ObjectSink<'b>, header: LayerHeader) -> Self {
        Self {
            sink,
            header,
            root: Root::default(),
            extents: Vec::new(),
            length: 0,
            chain: None,
            index_block: IndexBlockBuilder::default(),
            record_block: RecordBlockBuilder::default(),
            outcome_count: 0,
            indexed_outcome_count: 0,
            outcome_blocks: Vec::new(),
            outcome_nodes: vec![OutcomeNode::new(0)],
            key_block: KeyBlockBuilder::default(),
            deferred: Vec::new(),
            deferred_bytes: 0,
            work_since_yield: 0,
        }
    }

    /// Adds one version, as a delta against the previous one where that pays.
    pub async fn add_version(
        &mut self,
        page: PageIndex,
        lsn: Lsn,
        content: PageBytes,
    ) -> Result<()> {
        if let Some(chain) = self.chain.as_mut().filter(|chain| chain.page == page) {
            let is_appended = chain.try_append(lsn, &content, self.header.page_size);
            self.record_work(4).await;
            if is_appended {
                return Ok(());
            }
        }
        self.finish_chain().await?;
        self.chain = Some(ChainBuilder::new(page, lsn, content));
        Ok(())
    }

    /// Copies an encoded chain whose versions have the LSNs `lsns`.
    pub async fn add_chain(&mut self, page: PageIndex, lsns: &[Lsn], payload: Bytes) -> Result<()> {
        self.finish_chain().await?;
        self.write_chain(page, lsns, payload).await
    }

    /// Makes stored bytes part of the layer without copying them, and returns their offset in it.
    pub fn adopt_extent(&mut self, extent: Extent) -> u64 {
        let offset = self.length;
        self.length += extent.length;
        match self.extents.last_mut() {
            Some((_, last)) if last.object == extent.object && last.get_end() == extent.offset => {
                last.length += extent.length;
            }
            _ => self.extents.push((offset, extent)),
        }
        offset
    }

    /// Indexes a chain that is already part of the layer. Its first version takes `newest_bytes`.
    pub async fn index_chain(
        &mut self,
        page: PageIndex,
        lsns: &[Lsn],
        blob: BlobRange,
        newest_bytes: u32,
    ) -> Result<()> {
        let is_current = self.root.pages.try_push(page).is_ok()
            && self.header.truncations.find_next(page, lsns[0]).is_none();
        let current_bytes = if is_current { newest_bytes } else { 0 };
        self.header.statistics.current_bytes += u64::from(current_bytes);
        self.header.statistics.history_bytes += u64::from(blob.length - current_bytes);
        let lsn_offsets: Vec<_> = lsns.iter().map(|lsn| lsn - self.header.first_lsn).collect();
        self.index_block.add_chain(page, &lsn_offsets, blob);
        if self.index_block.is_full() {
            self.finish_index_block().await?;
        }
        self.record_work(1).await;
        Ok(())
    }

    /// For an outcome, returns the entry that the caller must pass to [`Self::add_outcome_entry`].
    pub async fn add_record(&mut self, record: &Record) -> Result<Option<OutcomeEntry>> {
        let mut entry = None;
        if let Record::Outcome(outcome) = record {
            let fingerprint = compute_fingerprint(outcome.transaction_id);
            entry = Some(OutcomeEntry { fingerprint, outcome_number: self.outcome_count });
            self.outcome_count += 1;
        }
        self.record_block.add_record(record);
        if self.record_block.is_full() {
            self.finish_record_block().await?;
        }
        self.record_work(1).await;
        Ok(entry)
    }

    pub fn get_outcome_count(&self) -> u64 {
        self.outcome_count
    }

    /// Entries arrive in ascending order. They come last, so that a fetch of a small layer's root
    /// includes them.
    pub async fn add_outcome_entry(&mut self, entry: OutcomeEntry) -> Result<()> {
        if entry.fingerprint < self.outcome_nodes[0].get_last_key()
            || entry.outcome_number >= self.outcome_count
        {
            return Err(LayerError::corrupt(format!("{entry:?} is out of order or has no record")));
        }
        self.indexed_outcome_count += 1;
        self.record_work(1).await;
        self.add_node_entry(0, entry.into()).await
    }

    /// Adds the entries of `index`, which must follow those added so far.
    pub async fn add_keys(&mut self, index: &KeyIndex) -> Result<()> {
        for entry in index.iter_entries() {
            self.key_block.add_range(entry.into());
            if self.key_block.is_full() {
                self.finish_key_block().await?;
            }
            self.record_work(1).await;
        }
        Ok(())
    }

    /// Writes the remaining blocks and the root. The layer is usable once the sink has completed it.
    pub async fn finish_layer(mut self) -> Result<Layer> {
        self.finish_chain().await?;
        self.finish_record_block().await?;
        self.finish_key_block().await?;
        self.finish_index_block().await?;
        self.write_deferred_blobs().await?;
        let outcome_index = self.finish_outcome_index().await?;

        self.root.truncations = std::mem::take(&mut self.header.truncations);
        let changed = &self.root.pages.0 | self.root.truncations.get_pages();
        let root = self.write_blob(self.root.encode_payload()).await?;
        let LayerHeader { first_lsn, last_lsn, page_size, mut statistics, .. } = self.header;
        statistics.page_filter = PageFilter::from_pages(&changed);
        statistics.changed_page_count = changed.len() as u32;
        statistics.overwritten_page_count =
            changed.range_cardinality(0..statistics.base_page_count) as u32;
        let extents = self.extents.into();
        Ok(Layer {
            first_lsn,
            last_lsn,
            page_size,
            root,
            extents,
            statistics,
            outcome_index,
            source: Default::default(),
        })
    }

    /// Lets other tasks run, so that encoding a large layer does not delay commits.
    pub async fn record_work(&mut self, unit_count: usize) {
        self.work_since_yield += unit_count;
        if self.work_since_yield >= WORK_PER_YIELD {
            self.work_since_yield = 0;
            self.sink.yield_processor().await;
        }
    }

    async fn write_blob(&mut self, payload: Vec<u8>) -> Result<BlobRange> {
        let extent = self.sink.append_bytes(&append_checksum(payload)).await?;
        Ok(BlobRange { offset: self.adopt_extent(extent), length: extent.length as u32 })
    }

    async fn finish_chain(&mut self) -> Result<()> {
        let Some(chain) = self.chain.take() else { return Ok(()) };
        self.write_chain(chain.page, &chain.lsns, chain.payload.into()).await
    }

    async fn write_chain(&mut self, page: PageIndex, lsns: &[Lsn], payload: Bytes) -> Result<()> {
        let delta_bytes = split_chain(&payload)?.1.len() as u32;
        let blob = self.write_blob(payload.into()).await?;
        self.index_chain(page, lsns, blob, blob.length - delta_bytes).await
    }

    async fn finish_index_block(&mut self) -> Result<()> {
        let Some((payload, entry)) = self.index_block.take_block() else { return Ok(()) };
        self.root.index_blocks.push(entry);
        self.deferred_bytes += payload.len();
        self.deferred.push(payload);
        if self.deferred_bytes >= DEFERRED_BYTES {
            self.write_deferred_blobs().await?;
        }
        Ok(())
    }

    async fn finish_record_block(&mut self) -> Result<()> {
        let Some((payload, mut entry)) = self.record_block.take_block() else { return Ok(()) };
        entry.blob = self.write_blob(payload).await?;
        self.header.statistics.record_bytes += u64::from(entry.blob.length);
        self.root.record_blocks.push(entry);
        let last_key = self.outcome_count.checked_sub(1).map(|number| FIRST_BLOCK_KEY + number);
        if last_key != self.outcome_blocks.last().map(|previous| previous.key) {
            self.outcome_blocks.extend(last_key.map(|key| NodeEntry { key, blob: entry.blob }));
        }
        Ok(())
    }

    async fn finish_key_block(&mut self) -> Result<()> {
        let Some((payload, mut entry)) = self.key_block.take_block() else { return Ok(()) };
        entry.blob = self.write_blob(payload).await?;
        self.header.statistics.record_bytes += u64::from(entry.blob.length);
        self.root.key_blocks.push(entry);
        Ok(())
    }

    /// Adds `entry` to the node at `height`, after writing the nodes that are full.
    async fn add_node_entry(&mut self, mut height: usize, mut entry: NodeEntry) -> Result<()> {
        loop {
            if height == self.outcome_nodes.len() {
                self.outcome_nodes.push(OutcomeNode::new(height as u8));
            }
            let is_full = self.outcome_nodes[height].is_full_before(entry.key);
            let parent_entry = if is_full { Some(self.write_node(height).await?) } else { None };
            self.outcome_nodes[height].add_entry(entry);
            let Some(parent_entry) = parent_entry else { return Ok(()) };
            (height, entry) = (height + 1, parent_entry);
        }
    }

    /// Writes the node at `height`, starts the next one, and returns the entry for its parent.
    async fn write_node(&mut self, height: usize) -> Result<NodeEntry> {
        let node =
            std::mem::replace(&mut self.outcome_nodes[height], OutcomeNode::new(height as u8));
        let blob = self.write_blob(node.encode_payload()).await?;
        self.header.statistics.record_bytes += u64::from(blob.length);
        Ok(NodeEntry { key: node.get_last_key(), blob })
    }

    /// Returns the top node, unless the layer has no records.
    async fn finish_outcome_index(&mut self) -> Result<Option<BlobRange>> {
        let (indexed_count, outcome_count) = (self.indexed_outcome_count, self.outcome_count);
        // A lookup would take an outcome that is not indexed for a write that has not been applied.
        if indexed_count != outcome_count {
            let message = format!("{indexed_count} index entries for {outcome_count} outcomes");
            return Err(LayerError::corrupt(message));
        }
        if self.root.record_blocks.is_empty() {
            return Ok(None);
        }
        for entry in std::mem::take(&mut self.outcome_blocks) {
            self.add_node_entry(0, entry).await?;
        }
        let mut height = 0;
        loop {
            let entry = self.write_node(height).await?;
            height += 1;
            if height == self.outcome_nodes.len() {
                return Ok(Some(entry.blob));
            }
            self.add_node_entry(height, entry).await?;
        }
    }

    async fn write_deferred_blobs(&mut self) -> Result<()> {
        self.deferred_bytes = 0;
        let first_block = self.root.index_blocks.len() - self.deferred.len();
        for (block, payload) in (first_block..).zip(std::mem::take(&mut self.deferred)) {
            self.root.index_blocks[block].blob = self.write_blob(payload).await?;
        }
        Ok(())
    }
}
