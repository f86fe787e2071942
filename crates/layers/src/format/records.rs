//! Record blocks, which hold commit and outcome records in LSN order, and their filters.
//!
//! Only layers of release 0.3.0 or earlier have filters. One covers 64 consecutive blocks, and maps
//! 32-bit fingerprints of transaction ids to blocks. It has no false negatives.

use lazypage_core::{
    Lsn, OutcomeRecord, SnapshotHash, TransactionId,
    format::{
        self, Input,
        legacy::{
            Layout,
            common::{OUTCOME_RECORD, VERSION1_OUTCOME_RECORD},
        },
    },
    version1,
};
use serde::{Deserialize, Serialize};

use super::{BlobRange, Metadata, append_value, take_value};
use crate::{LayerError, Result};

pub(crate) const BLOCKS_PER_FILTER: usize = 64;
const MAX_BLOCK_RECORDS: usize = 256;
const TARGET_BLOCK_BYTES: usize = 64 << 10;
/// A block ends with the record that reaches the target size, and a record is part of a message.
const MAX_BLOCK_BYTES: usize = TARGET_BLOCK_BYTES + 2 * lazypage_core::limits::MAX_MESSAGE_BYTES;
const MIN_COMPRESSED_BYTES: usize = 1024;

/// What the commit log keeps of each snapshot.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitRecord {
    pub lsn: Lsn,
    pub hash: SnapshotHash,
    pub page_count: u32,
}

#[derive(Debug, Clone, PartialEq)]
#[allow(clippy::large_enum_variant, reason = "at least half of all records are outcomes")]
pub(crate) enum Record {
    Commit(CommitRecord),
    Outcome(OutcomeRecord),
}

/// The first byte of a [`Record`]. A merge rewrites the outcomes of older versions as the current one.
#[derive(Serialize, Deserialize)]
enum RecordKind {
    Commit,
    OutcomeVersion1,
    OutcomeVersion2,
    OutcomeVersion3,
    Outcome,
}

impl Record {
    fn append_to(&self, output: &mut Vec<u8>) {
        match self {
            Self::Commit(commit) => append_value(output, &(RecordKind::Commit, commit)),
            Self::Outcome(outcome) => {
                append_value(output, &RecordKind::Outcome);
                format::append_value(output, outcome);
            }
        }
    }

    /// Decodes one record and advances `input` past it.
    fn take_from(input: &mut &[u8]) -> Result<Self> {
        let outcome = match take_value(input)? {
            RecordKind::Commit => return take_value(input).map(Self::Commit),
            RecordKind::OutcomeVersion1 => Layout::Version2
                .take_value::<version1::OutcomeRecord>(&VERSION1_OUTCOME_RECORD, input)
                .map(Into::into),
            RecordKind::OutcomeVersion2 => Layout::Version2.take_value(&OUTCOME_RECORD, input),
            RecordKind::OutcomeVersion3 => Layout::Version3.take_value(&OUTCOME_RECORD, input),
            RecordKind::Outcome => Input::Record.take_value(input),
        };
        outcome.map(Self::Outcome).map_err(LayerError::corrupt)
    }

    pub fn get_lsn(&self) -> Lsn {
        match self {
            Self::Commit(commit) => commit.lsn,
            Self::Outcome(outcome) => outcome.lsn,
        }
    }
}

/// The root's entry for a record block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RecordBlockEntry {
    pub blob: BlobRange,
    pub first_lsn: Lsn,
    pub last_lsn: Lsn,
}

#[derive(Default)]
pub(crate) struct RecordBlockBuilder {
    records: Vec<u8>,
    record_count: usize,
    entry: RecordBlockEntry,
}

impl RecordBlockBuilder {
    pub fn add_record(&mut self, record: &Record) {
        record.append_to(&mut self.records);
        if self.record_count == 0 {
            self.entry.first_lsn = record.get_lsn();
        }
        self.record_count += 1;
        self.entry.last_lsn = record.get_lsn();
    }

    pub fn is_full(&self) -> bool {
        self.record_count >= MAX_BLOCK_RECORDS || self.records.len() >= TARGET_BLOCK_BYTES
    }

    /// Returns the payload and its entry, whose `blob` is not yet set, and starts a new block.
    ///
    /// The payload is the uncompressed length and a zstd frame, or 0 and the records themselves.
    pub fn take_block(&mut self) -> Option<(Vec<u8>, RecordBlockEntry)> {
        let Self { records, record_count, entry } = std::mem::take(self);
        let frame = (records.len() >= MIN_COMPRESSED_BYTES)
            .then(|| zstd::bulk::compress(&records, 1).ok())
            .flatten();
        let mut payload = Vec::new();
        append_value(&mut payload, &frame.as_ref().map_or(0, |_| records.len()));
        payload.extend(frame.unwrap_or(records));
        (record_count > 0).then_some((payload, entry))
    }
}

#[derive(Debug)]
pub(crate) struct RecordBlock {
    pub records: Vec<Record>,
    encoded_length: usize,
}

impl Metadata for RecordBlock {
    const IS_FETCHED_EXACTLY: bool = true;

    fn decode_payload(mut payload: &[u8]) -> Result<Self> {
        let length: usize = take_value(&mut payload)?;
        if length > MAX_BLOCK_BYTES {
            return Err(LayerError::corrupt(format!("record block of {length} bytes")));
        }
        let decompressed;
        let mut payload = payload;
        if length > 0 {
            decompressed = zstd::bulk::decompress(payload, length).map_err(LayerError::corrupt)?;
            payload = &decompressed;
        }
        let mut block = Self { records: Vec::new(), encoded_length: payload.len() };
        while !payload.is_empty() {
            block.records.push(Record::take_from(&mut payload)?);
        }
        block.records.shrink_to_fit();
        Ok(block)
    }

    fn get_memory_bytes(&self) -> usize {
        self.records.len() * size_of::<Record>() + self.encoded_length * 2
    }
}

/// Entries of a big-endian fingerprint and a block number relative to the filter's first block.
#[derive(Debug, Default)]
pub(crate) struct OutcomeFilter {
    entries: Vec<[u8; 5]>,
}

fn compute_fingerprint(id: TransactionId) -> u32 {
    xxhash_rust::xxh3::xxh3_64(&id.0) as u32
}

impl OutcomeFilter {
    /// Iterates over the relative numbers of the blocks that may hold the outcome of `id`.
    pub fn iter_candidates(&self, id: TransactionId) -> impl Iterator<Item = usize> + '_ {
        let expected = compute_fingerprint(id);
        let get_fingerprint = |&[a, b, c, d, _]: &[u8; 5]| u32::from_be_bytes([a, b, c, d]);
        let start = self.entries.partition_point(|entry| get_fingerprint(entry) < expected);
        (self.entries[start..].iter())
            .take_while(move |entry| get_fingerprint(entry) == expected)
            .map(|entry| entry[4].into())
    }
}

impl Metadata for OutcomeFilter {
    fn decode_payload(payload: &[u8]) -> Result<Self> {
        match payload.as_chunks() {
            (entries, []) => Ok(Self { entries: entries.to_vec() }),
            _ => Err(LayerError::corrupt(format!("outcome filter of {} bytes", payload.len()))),
        }
    }

    fn get_memory_bytes(&self) -> usize {
        self.entries.len() * 5
    }
}
