//! The recovery that precedes every start of a replica.
//!
//! A node cannot tell an old disk from a current one. Whatever it acknowledged or voted for, some
//! other voter knows, so it asks them all before it takes part again. From the answers it adopts:
//! - a vote that no earlier vote of its own can exceed;
//! - a bound on the log that it may have acknowledged. Until its log reaches the bound, it does
//!   not campaign and supports only candidates that reach it;
//! - the newest snapshot, because the checkpoint of an older one may have been deleted.
//!
//! The bound is stored, and reported in place of a shorter log: a replica that is still catching
//! up never vouches for less than it may have lost. An empty or damaged one vouches for nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use crate::host::HostContext;
use crate::message::{Reply, Request};
use crate::raft::{LogId, Snapshot, StoredMembership, Vote, get_term};
use crate::wal::{GroupLog, HardState, LogBound, Record, Wal};
use crate::{GroupId, NodeId};

/// The bits of a term above these count how often the group was forced on after a lost majority.
const ERA_SHIFT: u32 = 24;

/// Logs of different eras may disagree on committed entries.
fn get_era(vote: Option<Vote>) -> u64 {
    vote.map_or(0, |vote| vote.leader_id.term >> ERA_SHIFT)
}

/// Refuses a vote of a later era than the local log's. Applied commands cannot be undone, so only
/// the recovery of a new start can enter that era.
pub(crate) fn check_era(wal: &Wal, group_id: GroupId, vote: Vote) -> io::Result<()> {
    let era = get_era(Some(vote));
    if era > 0 && era > wal.read_group(group_id, |log| get_era(log.state.vote)) {
        return Err(io::Error::other(format!(
            "group {group_id} was forced on another node; restart this node"
        )));
    }
    Ok(())
}

/// Returns the first term of the era after that of `term`.
pub(crate) fn get_forced_term(term: u64) -> u64 {
    ((term >> ERA_SHIFT) + 1) << ERA_SHIFT
}

/// A replica's durable state, as it answers a recovery query.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    is_trusted: bool,
    vote: Option<Vote>,
    bound: Option<LogBound>,
    snapshot: Option<Snapshot>,
    /// The voters before the membership in `bound`, unless a snapshot covers the change.
    previous_voters: BTreeSet<NodeId>,
}

impl Report {
    fn from_log(log: &GroupLog) -> Self {
        let HardState { is_trusted, vote, snapshot, .. } = log.state.clone();
        let bound = log.get_upper_bound();
        let previous_voters =
            bound.as_ref().map(|it| log.list_previous_voters(&it.membership)).unwrap_or_default();
        Self { is_trusted, vote, bound, snapshot, previous_voters }
    }
}

/// Answers a recovery query. The report is durable, since a bound on an entry that a power loss
/// then removes from every log could never be reached.
pub(crate) async fn build_report(wal: &Wal, group_id: GroupId) -> io::Result<Report> {
    let report = wal.read_group(group_id, Report::from_log);
    wal.flush().await?;
    Ok(report)
}

/// The reports that one recovery has collected, the local one included.
struct Reports {
    node_id: NodeId,
    by_node: BTreeMap<NodeId, Report>,
}

impl Reports {
    fn is_vouching(&self, node_id: &NodeId) -> bool {
        self.by_node.get(node_id).is_some_and(|report| report.is_trusted)
    }

    fn iter_bounds(&self) -> impl Iterator<Item = &LogBound> {
        self.by_node.values().filter_map(|report| report.bound.as_ref())
    }

    fn get_newest_membership(&self) -> Option<&StoredMembership> {
        self.iter_bounds().map(|bound| &bound.membership).max_by_key(|stored| *stored.log_id())
    }

    /// Returns the voters whose answers a voter needs. A voter that the newest membership drops can
    /// still be elected under the previous one, as long as a majority may lack the newest.
    fn list_required_voters(&self) -> BTreeSet<NodeId> {
        let Some(newest) = self.get_newest_membership() else { return BTreeSet::new() };
        let has_newest = |report: &Report| {
            report.bound.as_ref().is_some_and(|it| it.membership.log_id() == newest.log_id())
        };
        let mut voters: BTreeSet<_> = newest.voter_ids().collect();
        let lacking = voters.iter().filter(|voter| {
            **voter == self.node_id || !self.by_node.get(voter).is_some_and(has_newest)
        });
        if voters.len() > 1 && 2 * lacking.count() > voters.len() {
            let reports = self.by_node.values().filter(|report| has_newest(report));
            voters.extend(reports.flat_map(|report| &report.previous_voters));
        }
        voters
    }

    /// Keeps a node's first trusted report, unless the membership has changed since.
    fn insert_report(&mut self, node_id: NodeId, report: Report) {
        let get_membership_id = |report: &Report| *report.bound.as_ref()?.membership.log_id();
        let is_newer = self.by_node.get(&node_id).is_none_or(|previous| {
            !previous.is_trusted
                || (report.is_trusted && get_membership_id(&report) > get_membership_id(previous))
        });
        if is_newer {
            self.by_node.insert(node_id, report);
        }
        let era = self.get_newest_era();
        self.by_node.retain(|_, report| get_era(report.vote) == era);
    }

    fn get_newest_era(&self) -> u64 {
        self.by_node.values().map(|report| get_era(report.vote)).max().unwrap_or(0)
    }

    /// Returns the nodes to ask. Those that have answered are asked again, because the membership
    /// may change to one without the voter that this recovery waits for.
    fn list_peers(&self, seed_nodes: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let nodes = self.list_required_voters().into_iter().chain(seed_nodes.iter().copied());
        nodes.filter(|node_id| *node_id != self.node_id).collect()
    }

    fn is_complete(&self) -> bool {
        let Some(membership) = self.get_newest_membership() else { return false };
        let voters: BTreeSet<_> = membership.voter_ids().collect();
        if !voters.contains(&self.node_id) {
            // A learner has promised nothing. A majority proves that it was not promoted, and
            // lets it replace a dead voter.
            return membership.get_joint_config().iter().all(|voters| {
                2 * voters.iter().filter(|voter| self.is_vouching(voter)).count() > voters.len()
            });
        }
        // A dropped voter matters only as a running candidate, which any answer reveals or rules out.
        let has_answered = |voter: &NodeId| match voters.contains(voter) {
            true => *voter == self.node_id || self.is_vouching(voter),
            false => self.by_node.contains_key(voter),
        };
        self.list_required_voters().iter().all(has_answered)
            && voters.iter().any(|voter| self.is_vouching(voter))
    }

    /// Returns a vote that refuses every candidate of the highest term reported, and follows that
    /// term's leader if it is another node.
    fn select_vote(&self) -> Vote {
        let votes = || self.by_node.values().filter_map(|report| report.vote);
        let log_terms = self.iter_bounds().map(|bound| get_term(&bound.log_id));
        let term = votes().map(|vote| vote.leader_id.term).chain(log_terms).max().unwrap_or(0);
        let leader_vote = votes().find(|vote| {
            vote.committed
                && vote.leader_id.term == term
                && vote.leader_id.voted_for != self.node_id
        });
        leader_vote.unwrap_or(Vote::new(term, self.node_id))
    }

    /// Returns the last log id of any voter or leader. A learner's does not count: it may hold an
    /// uncommitted entry that no voter has, and then no candidate could reach the bound.
    fn select_bound(&self) -> Option<LogId> {
        let voters: BTreeSet<_> = self.get_newest_membership()?.voter_ids().collect();
        let counted = self.by_node.iter().filter(|(node_id, report)| {
            let is_leader =
                report.vote.is_some_and(|it| it.committed && it.leader_id.voted_for == **node_id);
            voters.contains(node_id) || is_leader || **node_id == self.node_id
        });
        counted.filter_map(|(_, report)| Some(report.bound.as_ref()?.log_id)).max()
    }

    /// Returns the records that complete the recovery of `log`.
    fn build_records(&self, log: &GroupLog) -> Vec<Record> {
        let mut snapshot = None;
        for report in self.by_node.values() {
            report.snapshot.iter().for_each(|reported| reported.merge_into(&mut snapshot));
        }
        let purged = snapshot.as_ref().map(|snapshot| snapshot.log_id);
        let log_id = self.select_bound();
        let bound = (log_id.zip(self.get_newest_membership().cloned()))
            .map(|(log_id, membership)| LogBound { log_id, membership });
        let mut records = Vec::new();
        // The snapshot is committed, so a log that lacks its last entry has nothing to add to it.
        // Nor has a log of an earlier era.
        if purged.is_some_and(|log_id| !log.contains_log_id(log_id))
            || get_era(log.state.vote) < self.get_newest_era()
        {
            records.push(Record::TruncateFrom(0));
        }
        let vote = Some(self.select_vote());
        let state = HardState { vote, purged, snapshot, bound, is_trusted: true };
        records.push(Record::State(Box::new(state)));
        records
    }
}

/// Queries peers until the recovery of `group_id` is complete, and stores its result.
pub(crate) async fn recover_group(
    host: &HostContext,
    group_id: GroupId,
    get_seed_nodes: impl Fn() -> BTreeSet<NodeId>,
) -> io::Result<()> {
    let own_report = host.wal.read_group(group_id, Report::from_log);
    let mut reports =
        Reports { node_id: host.node_id, by_node: [(host.node_id, own_report)].into() };
    let mut queries = FuturesUnordered::new();
    let mut queried_nodes = BTreeSet::new();
    let mut retry_timer = tokio::time::interval(host.config.heartbeat_interval / 2);
    retry_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let mut next_warning = tokio::time::Instant::now() + host.config.heartbeat_interval * 50;
    while !reports.is_complete() {
        tokio::select! {
            biased;
            Some((node_id, reply)) = queries.next() => {
                queried_nodes.remove(&node_id);
                if let Reply::Report(report) = reply {
                    reports.insert_report(node_id, *report);
                }
            }
            now = retry_timer.tick() => {
                let peers = reports.list_peers(&get_seed_nodes());
                if now >= next_warning {
                    next_warning = now + host.config.heartbeat_interval * 300;
                    let missing_nodes: Vec<_> =
                        peers.iter().filter(|id| !reports.is_vouching(id)).collect();
                    tracing::warn!(group_id, ?missing_nodes, "recovery is waiting for other voters");
                }
                for node_id in peers.into_iter().filter(|id| queried_nodes.insert(*id)) {
                    let reply = host.router.send_request(node_id, group_id, Request::GetReport);
                    queries.push(async move { (node_id, reply.await) });
                }
            }
        }
    }
    let records = host.wal.read_group(group_id, |log| reports.build_records(log));
    host.wal.write_records(group_id, records, None);
    host.wal.flush().await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::{RaftMembership, build_log_id};

    /// Returns the report of a node during the change from voters 1, 2, 3 to voters 1, 2, 4.
    fn build_report(has_final_membership: bool) -> Report {
        let (index, configurations, previous_voters) = match has_final_membership {
            true => (6, vec![[1, 2, 4].into()], [1, 2, 3, 4].into()),
            false => (5, vec![[1, 2, 3].into(), [1, 2, 4].into()], [1, 2, 3].into()),
        };
        let log_id = build_log_id(1, index);
        let membership = RaftMembership::new_with_defaults(configurations, []);
        let bound =
            LogBound { log_id, membership: StoredMembership::new(Some(log_id), membership) };
        Report { is_trusted: true, bound: Some(bound), previous_voters, ..Default::default() }
    }

    #[test]
    fn dropped_voter_is_required_until_it_cannot_be_elected() {
        let by_node = [(1, Report::default()), (2, build_report(true)), (4, build_report(false))];
        for (node_id, report) in
            [(3, build_report(false)), (3, Report::default()), (4, build_report(true))]
        {
            let mut reports = Reports { node_id: 1, by_node: by_node.clone().into() };
            assert!(!reports.is_complete());
            reports.insert_report(node_id, report);
            assert!(reports.is_complete());
        }
    }
}
