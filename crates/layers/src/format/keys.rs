//! Key blocks, which index the key lists of a layer's outcome records.
//!
//! For each event, table and rowid, a layer has the LSN of its last commit with that event. The
//! entries are disjoint rowid ranges, and ascend by [`KeyPosition`] across all blocks.

use lazypage_core::Lsn;
use lazypage_core::script::{KeyEntry, KeyEvent, TableId};
use serde::{Deserialize, Serialize};

use super::{BlobRange, Metadata, append_value, take_value};
use crate::{LayerError, Result};

const MAX_BLOCK_ENTRY_COUNT: usize = 2048;

/// An event, a table and a rowid.
pub(crate) type KeyPosition = (KeyEvent, TableId, i64);

/// The rowids from `first` to `last_rowid`, and their last commit.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct KeyRange {
    pub first: KeyPosition,
    pub last_rowid: i64,
    pub lsn: Lsn,
}

impl KeyRange {
    pub fn get_last_position(&self) -> KeyPosition {
        (self.first.0, self.first.1, self.last_rowid)
    }
}

impl From<(KeyEvent, TableId, KeyEntry)> for KeyRange {
    fn from((event, table, (rowids, lsn)): (KeyEvent, TableId, KeyEntry)) -> Self {
        Self { first: (event, table, *rowids.start()), last_rowid: *rowids.end(), lsn }
    }
}

/// The root's entry for a key block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct KeyBlockEntry {
    pub blob: BlobRange,
    pub first: KeyPosition,
    pub last: KeyPosition,
    pub max_lsn: Lsn,
}

#[derive(Default)]
pub(crate) struct KeyBlockBuilder {
    ranges: Vec<KeyRange>,
}

impl KeyBlockBuilder {
    pub fn add_range(&mut self, range: KeyRange) {
        let is_ascending =
            self.ranges.last().is_none_or(|last| last.get_last_position() < range.first);
        assert!(is_ascending, "the key range {range:?} does not follow {:?}", self.ranges.last());
        self.ranges.push(range);
    }

    pub fn is_full(&self) -> bool {
        self.ranges.len() >= MAX_BLOCK_ENTRY_COUNT
    }

    /// Returns the payload and its entry, whose `blob` is not yet set, and starts a new block.
    ///
    /// The payload has a group for each event and table: those two, the number of ranges, and three
    /// differences for each range. They lead to its first rowid, its last rowid and its LSN.
    pub fn take_block(&mut self) -> Option<(Vec<u8>, KeyBlockEntry)> {
        let ranges = std::mem::take(&mut self.ranges);
        let entry = KeyBlockEntry {
            blob: BlobRange::default(),
            first: ranges.first()?.first,
            last: ranges.last()?.get_last_position(),
            max_lsn: ranges.iter().map(|range| range.lsn).max()?,
        };
        let get_group = |range: &KeyRange| (range.first.0, range.first.1);
        let (mut payload, mut rowid, mut lsn) = (Vec::new(), 0, 0);
        for group in ranges.chunk_by(|left, right| get_group(left) == get_group(right)) {
            append_value(&mut payload, &(get_group(&group[0]), group.len()));
            for range in group {
                let gap = range.first.2.wrapping_sub(rowid);
                let length = range.last_rowid.abs_diff(range.first.2);
                append_value(&mut payload, &(gap, length, range.lsn.wrapping_sub(lsn) as i64));
                (rowid, lsn) = (range.last_rowid, range.lsn);
            }
        }
        Some((payload, entry))
    }
}

#[derive(Debug)]
pub(crate) struct KeyBlock {
    pub ranges: Vec<KeyRange>,
}

impl KeyBlock {
    /// Iterates over the ranges that overlap the positions from `first` to `last`.
    pub fn iter_overlapping(
        &self,
        first: KeyPosition,
        last: KeyPosition,
    ) -> impl Iterator<Item = &KeyRange> {
        let start = self.ranges.partition_point(|range| range.get_last_position() < first);
        self.ranges[start..].iter().take_while(move |range| range.first <= last)
    }
}

impl Metadata for KeyBlock {
    fn decode_payload(mut payload: &[u8]) -> Result<Self> {
        let (mut ranges, mut rowid, mut lsn) = (Vec::<KeyRange>::new(), 0i64, 0u64);
        while !payload.is_empty() {
            let ((event, table), range_count): (_, usize) = take_value(&mut payload)?;
            for _ in 0..range_count {
                let (gap, length, lsn_difference): (i64, u64, i64) = take_value(&mut payload)?;
                let first = (event, table, rowid.wrapping_add(gap));
                let is_ascending =
                    ranges.last().is_none_or(|last| last.get_last_position() < first);
                rowid = (first.2.checked_add_unsigned(length).filter(|_| is_ascending))
                    .ok_or_else(|| {
                        LayerError::corrupt("the ranges of a key block do not ascend")
                    })?;
                lsn = lsn.wrapping_add_signed(lsn_difference);
                ranges.push(KeyRange { first, last_rowid: rowid, lsn });
            }
        }
        ranges.shrink_to_fit();
        Ok(Self { ranges })
    }

    fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.ranges[..])
    }
}
