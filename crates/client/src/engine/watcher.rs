//! Passes the outcome of a write to the calls that wait for it.

use std::sync::{Arc, OnceLock, Weak};

use lazypage_core::{Outcome, TransactionId};

use super::Shared;

/// Receives the outcome of one write.
pub(crate) type Watcher = OnceLock<Outcome>;

impl Shared {
    /// Returns the watcher of the undecided entry `id`.
    pub fn watch_write(&mut self, id: TransactionId) -> Arc<Watcher> {
        let watcher = self.watchers.get(&id).and_then(Weak::upgrade).unwrap_or_default();
        self.watchers.insert(id, Arc::downgrade(&watcher));
        watcher
    }

    /// Passes the new outcomes to their watchers. Returns whether there were any.
    pub(super) fn deliver_outcomes(&mut self) -> bool {
        let outcomes = self.device.state.take_outcomes();
        let has_outcomes = !outcomes.is_empty();
        for (id, outcome) in outcomes {
            #[cfg(feature = "sql")]
            self.live.publish_event(|| crate::Event::WriteDecided {
                transaction_id: id,
                outcome: outcome.clone(),
            });
            if let Some(watcher) = self.watchers.remove(&id).and_then(|watcher| watcher.upgrade()) {
                let _ = watcher.set(outcome);
            }
        }
        has_outcomes
    }
}
