//! The ids of a sequencer's latest decisions.
//!
//! An outcome lookup covers the applied writes. This covers the writes decided since then, so the
//! two together find every duplicate.

use std::collections::{HashMap, VecDeque};

use lazypage_core::TransactionId;
use tokio::sync::oneshot;

/// Must exceed the writes that can be pending, so that a fresh lookup reaches the oldest one kept.
const CAPACITY: usize = 2 * super::MAX_ADMITTED_WRITES;

/// The latest decisions, and whether each succeeded.
pub struct RecentDecisions {
    successes: HashMap<TransactionId, bool>,
    order: VecDeque<TransactionId>,
    outcome_count: u64,
    /// Each belongs to an admitted request, or is closed and goes with the next one.
    waiters: Vec<(TransactionId, oneshot::Sender<bool>)>,
}

impl RecentDecisions {
    /// Starts after the volume's first `outcome_count` writes.
    pub fn new(outcome_count: u64) -> Self {
        Self {
            successes: HashMap::new(),
            order: VecDeque::new(),
            outcome_count,
            waiters: Vec::new(),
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
        for (_, waiter) in self.waiters.extract_if(.., |(awaited_id, _)| *awaited_id == id) {
            let _ = waiter.send(is_success);
        }
    }

    /// Returns a receiver of whether the write succeeds, and the number of such receivers.
    pub fn watch_decision(&mut self, id: TransactionId) -> (oneshot::Receiver<bool>, usize) {
        let (sender, receiver) = oneshot::channel();
        self.waiters.retain(|(_, waiter)| !waiter.is_closed());
        match self.find_decision(id) {
            Some(is_success) => drop(sender.send(is_success)),
            None => self.waiters.push((id, sender)),
        }
        (receiver, self.waiters.len())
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
        drop(recent.watch_decision(first));
        let (mut first_decision, _) = recent.watch_decision(first);
        let (mut second_decision, waiter_count) = recent.watch_decision(second);
        assert_eq!(waiter_count, 2);
        recent.push_decision(first, false);
        assert_eq!(first_decision.try_recv(), Ok(false));
        assert!(second_decision.try_recv().is_err());
        assert_eq!(recent.watch_decision(first).0.try_recv(), Ok(false));
    }
}
