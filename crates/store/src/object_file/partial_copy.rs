//! The intact blocks of a damaged copy.

use std::collections::BTreeSet;
use std::fs::File;
use std::ops::Range;

use super::{BLOCK_BYTES, CHECKSUM_BYTES, encode_header, encode_preamble, read_verified};
use crate::protocol::ObjectInfo;

/// An object's content, with zeros in the lost blocks.
pub(crate) struct PartialCopy {
    pub content: Vec<u8>,
    pub lost_blocks: BTreeSet<u64>,
}

fn get_block_range(block_index: u64, size: u64) -> Range<u64> {
    block_index * BLOCK_BYTES..size.min((block_index + 1) * BLOCK_BYTES)
}

impl PartialCopy {
    /// Reads the blocks of `file` that match their checksums. Without `file`, all are lost.
    pub fn read_blocks(file: Option<&File>, info: &ObjectInfo) -> Self {
        let mut copy = Self { content: Vec::new(), lost_blocks: BTreeSet::new() };
        for block_index in 0..info.size.div_ceil(BLOCK_BYTES) {
            let range = get_block_range(block_index, info.size);
            match file.and_then(|file| read_verified(file, info, range.clone()).ok()) {
                Some(block) => copy.content.extend_from_slice(&block),
                None => {
                    copy.content.resize(range.end as usize, 0);
                    copy.lost_blocks.insert(block_index);
                }
            }
        }
        copy
    }

    /// Takes its lost blocks from `content`, which has the same length, unless they are in
    /// `lost_blocks`. Returns whether it has gained one.
    pub fn merge_blocks(&mut self, content: &[u8], lost_blocks: &BTreeSet<u64>) -> bool {
        let gained_blocks = &self.lost_blocks - lost_blocks;
        for block_index in &gained_blocks {
            let Range { start, end } = get_block_range(*block_index, content.len() as u64);
            let range = start as usize..end as usize;
            self.content[range.clone()].copy_from_slice(&content[range]);
            self.lost_blocks.remove(block_index);
        }
        !gained_blocks.is_empty()
    }

    /// Returns the bytes that precede the content in the file. Each lost block fails its checksum.
    pub fn encode_preamble(&self, info: &ObjectInfo) -> Vec<u8> {
        let (mut preamble, table_offset) =
            (encode_preamble(info, &self.content), encode_header(info).len());
        for block_index in &self.lost_blocks {
            preamble[table_offset + (block_index * CHECKSUM_BYTES) as usize] ^= 0xff;
        }
        preamble
    }
}
