//! Keeps the metadata that commits and syncs read in memory, so that they need no object storage.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::cache::decoded::{DecodedCache, DecodedKey};
use crate::format::index::IndexBlock;
use crate::format::outcomes::OutcomeNode;
use crate::format::records::{OutcomeFilter, RecordBlock};
use crate::format::root::Root;
use crate::format::{BlobRange, Metadata};
use crate::{Layer, LayerStore, Manifest, Result};

/// The limit for one volume, apart from its roots.
const MAX_VOLUME_BYTES: usize = 192 << 10;

/// The pinned metadata of one manifest. Dropping it allows its eviction.
pub struct MetadataPin {
    cache: Arc<DecodedCache>,
    keys: Vec<DecodedKey>,
    remaining_bytes: usize,
    is_leader: bool,
}

impl Drop for MetadataPin {
    fn drop(&mut self) {
        self.keys.iter().for_each(|key| self.cache.unpin_value(*key));
    }
}

impl LayerStore {
    /// Loads and pins the roots of `manifest`. Then, newest first and within the limits of the volume
    /// and the node, it pins the outcome indexes, and the records and indexes.
    pub async fn pin_metadata(&self, manifest: &Manifest, is_leader: bool) -> Result<MetadataPin> {
        let mut pin = MetadataPin {
            cache: self.decoded.clone(),
            keys: Vec::new(),
            remaining_bytes: usize::MAX,
            is_leader,
        };
        let mut layers = Vec::new();
        for layer in manifest.get_layers().iter().rev() {
            layers.extend(
                self.pin_blob::<Root>(&mut pin, layer, layer.root).await?.map(|root| (layer, root)),
            );
        }
        pin.remaining_bytes = pin.remaining_bytes.min(MAX_VOLUME_BYTES);
        for (layer, root) in &layers {
            let mut nodes = VecDeque::from_iter(layer.outcome_index);
            while let Some(blob) = nodes.pop_front()
                && let Some(node) = self.pin_blob::<OutcomeNode>(&mut pin, layer, blob).await?
            {
                nodes.extend(
                    node.iter_entries().filter(|_| node.height > 0).map(|entry| entry.blob),
                );
            }
            for filter in root.filters.iter().rev() {
                self.pin_blob::<OutcomeFilter>(&mut pin, layer, *filter).await?;
            }
        }
        for (layer, root) in &layers {
            for entry in root.record_blocks.iter().rev() {
                self.pin_blob::<RecordBlock>(&mut pin, layer, entry.blob).await?;
            }
            // A summary reads an index only if it starts between two commits of that layer.
            if layer.first_lsn < layer.last_lsn {
                for entry in &root.index_blocks {
                    self.pin_blob::<IndexBlock>(&mut pin, layer, entry.blob).await?;
                }
            }
        }
        Ok(pin)
    }

    /// Returns `None` once a limit is reached.
    async fn pin_blob<T: Metadata>(
        &self,
        pin: &mut MetadataPin,
        layer: &Layer,
        blob: BlobRange,
    ) -> Result<Option<Arc<T>>> {
        if pin.remaining_bytes == 0 {
            return Ok(None);
        }
        let (extent, value) = (layer.resolve_blob(blob)?, self.load_block::<T>(layer, blob).await?);
        let (key, memory_bytes) = ((extent.object, extent.offset), value.get_memory_bytes());
        if !pin.cache.pin_value(key, value.clone(), memory_bytes, pin.is_leader) {
            pin.remaining_bytes = 0;
            return Ok(None);
        }
        pin.keys.push(key);
        pin.remaining_bytes = pin.remaining_bytes.saturating_sub(memory_bytes);
        Ok(Some(value))
    }
}
