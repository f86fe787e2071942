//! Moves one group's membership towards its assignment. It runs on the group's leader.
//!
//! A recovery needs the reports of all other voters, so a dead voter would block the next restart.
//! The leader therefore demotes a silent voter, and promotes it when it has caught up
//! (`journal/decisions/voter-demotion.md`).
//!
//! No step puts more voters of one zone into a voter set than the assignment has, which is normally
//! one. Every quorum then spans two zones. So a move within a zone exchanges its two replicas in one
//! joint change (`journal/decisions/zones.md`).

use std::collections::BTreeSet;
use std::time::Duration;

use lazypage_consensus::{Error, GroupHandle, GroupMetrics, MIN_VOTER_COUNT, Membership, NodeId};

use crate::{Assignment, Topology};

/// The number of entries by which a learner may lag when it becomes a voter.
const MAX_PROMOTION_LAG: u64 = 64;
/// How long a learner may have been silent when it becomes a voter. A dead learner of an idle
/// group does not lag.
const MAX_PROMOTION_SILENCE: Duration = Duration::from_millis(500);
/// A voter that has been silent, or whose disk has stalled, for this long may not commit a demotion.
const MAX_COMMITTER_SILENCE: Duration = Duration::from_secs(1);

#[derive(Debug, PartialEq, Eq)]
enum Step {
    AddLearner(NodeId),
    RemoveLearner(NodeId),
    DemoteVoter(NodeId),
    ChangeVoters(BTreeSet<NodeId>),
    /// Makes the assigned replicas the only voters.
    CompleteMove,
}

pub(crate) fn is_settled(membership: &Membership, assignment: &Assignment) -> bool {
    membership.voters == assignment.replicas
        && membership.learners.is_empty()
        && membership.is_committed
        && !membership.is_joint
}

/// What the leader of a group knows when it selects a step.
struct Situation<'a> {
    leader: NodeId,
    membership: &'a Membership,
    metrics: &'a GroupMetrics,
    topology: &'a Topology,
    assignment: &'a Assignment,
    /// Whether `assignment` is known to be the newest. Only then do replicas join or leave.
    is_confirmed: bool,
    demotion_timeout: Duration,
    /// For how long the leader's disk has stalled.
    stall_duration: Duration,
}

impl Situation<'_> {
    fn get_silence(&self, node_id: &NodeId) -> Duration {
        self.metrics.silence_durations.get(node_id).copied().unwrap_or_default()
    }

    /// Returns whether `node_id` has acknowledged an entry, and has answered recently.
    fn is_responsive(&self, node_id: &NodeId) -> bool {
        self.metrics.matched_indexes.contains_key(node_id)
            && self.get_silence(node_id) < MAX_PROMOTION_SILENCE.min(self.demotion_timeout)
    }

    fn is_promotable(&self, node_id: &NodeId) -> bool {
        let matched_index = self.metrics.matched_indexes.get(node_id);
        matched_index.is_some_and(|index| index + MAX_PROMOTION_LAG >= self.metrics.last_log_index)
            && self.is_responsive(node_id)
    }

    /// Returns whether the voters other than `node_id` can commit. A demotion would otherwise stay
    /// joint, and the group would need the stalled voter even after `node_id` has returned.
    fn can_commit_without(&self, node_id: NodeId) -> bool {
        let remaining_voters = &self.membership.voters - &[node_id].into();
        let can_commit = |id: &&NodeId| match **id == self.leader {
            true => self.stall_duration < MAX_COMMITTER_SILENCE,
            false => self.get_silence(id) < MAX_COMMITTER_SILENCE,
        };
        2 * remaining_voters.iter().filter(can_commit).count() > remaining_voters.len()
    }

    /// Returns whether `node_id` may vote beside `voters`.
    fn may_join(&self, node_id: NodeId, voters: &BTreeSet<NodeId>) -> bool {
        let count_peers = |node_ids| self.topology.list_zone_peers(node_id, node_ids).len();
        let replicas = &self.assignment.replicas;
        count_peers(voters) <= if replicas.contains(&node_id) { count_peers(replicas) } else { 0 }
    }

    /// Adds each of `candidates` to `voters`, in order, if its zone permits.
    fn admit_voters<'a>(
        &self,
        mut voters: BTreeSet<NodeId>,
        candidates: impl IntoIterator<Item = &'a NodeId>,
    ) -> BTreeSet<NodeId> {
        for &node_id in candidates {
            if self.may_join(node_id, &voters) {
                voters.insert(node_id);
            }
        }
        voters
    }

    /// Returns the voters after an unfinished joint change: those of both sets, as far as their zones
    /// permit. Of two in one zone, the leader stays, else a responsive one, else an assigned one.
    fn merge_voter_sets(&self) -> BTreeSet<NodeId> {
        let Membership { voters, changing_voters, .. } = self.membership;
        let mut candidates = Vec::from_iter(changing_voters);
        candidates.sort_by_key(|id| {
            (**id != self.leader, !self.is_promotable(id), !self.assignment.replicas.contains(id))
        });
        let merged = self.admit_voters(voters - changing_voters, candidates);
        if merged.len() < MIN_VOTER_COUNT { voters.clone() } else { merged }
    }

    /// Returns the voters of `Step::CompleteMove`.
    fn select_final_voters(&self) -> BTreeSet<NodeId> {
        self.admit_voters([self.leader].into(), &self.assignment.replicas)
    }

    /// Returns whether a member is newer than the topology, so that it may be in any zone. A silent
    /// one does not count: after a force of the metadata group, no topology may ever have it.
    fn has_unknown_zone(&self) -> bool {
        let Topology { nodes, removed_nodes, .. } = self.topology;
        let is_unknown = |id| {
            !nodes.contains_key(id)
                && !removed_nodes.contains(id)
                && self.get_silence(id) < self.demotion_timeout
        };
        self.membership.voters.union(&self.membership.learners).any(is_unknown)
            && self.topology.has_zones()
    }

    fn select_step(&self) -> Option<Step> {
        let Membership { voters, learners, is_joint, .. } = self.membership;
        let replicas = &self.assignment.replicas;
        if self.has_unknown_zone() {
            return None;
        }
        let merged_voters = self.merge_voter_sets();
        // A demotion during a joint change would keep all other voters of both sets.
        let may_demote = voters.len() > MIN_VOTER_COUNT && (!is_joint || merged_voters == *voters);
        let silent_voter = voters.iter().find(|id| self.get_silence(id) >= self.demotion_timeout);
        let silent_voter =
            silent_voter.copied().filter(|id| may_demote && self.can_commit_without(*id));
        // `cluster recover` lets any learner replace one of two voters.
        let remaining_voters = voters - &BTreeSet::from_iter(silent_voter);
        let may_learn = |node_id: &&NodeId| {
            remaining_voters.len() > MIN_VOTER_COUNT || self.may_join(**node_id, &remaining_voters)
        };
        if let Some(node_id) = learners.iter().find(|id| !may_learn(id)) {
            return Some(Step::RemoveLearner(*node_id));
        }
        if let Some(node_id) = silent_voter {
            return Some(Step::DemoteVoter(node_id));
        }
        let missing_voters = replicas - voters;
        let promotable = missing_voters.intersection(learners).filter(|id| self.is_promotable(id));
        let promotable: BTreeSet<_> = promotable.copied().collect();
        if self.is_confirmed {
            // One of two voters can be replaced only by a learner, so one stays until another answers.
            let has_substitute = |node_id: &&NodeId| {
                voters.len() > MIN_VOTER_COUNT
                    || !missing_voters.iter().any(|id| may_learn(&id))
                    || learners.iter().any(|id| id != *node_id && self.is_responsive(id))
            };
            if let Some(node_id) = learners.difference(replicas).find(has_substitute) {
                return Some(Step::RemoveLearner(*node_id));
            }
            let mut new_learners = missing_voters.difference(learners).filter(may_learn);
            if let Some(node_id) = new_learners.find(|id| !is_joint || self.may_join(**id, voters))
            {
                return Some(Step::AddLearner(*node_id));
            }
            if promotable == missing_voters && !voters.is_subset(replicas) {
                return Some(Step::CompleteMove);
            }
        }
        // A leaving voter stays while an assigned replica cannot vote.
        let next_voters = self.admit_voters(merged_voters, &promotable);
        (*is_joint || next_voters != *voters).then_some(Step::ChangeVoters(next_voters))
    }
}

/// Takes the next step, if `group` leads and one is due.
pub(crate) async fn advance_membership(
    group: &GroupHandle,
    topology: &Topology,
    assignment: &Assignment,
    is_confirmed: bool,
    demotion_timeout: Duration,
    stall_duration: Duration,
) -> Result<(), Error> {
    let status = group.get_status();
    if !status.is_serving || !status.membership.is_committed {
        return Ok(());
    }
    let (membership, metrics) = (&status.membership, &group.get_metrics());
    let situation = Situation {
        leader: group.get_node_id(),
        membership,
        metrics,
        topology,
        assignment,
        is_confirmed,
        demotion_timeout,
        stall_duration,
    };
    let Some(step) = situation.select_step() else { return Ok(()) };
    tracing::info!(group_id = group.get_group_id(), ?step, "changing the membership");
    match step {
        Step::AddLearner(node_id) => group.add_learner(node_id).await,
        Step::RemoveLearner(node_id) => group.remove_learner(node_id).await,
        Step::DemoteVoter(node_id) => group.demote_voter(node_id).await,
        Step::ChangeVoters(voters) => group.change_voters(voters).await,
        Step::CompleteMove => {
            let voters = situation.select_final_voters();
            if voters != assignment.replicas {
                // A leader cannot remove itself. If no remaining voter accepts leadership, it
                // first promotes the new replicas of the other zones.
                for target in assignment.list_hosts() {
                    if assignment.replicas.contains(&target)
                        && group.transfer_leadership(target).await.is_ok()
                    {
                        return Ok(());
                    }
                }
            }
            if voters == membership.voters && !membership.is_joint {
                return Ok(());
            }
            group.change_voters(voters).await
        }
    }
}

#[cfg(test)]
mod tests;
