//! The root of a layer: its bitmap, its truncations and the directories of its blocks.

use lazypage_core::{Lsn, PageIndex, PageSet};
use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Serialize};

use super::index::IndexBlockEntry;
use super::keys::KeyBlockEntry;
use super::records::RecordBlockEntry;
use super::{BlobRange, FORMAT_VERSION, Metadata, encode_value, take_value};
use crate::{LayerError, Result};

/// The first format version whose layers have key blocks.
const FIRST_KEY_VERSION: u8 = 4;

/// A range tombstone: a zero version at `lsn` of each of `pages`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Truncation {
    pub lsn: Lsn,
    pub pages: PageSet,
}

/// Truncations in LSN order, with the union of their pages as a filter.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Truncations {
    entries: Vec<Truncation>,
    pages: PageSet,
}

impl Truncations {
    pub fn new(entries: Vec<Truncation>) -> Self {
        let pages = entries.iter().map(|entry| &entry.pages.0).union().into();
        Self { entries, pages }
    }

    pub fn get_entries(&self) -> &[Truncation] {
        &self.entries
    }

    pub fn get_pages(&self) -> &RoaringBitmap {
        &self.pages
    }

    /// Returns the LSN of the last truncation of `page` at or before `lsn`.
    pub fn find_previous(&self, page: PageIndex, lsn: Lsn) -> Option<Lsn> {
        let (previous, _) = self.split_entries(page, lsn)?;
        previous.iter().rfind(|entry| entry.pages.contains(page)).map(|entry| entry.lsn)
    }

    /// Returns the LSN of the first truncation of `page` after `lsn`.
    pub fn find_next(&self, page: PageIndex, lsn: Lsn) -> Option<Lsn> {
        let (_, next) = self.split_entries(page, lsn)?;
        next.iter().find(|entry| entry.pages.contains(page)).map(|entry| entry.lsn)
    }

    fn split_entries(&self, page: PageIndex, lsn: Lsn) -> Option<(&[Truncation], &[Truncation])> {
        let entries = &self.entries;
        (self.pages.contains(page))
            .then(|| entries.split_at(entries.partition_point(|entry| entry.lsn <= lsn)))
    }
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Root {
    /// The pages that have a version in the index.
    pub pages: PageSet,
    pub truncations: Truncations,
    pub index_blocks: Vec<IndexBlockEntry>,
    pub record_blocks: Vec<RecordBlockEntry>,
    /// In a layer without an outcome index: one filter for every `BLOCKS_PER_FILTER` record blocks.
    pub filters: Vec<BlobRange>,
    /// Encoded after the other fields, from [`FIRST_KEY_VERSION`] on.
    #[serde(skip)]
    pub key_blocks: Vec<KeyBlockEntry>,
}

impl Root {
    pub fn encode_payload(&self) -> Vec<u8> {
        encode_value(&(FORMAT_VERSION, self, &self.key_blocks))
    }

    /// Returns whether the layer wrote or truncated `page`.
    pub fn has_changed_page(&self, page: PageIndex) -> bool {
        self.pages.contains(page) || self.truncations.pages.contains(page)
    }

    /// Returns the only index block that can hold the version of `page` at `lsn_offset`.
    pub fn find_index_block(&self, page: PageIndex, lsn_offset: u64) -> Option<BlobRange> {
        if !self.pages.contains(page) {
            return None;
        }
        let position = self.index_blocks.partition_point(|block| {
            block.last_page < page || block.last_page == page && block.last_lsn_offset > lsn_offset
        });
        self.index_blocks.get(position).map(|block| block.blob)
    }
}

impl Metadata for Root {
    fn decode_payload(mut payload: &[u8]) -> Result<Self> {
        let found = take_value(&mut payload)?;
        if !(1..=FORMAT_VERSION).contains(&found) {
            return Err(LayerError::UnsupportedVersion { found, supported: FORMAT_VERSION });
        }
        let mut root: Self = take_value(&mut payload)?;
        if found >= FIRST_KEY_VERSION {
            root.key_blocks = take_value(&mut payload)?;
        }
        if !payload.is_empty()
            || !root.key_blocks.iter().flat_map(|block| [block.first, block.last]).is_sorted()
        {
            return Err(LayerError::corrupt("malformed layer root"));
        }
        Ok(root)
    }

    fn get_memory_bytes(&self) -> usize {
        let truncations = self.truncations.entries.iter().map(|entry| &entry.pages);
        let bitmaps = truncations.chain([&self.pages, &self.truncations.pages]);
        bitmaps.map(|pages| pages.serialized_size() + 128).sum::<usize>()
            + size_of_val(&self.index_blocks[..])
            + size_of_val(&self.record_blocks[..])
            + size_of_val(&self.filters[..])
            + size_of_val(&self.key_blocks[..])
    }
}
