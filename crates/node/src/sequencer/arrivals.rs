//! The writes that have reached a sequencer's node and may still be far from their decision.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
};

use lazypage_core::TransactionId;
use parking_lot::Mutex;

/// For each id, the number of running requests that carry it.
#[derive(Clone, Default)]
pub struct Arrivals(Arc<Mutex<HashMap<TransactionId, usize>>>);

/// The writes of one request, which count as arrived until this is dropped.
pub struct ArrivalGuard {
    arrivals: Arrivals,
    ids: Vec<TransactionId>,
}

impl Arrivals {
    /// Adds the writes of one request.
    pub fn register_writes(&self, ids: Vec<TransactionId>) -> ArrivalGuard {
        let mut counts = self.0.lock();
        ids.iter().for_each(|id| *counts.entry(*id).or_default() += 1);
        ArrivalGuard { arrivals: self.clone(), ids }
    }

    /// Returns whether a running request carries `id`.
    pub fn contains_write(&self, id: TransactionId) -> bool {
        self.0.lock().contains_key(&id)
    }
}

impl Drop for ArrivalGuard {
    fn drop(&mut self) {
        let mut counts = self.arrivals.0.lock();
        for id in &self.ids {
            if let Entry::Occupied(mut count) = counts.entry(*id) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_has_arrived_until_its_last_request_ends() {
        let (arrivals, ids) = (Arrivals::default(), [1, 2].map(|byte| TransactionId([byte; 16])));
        let original = arrivals.register_writes(ids.to_vec());
        let duplicate = arrivals.register_writes(vec![ids[1]]);
        drop(original);
        assert_eq!(ids.map(|id| arrivals.contains_write(id)), [false, true]);
        drop(duplicate);
        assert!(!arrivals.contains_write(ids[1]));
    }
}
