//! An index block: the locations and LSNs of up to 512 chains.
//!
//! A layer's chains are ordered by ascending page, then descending LSN. LSNs are stored as offsets
//! from the layer's `first_lsn`, so a staged layer can be given its LSN without being rewritten.

use lazypage_core::PageIndex;
use serde::{Deserialize, Serialize};

use super::chain::MAX_CHAIN_LENGTH;
use super::{BlobRange, Metadata, append_value, take_value};
use crate::{LayerError, Result};

const MAX_BLOCK_CHAINS: usize = 512;
/// Compaction loads the chains of one block at a time, so their total size is limited.
const MAX_BLOCK_CHAIN_BYTES: u64 = 1 << 20;

/// The root's entry for an index block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct IndexBlockEntry {
    pub blob: BlobRange,
    /// The page and LSN offset of the block's last version.
    pub last_page: PageIndex,
    pub last_lsn_offset: u64,
    pub min_lsn_offset: u64,
    pub max_lsn_offset: u64,
}

#[derive(Default)]
pub(crate) struct IndexBlockBuilder {
    payload: Vec<u8>,
    entry: IndexBlockEntry,
    previous_end: u64,
    chain_count: usize,
    chain_bytes: u64,
}

impl IndexBlockBuilder {
    /// Adds a chain. `lsn_offsets` is not empty and strictly descending.
    pub fn add_chain(&mut self, page: PageIndex, lsn_offsets: &[u64], blob: BlobRange) {
        let (newest, oldest) = (lsn_offsets[0], lsn_offsets[lsn_offsets.len() - 1]);
        let page_gap = page - self.entry.last_page;
        let offset_gap = blob.offset.wrapping_sub(self.previous_end) as i64;
        let header = (page_gap, offset_gap, blob.length, lsn_offsets.len() as u8, newest);
        append_value(&mut self.payload, &header);
        for pair in lsn_offsets.windows(2) {
            append_value(&mut self.payload, &(pair[0] - pair[1]));
        }
        let is_first = self.chain_count == 0;
        self.entry = IndexBlockEntry {
            blob: BlobRange::default(),
            last_page: page,
            last_lsn_offset: oldest,
            min_lsn_offset: if is_first { oldest } else { oldest.min(self.entry.min_lsn_offset) },
            max_lsn_offset: newest.max(self.entry.max_lsn_offset),
        };
        self.previous_end = blob.offset + u64::from(blob.length);
        self.chain_count += 1;
        self.chain_bytes += u64::from(blob.length);
    }

    pub fn is_full(&self) -> bool {
        self.chain_count >= MAX_BLOCK_CHAINS || self.chain_bytes >= MAX_BLOCK_CHAIN_BYTES
    }

    /// Returns the payload and its entry, whose `blob` is not yet set, and starts a new block.
    pub fn take_block(&mut self) -> Option<(Vec<u8>, IndexBlockEntry)> {
        let block = std::mem::take(self);
        (block.chain_count > 0).then_some((block.payload, block.entry))
    }
}

/// A decoded index block. It is columnar, so that a summary scans only pages and LSNs.
#[derive(Debug, Default)]
pub(crate) struct IndexBlock {
    pub pages: Vec<PageIndex>,
    /// The LSN offset of each chain's first version.
    pub newest: Vec<u64>,
    chains: Vec<ChainEntry>,
    /// The LSN offsets and pages of all later versions.
    pub older: Vec<u64>,
    pub older_pages: Vec<PageIndex>,
}

#[derive(Debug)]
struct ChainEntry {
    offset: u64,
    length: u32,
    older_start: u32,
}

/// One version within an index block.
pub(crate) struct IndexedVersion {
    pub lsn_offset: u64,
    pub chain: BlobRange,
    pub position: usize,
}

impl IndexBlock {
    pub fn get_chain_range(&self, chain: usize) -> BlobRange {
        BlobRange { offset: self.chains[chain].offset, length: self.chains[chain].length }
    }

    /// Iterates over the LSN offsets of a chain, newest first.
    pub fn iter_lsn_offsets(&self, chain: usize) -> impl Iterator<Item = u64> + '_ {
        let start = self.chains[chain].older_start as usize;
        let end =
            self.chains.get(chain + 1).map_or(self.older.len(), |next| next.older_start as usize);
        std::iter::once(self.newest[chain]).chain(self.older[start..end].iter().copied())
    }

    /// Finds the newest version of `page` at or below `lsn_offset`.
    pub fn find_version(&self, page: PageIndex, lsn_offset: u64) -> Option<IndexedVersion> {
        let start = self.pages.partition_point(|&other| other < page);
        let end = start + self.pages[start..].iter().take_while(|&&other| other == page).count();
        // The version is in the last chain that starts above `lsn_offset`, or starts the next one.
        let newer_count = self.newest[start..end].partition_point(|&newest| newest > lsn_offset);
        (start + newer_count.saturating_sub(1)..end).find_map(|chain| {
            let mut versions = self.iter_lsn_offsets(chain).enumerate();
            let (position, lsn_offset) = versions.find(|&(_, offset)| offset <= lsn_offset)?;
            Some(IndexedVersion { lsn_offset, chain: self.get_chain_range(chain), position })
        })
    }
}

impl Metadata for IndexBlock {
    fn decode_payload(mut payload: &[u8]) -> Result<Self> {
        let malformed = || LayerError::corrupt("malformed index block");
        let mut block = Self::default();
        let (mut page, mut previous_end) = (0u32, 0u64);
        while !payload.is_empty() {
            let (page_gap, offset_gap, length, version_count, mut lsn_offset): (_, _, _, u8, u64) =
                take_value(&mut payload)?;
            if !(1..=MAX_CHAIN_LENGTH).contains(&version_count.into())
                || block.pages.len() == MAX_BLOCK_CHAINS
            {
                return Err(malformed());
            }
            page = page.checked_add(page_gap).ok_or_else(malformed)?;
            let offset = previous_end.checked_add_signed(offset_gap).ok_or_else(malformed)?;
            previous_end = offset.checked_add(u64::from(length)).ok_or_else(malformed)?;
            block.pages.push(page);
            block.newest.push(lsn_offset);
            block.chains.push(ChainEntry { offset, length, older_start: block.older.len() as u32 });
            for _ in 1..version_count {
                let gap = take_value(&mut payload)?;
                lsn_offset = lsn_offset.checked_sub(gap).ok_or_else(malformed)?;
                block.older.push(lsn_offset);
                block.older_pages.push(page);
            }
        }
        Ok(block)
    }

    fn get_memory_bytes(&self) -> usize {
        self.pages.capacity() * (12 + size_of::<ChainEntry>()) + self.older.capacity() * 12
    }
}
