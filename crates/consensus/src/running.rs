//! A replica after its recovery: it connects Raft to the state machine and to the waiting callers.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tokio::sync::oneshot;

use crate::applied::LoadedState;
use crate::configuration::MembershipChange;
use crate::context::Context;
use crate::entry::{EntryPayload, LogId, Payload, Snapshot};
use crate::era::{iter_earlier_era_ends, iter_era_starts};
use crate::message::{Body, Reply, Request};
use crate::proposal::{CommandWaiter, Demand, ReadWaiter};
use crate::raft::Raft;
use crate::shared::SharedReplica;
use crate::wal::Record;
use crate::{Error, GroupStatus, NodeId, ProposeError};

/// With so few entries in flight, the commands that arrive during one replication share the next.
const MAX_ENTRIES_IN_FLIGHT: usize = 2;
/// The size of the entries that a replica applies before the driver serves other work.
const MAX_APPLY_BYTES: usize = 256 << 10;
/// For how many ticks after a snapshot a leader keeps the log for its followers.
const LOG_RETENTION_TICKS: u32 = 30;
/// The number of ticks between a leader's offers to the preferred leader.
const BALANCING_TICKS: u32 = 5;
/// A group is busy if it has applied this many entries since the previous offer.
const MIN_BUSY_ENTRY_COUNT: u64 = 4;

/// Receives whether an entry was appended and applied. Dropping it means that this is unknown.
pub(crate) type EntryResultSender = oneshot::Sender<Result<bool, Error>>;

/// A rare request to the leader.
pub(crate) enum Operation {
    AnnounceSnapshot(Box<Snapshot>, EntryResultSender),
    /// Takes the next step of the change, if there is one.
    AdvanceMembership(MembershipChange, EntryResultSender),
    /// The sender is dropped when the transfer has ended, with any result.
    TransferLeadership(NodeId, oneshot::Sender<()>),
    /// Steps down, so that the next leader has a term above this one.
    SkipTerm(u64),
}

enum EntryWaiter {
    Commands(Vec<CommandWaiter>),
    Operation(EntryResultSender),
}

/// Read barriers that wait for a quorum's replies to the request `serial`, and for `end` to be applied.
struct PendingReads {
    serial: u64,
    end: u64,
    waiters: Vec<ReadWaiter>,
}

/// The fields of the status, in a form that is cheap to compare.
#[derive(Clone, Copy, Default, PartialEq)]
struct StatusKey {
    leader: Option<NodeId>,
    term: u64,
    is_serving: bool,
    is_recovered: bool,
    membership_id: Option<LogId>,
    is_membership_committed: bool,
}

pub(crate) struct RunningReplica {
    pub raft: Raft,
    shared: Arc<SharedReplica>,
    applied: Option<LogId>,
    /// The replica is recovered once it has applied this entry, and its log up to there is durable.
    recovery_target: Option<LogId>,
    /// The sequence number of the last write when `recovery_target` was applied.
    recovery_sequence: Option<u64>,
    published: StatusKey,
    entry_waiters: VecDeque<(LogId, EntryWaiter)>,
    pending_reads: VecDeque<PendingReads>,
    transfer_waiters: Vec<oneshot::Sender<()>>,
    serving_ticks: u32,
    /// The end of the applied entries when leadership was last balanced.
    balanced_end: u64,
    /// The number of ticks for which the log has been kept after a snapshot.
    retention_ticks: u32,
}

impl RunningReplica {
    /// The state machine must hold the snapshot at which the log begins, or a later state.
    pub fn new(context: &Context, shared: Arc<SharedReplica>) -> Self {
        let (mut raft, applied) = (Raft::new(context), shared.applied.get_log_id());
        // A peer's state may be ahead of the log.
        let committed = context.read_log(|log| applied.filter(|it| log.contains_log_id(*it)));
        raft.raise_committed_end(committed.map_or(0, LogId::get_end));
        Self {
            raft,
            shared,
            applied,
            recovery_target: context.read_log(|log| Some(log.get_upper_bound()?.log_id)),
            recovery_sequence: None,
            published: StatusKey::default(),
            entry_waiters: VecDeque::new(),
            pending_reads: VecDeque::new(),
            transfer_waiters: Vec::new(),
            serving_ticks: 0,
            balanced_end: 0,
            retention_ticks: 0,
        }
    }

    fn get_applied_end(&self) -> u64 {
        self.applied.map_or(0, LogId::get_end)
    }

    fn get_serving_term(&self) -> Option<u64> {
        self.raft.has_own_entry_before(self.get_applied_end()).then(|| self.raft.get_term())
    }

    pub fn has_entries_in_flight(&self) -> bool {
        !self.entry_waiters.is_empty()
    }

    pub fn awaits_sync(&self) -> bool {
        self.raft.awaits_sync()
            || (self.recovery_sequence.is_some() && !self.published.is_recovered)
    }

    pub fn has_unapplied_entries(&self) -> bool {
        self.get_applied_end() < self.raft.get_committed_end()
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        body: Body,
    ) -> Result<(), Error> {
        match body {
            Body::Request(Request::OfferLeadership(id)) => {
                let is_accepted = self.published.is_recovered
                    && !context.is_releasing_leadership
                    && !self.raft.has_handed_over;
                context.send_after_sync(sender, Reply::LeadershipOffer { id, is_accepted });
                Ok(())
            }
            Body::Reply(Reply::LeadershipOffer { id, is_accepted }) => {
                let is_balancing =
                    self.transfer_waiters.is_empty() && !context.is_releasing_leadership;
                let resumes_at = self.shared.settings.lock().balancing_resumes_at;
                let is_accepted = is_accepted && !(is_balancing && Some(context.now) < resumes_at);
                self.raft.handle_reply(context, sender, Reply::LeadershipOffer { id, is_accepted })
            }
            Body::Request(request) => self.raft.handle_request(context, sender, request),
            Body::Reply(reply) => self.raft.handle_reply(context, sender, reply),
        }
    }

    pub fn handle_operation(&mut self, context: &mut Context, operation: Operation) {
        let (payload, sender) = match operation {
            Operation::TransferLeadership(target, sender) => {
                self.raft.offer_leadership(context, target);
                return self.transfer_waiters.push(sender);
            }
            Operation::SkipTerm(term) => return self.raft.skip_term(context, term),
            Operation::AnnounceSnapshot(snapshot, sender) => {
                let is_leader = self.check_leadership(snapshot.log_id.term);
                (
                    is_leader.map(|()| Some(EntryPayload::Normal(Payload::Snapshot(snapshot)))),
                    sender,
                )
            }
            Operation::AdvanceMembership(change, sender) => {
                (self.select_membership_entry(context, &change), sender)
            }
        };
        match payload {
            Ok(Some(payload)) => {
                let log_id = self.raft.append_entry(context, payload);
                self.entry_waiters.push_back((log_id, EntryWaiter::Operation(sender)));
            }
            result => drop(sender.send(result.map(|_| false))),
        }
    }

    fn check_leadership(&self, term: u64) -> Result<(), Error> {
        match self.get_serving_term() == Some(term) && !self.raft.is_paused() {
            true => Ok(()),
            false => Err(ProposeError::NotLeader { leader: None }.into()),
        }
    }

    fn select_membership_entry(
        &self,
        context: &Context,
        change: &MembershipChange,
    ) -> Result<Option<EntryPayload>, Error> {
        self.check_leadership(self.raft.get_term())?;
        let membership = self.raft.get_membership();
        if membership.log_id > self.applied {
            return Err(Error::Refused("the previous membership is not yet committed".into()));
        }
        let next = membership.configuration.select_next(change, context.node_id)?;
        if next.as_ref().is_some_and(|it| it.list_voters().len() > 1)
            && membership.configuration.list_voters().len() == 1
            && !self.ensure_era_marker()
        {
            return Err(Error::Refused("the marker of the sole voter is not yet stored".into()));
        }
        Ok(next.map(EntryPayload::Membership))
    }

    /// Returns whether markers tell the sole voter of this era, and of each earlier one, of other voters,
    /// and the voters of each earlier era of its end.
    fn ensure_era_marker(&self) -> bool {
        let (markers, term) = (&mut *self.shared.markers.lock(), self.raft.get_term());
        let log_ids = iter_era_starts(term).chain(iter_earlier_era_ends(term));
        log_ids.filter(|log_id| !markers.ensure_stored(*log_id)).count() == 0
    }

    /// Lets an election replace one of `lost_nodes`, once each membership that it may hold has a marker.
    /// It may lack the newest one, since one of two voters stores a change before the other.
    pub fn set_lost_nodes(&mut self, context: &Context, lost_nodes: &BTreeSet<NodeId>) {
        let configuration = &self.raft.get_membership().configuration;
        let lost_node = lost_nodes.iter().copied().find(|node_id| {
            configuration.needs_voter(*node_id) && {
                let memberships =
                    context.read_log(|log| Vec::from_iter(log.iter_memberships().take(2)));
                let markers = &mut *self.shared.markers.lock();
                let mut log_ids = memberships.iter().filter_map(|membership| membership.log_id);
                log_ids.all(|log_id| markers.ensure_stored(log_id))
            }
        });
        self.raft.set_lost_node(lost_node);
    }

    fn can_append_commands(&self) -> bool {
        self.entry_waiters.len() < MAX_ENTRIES_IN_FLIGHT && !self.raft.is_paused()
    }

    /// Returns the demand of the queued work that a round could start now.
    pub fn get_demand(&self, full_batch_size: usize) -> Demand {
        self.shared.proposals.get_demand(self.can_append_commands(), full_batch_size)
    }

    /// Starts the queued reads and appends the queued commands, or refuses them. Returns the number
    /// of commands appended.
    pub fn submit_proposals(&mut self, context: &mut Context) -> usize {
        let (serving_term, proposals) = (self.get_serving_term(), &self.shared.proposals);
        let error = ProposeError::NotLeader { leader: self.published.leader };
        proposals.refuse_commands(serving_term, &error);
        let waiters = proposals.take_reads();
        let Some(term) = serving_term else { return 0 };
        if !waiters.is_empty()
            && let Some(serial) = self.raft.start_read(context)
        {
            let end = self.raft.get_committed_end();
            self.pending_reads.push_back(PendingReads { serial, end, waiters });
        }
        if !self.can_append_commands() {
            return 0;
        }
        let (commands, waiters) = proposals.take_commands(term);
        let command_count = commands.len();
        if command_count > 0 {
            let payload = EntryPayload::Normal(Payload::Commands(commands));
            let log_id = self.raft.append_entry(context, payload);
            self.entry_waiters.push_back((log_id, EntryWaiter::Commands(waiters)));
        }
        command_count
    }

    pub fn install_snapshot(&mut self, context: &Context, snapshot: Snapshot, loaded: LoadedState) {
        if self.raft.install_snapshot(context, &snapshot) {
            self.shared.applied.install_snapshot(snapshot, loaded);
            self.applied = self.shared.applied.get_log_id();
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        self.raft.handle_leader_tick(context);
        self.raft.check_handover(context, || self.shared.rank_voters());
        self.purge_log(context);
        if let Some((leader, _)) = self.raft.get_followed_leader() {
            let standby = self.shared.rank_voters().into_iter().find(|node_id| *node_id != leader);
            self.raft.set_standby(standby == Some(context.node_id));
        }
        if let Some(term) = self.get_serving_term() {
            for log_id in iter_earlier_era_ends(term) {
                self.shared.markers.lock().ensure_stored(log_id);
            }
        }
        self.serving_ticks = self.get_serving_term().map_or(0, |_| self.serving_ticks + 1);
        if self.serving_ticks == BALANCING_TICKS {
            self.serving_ticks = 0;
            self.balance_leadership(context);
            let configuration = &self.raft.get_membership().configuration;
            if self.shared.markers.lock().may_lack_markers()
                && configuration.list_voters().len() > 1
            {
                self.ensure_era_marker();
            }
        }
    }

    fn purge_log(&mut self, context: &Context) {
        let purged = context.read_log(|log| log.state.purged);
        let snapshot_log_id = self.shared.applied.get_snapshot_log_id();
        let Some(log_id) = snapshot_log_id.filter(|log_id| Some(*log_id) > purged) else { return };
        // A follower that is a little behind needs the log, or it must load the checkpoint.
        self.retention_ticks += 1;
        if self.retention_ticks > LOG_RETENTION_TICKS
            || self.raft.iter_followers().all(|it| it.matched_end >= log_id.get_end())
        {
            self.retention_ticks = 0;
            context.write_records([Record::Purge(log_id)]);
        }
    }

    /// Offers leadership to the voters that rank above this node, or to any if this node is about to stop.
    /// A busy group waits while a member that ranks above this node warms up, so that it moves only once.
    /// A voter that cannot serve gets no offer, except as the last choice of a node that is about to stop.
    fn balance_leadership(&mut self, context: &Context) {
        let applied_end = self.get_applied_end();
        let is_busy = applied_end
            >= std::mem::replace(&mut self.balanced_end, applied_end) + MIN_BUSY_ENTRY_COUNT;
        let is_settled = self.published.is_membership_committed
            && self.raft.get_membership().configuration.voter_sets.len() == 1;
        let is_candidate = |target: &NodeId| {
            context.is_releasing_leadership || (is_settled && *target != context.node_id)
        };
        let mut targets =
            Vec::from_iter(self.shared.rank_members().into_iter().take_while(is_candidate));
        targets.sort_by_key(|target| self.raft.has_failed_follower(*target));
        for target in targets {
            if !context.is_releasing_leadership && self.raft.has_failed_follower(target) {
                continue;
            }
            if is_busy && !context.is_releasing_leadership && self.raft.is_warming_up(target) {
                return;
            }
            self.raft.offer_leadership(context, target);
        }
    }

    /// Applies committed entries, publishes the status, and then answers the callers.
    pub fn publish_results(&mut self, context: &mut Context) {
        let mut completions = Vec::new();
        if self.has_unapplied_entries() {
            let range = self.get_applied_end()..self.raft.get_committed_end();
            for entry in context.read_log(|log| log.get_entries(range, MAX_APPLY_BYTES)) {
                let log_id = *self.applied.insert(entry.log_id);
                let responses = self.shared.applied.apply_entry(entry);
                let waiter = self.entry_waiters.pop_front_if(|(id, _)| *id == log_id);
                completions.extend(waiter.map(|(_, waiter)| (waiter, responses)));
            }
        }
        self.raft.advance_transfer(context);
        let previous = self.published;
        self.publish_status(context);
        for (waiter, responses) in completions {
            match waiter {
                EntryWaiter::Operation(sender) => drop(sender.send(Ok(true))),
                EntryWaiter::Commands(waiters) => (waiters.into_iter().zip(responses))
                    .for_each(|(waiter, response)| waiter.send_outcome(Ok(response))),
            }
        }
        if previous.is_serving && self.get_serving_term() != Some(previous.term) {
            self.entry_waiters.clear();
            self.pending_reads.clear();
            self.submit_proposals(context);
        }
        let applied_end = self.get_applied_end();
        while let Some(reads) = (self.pending_reads)
            .pop_front_if(|it| it.end <= applied_end && self.raft.is_read_confirmed(it.serial))
        {
            reads.waiters.into_iter().for_each(|waiter| _ = waiter.send(applied_end - 1));
        }
        if !self.raft.has_transfer() {
            self.transfer_waiters.clear();
        }
    }

    fn publish_status(&mut self, context: &Context) {
        let (followed, membership) = (self.raft.get_followed_leader(), self.raft.get_membership());
        let disk_pressure = self.raft.compute_disk_pressure(context);
        {
            let observations = &mut *self.shared.observations.lock();
            let contact_time =
                followed.map(|(_, time)| time).or(self.raft.is_leader().then_some(context.now));
            observations.last_contact_time = observations.last_contact_time.max(contact_time);
            observations.disk_pressure = disk_pressure;
            observations.followers =
                self.raft.is_leader().then(|| self.raft.iter_followers().collect());
        }
        if self.applied.is_some()
            && self.applied >= self.recovery_target
            && self.get_applied_end() <= self.raft.get_committed_end()
        {
            self.recovery_sequence.get_or_insert_with(|| context.wal.get_written_sequence());
        }
        let is_serving = self.get_serving_term().is_some();
        let key = StatusKey {
            leader: is_serving.then_some(context.node_id).or(followed.map(|(node_id, _)| node_id)),
            term: self.raft.get_term(),
            is_serving,
            is_recovered: self.recovery_sequence.is_some_and(|it| it <= context.synced_sequence),
            membership_id: membership.log_id,
            is_membership_committed: membership.log_id <= self.applied,
        };
        if key == self.published {
            return;
        }
        if is_serving && !self.published.is_serving {
            tracing::info!(group_id = context.group_id, term = key.term, "leading a group");
        }
        self.published = key;
        self.shared.status.send_modify(|status| {
            *status = GroupStatus {
                leader: key.leader,
                term: key.term,
                is_serving,
                is_recovered: key.is_recovered,
                membership: membership.configuration.describe(key.is_membership_committed),
                recovery_blocker: status.recovery_blocker.take().filter(|_| !key.is_recovered),
            };
        });
    }
}
