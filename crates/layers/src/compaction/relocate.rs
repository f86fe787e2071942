//! Copies extents of a layer into a new object, byte for byte.
//!
//! The source is deleted afterwards, so every blob is verified first: a transient fault of a read
//! must not become the only copy.

use std::sync::Arc;

use crate::format::index::IndexBlock;
use crate::format::root::Root;
use crate::format::{BlobRange, verify_checksum};
use crate::sink::ObjectSink;
use crate::{Extent, Layer, LayerStore, Result};

/// Returns `layer` with the extents at `extent_indexes` moved into `sink`.
pub(super) async fn relocate_extents(
    store: &LayerStore,
    sink: &mut ObjectSink<'_>,
    layer: &Layer,
    extent_indexes: &[usize],
) -> Result<Layer> {
    let blobs = list_blobs(store, layer).await?;
    let mut output = layer.clone();
    for &index in extent_indexes {
        let (start, extent) = layer.extents[index];
        let bytes = store.blocks.read_extents(&[extent]).await?.remove(0);
        let remaining = &blobs[blobs.partition_point(|blob| blob.offset < start)..];
        for &blob in remaining.iter().take_while(|blob| blob.offset < start + extent.length) {
            let source: Extent = layer.resolve_blob(blob)?;
            let offset = (source.offset - extent.offset) as usize;
            verify_checksum(bytes.slice(offset..offset + blob.length as usize))
                .inspect_err(|_| store.blocks.evict_extent(&source))?;
        }
        Arc::make_mut(&mut output.extents)[index].1 = sink.append_bytes(&bytes).await?;
    }
    Ok(output)
}

/// Returns every blob that a read of `layer` can reach, by ascending offset.
async fn list_blobs(store: &LayerStore, layer: &Layer) -> Result<Vec<BlobRange>> {
    let root: Arc<Root> = store.load_block(layer, layer.root).await?;
    let mut blobs = vec![layer.root];
    blobs.extend(&root.filters);
    blobs.extend(root.record_blocks.iter().map(|entry| entry.blob));
    for entry in &root.index_blocks {
        let block: Arc<IndexBlock> = store.load_block(layer, entry.blob).await?;
        blobs.push(entry.blob);
        blobs.extend((0..block.pages.len()).map(|chain| block.get_chain_range(chain)));
        tokio::task::coop::consume_budget().await;
    }
    blobs.sort_by_key(|blob| blob.offset);
    Ok(blobs)
}
