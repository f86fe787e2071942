//! Copies extents of a layer into a new object, byte for byte.
//!
//! The source is deleted afterwards, so every blob is verified first: a transient fault of a read
//! must not become the only copy.

use std::collections::HashMap;
use std::sync::Arc;

use crate::format::verify_checksum;
use crate::sink::ObjectSink;
use crate::{Extent, Layer, LayerStore, Result};

/// Returns `layer` with the extents at `extent_indexes` moved into `sink`. `copies` has the extents
/// that `sink` already holds, so that volumes go on sharing them.
pub(super) async fn relocate_extents(
    store: &LayerStore,
    sink: &mut ObjectSink<'_>,
    layer: &Layer,
    extent_indexes: &[usize],
    copies: &mut HashMap<Extent, Extent>,
) -> Result<Layer> {
    let blobs = store.list_blobs(layer).await?;
    let mut output = layer.clone();
    for &index in extent_indexes {
        let (start, extent) = layer.extents[index];
        if let Some(copy) = copies.get(&extent) {
            Arc::make_mut(&mut output.extents)[index].1 = *copy;
            continue;
        }
        let bytes = store.blocks.read_extents(&[extent]).await?.remove(0);
        let remaining = &blobs[blobs.partition_point(|blob| blob.offset < start)..];
        for &blob in remaining.iter().take_while(|blob| blob.offset < start + extent.length) {
            let source: Extent = layer.resolve_blob(blob)?;
            let offset = (source.offset - extent.offset) as usize;
            verify_checksum(bytes.slice(offset..offset + blob.length as usize))
                .inspect_err(|_| store.blocks.evict_extent(&source))?;
        }
        let copy = sink.append_bytes(&bytes).await?;
        copies.insert(extent, copy);
        Arc::make_mut(&mut output.extents)[index].1 = copy;
    }
    Ok(output)
}
