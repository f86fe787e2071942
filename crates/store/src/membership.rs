//! Which stores exist, and in which zones. No I/O.
//!
//! Membership is a map of last-writer-wins entries, spread by gossip. No safety property depends on
//! two processes having the same view: readers search every member, and a copy counts for the zone
//! that its store confirms in the reply.

use std::collections::BTreeMap;

use lazypage_core::zones::FailureDomain;
use serde::{Deserialize, Serialize};

use crate::StoreAddress;

/// The role of a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StoreState {
    /// Receives new objects.
    Active,
    /// Serves reads, and copies its objects to the active stores.
    Draining,
    /// No longer contacted.
    Removed,
}

/// Of two entries for one name, the greater wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Member {
    /// 0 for an entry from a configuration file; incremented by each change of state.
    pub version: u64,
    pub state: StoreState,
    pub address: String,
}

/// The zone of one store. Only that store changes it. Of two entries, the greater wins.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ZoneEntry {
    /// Incremented by each change of `zone`.
    pub version: u64,
    pub zone: Option<String>,
    /// Whether, since that change, the store has found each of its objects outside `zone`.
    pub is_verified: bool,
}

/// Both maps are by store name. They are separate, so that a store's announcement of its zone
/// cannot undo an operator's concurrent change of its state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub members: BTreeMap<String, Member>,
    pub zones: BTreeMap<String, ZoneEntry>,
}

/// Returns whether `entries` has changed.
fn merge_map<T: Ord>(entries: &mut BTreeMap<String, T>, other: BTreeMap<String, T>) -> bool {
    let mut has_changed = false;
    for (name, entry) in other {
        if entries.get(&name).is_none_or(|current| *current < entry) {
            entries.insert(name, entry);
            has_changed = true;
        }
    }
    has_changed
}

impl Membership {
    pub fn from_members(members: impl IntoIterator<Item = (String, Member)>) -> Self {
        Self { members: members.into_iter().collect(), zones: BTreeMap::new() }
    }

    /// Returns whether anything has changed.
    pub fn merge_entries(&mut self, other: Membership) -> bool {
        merge_map(&mut self.members, other.members) | merge_map(&mut self.zones, other.zones)
    }

    pub fn get_zone(&self, name: &str) -> Option<&str> {
        self.zones.get(name)?.zone.as_deref()
    }

    /// Returns a set of stores that includes `name`, and holds no acknowledged object alone. Until a
    /// store has verified its zone, all copies of its older objects may be in that zone.
    pub fn get_verified_domain<'a>(&'a self, name: &'a str) -> FailureDomain<&'a str, &'a str> {
        let entry = self.zones.get(name).filter(|entry| entry.is_verified);
        FailureDomain::new(entry.and_then(|entry| entry.zone.as_deref()), name)
    }

    /// Gives each member its address in `stores`. The others get none, until they announce theirs.
    pub fn replace_addresses(&mut self, stores: &[StoreAddress]) {
        for (name, member) in &mut self.members {
            let store = stores.iter().find(|store| store.name == *name);
            member.replace_address(store.map(|store| store.address.clone()).unwrap_or_default());
        }
    }
}

impl Member {
    /// Makes this entry win over its previous value.
    pub fn replace_address(&mut self, address: String) {
        (self.version, self.address) = (self.version + 1, address);
    }
}
