//! The put ids that were deleted recently, so that repair does not copy them back.
//! The hash of each deleted key is kept too, for a copy whose header is unreadable.
//!
//! They are kept in memory only. When one is forgotten, a store that missed the delete restores the
//! object, and the next garbage collection sweep lists it and deletes it again.

use std::collections::{HashSet, VecDeque};

const MAX_TOMBSTONES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Tombstones {
    put_ids: HashSet<u128>,
    insertion_order: VecDeque<u128>,
}

impl Tombstones {
    pub fn insert_id(&mut self, put_id: u128) {
        if self.put_ids.insert(put_id) {
            self.insertion_order.push_back(put_id);
        }
        if self.insertion_order.len() > MAX_TOMBSTONES
            && let Some(oldest) = self.insertion_order.pop_front()
        {
            self.put_ids.remove(&oldest);
        }
    }

    pub fn contains_id(&self, put_id: u128) -> bool {
        self.put_ids.contains(&put_id)
    }
}
