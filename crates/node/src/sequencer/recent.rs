//! The ids of a sequencer's latest decisions.
//!
//! An outcome lookup covers the applied writes. This covers the writes decided since then, so the
//! two together find every duplicate.

use std::collections::{BTreeMap, HashMap, VecDeque};

use lazypage_core::TransactionId;
use tokio::sync::oneshot;

/// Must exceed the writes that can be pending, so that a fresh lookup reaches the oldest one kept.
const CAPACITY: usize = 2 * super::MAX_ADMITTED_WRITES;
const MAX_WAITER_COUNT: usize = super::MAX_ADMITTED_WRITES;
/// Closed waiters are removed once in this many calls of `watch_decision`.
const CLEANUP_PERIOD: u64 = 64;

/// The latest decisions, and whether each succeeded.
pub struct RecentDecisions {
    successes: HashMap<TransactionId, bool>,
    order: VecDeque<TransactionId>,
    outcome_count: u64,
    /// By the awaited id and a serial number. Those that have timed out are closed.
    waiters: BTreeMap<(TransactionId, u64), oneshot::Sender<bool>>,
    watch_count: u64,
}

impl RecentDecisions {
    /// Starts after the volume's first `outcome_count` writes.
    pub fn new(outcome_count: u64) -> Self {
        Self {
            successes: HashMap::new(),
            order: VecDeque::new(),
            outcome_count,
            waiters: BTreeMap::new(),
            watch_count: 0,
        }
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
        for (_, waiter) in self.waiters.extract_if((id, 0)..=(id, u64::MAX), |_, _| true) {
            let _ = waiter.send(is_success);
        }
    }

    /// Returns a receiver of whether the write succeeds, unless there are too many receivers.
    pub fn watch_decision(&mut self, id: TransactionId) -> Option<oneshot::Receiver<bool>> {
        let (sender, receiver) = oneshot::channel();
        self.watch_count += 1;
        if self.watch_count.is_multiple_of(CLEANUP_PERIOD) {
            self.waiters.retain(|_, waiter| !waiter.is_closed());
        }
        match self.find_decision(id) {
            Some(is_success) => drop(sender.send(is_success)),
            None if self.waiters.len() >= MAX_WAITER_COUNT => return None,
            None => drop(self.waiters.insert((id, self.watch_count), sender)),
        }
        Some(receiver)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_decision_wakes_only_its_own_waiters() {
        let (mut recent, [first, second]) =
            (RecentDecisions::new(0), [1, 2].map(|it| TransactionId([it; 16])));
        let mut first_decision = recent.watch_decision(first).unwrap();
        let mut second_decision = recent.watch_decision(second).unwrap();
        recent.push_decision(first, false);
        assert_eq!(first_decision.try_recv(), Ok(false));
        assert!(second_decision.try_recv().is_err());
        assert_eq!(recent.watch_decision(first).unwrap().try_recv(), Ok(false));
    }

    #[test]
    fn waiters_are_bounded_and_closed_ones_do_not_count() {
        let (mut recent, id) = (RecentDecisions::new(0), TransactionId([1; 16]));
        let receivers: Vec<_> = std::iter::from_fn(|| recent.watch_decision(id)).collect();
        assert_eq!(receivers.len(), MAX_WAITER_COUNT);
        drop(receivers);
        assert!((0..CLEANUP_PERIOD).any(|_| recent.watch_decision(id).is_some()));
    }
}
