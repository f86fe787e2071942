//! The list of a volume's layers, and its deterministic edits. No I/O.
//!
//! Invariant: each layer's `first_lsn` is at least the previous layer's `last_lsn`. Two layers may
//! share an LSN, because an outcome record need not come with a commit.

use std::ops::Range;
use std::sync::Arc;

use lazypage_core::format::Required;
use lazypage_core::{Digest, Lsn, PageIndex, PageSize};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::format::BlobRange;
use crate::{Extent, LayerError, Result};

/// An immutable set of page versions, truncations and records of one volume in an LSN range.
///
/// Its bytes are the concatenation of its extents, and end with the root.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layer {
    pub(crate) first_lsn: Lsn,
    pub(crate) last_lsn: Lsn,
    pub(crate) page_size: PageSize,
    pub(crate) root: BlobRange,
    /// Each extent with its offset in the layer.
    pub(crate) extents: Arc<[(u64, Extent)]>,
    pub(crate) statistics: LayerStatistics,
    /// The top node of the outcome index. A layer without records has none. Neither has one of release
    /// 0.3.0 or earlier, whose root has filters instead.
    #[serde(with = "Required::<68>")]
    pub(crate) outcome_index: Option<BlobRange>,
    #[serde(with = "Required::<88>")]
    pub(crate) source: LayerSource,
}

/// The volume for which a layer's bytes were written.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LayerSource {
    #[default]
    Own,
    /// A volume that this one was forked from. Its records and keys do not count.
    Inherited,
    /// As `Inherited`, and the bytes also have versions above `last_lsn`, which do not count.
    InheritedPrefix,
}

/// What the planner needs to estimate garbage, and readers to skip a layer, without opening it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LayerStatistics {
    /// The volume's page count before `first_lsn`.
    pub base_page_count: u32,
    /// Pages written or truncated.
    pub changed_page_count: u32,
    /// Changed pages below `base_page_count`, which supersede a version in an older layer.
    pub overwritten_page_count: u32,
    /// Bytes of the versions that are visible at `last_lsn`.
    pub current_bytes: u64,
    /// Bytes of all other versions.
    pub history_bytes: u64,
    /// Snapshots in `first_lsn..last_lsn` that were retained when the layer was written.
    pub retained_count: u64,
    pub record_bytes: u64,
    /// The record floor when the layer was written.
    pub record_floor: Lsn,
    pub page_filter: PageFilter,
}

/// The changed pages of a layer, modulo 256. Most layers change few pages, so most reads skip them
/// without their roots.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PageFilter([u8; 32]);

impl PageFilter {
    /// Above this many pages, nearly every bit would be set.
    const MAX_PAGE_COUNT: u64 = 2048;

    pub fn from_pages(pages: &RoaringBitmap) -> Self {
        if pages.len() > Self::MAX_PAGE_COUNT {
            return Self([u8::MAX; 32]);
        }
        let mut bits = [0; 32];
        pages.iter().for_each(|page| bits[usize::from(page as u8 / 8)] |= 1 << (page % 8));
        Self(bits)
    }

    pub fn may_contain_page(&self, page: PageIndex) -> bool {
        self.0[usize::from(page as u8 / 8)] & 1 << (page % 8) != 0
    }
}

impl Layer {
    /// Returns the highest LSN that the layer covers.
    pub fn get_last_lsn(&self) -> Lsn {
        self.last_lsn
    }

    /// Returns the total length of the layer's extents.
    pub fn get_byte_count(&self) -> u64 {
        self.root.offset + u64::from(self.root.length)
    }

    /// Iterates over the object ranges that the layer references.
    pub fn iter_extents(&self) -> impl Iterator<Item = Extent> + '_ {
        self.extents.iter().map(|(_, extent)| *extent)
    }

    pub(crate) fn is_inherited(&self) -> bool {
        self.source != LayerSource::Own
    }

    /// Returns whether every version in the layer's bytes counts, and is in (`since`, `until`].
    pub(crate) fn is_within(&self, since: Lsn, until: Lsn) -> bool {
        since < self.first_lsn
            && self.last_lsn <= until
            && self.source != LayerSource::InheritedPrefix
    }

    /// Translates a range of the layer to a range of an object. A blob never spans two extents.
    pub(crate) fn resolve_blob(&self, blob: BlobRange) -> Result<Extent> {
        let count = self.extents.partition_point(|(start, _)| *start <= blob.offset);
        let length = u64::from(blob.length);
        let resolved = self.extents[..count].last().and_then(|(start, extent)| {
            let offset = blob.offset - start;
            (offset.checked_add(length)? <= extent.length).then(|| Extent {
                offset: extent.offset + offset,
                length,
                ..*extent
            })
        });
        resolved.ok_or_else(|| LayerError::corrupt(format!("{blob:?} is outside every extent")))
    }

    /// Iterates over the object ranges that hold `range` of the layer.
    pub(crate) fn resolve_range(&self, range: Range<u64>) -> impl Iterator<Item = Extent> + '_ {
        let first =
            self.extents.partition_point(|(start, extent)| start + extent.length <= range.start);
        let overlapping =
            self.extents[first..].iter().take_while(move |(start, _)| *start < range.end);
        overlapping.map(move |(start, extent)| {
            let skipped = range.start.saturating_sub(*start);
            let length = extent.length.min(range.end - start) - skipped;
            Extent { offset: extent.offset + skipped, length, ..*extent }
        })
    }

    /// Logs of every release have these digests, so the hashed fields never change.
    pub(crate) fn compute_fingerprint(&self) -> Digest {
        let extents = Vec::from_iter(self.extents.iter().map(|(start, extent)| {
            (start, extent.object, extent.object_length, extent.offset, extent.length)
        }));
        let fields =
            (self.first_lsn, self.last_lsn, self.page_size, self.root, extents, self.statistics);
        Digest::hash_bytes(&crate::format::encode_value(&fields))
    }
}

/// The result of a compaction task: consecutive layers and the layer that replaces them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    pub(crate) inputs: Vec<Digest>,
    pub(crate) output: Layer,
}

impl Replacement {
    /// Returns the new layer. It may reference objects that its inputs already reference.
    pub fn get_output(&self) -> &Layer {
        &self.output
    }
}

/// The layers of one volume, oldest first. Cloning it copies one pointer.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    layers: Arc<[Layer]>,
}

impl Manifest {
    /// Returns the layers, oldest first.
    pub fn get_layers(&self) -> &[Layer] {
        &self.layers
    }

    /// Returns the highest LSN of any layer, or 0.
    pub fn get_last_lsn(&self) -> Lsn {
        self.layers.last().map_or(0, Layer::get_last_lsn)
    }

    /// Returns the total length of all extents.
    pub fn get_byte_count(&self) -> u64 {
        self.layers.iter().map(Layer::get_byte_count).sum()
    }

    /// Iterates over the object ranges that the manifest references.
    pub fn iter_extents(&self) -> impl Iterator<Item = Extent> + '_ {
        self.layers.iter().flat_map(Layer::iter_extents)
    }

    /// Returns the manifest of a fork at `lsn`, which must be retained and at most the last LSN. It
    /// refers to the same bytes, and has no record.
    pub fn fork_at(&self, lsn: Lsn) -> Self {
        let inherit_layer = |layer: &Layer| {
            let is_prefix = layer.last_lsn > lsn || layer.source == LayerSource::InheritedPrefix;
            let source =
                if is_prefix { LayerSource::InheritedPrefix } else { LayerSource::Inherited };
            Layer { last_lsn: layer.last_lsn.min(lsn), source, ..layer.clone() }
        };
        let layers = self.layers.iter().take_while(|layer| layer.first_lsn <= lsn);
        Self { layers: layers.map(inherit_layer).collect() }
    }

    /// Appends `layer`, or refuses it with no effect if it starts before the last layer's end.
    pub fn append_layer(&mut self, layer: Layer) -> Result<()> {
        let last_lsn = self.get_last_lsn();
        if layer.first_lsn < last_lsn {
            return Err(LayerError::InvalidInput(format!(
                "the layer starts at LSN {}, before the manifest's last LSN {last_lsn}",
                layer.first_lsn
            )));
        }
        self.layers = self.layers.iter().cloned().chain([layer]).collect();
        Ok(())
    }

    /// Applies `replacement`, or refuses it with no effect if any of its inputs is gone.
    pub fn apply_replacement(&mut self, replacement: &Replacement) -> Result<()> {
        let Replacement { inputs, output } = replacement;
        let fingerprints: Vec<_> = self.layers.iter().map(Layer::compute_fingerprint).collect();
        let start = (fingerprints.windows(inputs.len().max(1)))
            .position(|window| window == inputs)
            .ok_or(LayerError::StaleReplacement)?;
        let (older, newer) = (&self.layers[..start], &self.layers[start + inputs.len()..]);
        self.layers = older.iter().chain([output]).chain(newer).cloned().collect();
        let is_ordered = |older: &Layer, newer: &Layer| older.last_lsn <= newer.first_lsn;
        debug_assert!(self.layers.is_sorted_by(is_ordered), "layers overlap: {:?}", self.layers);
        Ok(())
    }
}
