//! Rebuilds the groups' logs from the segments on a disk.
//!
//! Replay stops at the first invalid frame, so its result is always a state that the node once
//! had. Recovery makes such a state safe. Unless the frame is merely a torn tail, the logs are also
//! marked as damaged, so that they vouch for nobody until they are recovered.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use super::format::{DecodedSegment, Item, SegmentEnd, decode_segment};
use super::group_log::GroupLog;
use crate::{Disk, GroupId, NodeId};

#[derive(Default)]
pub(super) struct Replay {
    pub groups: BTreeMap<GroupId, GroupLog>,
    /// The segments on the disk, in ascending order.
    pub segments: Vec<u64>,
    /// The byte range of the last valid frame of each replayed segment.
    pub last_frames: BTreeMap<u64, Range<usize>>,
    pub cluster_id: Option<[u8; 16]>,
    pub is_corrupt: bool,
}

pub(super) async fn replay_disk(disk: &dyn Disk, node_id: NodeId) -> io::Result<Replay> {
    let mut replay = Replay { segments: disk.list_segments().await?, ..Default::default() };
    replay.segments.sort_unstable();

    // The newest valid header names the first segment that is needed. Segments after it were
    // being created during a crash.
    let mut needed_segments = None;
    for &segment in replay.segments.iter().rev() {
        let decoded = read_segment(disk, segment).await?;
        if let Some(Item::Header { node_id: owner_id, first_segment }) = decoded.items.first() {
            if *owner_id != node_id {
                return Err(io::Error::other(format!(
                    "the log belongs to node {owner_id}, not to node {node_id}"
                )));
            }
            needed_segments = Some(*first_segment..=segment);
            break;
        }
        replay.is_corrupt |= decoded.end == SegmentEnd::Corrupt;
    }

    let mut sync_records = Vec::new();
    for segment in needed_segments.clone().into_iter().flatten() {
        if replay.segments.binary_search(&segment).is_err() {
            replay.is_corrupt = true;
            break;
        }
        let decoded = read_segment(disk, segment).await?;
        let is_last = needed_segments.as_ref().is_some_and(|range| *range.end() == segment);
        let is_intact = match decoded.end {
            SegmentEnd::Complete => !decoded.items.is_empty(),
            SegmentEnd::Torn => is_last,
            SegmentEnd::Corrupt => false,
        };
        replay.last_frames.insert(segment, decoded.last_frame);
        sync_records.extend(decoded.sync_records);
        for item in decoded.items {
            match item {
                Item::Record(group_id, record) => {
                    replay.groups.entry(group_id).or_default().apply_record(record, segment);
                }
                Item::ClusterId(cluster_id) => replay.cluster_id = Some(cluster_id),
                Item::Header { .. } => {}
            }
        }
        if !is_intact {
            replay.is_corrupt = true;
            break;
        }
    }

    replay.is_corrupt |= replay.groups.values().any(GroupLog::has_gap);
    if replay.is_corrupt {
        replay.groups.values_mut().for_each(GroupLog::mark_damaged);
    }
    // The process may have ended between the write of a frame and that of its sync record.
    let last_records = &sync_records[sync_records.len().saturating_sub(2)..];
    if !disk.read_sync_record().is_some_and(|record| last_records.contains(&record)) {
        replay.groups.values_mut().for_each(|log| log.state.recovered_incarnation = 0);
        if !replay.groups.is_empty() {
            let reason = "the log has no matching sync record, as after a reboot";
            tracing::info!(node_id, "{reason}; its recovery needs all voters");
        }
    }
    Ok(replay)
}

impl Replay {
    /// Makes the replayed segments of an intact log durable, and removes all that follows their last
    /// valid frame, so that a new segment can continue them.
    pub async fn seal_segments(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let Some((&last_segment, frame)) = self.last_frames.last_key_value() else { return Ok(()) };
        while let Some(segment) = self.segments.pop_if(|segment| *segment > last_segment) {
            disk.delete_segment(segment).await?;
        }
        // Only the last frame can be unsynced. After a failed fsync its pages count as clean, so a
        // further fsync alone would not write them.
        let data = disk.read_segment(last_segment).await?;
        let data = data.get(frame.clone()).ok_or(io::ErrorKind::UnexpectedEof)?;
        disk.rewrite_tail(last_segment, frame.start as u64, data.to_vec()).await
    }
}

async fn read_segment(disk: &dyn Disk, segment: u64) -> io::Result<DecodedSegment> {
    decode_segment(&disk.read_segment(segment).await?, segment)
}
