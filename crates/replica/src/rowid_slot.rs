//! The slot from which this copy of a replica allocates rowids.
//!
//! The volume gives each owner id its own slot. The id includes the store's instance id, so a copy
//! of the files is another owner. A rowid that turns out to be taken reveals a copy that the
//! instance id did not, and the replica then chooses a new id.

use std::sync::Arc;

use lazypage_core::{Result, script::RowidAllocator};
use serde::{Deserialize, Serialize};

use crate::{OutboxEntry, ReplicaState, ledger::Change};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RowidSlot {
    /// The owner id is this XOR the instance id.
    pub owner_seed: Option<u64>,
    /// The owner id and the slot that the volume has given it.
    pub assignment: Option<(u64, u32)>,
    /// It has no slot itself. Its counter outlives every slot, so that rowids keep increasing.
    pub allocator: RowidAllocator,
}

impl ReplicaState {
    fn get_slot_owner(&self) -> Option<u64> {
        Some(self.ledger.rowid_slot.owner_seed? ^ self.instance_id)
    }

    /// Returns the allocator for the first run of a write with final rowids. It has no slot
    /// until a sync has given one to this copy of the replica.
    pub fn get_rowid_allocator(&self) -> RowidAllocator {
        let RowidSlot { assignment, allocator, .. } = &self.ledger.rowid_slot;
        match assignment.filter(|(owner, _)| Some(*owner) == self.get_slot_owner()) {
            Some((_, slot)) => allocator.with_slot(slot),
            None => allocator.clone(),
        }
    }

    /// Stops using the slot, because a run on the device has found one of its rowids taken.
    pub fn release_rowid_slot(&mut self) {
        self.ledger.append_change(Change::SlotOwnerChosen(None));
    }

    /// Gives rowids to the new script of `entry`, unless a run on the device has.
    pub(crate) fn reserve_rowids(&self, entry: &mut OutboxEntry) -> Result<()> {
        match entry.new_script.as_mut().filter(|_| !entry.is_recorded) {
            Some(script) => self.get_rowid_allocator().reserve_rowids(Arc::make_mut(script)),
            None => Ok(()),
        }
    }

    /// Returns the owner id for a sync. `random_number` becomes its seed if it has none.
    pub(crate) fn choose_slot_owner(&mut self, random_number: u64) -> Option<u64> {
        if self.ledger.rowid_slot.owner_seed.is_none() {
            self.ledger.append_change(Change::SlotOwnerChosen(Some(random_number)));
        }
        self.get_slot_owner()
    }

    /// Stores the `slot` that the volume has given to `owner`.
    pub(crate) fn accept_rowid_slot(&mut self, owner: u64, slot: u32) {
        let assignment = self.ledger.rowid_slot.assignment;
        if Some(owner) == self.get_slot_owner() && assignment != Some((owner, slot)) {
            self.ledger.append_change(Change::SlotAssigned { owner, slot });
        }
    }
}
