//! The stored format of a segment: a sequence of frames, one per fsync.
//!
//! A frame is `magic (4) | version (4) | length (8) | CRC-32C (4) | payload`, little-endian. The
//! checksum also covers the segment number and the frame's offset, so a frame is valid only where
//! it was written. A payload is a sequence of [`Item`]s.

use std::io;
use std::ops::Range;

use lazypage_format::legacy::{Layout, server::LOG_ITEM};
use serde::{Deserialize, Serialize};

use super::group_log::Record;
use crate::{GroupId, NodeId, SyncRecord};

const MAGIC: [u8; 4] = *b"LZWL";
/// Version 2 only adds kinds of items and records. Version 4 has tagged fields. No release wrote 3.
const FORMAT_VERSION: u32 = 4;
const CHECKSUM_OFFSET: usize = 16;
pub(super) const FRAME_HEADER_BYTES: usize = 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Item {
    /// Begins a segment's first frame, which also holds the hard state of every group.
    Header {
        node_id: NodeId,
        first_segment: u64,
    },
    Record(GroupId, Record),
    ClusterId([u8; 16]),
}

/// The content of a segment, up to its first invalid frame.
pub(super) struct DecodedSegment {
    pub items: Vec<Item>,
    pub end: SegmentEnd,
    /// The sync record after each valid frame.
    pub sync_records: Vec<SyncRecord>,
    /// The byte range of the last valid frame.
    pub last_frame: Range<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SegmentEnd {
    Complete,
    /// The last frame is invalid, as after a crash during a write.
    Torn,
    /// A valid frame follows an invalid one, so data was lost after it had been synced.
    Corrupt,
}

pub(super) fn encode_item(item: &Item, frame: &mut Vec<u8>) {
    lazypage_format::append_value(frame, item);
}

pub(super) fn compute_checksum(frame: &[u8], segment: u64, offset: u64) -> u32 {
    let (segment, offset) = (segment.to_le_bytes(), offset.to_le_bytes());
    [&segment, &offset, &frame[..CHECKSUM_OFFSET], &frame[FRAME_HEADER_BYTES..]]
        .into_iter()
        .fold(0, crc32c::crc32c_append)
}

/// Fills in the header, for which `frame` begins with `FRAME_HEADER_BYTES` of space.
pub(super) fn seal_frame(frame: &mut [u8], segment: u64, offset: u64) {
    let length = (frame.len() - FRAME_HEADER_BYTES) as u64;
    frame[..4].copy_from_slice(&MAGIC);
    frame[4..8].copy_from_slice(&FORMAT_VERSION.to_le_bytes());
    frame[8..CHECKSUM_OFFSET].copy_from_slice(&length.to_le_bytes());
    let checksum = compute_checksum(frame, segment, offset);
    frame[CHECKSUM_OFFSET..FRAME_HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
}

/// Returns the version and payload of the frame at `offset`, if its checksum is valid.
fn parse_frame(data: &[u8], segment: u64, offset: usize) -> Option<(u32, &[u8])> {
    let (version, rest) = data[offset..].strip_prefix(&MAGIC)?.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let payload = rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    let frame = &data[offset..][..FRAME_HEADER_BYTES + payload.len()];
    (compute_checksum(frame, segment, offset as u64) == u32::from_le_bytes(*checksum))
        .then_some((u32::from_le_bytes(*version), payload))
}

/// Decodes a segment. Only an intact frame that this version cannot read is an error.
pub(super) fn decode_segment(data: &[u8], segment: u64) -> io::Result<DecodedSegment> {
    let mut items = Vec::new();
    let (mut offset, mut last_offset) = (0, 0);
    let mut sync_records = Vec::<SyncRecord>::new();
    while let Some((version, mut payload)) = parse_frame(data, segment, offset) {
        if !(1..=FORMAT_VERSION).contains(&version) {
            return Err(io::Error::other(format!(
                "segment {segment} has format version {version}; expected {FORMAT_VERSION}"
            )));
        }
        let previous_record = sync_records.last().copied().unwrap_or_default();
        sync_records
            .push(previous_record.add_frame(segment, &data[offset..][..FRAME_HEADER_BYTES]));
        last_offset = offset;
        offset += FRAME_HEADER_BYTES + payload.len();
        while !payload.is_empty() {
            let item = Layout::from_version(version).take_value(&LOG_ITEM, &mut payload).map_err(
                |error| {
                    io::Error::other(format!("segment {segment} has an unreadable record: {error}"))
                },
            )?;
            items.push(item);
        }
    }
    let end = if offset == data.len() {
        SegmentEnd::Complete
    } else if (offset..data.len()).any(|later| parse_frame(data, segment, later).is_some()) {
        SegmentEnd::Corrupt
    } else {
        SegmentEnd::Torn
    };
    Ok(DecodedSegment { items, end, sync_records, last_frame: last_offset..offset })
}
