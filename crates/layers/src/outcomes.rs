//! Lookups of outcome records by transaction id.

use std::sync::Arc;

use futures::future::try_join_all;
use lazypage_core::{Lsn, OutcomeRecord, TransactionId};

use crate::format::BlobRange;
use crate::format::outcomes::{FIRST_BLOCK_KEY, OutcomeNode, compute_fingerprint};
use crate::format::records::{BLOCKS_PER_FILTER, OutcomeFilter, Record, RecordBlock};
use crate::format::root::Root;
use crate::records::iter_record_layers;
use crate::{Layer, LayerError, LayerStore, Manifest, Result};

impl LayerStore {
    /// Returns the outcome record of `id`. Records with an LSN below `from_lsn` may be skipped.
    pub async fn find_outcome(
        &self,
        manifest: &Manifest,
        id: TransactionId,
        from_lsn: Lsn,
    ) -> Result<Option<OutcomeRecord>> {
        let layers = iter_record_layers(manifest).filter(|layer| layer.last_lsn >= from_lsn);
        let search_layer = async |layer: &Layer| {
            let blocks = match layer.outcome_index {
                Some(top_node) => self.search_outcome_index(layer, top_node, id).await?,
                None => self.search_filters(layer, id, from_lsn).await?,
            };
            for blob in blocks {
                let block: Arc<RecordBlock> = self.load_block(layer, blob).await?;
                for record in &block.records {
                    if let Record::Outcome(outcome) = record
                        && outcome.transaction_id == id
                    {
                        return Ok(Some(outcome.clone()));
                    }
                }
            }
            Result::Ok(None)
        };
        let mut searches = Vec::new();
        for layer in layers {
            searches.push(search_layer(layer));
        }
        Ok(try_join_all(searches).await?.into_iter().flatten().next())
    }

    /// Returns the record blocks of `layer` that may have the outcome of `id`.
    async fn search_outcome_index(
        &self,
        layer: &Layer,
        top_node: BlobRange,
        id: TransactionId,
    ) -> Result<Vec<BlobRange>> {
        let (fingerprint, mut blocks) = (compute_fingerprint(id), Vec::new());
        let leaf = self.find_outcome_leaf(layer, top_node, fingerprint).await?;
        let matches =
            leaf.iter_entries_from(fingerprint).take_while(|entry| entry.key == fingerprint);
        for outcome_number in Vec::from_iter(matches.map(|entry| entry.blob.offset)) {
            let key = FIRST_BLOCK_KEY.saturating_add(outcome_number);
            let leaf = self.find_outcome_leaf(layer, top_node, key).await?;
            let entry = leaf.iter_entries_from(key).next().ok_or_else(|| {
                LayerError::corrupt(format!("outcome {outcome_number} has no record block"))
            })?;
            blocks.push(entry.blob);
        }
        Ok(blocks)
    }

    /// Returns the leaf with the first entry whose key is at least `key`, or an empty one.
    async fn find_outcome_leaf(
        &self,
        layer: &Layer,
        top_node: BlobRange,
        key: u64,
    ) -> Result<Arc<OutcomeNode>> {
        let mut node: Arc<OutcomeNode> = self.load_block(layer, top_node).await?;
        while node.height > 0 {
            let Some(entry) = node.iter_entries_from(key).next() else { return Ok(Arc::default()) };
            let child: Arc<OutcomeNode> = self.load_block(layer, entry.blob).await?;
            node.check_child(&child)?;
            node = child;
        }
        Ok(node)
    }

    /// Like [`Self::search_outcome_index`], for a layer of release 0.3.0 or earlier.
    async fn search_filters(
        &self,
        layer: &Layer,
        id: TransactionId,
        from_lsn: Lsn,
    ) -> Result<Vec<BlobRange>> {
        let root: Arc<Root> = self.load_block(layer, layer.root).await?;
        if root.filters.len() != root.record_blocks.len().div_ceil(BLOCKS_PER_FILTER) {
            return Err(LayerError::corrupt("the layer has neither filters nor an outcome index"));
        }
        let first_block = root.record_blocks.partition_point(|entry| entry.last_lsn < from_lsn);
        let first_filter = first_block / BLOCKS_PER_FILTER;
        let extents = root.filters[first_filter..].iter().map(|blob| layer.resolve_blob(*blob));
        let filters: Vec<Arc<OutcomeFilter>> =
            self.load_metadata(&extents.collect::<Result<Vec<_>>>()?).await?;
        let groups = root.record_blocks.chunks(BLOCKS_PER_FILTER).skip(first_filter);
        let mut blocks = Vec::new();
        for (filter, entries) in filters.iter().zip(groups) {
            for candidate in filter.iter_candidates(id) {
                let entry = entries.get(candidate).ok_or_else(|| {
                    LayerError::corrupt(format!("a filter names missing block {candidate}"))
                })?;
                blocks.push(entry.blob);
            }
        }
        Ok(blocks)
    }

    /// Returns the nodes of the layer's outcome index. Parents precede their children, and leaves
    /// are in key order. It loads no leaf but the top node.
    pub(crate) async fn list_outcome_nodes(&self, layer: &Layer) -> Result<OutcomeNodes> {
        let mut nodes = OutcomeNodes { blobs: Vec::from_iter(layer.outcome_index), first_leaf: 0 };
        let Some(top_node) = layer.outcome_index else { return Ok(nodes) };
        for _ in 0..self.load_block::<OutcomeNode>(layer, top_node).await?.height {
            let parents = nodes.get_leaves().iter().map(|blob| layer.resolve_blob(*blob));
            let parents = parents.collect::<Result<Vec<_>>>()?;
            nodes.first_leaf = nodes.blobs.len();
            for parent in self.load_metadata::<OutcomeNode>(&parents).await? {
                nodes.blobs.extend(parent.iter_entries().map(|entry| entry.blob));
            }
            if nodes.blobs.len() as u64 > layer.get_byte_count() {
                return Err(LayerError::corrupt("the outcome index has a cycle"));
            }
        }
        Ok(nodes)
    }
}

/// The result of [`LayerStore::list_outcome_nodes`].
pub(crate) struct OutcomeNodes {
    pub blobs: Vec<BlobRange>,
    first_leaf: usize,
}

impl OutcomeNodes {
    pub fn get_leaves(&self) -> &[BlobRange] {
        &self.blobs[self.first_leaf..]
    }
}
