//! Copies extents of a layer into a new object, byte for byte.
//!
//! The source is deleted afterwards, so every blob is verified first: a transient fault of a read
//! must not become the only copy.

use std::sync::Arc;

use crate::format::verify_checksum;
use crate::sink::ObjectSink;
use crate::{Extent, Layer, LayerStore, Result};

/// Returns `layer` with the extents at `extent_indexes` moved into `sink`.
pub(super) async fn relocate_extents(
    store: &LayerStore,
    sink: &mut ObjectSink<'_>,
    layer: &Layer,
    extent_indexes: &[usize],
) -> Result<Layer> {
    let blobs = store.list_blobs(layer).await?;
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
