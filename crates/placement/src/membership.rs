//! Moves one group's membership towards its assignment. It runs on the group's leader.
//!
//! A recovery needs the reports of all other voters, so a dead voter would block the next restart.
//! The leader therefore demotes a silent voter, and promotes it when it has caught up
//! (`journal/voter-demotion.md`).

use std::collections::BTreeSet;
use std::time::Duration;

use lazypage_consensus::{Error, GroupHandle, GroupMetrics, MIN_VOTER_COUNT, Membership, NodeId};

use crate::Assignment;

/// The number of entries by which a learner may lag when it becomes a voter.
const MAX_PROMOTION_LAG: u64 = 64;
/// How long a learner may have been silent when it becomes a voter. A dead learner of an idle
/// group does not lag.
const MAX_PROMOTION_SILENCE: Duration = Duration::from_millis(500);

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
    membership: &'a Membership,
    metrics: &'a GroupMetrics,
    assignment: &'a Assignment,
    /// Whether `assignment` is known to be the newest. Only then do replicas join or leave.
    is_confirmed: bool,
    demotion_timeout: Duration,
}

impl Situation<'_> {
    fn get_silence(&self, node_id: &NodeId) -> Duration {
        self.metrics.silence_durations.get(node_id).copied().unwrap_or_default()
    }

    fn is_promotable(&self, node_id: &NodeId) -> bool {
        let matched_index = self.metrics.matched_indexes.get(node_id);
        matched_index.is_some_and(|index| index + MAX_PROMOTION_LAG >= self.metrics.last_log_index)
            && self.get_silence(node_id) < MAX_PROMOTION_SILENCE.min(self.demotion_timeout)
    }

    fn select_step(&self) -> Option<Step> {
        let Membership { voters, learners, is_joint, .. } = self.membership;
        let replicas = &self.assignment.replicas;
        let silent_voter = voters.iter().find(|id| self.get_silence(id) >= self.demotion_timeout);
        if let Some(node_id) = silent_voter.filter(|_| voters.len() > MIN_VOTER_COUNT) {
            return Some(Step::DemoteVoter(*node_id));
        }
        let missing_voters = replicas - voters;
        let promotable = missing_voters.intersection(learners).filter(|id| self.is_promotable(id));
        let promotable: BTreeSet<_> = promotable.copied().collect();
        if self.is_confirmed {
            if let Some(node_id) = learners.difference(replicas).next() {
                return Some(Step::RemoveLearner(*node_id));
            }
            if let Some(node_id) = missing_voters.difference(learners).next() {
                return Some(Step::AddLearner(*node_id));
            }
            if promotable == missing_voters && !voters.is_subset(replicas) {
                return Some(Step::CompleteMove);
            }
        }
        // A leaving voter stays while an assigned replica cannot vote.
        (*is_joint || !promotable.is_empty()).then(|| Step::ChangeVoters(voters | &promotable))
    }
}

/// Takes the next step, if `group` leads and one is due.
pub(crate) async fn advance_membership(
    group: &GroupHandle,
    assignment: &Assignment,
    is_confirmed: bool,
    demotion_timeout: Duration,
) -> Result<(), Error> {
    let status = group.get_status();
    if !status.is_serving || !status.membership.is_committed {
        return Ok(());
    }
    let (membership, metrics) = (&status.membership, &group.get_metrics());
    let situation = Situation { membership, metrics, assignment, is_confirmed, demotion_timeout };
    let Some(step) = situation.select_step() else { return Ok(()) };
    tracing::info!(group_id = group.get_group_id(), ?step, "changing the membership");
    match step {
        Step::AddLearner(node_id) => group.add_learner(node_id).await,
        Step::RemoveLearner(node_id) => group.remove_learner(node_id).await,
        Step::DemoteVoter(node_id) => group.demote_voter(node_id).await,
        Step::ChangeVoters(voters) => group.change_voters(voters).await,
        Step::CompleteMove => {
            let mut voters = assignment.replicas.clone();
            if voters.insert(group.get_node_id()) {
                // A leader cannot remove itself. If no remaining voter accepts leadership, it
                // promotes the new replicas first.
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
mod tests {
    use super::*;

    /// Selects the step of leader 1, whose assignment is nodes 1 to 3. No replica lags.
    fn select_step(
        voters: &[NodeId],
        learners: &[NodeId],
        silent_nodes: &[NodeId],
        is_confirmed: bool,
    ) -> Option<Step> {
        let demotion_timeout = Duration::from_secs(5);
        let (voters, learners) = (voters.iter().copied(), learners.iter().copied());
        Situation {
            metrics: &GroupMetrics {
                matched_indexes: voters.clone().chain(learners.clone()).map(|id| (id, 0)).collect(),
                silence_durations: silent_nodes.iter().map(|id| (*id, demotion_timeout)).collect(),
                ..Default::default()
            },
            membership: &Membership {
                voters: voters.collect(),
                learners: learners.collect(),
                ..Default::default()
            },
            assignment: &Assignment { replicas: [1, 2, 3].into(), ..Default::default() },
            is_confirmed,
            demotion_timeout,
        }
        .select_step()
    }

    #[test]
    fn demotion_and_promotion_do_not_need_the_metadata_group() {
        for is_confirmed in [false, true] {
            let promotion = Some(Step::ChangeVoters([1, 2, 3].into()));
            assert_eq!(select_step(&[1, 2, 3], &[], &[], is_confirmed), None);
            assert_eq!(
                select_step(&[1, 2, 3], &[], &[3], is_confirmed),
                Some(Step::DemoteVoter(3))
            );
            assert_eq!(select_step(&[1, 2], &[3], &[3], is_confirmed), None);
            assert_eq!(select_step(&[1, 2], &[3], &[2, 3], is_confirmed), None);
            assert_eq!(select_step(&[1, 2], &[3], &[], is_confirmed), promotion);
        }
    }

    #[test]
    fn leaving_voter_stays_until_every_assigned_replica_can_vote() {
        let promotion = Some(Step::ChangeVoters([1, 2, 4].into()));
        assert_eq!(select_step(&[1, 4], &[2, 3], &[3], true), promotion);
        assert_eq!(select_step(&[1, 2, 4], &[3], &[3], true), None);
        assert_eq!(select_step(&[1, 2, 4], &[3], &[], true), Some(Step::CompleteMove));
        assert_eq!(select_step(&[1, 2, 3, 4], &[], &[], false), None);
    }
}
