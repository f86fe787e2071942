//! Checks that a repeated request adds no hold to a lease, and revives no released one.

use std::collections::BTreeSet;

use lazypage_core::LeaseId;
use lazypage_core::wire::{Exchange, LeaseInfo};

/// What the devices have asked of their leases.
#[derive(Default)]
pub struct LeaseLog {
    /// Each of these was requested outside a first flight, and so may hold several snapshots.
    repeatable_ids: BTreeSet<LeaseId>,
    /// The leases whose release a node has confirmed.
    pub released_ids: BTreeSet<LeaseId>,
}

impl LeaseLog {
    pub fn record_request(&mut self, exchange: &Exchange) {
        let sync = exchange.sync.as_ref().filter(|sync| !sync.is_replayable);
        self.repeatable_ids.extend(sync.map(|sync| sync.lease_id));
    }

    /// `released_ids` are those from before `holds` were listed.
    pub fn check_holds(&self, holds: &[LeaseInfo], released_ids: &BTreeSet<LeaseId>) {
        let mut held_ids = BTreeSet::new();
        for LeaseInfo { lease_id, .. } in holds {
            assert!(!released_ids.contains(lease_id), "a replay has revived lease {lease_id}");
            assert!(
                held_ids.insert(lease_id) || self.repeatable_ids.contains(lease_id),
                "a replay has added a hold to lease {lease_id}"
            );
        }
    }
}
