//! An in-memory network and disk, for tests of code that runs on real groups.
//!
//! Everything here uses the Tokio clock, so `#[tokio::test(start_paused = true)]` makes a test
//! fast and independent of the machine's load. Helpers panic on misuse.

mod disk;
mod markers;
mod network;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub use disk::{DiskImage, MemoryDisk};
pub use markers::MemoryMarkerStore;
pub use network::{LinkConditions, MemoryNetwork};

use crate::{Group, GroupId, GroupOptions, Host, HostConfig, NodeId, StateMachine};

/// Hosts on an in-memory network, with in-memory disks. Node ids are 1 to `node_count`.
pub struct TestCluster {
    config: HostConfig,
    network: MemoryNetwork,
    disks: BTreeMap<NodeId, MemoryDisk>,
}

impl TestCluster {
    /// Opens `node_count` hosts.
    pub async fn start(node_count: u64) -> Self {
        let marker_store = Some(Arc::<MemoryMarkerStore>::default() as _);
        Self::start_with_config(node_count, HostConfig { marker_store, ..Default::default() }, 0)
            .await
    }

    /// Opens `node_count` hosts whose network and disk faults are drawn from `seed`.
    pub async fn start_with_config(node_count: u64, config: HostConfig, seed: u64) -> Self {
        let disks = (1..=node_count).map(|id| (id, MemoryDisk::new(seed ^ id << 48))).collect();
        let cluster = Self { config, network: MemoryNetwork::new(seed), disks };
        for node_id in 1..=node_count {
            cluster.restart_node(node_id).await;
        }
        cluster
    }

    /// Returns the ids of all nodes, running or not.
    pub fn list_node_ids(&self) -> BTreeSet<NodeId> {
        self.disks.keys().copied().collect()
    }

    /// Returns the running host of `node_id`.
    pub fn get_host(&self, node_id: NodeId) -> Host {
        self.network.get_host(node_id).unwrap_or_else(|| panic!("node {node_id} is not running"))
    }

    /// Returns the disk of `node_id`.
    pub fn get_disk(&self, node_id: NodeId) -> &MemoryDisk {
        &self.disks[&node_id]
    }

    /// Returns the network.
    pub fn get_network(&self) -> &MemoryNetwork {
        &self.network
    }

    /// Bootstraps and starts a group on every node, and waits until its preferred leader serves.
    /// The replica of node N is at index N - 1.
    pub async fn create_group<S: StateMachine>(
        &self,
        group_id: GroupId,
        mut create_state_machine: impl FnMut(NodeId) -> Arc<S>,
    ) -> Vec<Group<S>> {
        let mut replicas = Vec::new();
        for node_id in self.list_node_ids() {
            let host = self.get_host(node_id);
            host.bootstrap_group(group_id, self.list_node_ids()).await.expect("bootstrap");
            replicas.push(self.start_replica(node_id, group_id, create_state_machine(node_id)));
        }
        wait_for_leader(&replicas[group_id as usize % replicas.len()..][..1]).await;
        replicas
    }

    /// Starts a replica on `node_id`, with all nodes as seed nodes.
    pub fn start_replica<S: StateMachine>(
        &self,
        node_id: NodeId,
        group_id: GroupId,
        state_machine: Arc<S>,
    ) -> Group<S> {
        let options = GroupOptions { seed_nodes: self.list_node_ids() };
        self.get_host(node_id).start_group(group_id, state_machine, options).expect("start_group")
    }

    /// Stops a node and discards its unsynced writes. Does nothing if it is not running.
    pub async fn crash_node(&self, node_id: NodeId) {
        self.kill_process(node_id).await;
        self.get_disk(node_id).cut_power();
    }

    /// Like [`Self::crash_node`], on a machine that keeps running and so keeps its sync record.
    pub async fn kill_process(&self, node_id: NodeId) {
        if let Some(host) = self.network.detach_host(node_id) {
            self.get_disk(node_id).kill_process();
            host.shutdown().await;
        }
    }

    /// Opens a new host on the disk of a crashed node. The caller starts its groups.
    pub async fn restart_node(&self, node_id: NodeId) -> Host {
        let disk = self.get_disk(node_id).open_handle();
        let endpoint = self.network.create_endpoint(node_id);
        let host = Host::open(node_id, self.config.clone(), disk, endpoint).await.expect("open");
        self.network.attach_host(host.clone());
        host
    }

    /// Drops all messages to and from `node_id`.
    pub fn isolate_node(&self, node_id: NodeId) {
        for other_id in self.list_node_ids() {
            self.network.block_link(node_id, other_id);
            self.network.block_link(other_id, node_id);
        }
    }

    /// Ends all partitions.
    pub fn heal_network(&self) {
        self.network.unblock_links();
    }
}

/// Waits until one of `replicas` serves as leader, and returns the one with the highest term.
pub async fn wait_for_leader<S: StateMachine>(replicas: &[Group<S>]) -> Group<S> {
    let deadline = tokio::time::Instant::now() + Duration::from_secs(120);
    loop {
        let leaders = replicas.iter().filter(|replica| replica.get_status().is_serving);
        if let Some(leader) = leaders.max_by_key(|replica| replica.get_status().term) {
            return leader.clone();
        }
        assert!(tokio::time::Instant::now() < deadline, "no replica became the leader");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}
