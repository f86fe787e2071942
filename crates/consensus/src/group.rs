//! The handle of a local replica.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, LinearizableReadError, RaftError};
use openraft::{EntryPayload, Precondition, ReadPolicy};
use tokio::sync::watch;

use crate::configuration::{Configuration, MembershipChange};
use crate::proposer::{convert_write_error, submit_entry};
use crate::raft::{Payload, RaftMembership, build_position, get_term};
use crate::replica::Replica;
use crate::{
    Error, GroupId, GroupMetrics, GroupStatus, LogPosition, NodeId, Proposal, ProposeError,
    StateMachine, leadership,
};

/// Settings of a replica.
#[derive(Clone, Debug, Default)]
pub struct GroupOptions {
    /// Nodes to ask for the membership, which an empty or old disk does not hold.
    pub seed_nodes: BTreeSet<NodeId>,
}

/// The local replica of a group. Clones share the replica.
pub struct Group<S> {
    handle: GroupHandle,
    state_machine: Arc<S>,
}

impl<S> Clone for Group<S> {
    fn clone(&self) -> Self {
        Self { handle: self.handle.clone(), state_machine: self.state_machine.clone() }
    }
}

impl<S> std::ops::Deref for Group<S> {
    type Target = GroupHandle;

    fn deref(&self) -> &GroupHandle {
        &self.handle
    }
}

impl<S: StateMachine> Group<S> {
    pub(crate) fn new(replica: Arc<Replica>, state_machine: Arc<S>) -> Self {
        Self { handle: GroupHandle { replica }, state_machine }
    }

    /// Returns the part of the replica that does not depend on the type of its state machine.
    pub fn get_handle(&self) -> GroupHandle {
        self.handle.clone()
    }

    /// Returns the state machine.
    pub fn get_state_machine(&self) -> &Arc<S> {
        &self.state_machine
    }

    /// Enqueues `command` before returning. Commands are applied in call order, but one that is
    /// refused does not stop later ones.
    pub fn propose(&self, command: Bytes) -> Proposal<S::Response> {
        self.replica.proposals.enqueue_command(self.replica.get_serving_term(None), command)
    }

    /// Like `propose`, but the command is appended only if this node leads `term`.
    pub fn propose_in_term(&self, term: u64, command: Bytes) -> Proposal<S::Response> {
        self.replica.proposals.enqueue_command(self.replica.get_serving_term(Some(term)), command)
    }
}

/// The operations on a replica that are the same for every state machine.
#[derive(Clone)]
pub struct GroupHandle {
    replica: Arc<Replica>,
}

impl GroupHandle {
    /// Returns the group's id.
    pub fn get_group_id(&self) -> GroupId {
        self.replica.group_id
    }

    /// Returns the id of the node that hosts this replica.
    pub fn get_node_id(&self) -> NodeId {
        self.replica.host.node_id
    }

    /// On the leader, waits until every command committed before the call is applied (ReadIndex).
    /// Returns the applied index.
    pub async fn read_barrier(&self) -> Result<u64, ProposeError> {
        let term = self.replica.get_serving_term(None)?;
        let barrier = self.replica.get_raft()?.ensure_linearizable(ReadPolicy::ReadIndex);
        match self.replica.run_while_serving(term, barrier).await {
            Ok(Ok(_)) => Ok(*self.replica.applied.index.borrow()),
            Ok(Err(RaftError::APIError(LinearizableReadError::ForwardToLeader(hint)))) => {
                Err(ProposeError::NotLeader { leader: hint.leader_id })
            }
            _ => Err(ProposeError::NotLeader { leader: None }),
        }
    }

    /// Returns the current status.
    pub fn get_status(&self) -> GroupStatus {
        self.replica.status.borrow().clone()
    }

    /// Watches the status.
    pub fn watch_status(&self) -> watch::Receiver<GroupStatus> {
        self.replica.status.subscribe()
    }

    /// Returns the current counters.
    pub fn get_metrics(&self) -> GroupMetrics {
        self.replica.get_metrics()
    }

    /// Returns when a leader last sent entries or a heartbeat to this replica.
    pub fn get_last_append_time(&self) -> Option<tokio::time::Instant> {
        *self.replica.last_append_time.lock()
    }

    /// Watches the index of the last applied entry.
    pub fn watch_applied_index(&self) -> watch::Receiver<u64> {
        self.replica.applied.index.subscribe()
    }

    /// Resolves when the replica is removed, has failed or its host is shut down.
    pub async fn wait_until_stopped(&self) {
        let _ = self.replica.is_stopped.subscribe().wait_for(|is_stopped| *is_stopped).await;
    }

    /// On the leader, builds a snapshot and commits it through the log; every replica then
    /// truncates its log. Returns the position given to `build_snapshot`. After success, no replica
    /// needs an older snapshot. After an error, this snapshot may still be adopted.
    pub async fn create_snapshot(&self) -> Result<LogPosition, Error> {
        let replica = &self.replica;
        let snapshot = replica.applied.build_snapshot(replica.get_serving_term(None)?).await?;
        let (log_id, payload) = (snapshot.log_id, Payload::Snapshot(Box::new(snapshot)));
        submit_entry(replica, replica.get_raft()?, get_term(&log_id), payload).await.await?;
        Ok(build_position(&log_id, 0))
    }

    /// On the leader, adds a learner. It does not wait for the learner to catch up.
    pub async fn add_learner(&self, node_id: NodeId) -> Result<(), Error> {
        self.change_membership(MembershipChange::AddLearner(node_id)).await
    }

    /// On the leader, removes a learner.
    pub async fn remove_learner(&self, node_id: NodeId) -> Result<(), Error> {
        self.change_membership(MembershipChange::RemoveLearner(node_id)).await
    }

    /// On the leader, changes the voters by joint consensus. New voters must be learners; former
    /// voters leave the group. After an error, repeat the call to complete the change.
    ///
    /// The leader must remain a voter, since recovery relies on asking it: transfer leadership first.
    pub async fn change_voters(&self, voters: BTreeSet<NodeId>) -> Result<(), Error> {
        self.change_membership(MembershipChange::ChangeVoters(voters)).await
    }

    /// On the leader, turns the voter `node_id` into a learner. A recovery then does not need it.
    /// At least [`crate::MIN_VOTER_COUNT`] voters must remain.
    pub async fn demote_voter(&self, node_id: NodeId) -> Result<(), Error> {
        self.change_membership(MembershipChange::DemoteVoter(node_id)).await
    }

    async fn change_membership(&self, change: MembershipChange) -> Result<(), Error> {
        let term = self.replica.get_serving_term(None)?;
        let raft = self.replica.get_raft()?;
        let stored = raft.metrics().borrow_watched().membership_config.clone();
        let mut last_membership_log_id = *stored.log_id();
        let mut current = Configuration {
            voter_sets: stored.membership().get_joint_config().clone(),
            nodes: stored.membership().nodes().map(|(node_id, _)| *node_id).collect(),
        };
        while let Some(next) = current.select_next(&change, self.get_node_id())? {
            let membership =
                RaftMembership::new_with_defaults(next.voter_sets.clone(), next.nodes.clone());
            let precondition = Precondition::LastMembershipLogId { last_membership_log_id };
            let operation = raft.append_membership(membership, EntryPayload::Blank, [precondition]);
            match self.replica.run_while_serving(term, operation).await? {
                Ok(response) => (current, last_membership_log_id) = (next, Some(response.log_id)),
                Err(RaftError::APIError(ClientWriteError::ChangeMembershipError(error))) => {
                    return Err(Error::Refused(error.to_string()));
                }
                Err(RaftError::APIError(error)) => return Err(convert_write_error(error).into()),
                Err(_) => return Err(Error::Stopped),
            }
        }
        Ok(())
    }

    /// On the leader, transfers leadership to `target`. Unless `target` is the preferred leader,
    /// leadership soon moves back.
    pub async fn transfer_leadership(&self, target: NodeId) -> Result<(), Error> {
        leadership::transfer_leadership(&self.replica, self.replica.get_raft()?, target).await
    }

    /// Sets the voter that should lead when it is up to date. By default the group id selects it.
    /// All replicas should be given the same value.
    pub fn set_preferred_leader(&self, node_id: Option<NodeId>) {
        *self.replica.preferred_leader.lock() = node_id;
    }

    /// Keeps this replica from transferring leadership to the preferred leader for `duration`.
    /// A shutdown or a membership change still transfers it.
    pub fn postpone_balancing(&self, duration: Duration) {
        let mut resumes_at = self.replica.balancing_resumes_at.lock();
        *resumes_at = (*resumes_at).max(tokio::time::Instant::now() + duration);
    }

    /// Lets this start of the replica recover without the report of `node_id`. The caller asserts
    /// that no other disk of the group is an older copy, which only that report could reveal.
    pub fn declare_node_lost(&self, node_id: NodeId) {
        *self.replica.lost_node.lock() = Some(node_id);
    }

    /// Replaces [`GroupOptions::seed_nodes`] for a recovery that is in progress.
    pub fn set_seed_nodes(&self, seed_nodes: BTreeSet<NodeId>) {
        *self.replica.seed_nodes.lock() = seed_nodes;
    }
}
