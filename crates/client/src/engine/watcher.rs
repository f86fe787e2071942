//! Passes the outcome of a write to the calls that wait for it.

use std::sync::{Arc, OnceLock, Weak};

use lazypage_core::{Outcome, TransactionId};
use parking_lot::Mutex;

use super::{Shared, Ticket, sync::SyncHandle};

/// Receives the outcome of one write.
#[derive(Default)]
pub(crate) struct Watcher {
    pub outcome: OnceLock<Outcome>,
    pub ticket: Option<Ticket>,
    /// The sync of the last exchange that carried the write.
    pub sync: Mutex<Option<SyncHandle>>,
}

impl Shared {
    pub(super) fn find_watcher(&self, id: TransactionId) -> Option<Arc<Watcher>> {
        self.watchers.get(&id).and_then(Weak::upgrade)
    }

    /// Returns the watcher of the queued entry `id`, which is `new` unless it has one.
    pub fn watch_write(&mut self, id: TransactionId, new: Watcher) -> Arc<Watcher> {
        let watcher = self.find_watcher(id).unwrap_or_else(|| Arc::new(new));
        self.watchers.insert(id, Arc::downgrade(&watcher));
        watcher
    }

    /// Passes the new outcomes to their watchers. Returns whether there were any.
    pub(super) fn deliver_outcomes(&mut self) -> bool {
        let outcomes = self.state.take_outcomes();
        let has_outcomes = !outcomes.is_empty();
        for (id, outcome) in outcomes {
            if !matches!(outcome, Outcome::Committed { .. }) {
                self.cached_view = None;
            }
            if let Some(watcher) = self.watchers.remove(&id).and_then(|watcher| watcher.upgrade()) {
                let _ = watcher.outcome.set(outcome);
            }
        }
        has_outcomes
    }
}
