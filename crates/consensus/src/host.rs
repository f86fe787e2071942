//! The host of a node's Raft groups.
#![allow(unused_variables)]
use crate::*;
use bytes::Bytes;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// Settings of a host.
#[derive(Clone, Debug)]
pub struct HostConfig {
    /// The interval between a leader's heartbeats.
    pub heartbeat_interval: Duration,
    /// The largest command.
    pub max_command_bytes: usize,
    /// The limit on a group's proposed and unapplied bytes.
    pub max_pending_bytes: usize,
}
impl Default for HostConfig {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(100),
            max_command_bytes: 32 << 20,
            max_pending_bytes: 64 << 20,
        }
    }
}

/// The Raft groups of one node. Clones share the host.
#[derive(Clone)]
pub struct Host;
impl Host {
    /// Reads the write-ahead log. No group runs until it is started.
    pub async fn open(
        node_id: NodeId,
        config: HostConfig,
        disk: Arc<dyn Disk>,
        network: Arc<dyn Network>,
    ) -> Result<Self, Error> {
        todo!()
    }
    /// Returns this node's id.
    pub fn get_node_id(&self) -> NodeId {
        todo!()
    }
    /// Handles a request that a peer passed to its [`Network`]. It does not wait for the disk.
    pub async fn handle_request(&self, request: Bytes) -> Result<Bytes, Error> {
        todo!()
    }
    /// Writes the first membership of a new group. Call it once on every voter, before
    /// `start_group`, when the cluster is created, and never because a disk is empty.
    pub async fn bootstrap_group(
        &self,
        group_id: GroupId,
        voters: BTreeSet<NodeId>,
    ) -> Result<(), Error> {
        todo!()
    }
    /// Starts the local replica. Recovery continues in the background.
    pub fn start_group<S: StateMachine>(
        &self,
        group_id: GroupId,
        state_machine: Arc<S>,
        options: GroupOptions,
    ) -> Result<Group<S>, Error> {
        todo!()
    }
    /// Lists the groups that have a log on this node.
    pub fn list_stored_groups(&self) -> Vec<GroupId> {
        todo!()
    }
    /// Stops a replica that is no longer a member, and replaces its log with a tombstone.
    pub async fn remove_group(&self, group_id: GroupId) -> Result<(), Error> {
        todo!()
    }
    /// Transfers leadership of every group to other nodes, and accepts none back. Call before exit.
    pub async fn release_leadership(&self) {
        todo!()
    }
    /// Resolves when the write-ahead log has failed. The process should then exit.
    pub async fn wait_for_failure(&self) -> Error {
        todo!()
    }
    /// Stops every group.
    pub async fn shutdown(&self) {
        todo!()
    }
}
