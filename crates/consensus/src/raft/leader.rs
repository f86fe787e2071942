//! A leader's replication, commits and reads.
//!
//! Its timeouts count ticks and not time, so a leader whose process was paused keeps its term.

use std::collections::BTreeMap;

use super::progress::Progress;
use super::state::{Leader, Raft, draw_election_delay};
use crate::context::Context;
use crate::entry::{Entry, EntryPayload, LogId};
use crate::message::{Append, Request, RequestId};
use crate::wal::GroupLog;
use crate::{DiskPressure, NodeId};

/// The number of ticks without a reply from a quorum after which a leader steps down.
const QUORUM_TIMEOUT_TICKS: u32 = 8;
/// The number of ticks without an fsync after which a leader steps down. Its followers commit
/// without it, so its unwritten entries would grow without limit.
const STALL_TIMEOUT_TICKS: u32 = 100;

/// What a leader knows of another replica.
pub(crate) struct FollowerStatus {
    pub node_id: NodeId,
    pub matched_end: u64,
    pub silent_ticks: u32,
}

impl Leader {
    /// Returns the follower `node_id` if its reply to the request `id` counts in `term`.
    fn admit_reply(&mut self, term: u64, node_id: NodeId, id: RequestId) -> Option<&mut Progress> {
        let is_sent = id.term == term && id.serial < self.next_serial;
        let progress = self.followers.get_mut(&node_id).filter(|_| is_sent)?;
        progress.admit_reply(id.serial).then_some(progress)
    }
}

impl Raft {
    pub(super) fn start_leading(&mut self, context: &mut Context, first_entry: EntryPayload) {
        assert!(self.leader.is_none(), "term {} is led once", self.vote.term);
        self.leader = Some(Leader {
            node_id: context.node_id,
            followers: BTreeMap::new(),
            first_index: context.read_log(GroupLog::get_end),
            next_serial: 1,
            transfer: None,
            stalled_ticks: 0,
        });
        self.append_entry(context, first_entry);
    }

    /// Returns whether this replica leads, and `end` includes the first entry of its term.
    pub fn has_own_entry_before(&self, end: u64) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.first_index < end)
    }

    pub fn iter_followers(&self) -> impl Iterator<Item = FollowerStatus> {
        let followers = self.leader.iter().flat_map(|leader| &leader.followers);
        followers.map(|(&node_id, progress)| FollowerStatus {
            node_id,
            matched_end: progress.matched_end,
            silent_ticks: progress.silent_ticks.max(progress.stalled_ticks),
        })
    }

    /// Returns whether the follower `node_id` is a learner, or has recently returned or been promoted.
    pub fn is_warming_up(&self, node_id: NodeId) -> bool {
        let follower = self.leader.as_ref().and_then(|leader| leader.followers.get(&node_id));
        follower.is_some_and(|progress| progress.remaining_warm_up_ticks > 0)
    }

    pub(super) fn handle_follower_stall(&mut self, sender: NodeId, tick_count: u32) {
        if let Some(progress) = self.leader.as_mut().and_then(|it| it.followers.get_mut(&sender)) {
            progress.stalled_ticks = tick_count;
        }
    }

    /// Returns whether `request` may tell `target` of a membership, or is among the term's first.
    pub fn may_change_membership(&self, target: NodeId, request: &Request) -> bool {
        let Request::Append(append) = request else { return true };
        append.entries.iter().any(|entry| matches!(entry.payload, EntryPayload::Membership(_)))
            || self.iter_followers().any(|it| it.node_id == target && it.matched_end == 0)
    }

    /// Appends an entry to the log of this replica, which must lead.
    pub fn append_entry(&mut self, context: &mut Context, payload: EntryPayload) -> LogId {
        let log_id = LogId::new(self.vote.term, context.read_log(GroupLog::get_end));
        self.write_entries(context, vec![Entry { log_id, payload }]);
        self.accepted.extend_to(context, log_id.get_end());
        let leader = self.leader.as_mut().expect("only a leader appends");
        let configuration = &self.membership.configuration;
        assert!(configuration.is_voter(leader.node_id), "the leader is a voter");
        leader.followers.retain(|node_id, _| configuration.nodes.contains(node_id));
        for &node_id in configuration.nodes.iter().filter(|id| **id != leader.node_id) {
            let create_progress = || Progress::new(log_id.index, leader.next_serial);
            leader.followers.entry(node_id).or_insert_with(create_progress);
            context.request_append(node_id);
        }
        log_id
    }

    /// Returns the request that is due for `target`, if any. It stops taking entries at `max_bytes`.
    pub fn build_append(
        &mut self,
        context: &mut Context,
        target: NodeId,
        max_bytes: usize,
    ) -> Option<Request> {
        // A sole voter wins before its vote is durable, and could lead the term again after a crash.
        let is_vote_durable = self.campaign_sequence <= context.synced_sequence;
        let leader = self.leader.as_mut().filter(|_| is_vote_durable)?;
        let progress = leader.followers.get_mut(&target)?;
        let id = RequestId { term: self.vote.term, serial: leader.next_serial };
        leader.next_serial += 1;
        let (request, has_more_entries) = context.read_log(|log| {
            let request = progress.build_request(log, id, self.committed_end, max_bytes);
            (request, progress.has_sendable_entries(log))
        });
        if has_more_entries {
            context.request_append(target);
        }
        request
    }

    /// Returns the progress of `sender` if the reply counts.
    pub(super) fn handle_acknowledgement(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        id: RequestId,
        synced_end: u64,
    ) -> Option<&mut Progress> {
        let is_within_log = synced_end <= self.accepted.end;
        let leader = self.leader.as_mut().filter(|_| is_within_log)?;
        let progress = leader.admit_reply(self.vote.term, sender, id)?;
        progress.handle_acknowledgement(synced_end);
        if context.read_log(|log| progress.has_sendable_entries(log)) {
            context.request_append(sender);
        }
        self.advance_commit();
        self.leader.as_mut()?.followers.get_mut(&sender)
    }

    pub(super) fn handle_conflict(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        id: RequestId,
        hint: Option<LogId>,
    ) {
        let Some(leader) = &mut self.leader else { return };
        let next_serial = leader.next_serial;
        let Some(progress) = leader.admit_reply(self.vote.term, sender, id) else { return };
        let candidate = context.read_log(|log| log.find_last_candidate(hint?));
        progress.rewind_to(candidate, next_serial);
        context.request_append(sender);
    }

    /// Returns whether the next entries for `target` have been sent there before.
    pub fn has_lost_entries(&self, target: NodeId) -> bool {
        let follower = self.leader.as_ref().and_then(|leader| leader.followers.get(&target));
        follower.is_some_and(Progress::has_lost_entries)
    }

    /// Returns an append for `target` that has no entries, and that every log matches.
    pub fn build_heartbeat(&mut self, context: &Context, target: NodeId) -> Option<Request> {
        let is_vote_durable = self.campaign_sequence <= context.synced_sequence;
        let leader = self
            .leader
            .as_mut()
            .filter(|it| is_vote_durable && it.followers.contains_key(&target))?;
        let id = RequestId { term: self.vote.term, serial: leader.next_serial };
        leader.next_serial += 1;
        let committed_end = self.committed_end;
        Some(Request::Append(Append { id, previous: None, entries: Vec::new(), committed_end }))
    }

    /// Reacts to a batch that may not have reached `target`.
    pub fn handle_send_failure(&mut self, context: &mut Context, target: NodeId) {
        if let Some(leader) = &mut self.leader
            && let Some(progress) = leader.followers.get_mut(&target)
        {
            progress.start_probe(leader.next_serial);
            context.request_append(target);
        }
    }

    /// Ignores every acknowledgement that the previous process of the recovering node `node_id`
    /// may still have in the network. Returns the last entry of this term or an earlier one that is
    /// committed, or ever will be, by an acknowledgement of that process, if this leader can tell.
    pub fn fence_follower(&mut self, context: &Context, node_id: NodeId) -> Option<LogId> {
        let leader = self.leader.as_mut()?;
        let mut end = self.committed_end;
        if let Some(progress) = leader.followers.get_mut(&node_id) {
            progress.start_probe(leader.next_serial);
            progress.matched_end = 0;
            end = end.max(progress.acknowledged_end);
        }
        // A committed entry of this term follows every committed entry of earlier terms.
        let is_known = leader.first_index < self.committed_end;
        is_known.then(|| context.read_log(|log| log.get_log_id(end - 1)))?
    }

    pub(super) fn advance_commit(&mut self) {
        let Some(leader) = &self.leader else { return };
        let end = self.membership.configuration.compute_quorum_value(|node_id| {
            let follower = leader.followers.get(&node_id);
            follower.map_or(self.accepted.synced_end, |progress| progress.acknowledged_end)
        });
        // Counting replicas commits only entries of the current term, and those before them.
        if leader.first_index < end {
            self.committed_end = self.committed_end.max(end);
        }
    }

    /// Returns whether the leader and the followers that satisfy `predicate` form a quorum.
    fn has_quorum(&self, predicate: impl Fn(&Progress) -> bool) -> bool {
        self.leader.as_ref().is_some_and(|leader| {
            let is_counted = |node_id| leader.followers.get(&node_id).is_none_or(&predicate);
            self.membership.configuration.is_quorum(is_counted)
        })
    }

    /// Returns the lowest pressure that a quorum of responsive voters does not exceed. One full disk
    /// of three therefore stops only its own node, as any other disk fault does.
    pub fn compute_disk_pressure(&self, context: &Context) -> DiskPressure {
        let Some(leader) = &self.leader else { return DiskPressure::None };
        let own_pressure = context.wal.get_disk_pressure();
        let reported = leader.followers.values().map(|progress| progress.disk_pressure);
        let max_pressure = reported.fold(own_pressure, Ord::max);
        let is_quorum_within = |limit: &DiskPressure| {
            self.membership.configuration.is_quorum(|node_id| {
                match leader.followers.get(&node_id) {
                    Some(it) => {
                        it.silent_ticks < QUORUM_TIMEOUT_TICKS && it.disk_pressure <= *limit
                    }
                    None => own_pressure <= *limit,
                }
            })
        };
        let limits = [DiskPressure::None, DiskPressure::Low].into_iter();
        limits.filter(|limit| *limit < max_pressure).find(is_quorum_within).unwrap_or(max_pressure)
    }

    /// Sends a heartbeat to each voter, and returns the serial to pass to `is_read_confirmed`.
    pub fn start_read(&mut self, context: &mut Context) -> Option<u64> {
        let leader = self.leader.as_mut()?;
        for (&node_id, progress) in &mut leader.followers {
            if self.membership.configuration.is_voter(node_id) {
                progress.is_heartbeat_due = true;
                context.request_append(node_id);
            }
        }
        Some(leader.next_serial)
    }

    /// Returns whether a quorum has followed this leader since `start_read` returned `serial`.
    pub fn is_read_confirmed(&self, serial: u64) -> bool {
        self.has_quorum(|progress| progress.answered_serial >= serial)
    }

    /// Sends the heartbeats that are due, or steps down without a quorum. A leader that can send
    /// but not receive would otherwise keep its followers from electing another.
    pub fn handle_leader_tick(&mut self, context: &mut Context) {
        let Some(leader) = &mut self.leader else { return };
        for (&node_id, progress) in &mut leader.followers {
            let is_voter = self.membership.configuration.is_voter(node_id);
            if progress.handle_tick(self.committed_end, is_voter) {
                context.request_append(node_id);
            }
        }
        leader.transfer.take_if(|transfer| {
            transfer.remaining_ticks -= 1;
            transfer.remaining_ticks == 0
        });
        leader.stalled_ticks += u32::from(self.accepted.synced_end < self.accepted.end);
        let is_disk_stalled =
            leader.stalled_ticks.max(context.count_stalled_ticks()) >= STALL_TIMEOUT_TICKS;
        let has_quorum = self.has_quorum(|progress| progress.silent_ticks < QUORUM_TIMEOUT_TICKS);
        if is_disk_stalled || !has_quorum {
            tracing::info!(
                group_id = context.group_id,
                has_quorum,
                is_disk_stalled,
                "stepping down"
            );
            self.leader = None;
            self.election_deadline = context.now + draw_election_delay(context);
        }
    }
}
