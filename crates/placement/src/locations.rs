//! Where each node's directory and object storage are. Either may be a copy of the real one.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_consensus::NodeId;
use serde::{Deserialize, Serialize};

/// The object storage in a node's configuration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageAddress {
    /// The bucket and the prefix. Empty for `lazypage store`.
    pub path: String,
    /// The endpoint of S3, or the addresses of the configured stores.
    pub endpoints: BTreeSet<String>,
    /// The address of each current store by its name, for the case that no configured one remains.
    pub stores: BTreeMap<String, String>,
}

impl StorageAddress {
    fn is_equivalent(&self, other: &Self) -> bool {
        self.path == other.path && !self.endpoints.is_disjoint(&other.endpoints)
    }
}

/// The addresses that are known to lead to the cluster's object storage.
///
/// Invariant: all confirmed addresses lead to one storage, which has every referenced object.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageAddresses {
    confirmed: BTreeMap<NodeId, StorageAddress>,
    /// The other addresses, each with whether it has all objects of its node's shards.
    unconfirmed: BTreeMap<NodeId, (StorageAddress, bool)>,
}

/// What a node has found out about its [`StorageAddress`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StorageEvidence {
    /// It has the cluster's claim, as any copy does.
    Claim,
    /// It also has all objects of the node's shards.
    Complete,
    /// A node with a confirmed address has read an object that this node stored.
    Shared,
}

impl StorageAddresses {
    /// Returns the last confirmed address of `node_id`.
    pub fn get_address(&self, node_id: NodeId) -> Option<&StorageAddress> {
        self.confirmed.get(&node_id).filter(|_| !self.unconfirmed.contains_key(&node_id))
    }

    /// Iterates over the confirmed addresses that name the same storage as `address`.
    pub fn iter_equivalents(
        &self,
        address: &StorageAddress,
    ) -> impl Iterator<Item = &StorageAddress> {
        self.confirmed.values().filter(|it| it.is_equivalent(address))
    }

    /// Returns whether a node may use `address`. The first one that has the claim is trusted.
    pub fn is_confirmed(&self, address: &StorageAddress) -> bool {
        self.confirmed.is_empty() || self.iter_equivalents(address).next().is_some()
    }

    /// The cluster moves to another storage once that is complete for each of `host_ids`, so that
    /// none of them still writes to the previous one.
    pub(crate) fn record_report(
        &mut self,
        node_id: NodeId,
        address: StorageAddress,
        evidence: StorageEvidence,
        host_ids: &BTreeSet<NodeId>,
    ) {
        if evidence == StorageEvidence::Shared || self.is_confirmed(&address) {
            self.unconfirmed.remove(&node_id);
            self.confirmed.insert(node_id, address);
            return;
        }
        let path = address.path.clone();
        self.unconfirmed.insert(node_id, (address, evidence == StorageEvidence::Complete));
        let has_moved = |id| self.unconfirmed.get(id).is_some_and(|it| it.0.path == path && it.1);
        if host_ids.iter().all(has_moved) {
            let count_users = |id: &NodeId| {
                self.unconfirmed
                    .values()
                    .filter(|it| it.0.is_equivalent(&self.unconfirmed[id].0))
                    .count()
            };
            self.confirm_move(host_ids.iter().copied().max_by_key(count_users).unwrap_or(node_id));
        }
    }

    /// Makes the storage of `node_id` that of the cluster, if it is unconfirmed. A node with other
    /// endpoints must then show that it shares that storage.
    pub(crate) fn confirm_move(&mut self, node_id: NodeId) {
        if let Some((address, _)) = self.unconfirmed.remove(&node_id) {
            (self.confirmed, self.unconfirmed) = ([(node_id, address)].into(), BTreeMap::new());
        }
    }
}

/// The fingerprints of the directories. A node deletes objects only from a confirmed directory, and
/// such a node confirms those of all others. So a copy of all nodes' files deletes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directories {
    /// Each node's last reported fingerprint, and whether that is confirmed.
    nodes: BTreeMap<NodeId, (u64, bool)>,
    /// The fingerprint of each store by its name, as a confirmed node last saw it.
    stores: BTreeMap<String, u64>,
}

/// A node's fingerprint, and those of the stores that have answered it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryReport {
    /// The reporting node.
    pub node_id: NodeId,
    /// That of its directory.
    pub fingerprint: u64,
    /// By name. Empty unless a majority of the stores has answered.
    pub store_fingerprints: BTreeMap<String, u64>,
}

impl Directories {
    /// Returns whether `node_id` has ever reported its directory.
    pub fn has_node(&self, node_id: NodeId) -> bool {
        self.nodes.contains_key(&node_id)
    }

    /// Returns whether the directory with `fingerprint` is confirmed as that of `node_id`.
    pub fn is_confirmed(&self, node_id: NodeId, fingerprint: u64) -> bool {
        self.nodes.get(&node_id) == Some(&(fingerprint, true))
    }

    /// Returns whether `report` would change or confirm the directory of some node.
    pub fn is_changed_by(&self, report: &DirectoryReport) -> bool {
        let mut next = self.clone();
        next.record_report(report.clone(), false);
        next.nodes != self.nodes
    }

    pub(crate) fn record_report(&mut self, report: DirectoryReport, is_new_cluster: bool) {
        let DirectoryReport { node_id, fingerprint, store_fingerprints } = report;
        // If the stores were copied together with the nodes, the objects are the copy's own.
        let comparisons =
            store_fingerprints.iter().filter_map(|(name, new)| Some(self.stores.get(name)? != new));
        let has_own_stores = comparisons.min() == Some(true);
        let is_confirmed = is_new_cluster
            || has_own_stores
            || self.nodes.is_empty()
            || self.is_confirmed(node_id, fingerprint);
        self.nodes.insert(node_id, (fingerprint, false));
        if is_confirmed {
            self.stores.extend(store_fingerprints);
            self.confirm_all();
        }
    }

    pub(crate) fn confirm_all(&mut self) {
        self.nodes.values_mut().for_each(|(_, is_confirmed)| *is_confirmed = true);
    }
}

#[cfg(test)]
mod tests {
    use super::StorageEvidence::*;
    use super::*;

    #[test]
    fn storage_moves_only_once_every_host_has_a_complete_copy() {
        let build_address = |path: &str| StorageAddress {
            path: path.into(),
            endpoints: ["endpoint".into()].into(),
            ..Default::default()
        };
        let mut addresses = StorageAddresses::default();
        for (node_id, path, evidence, expected_path) in [
            (1, "original", Claim, "original"),
            (1, "copy", Complete, "original"),
            (2, "copy", Claim, "original"),
            (1, "original", Claim, "original"),
            (2, "copy", Complete, "original"),
            (1, "copy", Complete, "copy"),
            (2, "original", Complete, "copy"),
        ] {
            addresses.record_report(node_id, build_address(path), evidence, &[1, 2].into());
            for path in ["original", "copy"] {
                assert_eq!(addresses.is_confirmed(&build_address(path)), path == expected_path);
            }
        }
    }

    #[test]
    fn new_directories_are_confirmed_by_an_original_one_or_by_copied_stores() {
        let mut directories = Directories::default();
        for (node_id, fingerprint, store_fingerprint, expected) in [
            (1, 10, 1, [true, false]),
            (2, 21, 1, [true, false]),
            (1, 10, 1, [true, true]),
            (1, 12, 1, [false, true]),
            (2, 22, 1, [false, false]),
            (1, 12, 1, [false, false]),
            (1, 12, 2, [true, true]),
        ] {
            let store_fingerprints = [("store1".into(), store_fingerprint)].into();
            let report = DirectoryReport { node_id, fingerprint, store_fingerprints };
            directories.record_report(report, false);
            assert_eq!(
                [1, 2].map(|id| directories.nodes.get(&id).is_some_and(|it| it.1)),
                expected
            );
        }
    }
}
