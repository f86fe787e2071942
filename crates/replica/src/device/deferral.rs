//! Defers a refusal until the device knows which later writes depend on the refused one.
//!
//! Until then the write stays queued, so the later ones still run on top of it, the replica stays on
//! its snapshot, and nothing is sent.

use lazypage_core::{ErrorKind, Outcome, TransactionId};

use super::Device;
use crate::OutboxEntry;

impl Device {
    /// Applies the `outcome` of a write of an exchange, unless it must be deferred.
    pub(super) fn apply_or_defer_outcome(&mut self, id: TransactionId, outcome: Outcome) {
        let is_queued = self.state.find_entry(id).is_some_and(|entry| entry.is_queued());
        match outcome {
            Outcome::Refused(_) if is_queued => self.state.deferred_refusals.push((id, outcome)),
            outcome => self.apply_outcome(id, outcome),
        }
        self.apply_deferred_refusals();
    }

    /// Notes that the last entry is queued for a later sync, so that nobody waits for its outcome.
    pub fn record_offline_write(&mut self) {
        self.last_offline_sequence = self.state.get_next_sequence() - 1;
    }

    /// A write that is blocked before its recording cannot be retried, so one that was queued offline is
    /// recorded first. For an online backlog, those fetches would cost more than its commits.
    fn has_unsent_unrecorded_write(&self) -> bool {
        let entries = &self.state.ledger.entries;
        let unrecorded = entries.get_index().unrecorded.range(self.keyed_sequence + 1..);
        let unrecorded = unrecorded.filter(|sequence| **sequence <= self.last_offline_sequence);
        let is_deferred = |id| self.state.deferred_refusals.iter().any(|(other, _)| *other == id);
        (entries.select_entries(unrecorded).map(OutboxEntry::get_id))
            .any(|id| !self.in_flight.contains(&id) && !is_deferred(id))
    }

    /// Applies the deferred refusals in order, as far as no write's keys are needed for that.
    pub(super) fn apply_deferred_refusals(&mut self) {
        while let Some(&(id, ref outcome)) = self.state.deferred_refusals.first() {
            // A run of such a write on the device would only exceed its limits too.
            let exceeds_limit = matches!(outcome, Outcome::Refused(error) if error.kind == ErrorKind::LimitExceeded);
            let last_keyless = self.state.ledger.entries.get_index().keyless.last();
            let can_find_keys = !exceeds_limit
                && self.state.get_snapshot().is_some()
                && last_keyless.is_some_and(|sequence| *sequence > self.keyed_sequence);
            if can_find_keys
                && (self.has_unsent_unrecorded_write() || self.state.has_provisional_dependents(id))
            {
                return;
            }
            let (id, outcome) = self.state.deferred_refusals.remove(0);
            self.apply_outcome(id, outcome);
        }
    }
}
