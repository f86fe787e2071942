//! The handle of a local replica.
#![allow(unused_variables)]
use crate::*;
use bytes::Bytes;
use std::{
    collections::BTreeSet,
    marker::PhantomData,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};
use tokio::sync::watch;

/// Settings of a replica.
#[derive(Clone, Debug, Default)]
pub struct GroupOptions {
    /// Nodes to ask for the membership if the local disk does not hold one.
    pub seed_nodes: BTreeSet<NodeId>,
}

/// The outcome of a proposed command. Dropping it does not cancel the command.
pub struct Proposal<R>(PhantomData<fn() -> R>);
impl<R: 'static> Future for Proposal<R> {
    type Output = Result<R, ProposeError>;
    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        todo!()
    }
}

/// The local replica of a group. Clones share the replica.
pub struct Group<S>(Arc<S>);
impl<S> Clone for Group<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}
impl<S: StateMachine> Group<S> {
    /// Returns the group's id.
    pub fn get_group_id(&self) -> GroupId {
        todo!()
    }
    /// Returns the state machine.
    pub fn get_state_machine(&self) -> &Arc<S> {
        &self.0
    }
    /// Enqueues `command` before returning. Commands are applied in call order.
    pub fn propose(&self, command: Bytes) -> Proposal<S::Response> {
        todo!()
    }
    /// Like `propose`, but the command is appended only if this node leads `term`.
    pub fn propose_in_term(&self, term: u64, command: Bytes) -> Proposal<S::Response> {
        todo!()
    }
    /// On the leader, waits until every command committed before the call is applied (ReadIndex).
    /// Returns the applied index.
    pub async fn read_barrier(&self) -> Result<u64, ProposeError> {
        todo!()
    }
    /// Returns the current status.
    pub fn get_status(&self) -> GroupStatus {
        todo!()
    }
    /// Watches the status.
    pub fn watch_status(&self) -> watch::Receiver<GroupStatus> {
        todo!()
    }
    /// Returns the current counters.
    pub fn get_metrics(&self) -> GroupMetrics {
        todo!()
    }
    /// Watches the index of the last applied entry.
    pub fn watch_applied_index(&self) -> watch::Receiver<u64> {
        todo!()
    }
    /// Waits until the entry at `index` is applied locally. The caller sets the timeout.
    pub async fn wait_for_applied(&self, index: u64) -> Result<(), Error> {
        todo!()
    }
    /// On the leader, builds a snapshot and commits it through the log; every replica then
    /// truncates its log. Returns the position given to `build_snapshot`. After success, no replica
    /// needs an older snapshot. After an error, this snapshot may still be adopted.
    pub async fn create_snapshot(&self) -> Result<LogPosition, Error> {
        todo!()
    }
    /// On the leader, adds a learner. It does not wait for the learner to catch up.
    pub async fn add_learner(&self, node_id: NodeId) -> Result<(), Error> {
        todo!()
    }
    /// On the leader, removes a learner.
    pub async fn remove_learner(&self, node_id: NodeId) -> Result<(), Error> {
        todo!()
    }
    /// On the leader, changes the voters by joint consensus. New voters must be learners.
    pub async fn change_voters(&self, voters: BTreeSet<NodeId>) -> Result<(), Error> {
        todo!()
    }
    /// On the leader, transfers leadership to `target`.
    pub async fn transfer_leadership(&self, target: NodeId) -> Result<(), Error> {
        todo!()
    }
    /// Sets the voter that should lead when it is up to date. By default the group id selects it.
    pub fn set_preferred_leader(&self, node_id: Option<NodeId>) {
        todo!()
    }
}
