//! The outcome index of a layer: an immutable B-tree from transaction ids to record blocks.
//!
//! The outcome records of a layer are numbered from 0, in their stored order. The leaves have two key
//! ranges. A transaction id's fingerprint maps to the number of its outcome. Above those keys, the
//! number of each record block's last outcome maps to that block. So a merge only shifts the numbers.
//!
//! Invariant: entries with equal keys are in one leaf.

use lazypage_core::TransactionId;

use super::{BlobRange, Metadata, append_value, take_value};
use crate::{LayerError, Result};

/// Every fingerprint is below this key. Among a billion outcomes, 0.1% of lookups get a false match.
pub(crate) const FIRST_BLOCK_KEY: u64 = 1 << 40;
/// A node then has about 2 KB.
const TARGET_ENTRY_COUNT: usize = 256;

pub(crate) fn compute_fingerprint(id: TransactionId) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&id.0) % FIRST_BLOCK_KEY
}

/// A transaction id's fingerprint, and the number of its outcome in the layer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct OutcomeEntry {
    pub fingerprint: u64,
    pub outcome_number: u64,
}

/// In an interior node, `key` is the last key of the child `blob`. For a fingerprint in a leaf,
/// `blob.offset` is the number of the outcome.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct NodeEntry {
    pub key: u64,
    pub blob: BlobRange,
}

impl From<OutcomeEntry> for NodeEntry {
    fn from(entry: OutcomeEntry) -> Self {
        Self { key: entry.fingerprint, blob: BlobRange { offset: entry.outcome_number, length: 0 } }
    }
}

impl NodeEntry {
    /// Returns `None` if this entry of a leaf locates a record block.
    pub fn to_outcome_entry(self) -> Option<OutcomeEntry> {
        let entry = OutcomeEntry { fingerprint: self.key, outcome_number: self.blob.offset };
        (self.key < FIRST_BLOCK_KEY).then_some(entry)
    }
}

/// A node whose entries stay encoded, which takes a quarter of the memory.
#[derive(Debug, Default)]
pub(crate) struct OutcomeNode {
    /// 0 for a leaf.
    pub height: u8,
    /// For each entry, the difference from the previous key, and its blob.
    encoded_entries: Vec<u8>,
    entry_count: usize,
    last_key: u64,
}

fn take_entry(input: &mut &[u8], previous_key: u64) -> Result<NodeEntry> {
    let (key_gap, blob) = take_value(input)?;
    let key = previous_key.checked_add(key_gap);
    Ok(NodeEntry { key: key.ok_or_else(|| LayerError::corrupt("outcome key overflows"))?, blob })
}

impl OutcomeNode {
    pub fn new(height: u8) -> Self {
        Self { height, ..Self::default() }
    }

    /// Returns whether an entry with `key` must start the next node.
    pub fn is_full_before(&self, key: u64) -> bool {
        self.entry_count >= TARGET_ENTRY_COUNT && key != self.last_key
    }

    pub fn add_entry(&mut self, entry: NodeEntry) {
        let key_gap = entry.key.checked_sub(self.last_key).expect("keys ascend");
        append_value(&mut self.encoded_entries, &(key_gap, entry.blob));
        (self.entry_count, self.last_key) = (self.entry_count + 1, entry.key);
    }

    pub fn get_last_key(&self) -> u64 {
        self.last_key
    }

    pub fn encode_payload(&self) -> Vec<u8> {
        [&[self.height], &self.encoded_entries[..]].concat()
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = NodeEntry> + '_ {
        let (mut input, mut key) = (&self.encoded_entries[..], 0);
        (0..self.entry_count).map(move |_| {
            let entry = take_entry(&mut input, key).expect("the node was validated");
            key = entry.key;
            entry
        })
    }

    /// Iterates over the entries whose key is at least `key`.
    pub fn iter_entries_from(&self, key: u64) -> impl Iterator<Item = NodeEntry> + '_ {
        self.iter_entries().skip_while(move |entry| entry.key < key)
    }

    /// Fails unless `child` is one level lower, which ends a descent in a malformed tree.
    pub fn check_child(&self, child: &Self) -> Result<()> {
        let (parent_height, child_height) = (self.height, child.height);
        (parent_height.checked_sub(1) == Some(child_height)).then_some(()).ok_or_else(|| {
            LayerError::corrupt(format!(
                "outcome node of height {child_height} below {parent_height}"
            ))
        })
    }
}

impl Metadata for OutcomeNode {
    const IS_FETCHED_EXACTLY: bool = true;

    fn decode_payload(mut payload: &[u8]) -> Result<Self> {
        let height = take_value(&mut payload)?;
        let mut node = Self { encoded_entries: payload.to_vec(), ..Self::new(height) };
        while !payload.is_empty() {
            node.last_key = take_entry(&mut payload, node.last_key)?.key;
            node.entry_count += 1;
        }
        Ok(node)
    }

    fn get_memory_bytes(&self) -> usize {
        self.encoded_entries.len()
    }
}
