//! Decides from the reports when a recovery is complete, and what it stores. It performs no I/O.

use std::collections::{BTreeMap, BTreeSet};

use super::log_copy::LogCopy;
use crate::NodeId;
use crate::entry::{LogId, StoredMembership, Vote};
use crate::era::{get_era, get_first_term_of_era};
use crate::report::Report;
use crate::wal::{GroupLog, HardState, LogBound, Record};

/// The reports that one recovery has collected, the local one included.
pub(super) struct Reports {
    node_id: NodeId,
    by_node: BTreeMap<NodeId, Report>,
}

impl Reports {
    pub fn new(node_id: NodeId, own_report: Report) -> Self {
        Self { node_id, by_node: [(node_id, own_report)].into() }
    }

    pub fn is_vouching(&self, node_id: &NodeId) -> bool {
        self.by_node.get(node_id).is_some_and(|report| report.is_trusted)
    }

    fn iter_bounds(&self) -> impl Iterator<Item = &LogBound> {
        self.by_node.values().filter_map(|report| report.bound.as_ref())
    }

    pub fn get_newest_membership(&self) -> Option<&StoredMembership> {
        self.iter_bounds().map(|bound| &bound.membership).max_by_key(|stored| stored.log_id)
    }

    /// Returns the voters whose answers a voter needs. A voter that the newest membership drops can
    /// still be elected under the previous one, as long as a majority may lack the newest.
    /// This node counts among them unless `trusts_own_log`.
    fn list_required_voters(&self, trusts_own_log: bool) -> BTreeSet<NodeId> {
        let Some(newest) = self.get_newest_membership() else { return BTreeSet::new() };
        let has_newest = |report: &Report| {
            report.bound.as_ref().is_some_and(|it| it.membership.log_id == newest.log_id)
        };
        let mut voters: BTreeSet<_> = newest.configuration.list_voters();
        let lacking = voters.iter().filter(|voter| {
            (**voter == self.node_id && !trusts_own_log)
                || !self.by_node.get(voter).is_some_and(has_newest)
        });
        if voters.len() > 1 && 2 * lacking.count() > voters.len() {
            let reports = self.by_node.values().filter(|report| has_newest(report));
            voters.extend(reports.flat_map(|report| &report.previous_voters));
        }
        voters
    }

    /// Keeps a node's first trusted report, unless the membership has changed since.
    pub fn insert_report(&mut self, node_id: NodeId, report: Report) {
        let get_membership_id = |report: &Report| report.bound.as_ref()?.membership.log_id;
        let is_newer = self.by_node.get(&node_id).is_none_or(|previous| {
            !previous.is_trusted
                || (report.is_trusted && get_membership_id(&report) > get_membership_id(previous))
        });
        if is_newer {
            self.by_node.insert(node_id, report);
        }
        let era = self.get_newest_era();
        self.by_node.retain(|_, report| get_era(report.vote) == era);
        // A force that has had no election may differ from the one that began a peer's era.
        let has_had_election = |report: &Report| {
            report.vote.is_some_and(|it| it.term > get_first_term_of_era(it.term))
        };
        if era > 0 && self.by_node.values().any(has_had_election) {
            self.by_node.retain(|node_id, it| *node_id != self.node_id || has_had_election(it));
        }
    }

    /// Returns whether `report` is of an earlier era than the previous one of `node_id`.
    pub fn has_left_era(&self, node_id: NodeId, report: &Report) -> bool {
        self.by_node
            .get(&node_id)
            .is_some_and(|previous| get_era(report.vote) < get_era(previous.vote))
    }

    fn get_fork_points(&self) -> &[LogId] {
        let candidates = self.by_node.values().map(|report| &report.fork_points[..]);
        candidates.max_by_key(|fork_points| fork_points.len()).unwrap_or_default()
    }

    /// Returns whether the recovery would discard entries of `own_report` that a force has dropped.
    pub fn would_discard_entries(&self, own_report: &Report) -> bool {
        !self.by_node.contains_key(&self.node_id)
            && own_report.has_entries_after(self.get_fork_points())
    }

    fn get_newest_era(&self) -> u64 {
        self.by_node.values().map(|report| get_era(report.vote)).max().unwrap_or(0)
    }

    /// Returns the nodes to ask. Those that have answered are asked again, because the membership
    /// may change to one without the voter that this recovery waits for.
    pub fn list_peers(&self, seed_nodes: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let nodes = self.list_required_voters(false).into_iter().chain(seed_nodes.iter().copied());
        nodes.filter(|node_id| *node_id != self.node_id).collect()
    }

    /// Returns whether the reports suffice. An operator may have declared `lost_nodes` lost.
    pub fn is_complete(&self, lost_nodes: &BTreeSet<NodeId>) -> bool {
        self.has_required_reports()
            || (!lost_nodes.is_empty() && self.is_complete_without(lost_nodes))
    }

    /// Returns whether this node and a quorum of the newest membership have intact logs of its era.
    pub fn has_intact_quorum(&self) -> bool {
        self.is_vouching(&self.node_id)
            && self.get_newest_membership().is_some_and(|membership| {
                membership.configuration.is_quorum(|node_id| self.is_vouching(&node_id))
            })
    }

    /// Returns whether all voters but `lost_nodes` have answered, and every quorum includes one
    /// whose log is intact.
    fn is_complete_without(&self, lost_nodes: &BTreeSet<NodeId>) -> bool {
        let Some(membership) = self.get_newest_membership() else { return false };
        let has_answered =
            |voter: &NodeId| lost_nodes.contains(voter) || self.by_node.contains_key(voter);
        self.list_required_voters(self.is_vouching(&self.node_id)).iter().all(has_answered)
            && membership.configuration.voter_sets.iter().all(|voters| {
                2 * voters.iter().filter(|voter| self.is_vouching(voter)).count() >= voters.len()
            })
    }

    fn has_required_reports(&self) -> bool {
        let Some(membership) = self.get_newest_membership() else { return false };
        let voters: BTreeSet<_> = membership.configuration.list_voters();
        if !voters.contains(&self.node_id) {
            // A learner has promised nothing. A majority proves that it was not promoted, and
            // lets it replace a dead voter.
            return membership.configuration.voter_sets.iter().all(|voters| {
                2 * voters.iter().filter(|voter| self.is_vouching(voter)).count() > voters.len()
            });
        }
        // A dropped voter matters only as a running candidate, which any answer reveals or rules out.
        let has_answered = |voter: &NodeId| match voters.contains(voter) {
            true => *voter == self.node_id || self.is_vouching(voter),
            false => self.by_node.contains_key(voter),
        };
        self.list_required_voters(false).iter().all(has_answered)
            && voters.iter().any(|voter| self.is_vouching(voter))
    }

    /// Returns a vote that refuses every candidate of the highest term reported, and follows that
    /// term's leader if it is another node.
    fn select_vote(&self) -> Vote {
        let votes = || self.by_node.values().filter_map(|report| report.vote);
        let log_terms = self.iter_bounds().map(|bound| bound.log_id.term);
        let term = votes().map(|vote| vote.term).chain(log_terms).max().unwrap_or(0);
        let leader_vote = votes()
            .find(|vote| vote.is_elected && vote.term == term && vote.node_id != self.node_id);
        leader_vote.unwrap_or(Vote::new(term, self.node_id))
    }

    /// Iterates over the reports of the voters, any leader and this node. A learner's does not
    /// count: it may hold an uncommitted entry that no voter has, which no candidate could reach.
    fn iter_counted_reports(&self) -> impl Iterator<Item = (&NodeId, &Report)> {
        let membership = self.get_newest_membership();
        let voters: BTreeSet<_> =
            membership.iter().flat_map(|it| it.configuration.list_voters()).collect();
        self.by_node.iter().filter(move |(node_id, report)| {
            let is_leader = report.vote.is_some_and(|it| it.is_elected && it.node_id == **node_id);
            voters.contains(node_id) || is_leader || **node_id == self.node_id
        })
    }

    /// Returns the last log id reported. A running leader's bound replaces the peers' log ids up to
    /// its term, since the only disk with an uncommitted entry may be lost.
    fn select_bound(&self) -> Option<LogId> {
        let leader_bound = self.by_node.values().filter_map(|report| report.leader_bound).max();
        let log_ids = self.iter_counted_reports().filter_map(|(node_id, report)| {
            let log_id = report.bound.as_ref()?.log_id;
            let is_replaced = leader_bound.is_some_and(|it| log_id.term <= it.term);
            (!is_replaced || *node_id == self.node_id).then_some(log_id)
        });
        log_ids.max().max(leader_bound)
    }

    /// Returns the bound, and the peer whose log is the only one that is known to reach it. A running
    /// leader's bound needs no copy, because that leader replicates it.
    pub fn find_sole_holder(&self) -> Option<(NodeId, LogId)> {
        let bound = self.select_bound().filter(|_| self.by_node.contains_key(&self.node_id))?;
        let mut holders =
            self.iter_counted_reports().filter(|(_, it)| it.last_log_id >= Some(bound));
        let (&node_id, _) = holders.next().filter(|(_, report)| {
            // Only then can its log supply the entry. A snapshot is stored with the bound anyway.
            report.last_log_id == Some(bound)
                && report.snapshot.as_ref().is_none_or(|it| it.log_id < bound)
        })?;
        let is_leader_bound = self.by_node.values().any(|it| it.leader_bound == Some(bound));
        (holders.next().is_none() && node_id != self.node_id && !is_leader_bound)
            .then_some((node_id, bound))
    }

    /// Forgets the report of `node_id`, as if it had never arrived.
    pub fn remove_report(&mut self, node_id: NodeId) {
        self.by_node.remove(&node_id);
    }

    /// Returns the records that complete the recovery of `log`.
    pub fn build_records(&self, log: &GroupLog, copy: Option<&LogCopy>) -> Vec<Record> {
        let mut snapshot = None;
        for report in self.by_node.values() {
            report.snapshot.iter().for_each(|reported| reported.merge_into(&mut snapshot));
        }
        let purged = snapshot.as_ref().map(|snapshot| snapshot.log_id);
        let log_id = self.select_bound();
        let bound = (log_id.zip(self.get_newest_membership().cloned()))
            .map(|(log_id, membership)| LogBound { log_id, membership });
        let copied = copy.and_then(|copy| copy.get_entries(log, purged));
        // The snapshot is committed, so a log that lacks its last entry has nothing to add to it.
        // Nor has a log of an earlier era, or of another force.
        let is_obsolete = (copied.is_none() && purged.is_some_and(|it| !log.contains_log_id(it)))
            || !self.by_node.contains_key(&self.node_id);
        let entries = match is_obsolete {
            true => Record::TruncateFrom(0),
            false => Record::Append(copied.unwrap_or_default()),
        };
        let vote = Some(self.select_vote());
        let recovered_incarnation = log.incarnations.get(&self.node_id).copied().unwrap_or(0);
        let state =
            HardState { vote, purged, snapshot, bound, is_trusted: true, recovered_incarnation };
        let mut records = vec![entries, Record::State(Box::new(state))];
        if self.get_fork_points() != log.fork_points {
            records.push(Record::ForkPoints(self.get_fork_points().to_vec()));
        }
        records
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::configuration::Configuration;

    /// Returns the report of a node during the change from voters 1, 2, 3 to voters 1, 2, 4.
    fn build_report(has_final_membership: bool) -> Report {
        let (index, configurations, previous_voters) = match has_final_membership {
            true => (6, vec![[1, 2, 4].into()], [1, 2, 3, 4].into()),
            false => (5, vec![[1, 2, 3].into(), [1, 2, 4].into()], [1, 2, 3].into()),
        };
        let log_id = LogId::new(1, index);
        let configuration =
            Configuration { voter_sets: configurations, nodes: [1, 2, 3, 4].into() };
        let bound = LogBound {
            log_id,
            membership: StoredMembership { log_id: Some(log_id), configuration },
        };
        Report { is_trusted: true, bound: Some(bound), previous_voters, ..Default::default() }
    }

    #[test]
    fn dropped_voter_is_required_until_it_cannot_be_elected() {
        let by_node = [(1, Report::default()), (2, build_report(true)), (4, build_report(false))];
        for (node_id, report) in
            [(3, build_report(false)), (3, Report::default()), (4, build_report(true))]
        {
            let mut reports = Reports { node_id: 1, by_node: by_node.clone().into() };
            assert!(!reports.is_complete(&BTreeSet::new()));
            reports.insert_report(node_id, report);
            assert!(reports.is_complete(&BTreeSet::new()));
        }
    }
}
