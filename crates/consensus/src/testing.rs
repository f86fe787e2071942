//! An in-memory network and disk, for tests of code that runs on real groups.
#![allow(unused_variables)]
use crate::*;
use std::sync::Arc;

/// Hosts on an in-memory network, with in-memory disks. Node ids are 1 to `node_count`.
pub struct TestCluster;
impl TestCluster {
    /// Opens `node_count` hosts.
    pub async fn start(node_count: u64) -> Self {
        todo!()
    }
    /// Returns the running host of `node_id`.
    pub fn get_host(&self, node_id: NodeId) -> Host {
        todo!()
    }
    /// Bootstraps and starts a group on every node, and waits until its preferred leader serves.
    /// The replica of node N is at index N - 1.
    pub async fn create_group<S: StateMachine>(
        &self,
        group_id: GroupId,
        create_state_machine: impl FnMut(NodeId) -> Arc<S>,
    ) -> Vec<Group<S>> {
        todo!()
    }
    /// Stops a node and discards its unsynced writes.
    pub async fn crash_node(&self, node_id: NodeId) {
        todo!()
    }
    /// Opens a new host on the disk of a crashed node. The caller starts its groups.
    pub async fn restart_node(&self, node_id: NodeId) -> Host {
        todo!()
    }
    /// Drops all messages to and from `node_id`.
    pub fn isolate_node(&self, node_id: NodeId) {
        todo!()
    }
    /// Ends all partitions.
    pub fn heal_network(&self) {
        todo!()
    }
}

/// Waits until one of `replicas` serves as leader, and returns the one with the highest term.
pub async fn wait_for_leader<S: StateMachine>(replicas: &[Group<S>]) -> Group<S> {
    todo!()
}
