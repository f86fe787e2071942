//! The slot from which each replica allocates rowids.
//!
//! Invariant: `used_slots` holds exactly the slots of `owners`, so no two owners share one.

use std::collections::BTreeMap;

use lazypage_core::{PageSet, VolumeId};
use serde::{Deserialize, Serialize};

/// A rowid has 16 bits for the slot.
const SLOT_COUNT: u32 = 1 << 16;
/// A recovery skips this many slots, since those that it lost the record of may be in use.
const LOST_SLOT_COUNT: u32 = 4096;

/// The rowid slots of one volume. They are given in rotation, so a freed one is reused last.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RowidSlots {
    /// The slot and the deadline of each owner.
    owners: BTreeMap<u64, (u32, u64)>,
    used_slots: PageSet,
    next_slot: u32,
}

/// Rows that are copied from another volume may have rowids ahead of the clock, which a replica with
/// the same slot would reserve again. A multiple of 16 keeps the order of the first slots' rowids.
pub(crate) fn select_first_slot(volume_id: VolumeId) -> u16 {
    u16::from_le_bytes([volume_id.0[0], volume_id.0[1]]) & !15
}

impl RowidSlots {
    pub fn starting_at(first_slot: u16) -> Self {
        Self { next_slot: first_slot.into(), ..Self::default() }
    }

    pub fn get_slot(&self, owner: u64) -> Option<u32> {
        self.owners.get(&owner).map(|(slot, _)| *slot)
    }

    /// Gives `owner` a slot unless it has one, and keeps that at least until `deadline_ms`.
    pub fn assign_slot(&mut self, owner: u64, now_ms: u64, deadline_ms: u64) {
        if let Some((_, owner_deadline_ms)) = self.owners.get_mut(&owner) {
            *owner_deadline_ms = deadline_ms.max(*owner_deadline_ms);
            return;
        }
        // One pass each time the count doubles keeps the mean cost constant.
        if self.owners.len().is_power_of_two() {
            self.remove_expired_owners(now_ms);
        }
        if self.owners.len() >= SLOT_COUNT as usize {
            // The replicas that have been silent for longest learn a new slot with their next sync.
            let mut deadlines: Vec<_> = self.owners.iter().map(|(id, it)| (it.1, *id)).collect();
            deadlines.sort_unstable();
            for (_, owner) in &deadlines[..LOST_SLOT_COUNT as usize] {
                self.owners.remove(owner).map(|(slot, _)| self.used_slots.remove(slot));
            }
        }
        while !self.used_slots.insert(self.next_slot) {
            self.next_slot = (self.next_slot + 1) % SLOT_COUNT;
        }
        self.owners.insert(owner, (self.next_slot, deadline_ms));
        debug_assert_eq!(self.used_slots.len(), self.owners.len() as u64, "slots are distinct");
        self.next_slot = (self.next_slot + 1) % SLOT_COUNT;
    }

    fn remove_expired_owners(&mut self, now_ms: u64) {
        self.owners.retain(|_, (slot, deadline_ms)| {
            *deadline_ms > now_ms || !self.used_slots.remove(*slot)
        });
    }

    /// Moves past the slots that may have been given after the state that a recovery starts from.
    pub fn skip_lost_slots(&mut self) {
        self.next_slot = (self.next_slot + LOST_SLOT_COUNT) % SLOT_COUNT;
    }

    /// Translates every deadline to another clock.
    pub fn translate_deadlines(&mut self, translate: impl Fn(u64) -> u64) {
        self.owners
            .values_mut()
            .for_each(|(_, deadline_ms)| *deadline_ms = translate(*deadline_ms));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_renewed_slot_is_never_given_again_while_others_expire_and_the_counter_wraps() {
        let mut slots = RowidSlots::default();
        for now_ms in 0..3 * u64::from(SLOT_COUNT) {
            slots.assign_slot(u64::MAX, now_ms, now_ms + 1000);
            slots.assign_slot(now_ms, now_ms, now_ms + 1000);
            assert_eq!(slots.get_slot(u64::MAX), Some(0));
            assert_ne!(slots.get_slot(now_ms), Some(0));
        }
        assert!(slots.owners.len() <= 2048);
    }

    #[test]
    fn a_full_volume_takes_the_slots_with_the_earliest_deadlines() {
        let mut slots = RowidSlots::default();
        (0..=u64::from(SLOT_COUNT)).for_each(|owner| slots.assign_slot(owner, 0, owner + 1));
        assert_eq!((slots.get_slot(0), slots.get_slot(SLOT_COUNT.into())), (None, Some(0)));
        let distinct_slots: BTreeSet<_> = slots.owners.values().map(|(slot, _)| slot).collect();
        assert_eq!(distinct_slots.len(), slots.owners.len());
    }
}
