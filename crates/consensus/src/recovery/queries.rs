//! Sends and answers the queries of a recovery.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::Instant;

use super::log_copy::LogCopy;
use super::marker_check::MarkerCheck;
use super::reports::Reports;
use super::resumption::Resumption;
use crate::context::Context;
use crate::entry::LogId;
use crate::markers::Markers;
use crate::message::{Reply, Request};
use crate::report::Report;
use crate::{NodeId, RecoveryBlocker};

/// The number of heartbeat intervals after which a delayed recovery is reported.
pub(super) const BLOCKER_DELAY_INTERVALS: u32 = 50;
/// The number of heartbeat intervals after which an unanswered query is repeated.
pub(super) const QUERY_TIMEOUT_INTERVALS: u32 = 12;

/// Answers the recovery query of `target`, whose log ends at `last_log_id`. The report is durable,
/// since a bound on an entry that a power loss then removes from every log could never be reached.
pub(crate) fn send_report(
    context: &mut Context,
    target: NodeId,
    nonce: u64,
    last_log_id: Option<LogId>,
    is_running: bool,
    leader_bound: Option<LogId>,
    has_verified_log: bool,
) {
    let report = context.read_log(|log| {
        let mut report =
            Report { is_running, leader_bound, has_verified_log, ..Report::from_log(log) };
        if let Some(last_log_id) = last_log_id {
            report.attach_page(log, last_log_id);
        }
        Box::new(report)
    });
    context.send_after_sync(target, Reply::Report { nonce, report });
}

pub(crate) enum RecoveryOutcome {
    Pending,
    /// The result is written. The write need not be durable yet: every later vote, acknowledgement
    /// and report waits for it.
    Complete,
    /// The replica need not or may not resume, and must recover under a new incarnation.
    NeedsNewIncarnation,
}

/// A recovery in progress.
pub(crate) struct Recovery {
    /// Proves that a report was built after this recovery began.
    nonce: u64,
    reports: Reports,
    own_report: Report,
    /// When each node that has been asked is asked again.
    retry_times: BTreeMap<NodeId, Instant>,
    answered_nodes: BTreeSet<NodeId>,
    /// The nodes whose latest report came from a running replica.
    running_nodes: BTreeSet<NodeId>,
    /// The nodes whose latest report came from a disk that is known to be no older copy.
    verified_nodes: BTreeSet<NodeId>,
    blocked_time: Instant,
    copy: Option<LogCopy>,
    marker_check: Option<MarkerCheck>,
    /// Present if this recovery runs under the incarnation of the previous one.
    resumption: Option<Resumption>,
    /// What blocks the recovery, other than missing reports.
    blocker: Option<RecoveryBlocker>,
}

impl Recovery {
    #[allow(clippy::disallowed_methods, reason = "the simulation seeds it")]
    pub fn new(context: &Context) -> Self {
        let own_report = context.read_log(Report::from_log);
        Self {
            nonce: rand::random(),
            reports: Reports::new(context.node_id, own_report.clone()),
            own_report,
            retry_times: BTreeMap::new(),
            answered_nodes: BTreeSet::new(),
            running_nodes: BTreeSet::new(),
            verified_nodes: BTreeSet::new(),
            blocked_time: context.now + context.heartbeat_interval * BLOCKER_DELAY_INTERVALS,
            copy: None,
            marker_check: None,
            resumption: Resumption::start(context),
            blocker: None,
        }
    }

    /// Sends the queries that are due, and returns what blocks the recovery if it is delayed.
    pub fn send_queries(
        &mut self,
        context: &mut Context,
        seed_nodes: &BTreeSet<NodeId>,
    ) -> Option<RecoveryBlocker> {
        let is_delayed = context.now >= self.blocked_time;
        let mut peers = self.reports.list_peers(seed_nodes);
        peers.extend(self.copy.as_ref().map(|copy| copy.source));
        peers.extend(self.iter_possible_voters().filter(|node_id| *node_id != context.node_id));
        for &node_id in &peers {
            let retry_time = self.retry_times.entry(node_id).or_insert(context.now);
            if *retry_time <= context.now {
                *retry_time = context.now + context.heartbeat_interval * QUERY_TIMEOUT_INTERVALS;
                let last_log_id = self.get_copy_cursor(node_id);
                context
                    .send_message(node_id, Request::GetReport { nonce: self.nonce, last_log_id });
            }
        }
        peers.retain(|node_id| {
            !self.reports.is_vouching(node_id) || self.get_copy_cursor(*node_id).is_some()
        });
        is_delayed.then(|| self.blocker.clone().unwrap_or(RecoveryBlocker::MissingVoters(peers)))
    }

    /// Returns the log id after which entries are awaited from `node_id`, if any are.
    fn get_copy_cursor(&self, node_id: NodeId) -> Option<LogId> {
        self.copy.as_ref().filter(|copy| copy.source == node_id)?.get_cursor()
    }

    /// Starts the copy that the reports call for, and returns whether it has ended.
    fn advance_copy(&mut self) -> bool {
        let holder = self.reports.find_sole_holder();
        if self.copy.as_ref().map(|copy| (copy.source, copy.target)) != holder {
            let start_copy = |((source, target), own_last)| LogCopy::new(source, target, own_last);
            self.copy = holder.zip(self.own_report.last_log_id).map(start_copy);
            self.retry_times
                .retain(|node_id, _| self.copy.as_ref().is_none_or(|it| it.source != *node_id));
        }
        self.copy.as_ref().and_then(LogCopy::get_cursor).is_none()
    }

    /// Iterates over the nodes that may be voters of a membership which only a marker reveals.
    fn iter_possible_voters(&self) -> impl Iterator<Item = NodeId> {
        let membership =
            self.reports.get_newest_membership().filter(|_| self.marker_check.is_some());
        membership.into_iter().flat_map(|it| it.configuration.nodes.iter().copied())
    }

    /// Asks `node_id` again soon, because it has answered or the query was lost.
    pub fn schedule_retry(&mut self, context: &Context, node_id: NodeId) {
        if let Some(retry_time) = self.retry_times.get_mut(&node_id) {
            *retry_time = (*retry_time).min(context.now + context.heartbeat_interval / 4);
        }
    }

    pub fn handle_report(
        &mut self,
        context: &Context,
        sender: NodeId,
        nonce: u64,
        mut report: Report,
    ) {
        if nonce == self.nonce && self.reports.has_left_era(sender, &report) {
            // `sender` has abandoned its force, for which the other reports were dropped.
            *self = Self::new(context);
        } else if nonce == self.nonce {
            self.answered_nodes.insert(sender);
            match report.is_running {
                true => self.running_nodes.insert(sender),
                false => self.running_nodes.remove(&sender),
            };
            match report.has_verified_log {
                true => self.verified_nodes.insert(sender),
                false => self.verified_nodes.remove(&sender),
            };
            let cursor = self.get_copy_cursor(sender);
            if let Some(page) = report.page.take().filter(|page| Some(page.cursor) == cursor) {
                self.retry_times.remove(&sender);
                if self.copy.take_if(|copy| !copy.add_page(page)).is_some() {
                    // The source has lost those entries, which equals a loss before its report.
                    self.reports.remove_report(sender);
                }
            }
            self.reports.insert_report(sender, report);
            self.schedule_retry(context, sender);
        }
    }

    /// Writes the result if the reports suffice.
    pub fn try_complete(
        &mut self,
        context: &Context,
        markers: &Markers,
        seed_nodes: &BTreeSet<NodeId>,
        mut lost_nodes: BTreeSet<NodeId>,
        has_verified_log: bool,
    ) -> RecoveryOutcome {
        self.blocker = None;
        if let Some(&node_id) = lost_nodes.iter().find(|id| self.get_copy_cursor(**id).is_some()) {
            self.reports.remove_report(node_id);
        }
        if self.reports.would_discard_entries(&self.own_report) {
            self.blocker = Some(RecoveryBlocker::EntriesAfterFork);
            return RecoveryOutcome::Pending;
        }
        let Some(membership) = self.reports.get_newest_membership() else {
            return RecoveryOutcome::Pending;
        };
        MarkerCheck::follow_membership(&mut self.marker_check, context, markers, membership);
        match (&mut self.resumption, self.reports.is_complete(&lost_nodes)) {
            (None, true) => {}
            (Some(_), true) => return RecoveryOutcome::NeedsNewIncarnation,
            (Some(resumption), false) if self.reports.has_intact_quorum() => {
                match resumption.poll_claim(context, markers) {
                    Some(true) => {}
                    Some(false) => return RecoveryOutcome::NeedsNewIncarnation,
                    None => return RecoveryOutcome::Pending,
                }
            }
            (_, false) => return RecoveryOutcome::Pending,
        }
        if let Some(check) = &self.marker_check {
            let voters = membership.configuration.list_voters();
            let is_sole_voter = voters.len() == 1;
            // A lost learner may have replaced one of two voters, which only the marker reveals.
            lost_nodes.retain(|node_id| {
                is_sole_voter || voters.contains(node_id) || check.denies_replacement()
            });
            let has_answered = |node_id| {
                node_id == context.node_id
                    || lost_nodes.contains(&node_id)
                    || self.answered_nodes.contains(&node_id)
            };
            let have_members_answered = self.iter_possible_voters().all(has_answered);
            // A sole voter may have added any node. One of two can be replaced only by a member.
            if is_sole_voter || !have_members_answered {
                // A restart beside a running voter must not depend on object storage.
                let is_intact = self.reports.is_vouching(&context.node_id);
                let is_required =
                    is_sole_voter || !is_intact || voters.is_disjoint(&self.running_nodes);
                if check.is_pending(context.now, is_required) {
                    self.blocker = Some(RecoveryBlocker::UnavailableMarker);
                } else if check.is_found() && membership.configuration.nodes.len() == 1 {
                    // A sole voter commits a learner before it stores the marker.
                    self.blocker = Some(RecoveryBlocker::OutdatedSoleVoter);
                }
                let have_all_answered =
                    have_members_answered && seed_nodes.iter().copied().all(has_answered);
                // The marker may have been lost together with this node's log.
                let needs_members = !is_sole_voter && !is_intact;
                if self.blocker.is_some()
                    || needs_members
                    || (check.is_found() && !have_all_answered)
                {
                    return RecoveryOutcome::Pending;
                }
                // A voter on an older disk has lost its machine's copy of the marker too, and the
                // other copy may be on the silent member's machine.
                let is_verified = |node_id: &NodeId| match *node_id == context.node_id {
                    true => has_verified_log,
                    false => self.verified_nodes.contains(node_id),
                };
                if !is_sole_voter
                    && voters.is_disjoint(&self.running_nodes)
                    && !voters.iter().all(is_verified)
                    && let Some(check) = &mut self.marker_check
                    && !check.denies_replacement_on_all_disks(markers)
                {
                    return RecoveryOutcome::Pending;
                }
            }
        }
        if !self.advance_copy() {
            return RecoveryOutcome::Pending;
        }
        if self.resumption.is_some() {
            context.advance_incarnation();
        }
        context.write_records(
            context.read_log(|log| self.reports.build_records(log, self.copy.as_ref())),
        );
        RecoveryOutcome::Complete
    }
}
