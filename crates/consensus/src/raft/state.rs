//! The state of a replica, and the transitions that all roles share.
//!
//! Invariants:
//! - The term never decreases, and the replica supports one node per term.
//! - No entry below `committed_end` is ever replaced.
//! - `membership` is the newest one in the log, whether or not it is committed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use super::progress::Progress;
use crate::context::Context;
use crate::entry::{Entry, EntryPayload, Snapshot, StoredMembership, Vote};
use crate::era::check_same_era;
use crate::message::VoteRequest;
use crate::wal::{GroupLog, Record};
use crate::{Error, NodeId};

/// The delay before a campaign, in heartbeat intervals.
const ELECTION_DELAY_INTERVALS: Range<f64> = 4.0..5.5;

/// The prefix of the local log that is known to equal the log of the current term's leader.
#[derive(Default)]
pub(super) struct AcceptedPrefix {
    pub end: u64,
    /// The end of its durable part.
    pub synced_end: u64,
    /// Later ends, each after the sequence number of the write that it waits for.
    unsynced_ends: VecDeque<(u64, u64)>,
    /// The highest serial among the leader's accepted requests.
    pub serial: u64,
}

impl AcceptedPrefix {
    pub fn extend_to(&mut self, context: &Context, end: u64) {
        if end > self.end {
            self.end = end;
            self.unsynced_ends.push_back((context.wal.get_written_sequence(), end));
        }
    }

    /// Returns whether `synced_end` has advanced.
    pub fn advance_synced_end(&mut self, synced_sequence: u64) -> bool {
        let previous_end = self.synced_end;
        while let Some((_, end)) = self.unsynced_ends.pop_front_if(|it| it.0 <= synced_sequence) {
            self.synced_end = end;
        }
        self.synced_end > previous_end
    }
}

/// A request for votes or pre-votes, and the nodes that have granted it.
pub(super) struct Ballot {
    pub request: VoteRequest,
    pub start_time: Instant,
    pub supporters: BTreeSet<NodeId>,
}

#[derive(PartialEq, Eq)]
pub(super) enum TransferPhase {
    /// The offer waits until the write with this sequence number is durable.
    Syncing(u64),
    /// The offer with this serial is unanswered.
    Offered(u64),
    /// No entry is appended, so that the target catches up.
    Draining,
    /// The target was told to campaign.
    Requested,
}

pub(super) struct Transfer {
    pub target: NodeId,
    pub phase: TransferPhase,
    pub remaining_ticks: u32,
}

pub(super) struct Leader {
    pub node_id: NodeId,
    pub followers: BTreeMap<NodeId, Progress>,
    /// The index of the term's first entry.
    pub first_index: u64,
    pub next_serial: u64,
    pub transfer: Option<Transfer>,
    /// The number of ticks for which none of the leader's waiting entries has become durable.
    pub stalled_ticks: u32,
}

pub(crate) struct Raft {
    pub(super) vote: Vote,
    pub(super) membership: StoredMembership,
    pub(super) committed_end: u64,
    pub(super) accepted: AcceptedPrefix,
    /// Present while this replica leads `vote.term`.
    pub(super) leader: Option<Leader>,
    /// Present while this replica follows `vote.node_id`: the time of that node's last request.
    pub(super) contact_time: Option<Instant>,
    /// The election of `vote.term`. Its votes still count during the next pre-vote.
    pub(super) election: Option<Ballot>,
    pub(super) pre_election: Option<Ballot>,
    pub(super) election_deadline: Instant,
    /// The sequence number of the write of this replica's last vote for itself.
    pub(super) campaign_sequence: u64,
    /// Whether this replica should succeed its leader.
    pub(super) is_standby: bool,
    /// The node that an operator has declared lost.
    pub(super) lost_node: Option<NodeId>,
    /// A snapshot from the leader, which the caller should load.
    pub(super) offered_snapshot: Option<Snapshot>,
    /// Whether this replica has started a handover during its node's current failure. It then declines
    /// offers, which a leader of 0.4.0 makes regardless of its health.
    pub has_handed_over: bool,
}

/// Draws the delay before a replica without a leader campaigns.
#[allow(clippy::disallowed_methods, reason = "the simulation seeds it")]
pub(super) fn draw_election_delay(context: &Context) -> Duration {
    context.heartbeat_interval.mul_f64(rand::random_range(ELECTION_DELAY_INTERVALS))
}

/// Returns for how long after a leader's request a follower refuses pre-votes.
pub(super) fn get_leader_lease(context: &Context) -> Duration {
    context.heartbeat_interval * 11 / 2
}

impl Raft {
    /// Starts a follower on a recovered log.
    pub fn new(context: &Context) -> Self {
        let (vote, purged) = context.read_log(|log| (log.state.vote, log.state.purged));
        let membership = context.read_log(GroupLog::get_membership);
        let is_sole_voter = membership.configuration.is_quorum(|id| id == context.node_id);
        let delay = if is_sole_voter { Duration::ZERO } else { draw_election_delay(context) };
        Self {
            vote: vote.expect("recovery stores a vote"),
            membership,
            committed_end: purged.map_or(0, |log_id| log_id.get_end()),
            accepted: AcceptedPrefix::default(),
            leader: None,
            contact_time: None,
            election: None,
            pre_election: None,
            election_deadline: context.now + delay,
            campaign_sequence: 0,
            is_standby: false,
            lost_node: None,
            offered_snapshot: None,
            has_handed_over: false,
        }
    }

    /// Records that the prefix up to `end` was applied before the replica's latest recovery.
    pub fn raise_committed_end(&mut self, end: u64) {
        self.committed_end = self.committed_end.max(end);
    }

    pub fn get_term(&self) -> u64 {
        self.vote.term
    }

    pub fn get_membership(&self) -> &StoredMembership {
        &self.membership
    }

    pub fn get_committed_end(&self) -> u64 {
        self.committed_end
    }

    /// Returns the leader that this replica follows, and the time of its last request.
    pub fn get_followed_leader(&self) -> Option<(NodeId, Instant)> {
        Some((self.vote.node_id, self.contact_time?))
    }

    pub fn is_leader(&self) -> bool {
        self.leader.is_some()
    }

    pub fn awaits_sync(&self) -> bool {
        let transfer = self.leader.as_ref().and_then(|leader| leader.transfer.as_ref());
        self.accepted.synced_end < self.accepted.end
            || transfer.is_some_and(|it| matches!(it.phase, TransferPhase::Syncing(_)))
    }

    pub fn set_standby(&mut self, is_standby: bool) {
        self.is_standby = is_standby;
    }

    pub fn set_lost_node(&mut self, node_id: Option<NodeId>) {
        self.lost_node = node_id;
    }

    /// On the leader of `term` or of an earlier term of its era, steps down and enters the next one.
    pub fn skip_term(&mut self, context: &Context, term: u64) {
        if self.is_leader() && self.vote.term <= term {
            // A term of another era is refused without effect.
            _ = self.set_vote(context, Vote::new(term.saturating_add(1), context.node_id));
        }
    }

    pub fn take_offered_snapshot(&mut self) -> Option<Snapshot> {
        self.offered_snapshot.take()
    }

    /// Stores `vote`, and ends this replica's role if the vote differs from the current one.
    pub(super) fn set_vote(&mut self, context: &Context, vote: Vote) -> Result<(), Error> {
        if vote == self.vote {
            return Ok(());
        }
        check_same_era(context.group_id, Some(self.vote), Some(vote))?;
        if vote.term > self.vote.term {
            self.accepted = AcceptedPrefix::default();
        } else {
            let is_election_result = vote.term == self.vote.term && !self.vote.is_elected;
            assert!(is_election_result && vote.is_elected, "{vote:?} follows {:?}", self.vote);
        }
        self.vote = vote;
        context.write_records([Record::Vote(vote)]);
        (self.contact_time, self.election, self.pre_election) = (None, None, None);
        if self.leader.take().is_some() {
            self.postpone_election(context);
        }
        Ok(())
    }

    pub(super) fn postpone_election(&mut self, context: &Context) {
        // The standby campaigns first, since another winner would transfer leadership to it.
        let delay = match self.is_standby {
            true => context.heartbeat_interval.mul_f64(ELECTION_DELAY_INTERVALS.start),
            false => draw_election_delay(context),
        };
        self.election_deadline = context.now + get_leader_lease(context) + delay;
    }

    /// Writes consecutive entries, which replace any from the first one's index on.
    pub(super) fn write_entries(&mut self, context: &Context, entries: Vec<Entry>) {
        let Some(first_index) = entries.first().map(|entry| entry.log_id.index) else { return };
        assert!(first_index >= self.committed_end, "entry {first_index} is already committed");
        let changes_membership = self.membership.log_id.is_some_and(|it| it.index >= first_index)
            || entries.iter().any(|entry| matches!(entry.payload, EntryPayload::Membership(_)));
        context.write_records([Record::Append(entries)]);
        if changes_membership {
            self.membership = context.read_log(GroupLog::get_membership);
        }
    }
}
