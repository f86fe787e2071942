//! Keeps a node from exchanging messages with a node of another cluster, or with the wrong node.
//!
//! Clusters may share their keys and addresses, as after a rebuild. So each request ends with what
//! its sender knows of both nodes, and one byte with that length. The receiver refuses
//! it unless everything that both know is equal. A node with an empty disk knows nothing.

use std::sync::Arc;

use bytes::Bytes;
use lazypage_consensus::NodeId;
use lazypage_core::format::{Input, Optional, append_value};
use serde::{Deserialize, Serialize};

use crate::format::decode_value;
use crate::protocol::{Operation, Request};
use crate::{Directory, NodeAddress};

const OTHER_CLUSTER_REASON: &str = "belong to different clusters; stop the other cluster, or add the node \
    to it by starting it on an empty directory without --bootstrap";

#[derive(Serialize, Deserialize)]
struct Trailer {
    sender_id: NodeId,
    target_id: NodeId,
    shard_count: u32,
    /// Tells the sender from a copy of its disk that runs at another peer address.
    sender_address_checksum: Option<u32>,
    cluster_id: Option<[u8; 16]>,
    /// The remaining fields identify the cluster to a node that has not learnt its id. This one is
    /// a checksum of the initial nodes' ids. A cluster of an earlier release has no initial nodes.
    initial_nodes_checksum: Option<u32>,
    sender_bootstrap_id: Option<u64>,
    target_bootstrap_id: Option<u64>,
    /// In a cluster of an earlier release: whether the sender and the target have stored its id.
    /// Nothing else tells a disk of release 0.1.0 from that of another cluster.
    have_stored_id: [Option<bool>; 2],
    /// That of the sender's topology, so the request has no field of a later version.
    cluster_version: u32,
    /// That of the sender's topology. It is 0 from a node of 0.4.0.
    #[serde(with = "Optional::<10>")]
    topology_version: u64,
}

fn is_contradiction<T: PartialEq>(first: Option<T>, second: Option<T>) -> bool {
    first.zip(second).is_some_and(|(first, second)| first != second)
}

fn compute_address_checksum(address: &NodeAddress) -> u32 {
    crc32c::crc32c(address.peer_address.as_bytes())
}

fn is_heartbeat(request: &[u8]) -> bool {
    matches!(decode_value(request), Ok(Request { operation: Operation::Heartbeat { .. }, .. }))
}

impl Trailer {
    fn names_other_cluster(&self, other: &Self) -> bool {
        if let Some((own_id, other_id)) = self.cluster_id.zip(other.cluster_id) {
            return own_id != other_id;
        }
        is_contradiction(self.initial_nodes_checksum, other.initial_nodes_checksum)
            || is_contradiction(self.sender_bootstrap_id, other.sender_bootstrap_id)
            || is_contradiction(self.target_bootstrap_id, other.target_bootstrap_id)
            || (0..2).any(|index| {
                is_contradiction(self.have_stored_id[index], other.have_stored_id[index])
            })
    }
}

/// Adds a node's identity to its requests, and checks that of the requests it receives.
#[derive(Clone)]
pub struct PeerGuard {
    /// The local node.
    pub node_id: NodeId,
    /// The number of shards in the node's configuration.
    pub shard_count: u32,
    /// The node's topology.
    pub directory: Arc<Directory>,
}

impl PeerGuard {
    fn build_trailer(&self, sender_id: NodeId, target_id: NodeId) -> Trailer {
        let topology = self.directory.get_topology();
        let bootstrap_ids = &topology.bootstrap_ids;
        let has_stored_id = |node_id| match self.directory.get_cluster_id() {
            _ if !bootstrap_ids.is_empty() => None,
            Some(_) if !topology.admits_disks_without_id => Some(true),
            Some(_) => topology.storage.directories.has_node(node_id).then_some(true),
            None => (node_id == self.node_id && self.directory.has_cluster_data()).then_some(false),
        };
        let append_id = |checksum, id: &NodeId| crc32c::crc32c_append(checksum, &id.to_le_bytes());
        Trailer {
            sender_id,
            target_id,
            shard_count: self.shard_count,
            sender_address_checksum: self
                .directory
                .get_address(sender_id)
                .as_ref()
                .map(compute_address_checksum),
            cluster_id: self.directory.get_cluster_id(),
            initial_nodes_checksum: (self.directory.has_cluster_data())
                .then(|| bootstrap_ids.keys().fold(0, append_id)),
            sender_bootstrap_id: bootstrap_ids.get(&sender_id).copied().flatten(),
            target_bootstrap_id: bootstrap_ids.get(&target_id).copied().flatten(),
            have_stored_id: [sender_id, target_id].map(has_stored_id),
            cluster_version: topology.cluster_version,
            topology_version: topology.version,
        }
    }

    /// Until an initial node's first heartbeat, its recorded address is that in another node's file.
    fn find_recorded_checksum(&self, node_id: NodeId) -> Option<u32> {
        let topology = self.directory.get_topology();
        let node = topology.nodes.get(&node_id)?;
        (topology.bootstrap_ids.get(&node_id) != Some(&None))
            .then(|| compute_address_checksum(&node.address))
    }

    /// Returns whether `refusal` shows that another cluster runs at the address of an initial node
    /// of this node's new cluster, or that this node was bootstrapped into an existing one.
    pub fn is_failed_bootstrap(&self, refusal: &str) -> bool {
        refusal.ends_with(OTHER_CLUSTER_REASON)
            && self.directory.get_cluster_id().is_none()
            && !self.directory.get_topology().bootstrap_ids.is_empty()
    }

    /// Returns the message that carries `request` to `target_id`.
    pub fn seal_request(&self, target_id: NodeId, request: Bytes) -> Bytes {
        let (trailer, request_length) =
            (self.build_trailer(self.node_id, target_id), request.len());
        let mut message = Vec::from(request);
        append_value(&mut message, &trailer);
        message.push(
            u8::try_from(message.len() - request_length).expect("a trailer has at most 255 bytes"),
        );
        message.into()
    }

    /// Returns the sender and the request of `message`, or the reason to refuse it.
    pub fn open_request(&self, message: &Bytes) -> Result<(NodeId, Bytes), String> {
        let parts = message.split_last().and_then(|(length, rest)| {
            let (request, trailer) = rest.split_at(rest.len().checked_sub((*length).into())?);
            Some((request, Input::Message.decode_value::<Trailer>(trailer).ok()?))
        });
        let (request, trailer) = parts.ok_or("the request does not identify its sender")?;
        let (Trailer { sender_id, target_id, shard_count, .. }, node_id) = (&trailer, self.node_id);
        if *target_id != node_id {
            return Err(format!("node {node_id} runs at the address of node {target_id}"));
        }
        let expected = self.build_trailer(*sender_id, node_id);
        if trailer.names_other_cluster(&expected) {
            return Err(format!("nodes {sender_id} and {node_id} {OTHER_CLUSTER_REASON}"));
        }
        self.directory
            .check_cluster_version(trailer.cluster_version.max(expected.cluster_version))
            .map_err(|error| format!("node {node_id}: {error}"))?;
        if *shard_count != self.shard_count {
            return Err(format!(
                "shard_count is {shard_count} on node {sender_id}, and {} on node {node_id}",
                self.shard_count
            ));
        }
        // A heartbeat asks the controller to record the new address.
        if is_contradiction(trailer.sender_address_checksum, expected.sender_address_checksum)
            && is_contradiction(
                trailer.sender_address_checksum,
                self.find_recorded_checksum(*sender_id),
            )
            && !is_heartbeat(request)
        {
            return Err(format!("node {node_id} knows node {sender_id} at another address"));
        }
        if trailer.topology_version > expected.topology_version && expected.cluster_id.is_some() {
            self.directory.record_peer_version(*sender_id, trailer.topology_version);
        }
        Ok((*sender_id, message.slice_ref(request)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Topology;

    /// Without `bootstrap_ids`, the node has an empty disk.
    fn create_guard(
        node_id: NodeId,
        cluster_id: Option<u8>,
        bootstrap_ids: Option<&[Option<u64>]>,
    ) -> PeerGuard {
        let directory = Directory::open(None, &[]);
        if let Some(ids) = bootstrap_ids {
            let (cluster_id, bootstrap_ids) =
                (cluster_id.map(|id| [id; 16]), (1..).zip(ids.to_vec()).collect());
            directory.update_topology(
                Topology { version: 1, cluster_id, bootstrap_ids, ..Default::default() }.into(),
            );
        }
        PeerGuard { node_id, shard_count: 4, directory }
    }

    fn is_accepted(sender: &PeerGuard, receiver: &PeerGuard) -> bool {
        let result =
            receiver.open_request(&sender.seal_request(receiver.node_id, "request".into()));
        result.map(|opened| assert_eq!(opened, (sender.node_id, "request".into()))).is_ok()
    }

    #[test]
    fn only_nodes_of_one_cluster_accept_each_other() {
        let member = create_guard(1, Some(7), Some(&[Some(10), Some(20), None]));
        for (name, peer, expected) in [
            ("member", create_guard(2, Some(7), Some(&[None, None, None])), true),
            ("empty disk", create_guard(2, None, None), true),
            ("disk of its bootstrap", create_guard(2, None, Some(&[None, Some(20), None])), true),
            ("late initial node", create_guard(3, None, Some(&[None, None, Some(30)])), true),
            ("second bootstrap", create_guard(2, None, Some(&[None, Some(21), None])), false),
            (
                "other initial nodes",
                create_guard(4, None, Some(&[None, None, None, Some(40)])),
                false,
            ),
            (
                "other cluster id",
                create_guard(2, Some(8), Some(&[Some(10), Some(20), None])),
                false,
            ),
            ("release 0.1.0", create_guard(2, None, Some(&[])), false),
            (
                "other shard count",
                PeerGuard { shard_count: 5, ..create_guard(2, None, None) },
                false,
            ),
        ] {
            assert_eq!(
                [is_accepted(&member, &peer), is_accepted(&peer, &member)],
                [expected; 2],
                "{name}"
            );
        }
    }

    #[test]
    fn request_with_a_higher_cluster_version_stops_only_a_node_of_that_cluster() {
        let sender = create_guard(1, Some(7), Some(&[]));
        let topology = Topology {
            version: 2,
            cluster_version: crate::MAX_CLUSTER_VERSION + 1,
            ..Topology::clone(&sender.directory.get_topology())
        };
        sender.directory.update_topology(topology.into());
        for cluster_id in [7, 8] {
            let receiver = create_guard(2, Some(cluster_id), Some(&[]));
            assert!(!is_accepted(&sender, &receiver));
            assert_eq!(receiver.directory.check_failure().is_err(), cluster_id == 7);
        }
    }

    #[test]
    fn misdirected_and_malformed_requests_are_refused() {
        let misdirected = create_guard(1, None, None).seal_request(3, Bytes::new());
        for message in [misdirected, Bytes::new(), vec![9].into(), vec![1, 1].into()] {
            assert!(create_guard(2, None, None).open_request(&message).is_err());
        }
    }
}
