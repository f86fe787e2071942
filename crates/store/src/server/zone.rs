//! A store's announcements of its own zone.

use lazypage_core::zones::FailureDomain;

use super::Store;
use crate::membership::{Membership, ZoneEntry};

impl Store {
    pub(super) fn get_domain(&self) -> FailureDomain<&str, &str> {
        FailureDomain::new(self.zone.as_deref(), &self.name)
    }

    /// Replaces this store's entry if it does not name the configured zone.
    pub(super) fn announce_zone(&self) {
        let entry = self.get_zone_entry();
        if entry.zone != self.zone {
            let (version, zone) = (entry.version.saturating_add(1), self.zone.clone());
            self.set_zone_entry(ZoneEntry { version, zone, is_verified: false });
        }
    }

    /// Announces that each local object has a copy outside this store's zone.
    pub(super) fn announce_verified_zone(&self) {
        let entry = self.get_zone_entry();
        if entry.zone.is_some() && entry.zone == self.zone {
            self.set_zone_entry(ZoneEntry { is_verified: true, ..entry });
        }
    }

    fn get_zone_entry(&self) -> ZoneEntry {
        self.topology.get_membership().zones.remove(&self.name).unwrap_or_default()
    }

    fn set_zone_entry(&self, entry: ZoneEntry) {
        let zones = [(self.name.clone(), entry)].into();
        self.topology.merge_membership(Membership { zones, ..Membership::default() });
    }
}
