//! Rowids that are final from a write's first run on, because their inputs are in the script.
//!
//! An id has 53 bits: a *block* number, the replica's *slot*, and an offset.
//!
//! - A block number is the time in 250 ms ticks, or the replica's previous block plus one if that is
//!   greater. The ids of a replica therefore increase, whatever its clock says.
//! - The slot's bits are reversed, so that a volume with few slots has a large distance between
//!   them. A `strict` writer's max + 1 falls into that distance.
//! - Offsets 0 to 7 belong to the replica that holds the slot. Offsets 8 to 11 are the *surplus
//!   lane*, for rows beyond a reservation and for replicas without a slot.
//! - A row that must not take its reserved id gets the *substitute* at the same index after that lane.
//!
//! Queued scripts depend on this layout: it must never change.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};

use super::{ColumnTag, Script};
use crate::{Result, error};

/// The number of distinct slots of a volume.
pub const ROWID_SLOT_COUNT: u32 = 1 << 16;

const OFFSET_BITS: u32 = 4;
const BLOCK_SHIFT: u32 = 20;
/// The first offset of a lane, and its number of ids in each block.
const SLOT_LANE: (u64, u64) = (0, 8);
const SURPLUS_LANE: (u64, u64) = (8, 4);

/// 2025-01-01.
const EPOCH_MS: u64 = 1_735_689_600_000;
const TICK_MS: u64 = 250;
/// A clock selects a block in this range. The blocks above it remain for a clock that is wrong.
const CLOCK_BLOCKS: Range<u64> = 1 << 24..1 << 32;
/// No reserved rowid is lower.
pub(super) const MIN_RESERVED_ROWID: i64 = (CLOCK_BLOCKS.start << BLOCK_SHIFT) as i64;
const BLOCK_LIMIT: u64 = 1 << 33;

/// Ids that a script reserves if it is queued without a local run, besides one for each statement.
const SPARE_ROWID_COUNT: u64 = 8;

const FIRST_PLACEHOLDER: i64 = -8_999_900_000_000_000;

/// Returns whether `rowid` stands for a row of a sequential table whose write has not committed.
pub fn is_placeholder(rowid: i64) -> bool {
    (FIRST_PLACEHOLDER..FIRST_PLACEHOLDER + (BLOCK_LIMIT << OFFSET_BITS) as i64).contains(&rowid)
}

/// Returns the placeholder for a row that would otherwise have the allocated `rowid`.
pub fn convert_to_placeholder(rowid: i64) -> i64 {
    FIRST_PLACEHOLDER + ((rowid >> BLOCK_SHIFT) << OFFSET_BITS) + rowid % (1 << OFFSET_BITS)
}

/// Returns the block and slot of `integer`, if it is in the range of allocated ids.
pub(super) fn find_block_and_slot(integer: i64) -> Option<i64> {
    let block = u64::try_from(integer >> BLOCK_SHIFT).ok()?;
    (CLOCK_BLOCKS.start..BLOCK_LIMIT).contains(&block).then_some(integer >> OFFSET_BITS)
}

/// Returns the slot bits of the allocated `rowid`.
pub(super) fn get_slot_bits(rowid: i64) -> u16 {
    (rowid >> OFFSET_BITS) as u16
}

fn convert_time_to_block(time_ms: u64) -> u64 {
    (time_ms.saturating_sub(EPOCH_MS) / TICK_MS).clamp(CLOCK_BLOCKS.start, CLOCK_BLOCKS.end)
}

/// Where a script's assigned rowids come from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowidSource {
    /// The surplus lane.
    #[default]
    Unreserved,
    /// The reservation, and then the surplus lane.
    Reserved(RowidReservation),
    /// SQLite's own rule, for an online `strict` write or a COMMIT of the SQLite extension.
    Native,
}

/// The blocks that a replica has set aside for one script.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowidReservation {
    /// Absent if the volume has not yet given the replica a slot. The script's seed then selects one.
    pub slot: Option<u16>,
    /// Ascending.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub blocks: Vec<Range<u64>>,
    /// In `script` mode: the name of each table in which the device has shown final ids. The write
    /// conflicts if one of them has become sequential.
    pub final_tables: Vec<ColumnTag>,
    /// Set by recording. It applies to the statements without expectations.
    pub shown_inserts: Option<Box<super::ShownInserts>>,
    /// Likewise.
    pub origins: Option<Box<super::RowidOrigins>>,
}

impl RowidReservation {
    /// Returns the number of its blocks.
    pub fn count_blocks(&self) -> u64 {
        let counts = self.blocks.iter().map(|range| range.end.saturating_sub(range.start));
        counts.fold(0, u64::saturating_add)
    }

    fn get_lane(&self) -> (u64, u64) {
        if self.slot.is_some() { SLOT_LANE } else { SURPLUS_LANE }
    }
}

/// The ids of one script, by position.
#[derive(Clone, Debug, Default)]
pub struct RowidSequence {
    pub reservation: RowidReservation,
    seed: u64,
    time_ms: u64,
}

impl RowidSequence {
    /// Returns `None` if `script` keeps SQLite's rule.
    pub fn from_script(script: &Script) -> Option<Self> {
        let reservation = match &script.rowids {
            RowidSource::Unreserved => RowidReservation::default(),
            RowidSource::Reserved(reservation) => reservation.clone(),
            RowidSource::Native => return None,
        };
        Some(Self { reservation, seed: script.seed, time_ms: script.time_ms })
    }

    fn compose_rowid(&self, block: u64, offset: u64) -> Option<i64> {
        let slot = self.reservation.slot.unwrap_or(self.seed as u16);
        let low_bits = u64::from(slot.reverse_bits()) << OFFSET_BITS | offset;
        (block < BLOCK_LIMIT).then_some((block << BLOCK_SHIFT | low_bits) as i64)
    }

    /// Returns the id at `position`, unless that is beyond the reservation.
    pub fn get_reserved_rowid(&self, position: u64) -> Option<i64> {
        let (first_offset, count) = self.reservation.get_lane();
        let mut block_index = position / count;
        for range in &self.reservation.blocks {
            match block_index.checked_sub(range.end.saturating_sub(range.start)) {
                Some(remaining) => block_index = remaining,
                None => {
                    let offset = first_offset + position % count;
                    return self.compose_rowid(range.start + block_index, offset);
                }
            }
        }
        None
    }

    /// Returns whether `rowid` is one of the reserved ids.
    pub fn is_reserved_rowid(&self, rowid: i64) -> bool {
        let (block, offset) = (rowid as u64 >> BLOCK_SHIFT, rowid as u64 % (1 << OFFSET_BITS));
        let (first_offset, count) = self.reservation.get_lane();
        self.reservation.blocks.iter().any(|range| range.contains(&block))
            && (first_offset..first_offset + count).contains(&offset)
            && self.compose_rowid(block, offset) == Some(rowid)
    }

    /// Returns the substitute of the reserved `rowid`.
    pub fn get_substitute_rowid(&self, rowid: i64) -> i64 {
        rowid + self.reservation.get_lane().1 as i64
    }

    /// Returns the id at `position` of the surplus lane. These are above all reserved ids.
    pub fn get_surplus_rowid(&self, position: u64) -> Result<i64> {
        let (first_offset, count) = SURPLUS_LANE;
        let end = self.reservation.blocks.last().map(|range| range.end);
        let block = end.unwrap_or_else(|| convert_time_to_block(self.time_ms));
        self.compose_rowid(block.saturating_add(position / count), first_offset + position % count)
            .ok_or_else(|| error!(LimitExceeded, "the script has no rowid left below 2^53"))
    }

    /// Adds `block_count` new blocks of `allocator` to the reservation.
    pub fn reserve_blocks(&mut self, allocator: &RowidAllocator, block_count: u64) -> Result<()> {
        let blocks = allocator.take_blocks(self.time_ms, block_count)?;
        match self.reservation.blocks.last_mut() {
            Some(last) if last.end == blocks.start => last.end = blocks.end,
            Some(_) => self.reservation.blocks.push(blocks),
            None => {
                (self.reservation.slot, self.reservation.blocks) = (allocator.slot, vec![blocks])
            }
        }
        Ok(())
    }

    /// Returns the value for [`Script::rowids`].
    pub fn into_source(self) -> RowidSource {
        match self.reservation.blocks[..] {
            [] => RowidSource::Unreserved,
            _ => RowidSource::Reserved(self.reservation),
        }
    }

    /// Iterates over one id of each reserved block.
    pub(super) fn iterate_block_rowids(&self) -> impl Iterator<Item = i64> {
        let blocks = self.reservation.blocks.iter().flat_map(Range::clone);
        blocks.map_while(|block| self.compose_rowid(block, 0))
    }
}

/// Hands out the blocks of one replica. Clones share the counter, so no block is handed out twice.
///
/// The default has no slot. Its ids can collide with those of another replica without one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "(Option<u16>, u64)", into = "(Option<u16>, u64)")]
pub struct RowidAllocator {
    slot: Option<u16>,
    next_block: Arc<AtomicU64>,
}

impl From<(Option<u16>, u64)> for RowidAllocator {
    fn from((slot, next_block): (Option<u16>, u64)) -> Self {
        Self { slot, next_block: Arc::new(next_block.into()) }
    }
}

impl From<RowidAllocator> for (Option<u16>, u64) {
    fn from(allocator: RowidAllocator) -> Self {
        (allocator.slot, allocator.next_block.load(Ordering::Relaxed))
    }
}

impl PartialEq for RowidAllocator {
    fn eq(&self, other: &Self) -> bool {
        <(_, _)>::from(self.clone()) == other.clone().into()
    }
}

impl RowidAllocator {
    /// Creates an allocator for `slot` modulo [`ROWID_SLOT_COUNT`].
    pub fn new(slot: u32) -> Self {
        Self::default().with_slot(slot)
    }

    /// Returns an allocator for another slot that shares the counter, so that ids keep increasing.
    pub fn with_slot(&self, slot: u32) -> Self {
        Self { slot: Some((slot % ROWID_SLOT_COUNT) as u16), ..self.clone() }
    }

    /// Returns an allocator without a slot that shares the counter.
    pub fn without_slot(&self) -> Self {
        Self { slot: None, ..self.clone() }
    }

    /// Returns the slot, if the volume has given one.
    pub fn get_slot(&self) -> Option<u16> {
        self.slot
    }

    /// Reserves ids for a script that is queued without a local run, unless it has its rowids.
    pub fn reserve_rowids(&self, script: &mut Script) -> Result<()> {
        if script.rowids == RowidSource::Unreserved
            && let Some(mut sequence) = RowidSequence::from_script(script)
        {
            sequence.reservation.slot = self.slot;
            let rowid_count = SPARE_ROWID_COUNT + script.statements.len() as u64;
            sequence
                .reserve_blocks(self, rowid_count.div_ceil(sequence.reservation.get_lane().1))?;
            script.rowids = sequence.into_source();
        }
        Ok(())
    }

    /// Makes all later ids greater than those that `script` has reserved.
    pub fn advance_past_script(&self, script: &Script) {
        if let RowidSource::Reserved(RowidReservation { blocks, .. }) = &script.rowids {
            self.next_block.fetch_max(blocks.last().map_or(0, |it| it.end), Ordering::Relaxed);
        }
    }

    /// Makes all later ids greater than `rowid`, if that is in this replica's surplus lane.
    pub fn advance_past_rowid(&self, rowid: i64) {
        let Some(bits) = find_block_and_slot(rowid) else { return };
        let (block, offset) = (rowid as u64 >> BLOCK_SHIFT, rowid as u64 % (1 << OFFSET_BITS));
        let (first_offset, count) = SURPLUS_LANE;
        // An explicit rowid can have any value, and must not use up the blocks.
        if self.slot == Some((bits as u16).reverse_bits())
            && (first_offset..first_offset + count).contains(&offset)
            && block < CLOCK_BLOCKS.end
        {
            self.next_block.fetch_max(block + 1, Ordering::Relaxed);
        }
    }

    fn take_blocks(&self, time_ms: u64, count: u64) -> Result<Range<u64>> {
        let find_start = |next_block: u64| next_block.max(convert_time_to_block(time_ms));
        let find_end = |next_block| find_start(next_block).checked_add(count);
        let previous = self.next_block.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |next| {
            find_end(next).filter(|end| *end <= BLOCK_LIMIT)
        });
        let start = previous.map(find_start);
        let start =
            start.map_err(|_| error!(LimitExceeded, "the replica has no rowid left below 2^53"))?;
        Ok(start..start + count)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use proptest::prelude::*;

    use super::*;

    fn list_rowids(allocator: &RowidAllocator, time_ms: u64) -> Vec<i64> {
        let mut script = Script { time_ms, ..Script::default() };
        allocator.reserve_rowids(&mut script).unwrap();
        let sequence = RowidSequence::from_script(&script).unwrap();
        (0..).map_while(|position| sequence.get_reserved_rowid(position)).collect()
    }

    proptest! {
        #[test]
        fn ids_increase_on_each_replica_and_never_collide(
            slots in prop::collection::hash_set(0..ROWID_SLOT_COUNT, 3),
            times in prop::collection::vec(prop_oneof![any::<u64>(), 0..4 * EPOCH_MS], 1..8),
        ) {
            let mut all_rowids = HashSet::new();
            for slot in slots {
                let allocator = RowidAllocator::new(slot);
                let rowids: Vec<_> = times.iter().flat_map(|&time| list_rowids(&allocator, time)).collect();
                prop_assert!(rowids.is_sorted_by(|left, right| left < right));
                for rowid in rowids {
                    prop_assert!((1 << 44..1 << 53).contains(&rowid) && all_rowids.insert(rowid));
                    prop_assert!(is_placeholder(convert_to_placeholder(rowid)));
                }
            }
        }
    }

    #[test]
    fn first_slots_leave_room_for_a_large_strict_insert() {
        let mut rowids: Vec<_> =
            (0..8).map(|slot| list_rowids(&RowidAllocator::new(slot), 2 * EPOCH_MS)[0]).collect();
        rowids.sort();
        assert!(rowids.windows(2).all(|pair| pair[1] - pair[0] > 100_000), "{rowids:?}");
    }

    #[test]
    fn stored_allocator_continues_and_ignores_explicit_rowids() {
        let allocator = RowidAllocator::new(5);
        let last = *list_rowids(&allocator, 2 * EPOCH_MS).last().unwrap();
        let bytes = postcard::to_stdvec(&allocator).unwrap();
        let restored: RowidAllocator = postcard::from_bytes(&bytes).unwrap();
        for rowid in [-1, 7, (1 << 53) - 1, i64::MAX] {
            restored.advance_past_rowid(rowid);
        }
        assert_eq!(list_rowids(&restored, 0)[0], last - 7 + (1 << BLOCK_SHIFT));
    }
}
