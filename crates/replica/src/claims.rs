//! Reserves the refusal of a write for the call that waits for it.
//!
//! Invariant: while a write is claimed, no listing shows its refusal and nothing retries it. A call
//! that returns a refusal therefore knows that the write will not be applied.

use std::sync::Arc;

use lazypage_core::{Result, TransactionId, bail};

use crate::{OutboxEntry, ReplicaState};

/// While it exists, the refusal of its write is hidden from other calls.
#[derive(Clone, Debug)]
pub struct WriteClaim {
    _count: Arc<()>,
}

impl ReplicaState {
    /// Claims the write `id`.
    pub fn claim_write(&mut self, id: TransactionId) -> WriteClaim {
        self.claims.retain(|_, claim| claim.strong_count() > 0);
        let count = self.claims.get(&id).and_then(|claim| claim.upgrade()).unwrap_or_default();
        self.claims.insert(id, Arc::downgrade(&count));
        WriteClaim { _count: count }
    }

    /// Returns whether a call has claimed the write `id`.
    pub fn is_claimed(&self, id: TransactionId) -> bool {
        self.claims.get(&id).is_some_and(|claim| claim.strong_count() > 0)
    }

    /// Returns the first queued write for which `is_included`, and whose outcome a call awaits. A
    /// background write does not count, since it lets other writes continue.
    pub fn find_awaited_entry(
        &self,
        is_included: fn(&OutboxEntry) -> bool,
    ) -> Option<&OutboxEntry> {
        let claims = self.claims.iter().filter(|(_, claim)| claim.strong_count() > 0);
        let entries = claims.filter_map(|(id, _)| self.find_entry(*id));
        let awaited = entries.filter(|it| it.is_queued() && !it.is_background && is_included(it));
        awaited.min_by_key(|entry| entry.sequence)
    }

    /// Fails if another call is about to return the refusal of `id`.
    pub(crate) fn check_unclaimed(&self, id: TransactionId) -> Result<()> {
        if self.is_claimed(id) && self.get_entry(id)?.get_error().is_some() {
            bail!(InvalidArgument, "another call is returning the refusal of write {id}");
        }
        Ok(())
    }
}
