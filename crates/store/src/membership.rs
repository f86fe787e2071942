//! Which stores exist, and which of them should hold an object. No I/O.
//!
//! Membership is a map of last-writer-wins entries, spread by gossip. No safety property depends on
//! two processes having the same view: the order of the stores for a key depends only on their
//! names, and readers search every member.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::StoreAddress;

/// The copies of each object.
pub(crate) const COPY_COUNT: usize = 3;
/// The durable copies at which a put is acknowledged.
pub(crate) const ACKNOWLEDGED_COPY_COUNT: usize = 2;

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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership(pub BTreeMap<String, Member>);

impl Membership {
    /// Returns whether anything has changed.
    pub fn merge_entries(&mut self, other: Membership) -> bool {
        let mut has_changed = false;
        for (name, member) in other.0 {
            if self.0.get(&name).is_none_or(|current| *current < member) {
                self.0.insert(name, member);
                has_changed = true;
            }
        }
        has_changed
    }

    /// Gives each member its address in `stores`. The others get none, until they announce theirs.
    pub fn replace_addresses(&mut self, stores: &[StoreAddress]) {
        for (name, member) in &mut self.0 {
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

/// Sorts `stores` by their rendezvous hash for `key`. Adding or removing a store does not change
/// the relative order of the others.
pub(crate) fn rank_stores<T>(key: &str, stores: &mut [T], get_name: impl Fn(&T) -> &str) {
    let seed = xxh3_64(key.as_bytes());
    stores.sort_by_cached_key(|store| xxh3_64_with_seed(get_name(store).as_bytes(), seed));
}
