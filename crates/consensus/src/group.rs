//! The handle of a local replica.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout};

use crate::configuration::MembershipChange;
use crate::era::get_first_term_of_era;
use crate::inbox::{Event, Inbox};
use crate::running::{EntryResultSender, Operation};
use crate::shared::SharedReplica;
use crate::wal::Wal;
use crate::{
    Error, GroupId, GroupMetrics, GroupStatus, HostConfig, LogPosition, NodeId, Proposal,
    ProposeError, StateMachine,
};

/// The number of heartbeat intervals for which the declaration of a lost node holds.
const LOST_NODE_INTERVALS: u32 = 10;

/// What the handles of a host share.
pub(crate) struct SharedHost {
    pub node_id: NodeId,
    pub config: HostConfig,
    pub wal: Arc<Wal>,
    pub inbox: Arc<Inbox>,
}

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
    pub(crate) fn new(handle: GroupHandle, state_machine: Arc<S>) -> Self {
        Self { handle, state_machine }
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
        self.enqueue_command(None, command)
    }

    /// Like `propose`, but the command is appended only if this node leads `term`.
    pub fn propose_in_term(&self, term: u64, command: Bytes) -> Proposal<S::Response> {
        self.enqueue_command(Some(term), command)
    }

    fn enqueue_command(&self, expected_term: Option<u64>, command: Bytes) -> Proposal<S::Response> {
        let (term, inbox) = (self.get_serving_term(expected_term), &self.host.inbox);
        let full_batch_size = inbox.full_batch_size.load(Ordering::Relaxed);
        let (proposal, demand) =
            self.replica.proposals.enqueue_command(term, command, full_batch_size);
        inbox.push_demand(self.replica.group_id, demand);
        proposal
    }
}

/// The operations on a replica that are the same for every state machine.
#[derive(Clone)]
pub struct GroupHandle {
    pub(crate) host: Arc<SharedHost>,
    pub(crate) replica: Arc<SharedReplica>,
}

impl GroupHandle {
    /// Returns the group's id.
    pub fn get_group_id(&self) -> GroupId {
        self.replica.group_id
    }

    /// Returns the id of the node that hosts this replica.
    pub fn get_node_id(&self) -> NodeId {
        self.host.node_id
    }

    /// On the leader, waits until every command committed before the call is applied (ReadIndex).
    /// Returns the applied index.
    pub async fn read_barrier(&self) -> Result<u64, ProposeError> {
        self.get_serving_term(None)?;
        let (sender, receiver) = oneshot::channel();
        let demand = self.replica.proposals.enqueue_read(sender);
        self.host.inbox.push_demand(self.replica.group_id, demand);
        receiver.await.map_err(|_| ProposeError::NotLeader { leader: self.get_status().leader })
    }

    /// Returns the term in which this replica serves, which must equal `expected_term` if given.
    fn get_serving_term(&self, expected_term: Option<u64>) -> Result<u64, ProposeError> {
        let status = self.replica.status.borrow();
        match status.is_serving && expected_term.is_none_or(|term| term == status.term) {
            true => Ok(status.term),
            false => Err(ProposeError::NotLeader { leader: status.leader }),
        }
    }

    /// Returns whether this node is the only voter after a force, so that an entry would be
    /// committed on one disk, and the force may still be abandoned. It is `false` if the seed nodes name no replica but this one.
    pub fn awaits_second_voter(&self) -> bool {
        let is_forced_sole_voter = {
            let status = self.replica.status.borrow();
            get_first_term_of_era(status.term) > 0 && status.membership.voters.len() == 1
        };
        is_forced_sole_voter
            && self.replica.settings.lock().seed_nodes.iter().ne([&self.host.node_id])
    }

    /// On the leader, returns how close the disks of a quorum are to full. A node whose log cannot be
    /// written stops, so the application must limit its proposals accordingly.
    pub fn get_disk_pressure(&self) -> crate::DiskPressure {
        self.replica.observations.lock().disk_pressure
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
        let applied = &self.replica.applied;
        let snapshot_index = applied.get_snapshot_log_id().map(|log_id| log_id.index);
        let (last_log_id, log_bytes) = self.host.wal.read_group(self.replica.group_id, |log| {
            (log.get_last_log_id(), log.count_bytes_after(snapshot_index))
        });
        let mut metrics = GroupMetrics {
            last_log_index: last_log_id.map_or(0, |log_id| log_id.index),
            applied_index: *applied.index.borrow(),
            snapshot_index: snapshot_index.unwrap_or(0),
            log_bytes: log_bytes as u64,
            command_count: applied.command_count.load(Ordering::Relaxed),
            ..GroupMetrics::default()
        };
        if let Some(followers) = &self.replica.observations.lock().followers {
            metrics.matched_indexes.insert(self.host.node_id, metrics.last_log_index);
            for follower in followers {
                let matched_index = follower.matched_end.checked_sub(1);
                metrics.matched_indexes.extend(matched_index.map(|it| (follower.node_id, it)));
                let silence = self.host.config.heartbeat_interval * follower.silent_ticks;
                metrics.silence_durations.insert(follower.node_id, silence);
            }
        }
        metrics
    }

    /// Returns when this replica last led, or got entries or a heartbeat from a leader.
    pub fn get_last_contact_time(&self) -> Option<Instant> {
        self.replica.observations.lock().last_contact_time
    }

    /// Watches the index of the last applied entry.
    pub fn watch_applied_index(&self) -> watch::Receiver<u64> {
        self.replica.applied.index.subscribe()
    }

    /// Resolves when the replica is removed, has failed or its host is shut down.
    pub async fn wait_until_stopped(&self) {
        self.replica.wait_until_stopped().await;
    }

    /// On the leader, builds a snapshot and commits it through the log; every replica then
    /// truncates its log. Returns the position given to `build_snapshot`. After success, no replica
    /// needs an older snapshot. After an error, this snapshot may still be adopted.
    pub async fn create_snapshot(&self) -> Result<LogPosition, Error> {
        let snapshot = self.replica.applied.build_snapshot(self.get_serving_term(None)?).await?;
        let position = snapshot.log_id.build_position(0);
        self.commit_entry(|sender| Operation::AnnounceSnapshot(snapshot.into(), sender)).await?;
        Ok(position)
    }

    fn submit_operation(&self, operation: Operation) {
        // A later replica of the same group must not receive it.
        if !*self.replica.is_stopped.borrow() {
            self.host.inbox.push_event(Event::Operation(self.replica.group_id, operation));
        }
    }

    /// Returns whether the operation needed an entry.
    async fn commit_entry(
        &self,
        build_operation: impl FnOnce(EntryResultSender) -> Operation,
    ) -> Result<bool, Error> {
        let (sender, receiver) = oneshot::channel();
        self.submit_operation(build_operation(sender));
        receiver.await.map_err(|_| ProposeError::Unknown)?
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
        self.get_serving_term(None)?;
        while self.commit_entry(|it| Operation::AdvanceMembership(change.clone(), it)).await? {}
        Ok(())
    }

    /// On the leader, transfers leadership to `target`. Unless `target` is the preferred leader,
    /// leadership soon moves back.
    pub async fn transfer_leadership(&self, target: NodeId) -> Result<(), Error> {
        let term = self.get_serving_term(None)?;
        if target == self.host.node_id {
            return Ok(());
        }
        let (sender, receiver) = oneshot::channel();
        self.submit_operation(Operation::TransferLeadership(target, sender));
        let _ = receiver.await;
        if self.get_serving_term(Some(term)).is_ok() {
            let reason = format!("node {target} is not an available, up-to-date voter");
            return Err(Error::Refused(reason));
        }
        let mut status = self.watch_status();
        let new_leader = status.wait_for(|status| status.term > term && status.leader.is_some());
        match timeout(self.host.config.get_transfer_timeout(0), new_leader).await {
            Ok(Ok(status)) if status.leader == Some(target) => Ok(()),
            _ => Err(Error::Refused(format!("node {target} did not become the leader"))),
        }
    }

    /// On the leader, causes an election for a term above `term`, unless its own term is above it
    /// or is of another era.
    pub fn skip_term(&self, term: u64) {
        self.submit_operation(Operation::SkipTerm(term));
    }

    /// Transfers leadership to the first voter in the order of preference that accepts it.
    pub(crate) async fn transfer_to_any_voter(&self) {
        for target in self.replica.rank_voters() {
            if target != self.host.node_id && self.transfer_leadership(target).await.is_ok() {
                return;
            }
        }
    }

    /// Sets the voter that should lead when it is up to date. By default the group id selects it.
    /// All replicas should be given the same value.
    pub fn set_preferred_leader(&self, node_id: Option<NodeId>) {
        self.replica.settings.lock().preferred_leader = node_id;
    }

    /// Sets the number of nodes in the cluster, which selects the standby. See [`crate::rank_leaders`].
    pub fn set_cluster_node_count(&self, node_count: usize) {
        self.replica.settings.lock().cluster_node_count = node_count;
    }

    /// Keeps this replica from transferring leadership to the preferred leader for `duration`.
    /// A shutdown or a membership change still transfers it.
    pub fn postpone_balancing(&self, duration: Duration) {
        let resumes_at = &mut self.replica.settings.lock().balancing_resumes_at;
        *resumes_at = (*resumes_at).max(Some(Instant::now() + duration));
    }

    /// For the next ten heartbeat intervals, lets the replica recover without the reports of
    /// `node_ids`. If one of them is one of only two voters, a learner is elected in its position.
    ///
    /// The caller asserts that no other disk of the group is an older copy, which only those reports
    /// could reveal.
    pub fn declare_nodes_lost(&self, node_ids: BTreeSet<NodeId>) {
        let duration = self.host.config.heartbeat_interval * LOST_NODE_INTERVALS;
        self.replica.settings.lock().lost_nodes = Some((node_ids, Instant::now() + duration));
    }

    /// Replaces [`GroupOptions::seed_nodes`] for a recovery that is in progress.
    pub fn set_seed_nodes(&self, seed_nodes: BTreeSet<NodeId>) {
        self.replica.settings.lock().seed_nodes = seed_nodes;
    }
}
