//! Finds the layers that forks share with other volumes. Merging those would free nothing, and
//! would store their pages twice.

use std::collections::HashMap;

use super::VolumeState;
use crate::{Extent, Layer};

/// Each fork of a fork can add shared layers. Above this many, reads matter more than space.
const MAX_SHARED_LAYER_COUNT: usize = 24;

/// The number of volumes that refer to each extent of an inherited layer. It is empty without forks.
pub(super) struct SharedExtents(HashMap<Extent, usize>);

impl SharedExtents {
    pub fn count_references<K>(volumes: &[VolumeState<K>]) -> Self {
        let layers = volumes.iter().flat_map(|volume| volume.manifest.get_layers());
        let inherited = layers.clone().filter(|layer| layer.is_inherited());
        let mut counts: HashMap<_, _> =
            inherited.flat_map(Layer::iter_extents).map(|extent| (extent, 0)).collect();
        if !counts.is_empty() {
            for extent in layers.flat_map(Layer::iter_extents) {
                counts.entry(extent).and_modify(|count| *count += 1);
            }
        }
        Self(counts)
    }

    /// Returns how many leading `layers` a merge must leave alone. A volume's own layers are never
    /// among them, so a fork does not affect the compaction of its parent.
    pub fn count_shared_layers(&self, layers: &[Layer]) -> usize {
        let is_shared = |layer: &Layer| {
            layer.is_inherited() && layer.iter_extents().any(|extent| self.0[&extent] > 1)
        };
        let shared_count = layers.iter().rposition(is_shared).map_or(0, |index| index + 1);
        if shared_count > MAX_SHARED_LAYER_COUNT { 0 } else { shared_count }
    }

    /// Iterates over the extents of `volumes`, and yields a shared one only once.
    pub fn iter_distinct_extents<'a, K>(
        &'a self,
        volumes: &'a [VolumeState<K>],
    ) -> impl Iterator<Item = Extent> + 'a {
        let extents = volumes.iter().flat_map(|volume| volume.manifest.iter_extents());
        extents.filter(|extent| !self.0.contains_key(extent)).chain(self.0.keys().copied())
    }
}
