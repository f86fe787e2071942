//! Finds and checks every blob of a layer.

use std::sync::Arc;

use crate::format::BlobRange;
use crate::format::index::IndexBlock;
use crate::format::root::Root;
use crate::{Layer, LayerStore, Result};

/// The blobs that one step of a verification holds in memory.
const BATCH_BLOB_COUNT: usize = 1024;

impl LayerStore {
    /// Reads every blob of `layer`, and fails if one is missing or does not match its checksum.
    pub async fn verify_layer(&self, layer: &Layer) -> Result<()> {
        for batch in self.list_blobs(layer).await?.chunks(BATCH_BLOB_COUNT) {
            let extents = batch.iter().map(|blob| layer.resolve_blob(*blob));
            self.load_payloads(&extents.collect::<Result<Vec<_>>>()?).await?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Returns every blob that a read of `layer` can reach, by ascending offset.
    pub(crate) async fn list_blobs(&self, layer: &Layer) -> Result<Vec<BlobRange>> {
        let root: Arc<Root> = self.load_block(layer, layer.root).await?;
        let mut blobs = vec![layer.root];
        blobs.extend(&root.filters);
        blobs.extend(self.list_outcome_nodes(layer).await?.blobs);
        blobs.extend(root.record_blocks.iter().map(|entry| entry.blob));
        blobs.extend(root.key_blocks.iter().map(|entry| entry.blob));
        for entry in &root.index_blocks {
            let block: Arc<IndexBlock> = self.load_block(layer, entry.blob).await?;
            blobs.push(entry.blob);
            blobs.extend((0..block.pages.len()).map(|chain| block.get_chain_range(chain)));
            tokio::task::coop::consume_budget().await;
        }
        blobs.sort_by_key(|blob| blob.offset);
        Ok(blobs)
    }
}
