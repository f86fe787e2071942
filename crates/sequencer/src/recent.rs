//! The ids of a sequencer's latest decisions, and of the writes that are on their way to one.
//!
//! An outcome lookup covers the applied writes. This covers the writes decided since then, so the
//! two together find every duplicate.

use std::collections::{BTreeMap, HashMap, VecDeque, hash_map::Entry};

use lazypage_core::{Lsn, TransactionId, script::RowidSet};

use crate::{
    Disposition, MAX_ADMITTED_WRITES, Notification, Submission, Waiter, sequencer::Notifications,
};

/// Must exceed the writes that can be pending, so that a fresh lookup reaches the oldest one kept.
const CAPACITY: usize = 2 * MAX_ADMITTED_WRITES;
/// Ended waiters are removed once in this many calls of `watch_decision`.
const CLEANUP_PERIOD: u64 = 64;

struct Decision {
    disposition: Disposition,
    /// The LSN of the snapshot that the write made, if any, and the numbers that it assigned.
    commit: Option<(Lsn, RowidSet)>,
    /// The number of earlier decisions of this sequencer.
    index: u64,
}

/// The hash maps are never iterated, so their random order changes no result.
pub struct RecentWrites<W> {
    dispositions: HashMap<TransactionId, Decision>,
    decision_count: u64,
    order: VecDeque<TransactionId>,
    /// For each id, the number of running requests that carry it.
    arrival_counts: HashMap<TransactionId, usize>,
    /// By the awaited id and a serial number.
    waiters: BTreeMap<(TransactionId, u64), W>,
    watch_count: u64,
}

impl<W: Waiter> RecentWrites<W> {
    pub fn new() -> Self {
        let (dispositions, order, arrival_counts, waiters) = Default::default();
        Self { dispositions, order, arrival_counts, waiters, decision_count: 0, watch_count: 0 }
    }

    pub fn push_decision(
        &mut self,
        id: TransactionId,
        disposition: Disposition,
        commit: Option<(Lsn, RowidSet)>,
        notifications: &mut Notifications<W>,
    ) {
        if self.order.len() == CAPACITY
            && let Some(oldest) = self.order.pop_front()
            && self.dispositions[&oldest].index + CAPACITY as u64 == self.decision_count
        {
            self.dispositions.remove(&oldest);
        }
        self.order.push_back(id);
        self.dispositions.insert(id, Decision { disposition, commit, index: self.decision_count });
        self.decision_count += 1;
        let waiters = self.waiters.extract_if((id, 0)..=(id, u64::MAX), |_, _| true);
        notifications.extend(waiters.map(|(_, it)| (it, Notification::Decided(disposition))));
    }

    /// Drops `waiter` if too many others wait.
    pub fn watch_decision(
        &mut self,
        id: TransactionId,
        waiter: W,
        notifications: &mut Notifications<W>,
    ) {
        self.watch_count += 1;
        if self.watch_count.is_multiple_of(CLEANUP_PERIOD) {
            self.waiters.retain(|_, waiter| waiter.is_waiting());
        }
        if let Some(disposition) = self.find_decision(id) {
            notifications.push_back((waiter, Notification::Decided(disposition)));
        } else if self.waiters.len() < MAX_ADMITTED_WRITES {
            self.waiters.insert((id, self.watch_count), waiter);
        }
    }

    pub fn find_decision(&self, id: TransactionId) -> Option<Disposition> {
        self.dispositions.get(&id).map(|decision| decision.disposition)
    }

    pub fn find_commit(&self, id: TransactionId) -> Option<&(Lsn, RowidSet)> {
        self.dispositions.get(&id)?.commit.as_ref()
    }

    /// Returns whether the id of `submission` is known to have no outcome record. Its lookup has not
    /// covered the latest `unsearched_count` decisions.
    pub fn excludes_write(&self, submission: &Submission, unsearched_count: u64) -> bool {
        let has_expired = |decision: &Decision| {
            submission.has_searched_all_layers
                && decision.index + unsearched_count < self.decision_count
        };
        unsearched_count <= self.order.len() as u64
            && self.dispositions.get(&submission.transaction_id).is_none_or(has_expired)
    }

    pub fn take_waiters(&mut self) -> impl Iterator<Item = W> {
        std::mem::take(&mut self.waiters).into_values()
    }

    pub fn add_arrival(&mut self, id: TransactionId) {
        *self.arrival_counts.entry(id).or_default() += 1;
    }

    pub fn remove_arrival(&mut self, id: TransactionId) {
        let Entry::Occupied(mut count) = self.arrival_counts.entry(id) else {
            panic!("{id} was removed more often than it arrived")
        };
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
        }
    }

    pub fn has_arrived(&self, id: TransactionId) -> bool {
        self.arrival_counts.contains_key(&id)
    }
}
