//! The ids of a sequencer's latest decisions.
//!
//! An outcome lookup covers the applied writes. This covers the writes decided since then, so the
//! two together find every duplicate.

use std::collections::{HashMap, VecDeque};

use lazypage_core::TransactionId;

/// Must exceed the writes that can be pending, so that a fresh lookup reaches the oldest one kept.
const CAPACITY: usize = 2 * super::MAX_ADMITTED_WRITES;

/// The latest decisions, and whether each succeeded.
pub struct RecentDecisions {
    successes: HashMap<TransactionId, bool>,
    order: VecDeque<TransactionId>,
    outcome_count: u64,
}

impl RecentDecisions {
    /// Starts after the volume's first `outcome_count` writes.
    pub fn new(outcome_count: u64) -> Self {
        Self { successes: HashMap::new(), order: VecDeque::new(), outcome_count }
    }

    /// Returns the number of the volume's writes that are decided.
    pub fn get_outcome_count(&self) -> u64 {
        self.outcome_count
    }

    /// Adds the next decision.
    pub fn push_decision(&mut self, id: TransactionId, is_success: bool) {
        if self.order.len() == CAPACITY
            && let Some(oldest) = self.order.pop_front()
        {
            self.successes.remove(&oldest);
        }
        self.order.push_back(id);
        self.successes.insert(id, is_success);
        self.outcome_count += 1;
    }

    /// Returns whether the write succeeded, if it was decided recently.
    pub fn find_decision(&self, id: TransactionId) -> Option<bool> {
        self.successes.get(&id).copied()
    }

    /// Returns whether `id` is new, given that the first `searched_count` writes do not have it.
    pub fn is_new(&self, id: TransactionId, searched_count: u64) -> bool {
        searched_count + self.order.len() as u64 >= self.outcome_count
            && !self.successes.contains_key(&id)
    }
}
