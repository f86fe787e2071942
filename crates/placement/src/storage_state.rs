//! What the topology records about the cluster's object storage, and the nodes' updates of it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lazypage_consensus::NodeId;
use lazypage_core::RecentIds;
use serde::{Deserialize, Serialize};

use crate::{
    Directories, DirectoryReport, METADATA_GROUP_ID, StorageAddress, StorageAddresses,
    StorageEvidence, Topology,
};

const MAX_START_IDS: usize = 16_384;
const MAX_RECENT_RESTORES: usize = 256;

/// Identifies the cluster's object storage, and the processes that may use it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageState {
    /// The name of an object that only this cluster's storage has. It never changes.
    pub claim: Option<String>,
    /// Until there is a claim: the object that each node has found in its storage.
    pub claim_votes: BTreeMap<NodeId, String>,
    /// The start ids of this cluster's processes, and of those that they have succeeded.
    pub start_ids: RecentIds<u64, MAX_START_IDS>,
    /// The peer addresses at which a node may delete objects. A node at one of them confirms all
    /// current ones, so a copy of the disks that runs elsewhere deletes nothing.
    pub confirmed_addresses: BTreeSet<String>,
    /// The addresses of `lazypage store` with which a node last started at a confirmed address.
    pub store_addresses: BTreeSet<String>,
    /// The directories from which a node may delete objects.
    pub directories: Directories,
    /// The storage settings with which a node may serve.
    pub addresses: StorageAddresses,
    /// Identifies the cluster's set of `lazypage store` processes. It never changes.
    pub store_set_id: Option<[u8; 16]>,
    /// Whether the objects that existed at the last start of all nodes are still kept.
    pub deferral: DeleteDeferral,
}

/// After a start of all nodes, their disks may be older images, so they delete no existing object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeleteDeferral {
    /// Identifies the deferral: the Unix time in milliseconds at which it was expected to end when it
    /// began. `None` after an activation.
    pub end_ms: Option<u64>,
    /// The number of applied [`Update::EndDeferral`]s.
    pub activation_count: u64,
    /// For how long the metadata group must still have a leader. `None` for a deferral from before
    /// cluster version 5, which ends at `end_ms`.
    pub remaining_ms: Option<u64>,
}

impl DeleteDeferral {
    /// Returns the expected Unix time in milliseconds of the end, or `None` if it has ended.
    pub fn estimate_end_ms(&self, now_ms: u64) -> Option<u64> {
        match self.remaining_ms {
            Some(remaining_ms) => (remaining_ms > 0).then(|| now_ms.saturating_add(remaining_ms)),
            None => self.end_ms.filter(|end_ms| now_ms < *end_ms),
        }
    }
}

/// Orders the topology's revocations and their records in object storage.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevocationState {
    /// Whether the records were imported since the bootstrap, the upgrade or the last force.
    pub is_imported: bool,
    /// Grows with each change of the revoked devices. A record holds a device's state at one value.
    pub sequence: u64,
    /// The latest restored devices, each with its sequence. A listing may precede their records.
    recent_restores: VecDeque<(String, u64)>,
}

impl RevocationState {
    /// Returns whether `device` was restored after its record with `sequence`.
    pub fn is_restored_after(&self, device: &str, sequence: u64) -> bool {
        self.recent_restores.iter().any(|(name, restored)| name == device && *restored > sequence)
    }

    pub(crate) fn record_restore(&mut self, device: String) {
        self.sequence = self.sequence.saturating_add(1);
        self.recent_restores.push_front((device, self.sequence));
        self.recent_restores.truncate(MAX_RECENT_RESTORES);
    }
}

/// A node's own change of the topology. A repeated or delayed one is harmless, so it has no id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Update {
    /// Changes nothing, and so only brings the node's topology up to date.
    Refresh,
    /// The node's storage has this object. A majority of the metadata group's nodes decides.
    VoteForClaim(NodeId, String),
    /// Adds to [`StorageState::start_ids`].
    AddStartIds(Vec<u64>),
    /// A node has started with these stores. If all are new, the objects were moved or copied
    /// together with the nodes, so its address is confirmed.
    ReportStores {
        /// That of the node.
        peer_address: String,
        /// Those in its configuration.
        store_addresses: BTreeSet<String>,
    },
    /// Raises [`RevocationState::sequence`] to at least this value.
    RaiseRevocationSequence(u64),
    /// Revokes each device, unless it was restored after the sequence of its record.
    ImportRevocations {
        /// The devices whose newest record is a revocation.
        devices: BTreeMap<String, u64>,
        /// The highest sequence of all records.
        max_sequence: u64,
    },
    /// Updates [`StorageState::directories`].
    ReportDirectory(DirectoryReport),
    /// Updates [`StorageState::addresses`].
    ReportStorage(NodeId, StorageAddress, StorageEvidence),
    /// Sets [`StorageState::store_set_id`], unless it is set.
    ProposeStoreSetId([u8; 16]),
    /// An operator has activated the cluster through the node at this peer address.
    ConfirmAddress(String),
    /// Begins a deferral of deletes.
    BeginDeferral {
        /// Its value when the node started. A later activation covers that start.
        activation_count: u64,
        /// The minimum for [`DeleteDeferral::end_ms`].
        end_ms: u64,
        /// The value for [`DeleteDeferral::remaining_ms`].
        duration_ms: Option<u64>,
    },
    /// An operator has declared that no other copy of the nodes' disks will run again.
    EndDeferral {
        /// Its value before the declaration, so that a duplicate ends no later deferral.
        activation_count: u64,
    },
}

impl Topology {
    pub(crate) fn apply_update(&mut self, update: Update) {
        let Self { storage, revocations, revoked_devices, groups, .. } = self;
        match update {
            Update::VoteForClaim(node_id, claim) if storage.claim.is_none() => {
                storage.claim_votes.insert(node_id, claim.clone());
                let Some(voters) = groups.get(&METADATA_GROUP_ID).map(|it| &it.replicas) else {
                    return;
                };
                let supporters =
                    voters.iter().filter(|id| storage.claim_votes.get(id) == Some(&claim));
                if 2 * supporters.count() > voters.len() {
                    (storage.claim, storage.claim_votes) = (Some(claim), BTreeMap::new());
                }
            }
            Update::Refresh | Update::VoteForClaim(..) => {}
            Update::AddStartIds(ids) => {
                ids.into_iter().for_each(|id| storage.start_ids.insert_id(id, ()))
            }
            Update::ReportStores { peer_address, store_addresses } => {
                if storage.confirmed_addresses.contains(&peer_address)
                    || storage.store_addresses.is_disjoint(&store_addresses)
                {
                    storage.confirmed_addresses.insert(peer_address);
                    storage.store_addresses = store_addresses;
                }
            }
            Update::ReportDirectory(report) => {
                storage.directories.record_report(report, storage.claim.is_none())
            }
            Update::ReportStorage(node_id, address, evidence) => {
                let host_ids = groups.values().flat_map(|it| it.list_hosts()).collect();
                storage.addresses.record_report(node_id, address, evidence, &host_ids);
            }
            Update::ConfirmAddress(address) => _ = storage.confirmed_addresses.insert(address),
            Update::BeginDeferral { activation_count, end_ms, duration_ms } => {
                if activation_count == storage.deferral.activation_count {
                    // The end identifies a deferral, so it grows even if a clock is behind.
                    let next_end_ms = storage.deferral.end_ms.map(|end| end.saturating_add(1));
                    storage.deferral.end_ms = next_end_ms.max(Some(end_ms));
                    storage.deferral.remaining_ms = duration_ms;
                }
            }
            Update::EndDeferral { activation_count } => {
                if activation_count == storage.deferral.activation_count {
                    let activation_count = activation_count.wrapping_add(1);
                    storage.deferral = DeleteDeferral { activation_count, ..Default::default() };
                }
            }
            Update::ProposeStoreSetId(id) => _ = storage.store_set_id.get_or_insert(id),
            Update::RaiseRevocationSequence(sequence) => {
                revocations.sequence = revocations.sequence.max(sequence);
            }
            Update::ImportRevocations { mut devices, max_sequence } => {
                devices.retain(|device, sequence| {
                    !revoked_devices.contains(device)
                        && !revocations.is_restored_after(device, *sequence)
                });
                revocations.sequence =
                    revocations.sequence.max(max_sequence).saturating_add(devices.len() as u64);
                revocations.is_imported = true;
                revoked_devices.extend(devices.into_keys());
            }
        }
    }

    pub(crate) fn confirm_addresses(&mut self) {
        self.storage.confirmed_addresses = self.list_peer_addresses();
    }

    /// Lists the recorded peer addresses of all nodes.
    pub fn list_peer_addresses(&self) -> BTreeSet<String> {
        self.nodes.values().map(|node| node.address.peer_address.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Change, NodeAddress};

    fn build_topology() -> Topology {
        let build_address = |id| {
            let (name, peer_address, device_address) = Default::default();
            NodeAddress { id, name, peer_address, device_address, zone: None }
        };
        Topology::build_initial(&[1, 2, 3].map(build_address), 1).unwrap()
    }

    #[test]
    fn majority_chooses_the_claim_for_good() {
        let mut topology = build_topology();
        for (node_id, claim, expected) in [
            (3, "wrong", None),
            (4, "wrong", None),
            (1, "right", None),
            (2, "right", Some("right")),
            (1, "wrong", Some("right")),
            (3, "wrong", Some("right")),
        ] {
            topology.apply_update(Update::VoteForClaim(node_id, claim.into()));
            assert_eq!(topology.storage.claim.as_deref(), expected);
        }
    }

    #[test]
    fn delayed_updates_neither_begin_nor_end_a_deferral() {
        let mut topology = build_topology();
        let build_begin = |activation_count, end_ms| Update::BeginDeferral {
            activation_count,
            end_ms,
            duration_ms: None,
        };
        for (update, expected_end_ms) in [
            (build_begin(0, 100), Some(100)),
            (build_begin(0, 50), Some(101)),
            (Update::EndDeferral { activation_count: 0 }, None),
            (build_begin(0, 200), None),
            (build_begin(1, 300), Some(300)),
            (Update::EndDeferral { activation_count: 0 }, Some(300)),
        ] {
            topology.apply_update(update);
            assert_eq!(topology.storage.deferral.end_ms, expected_end_ms);
        }
    }

    #[test]
    fn delayed_import_does_not_undo_a_restore_and_a_force_needs_another() {
        let mut topology = build_topology();
        let devices = [("found".into(), 8), ("stolen".into(), 9)].into();
        let import = Update::ImportRevocations { devices, max_sequence: 9 };
        topology.apply_update(import.clone());
        topology.apply_change(Change::RestoreDevice("found".into())).unwrap();
        topology.apply_update(import);
        assert_eq!(topology.revoked_devices, ["stolen".into()].into());
        assert!(topology.revocations.is_imported);
        assert!(!Arc::new(topology).enter_era(1).revocations.is_imported);
    }
}
