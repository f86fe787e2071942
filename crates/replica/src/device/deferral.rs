//! Defers a refusal until the device knows which later writes depend on the refused one.
//!
//! Until then the write stays queued, so the later ones still run on top of it, the replica stays on
//! its snapshot, and nothing is sent.

use lazypage_core::{ErrorKind, Outcome, TransactionId};

use super::Device;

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

    /// Applies the deferred refusals in order, as far as no write's keys are needed for that.
    pub(super) fn apply_deferred_refusals(&mut self) {
        while let Some(&(id, ref outcome)) = self.state.deferred_refusals.first() {
            // A run of such a write on the device would only exceed its limits too.
            let exceeds_limit = matches!(outcome, Outcome::Refused(error) if error.kind == ErrorKind::LimitExceeded);
            let last_keyless = self.state.ledger.entries.get_index().keyless.last();
            let can_find_keys = !exceeds_limit
                && self.state.get_snapshot().is_some()
                && last_keyless.is_some_and(|sequence| *sequence > self.keyed_sequence);
            if can_find_keys && self.state.has_provisional_dependents(id) {
                return;
            }
            let (id, outcome) = self.state.deferred_refusals.remove(0);
            self.apply_outcome(id, outcome);
        }
    }
}
