//! Moves one group's membership towards its assignment. It runs on the group's leader.

use lazypage_consensus::{Error, GroupHandle, GroupMetrics, Membership, NodeId};

use crate::Assignment;

/// The number of entries by which a learner may lag when it becomes a voter.
const MAX_PROMOTION_LAG: u64 = 64;

#[derive(Debug, PartialEq, Eq)]
enum Step {
    AddLearner(NodeId),
    RemoveLearner(NodeId),
    ChangeVoters,
}

pub(crate) fn is_settled(membership: &Membership, assignment: &Assignment) -> bool {
    membership.voters == assignment.replicas
        && membership.learners.is_empty()
        && membership.is_committed
        && !membership.is_joint
}

fn select_step(
    membership: &Membership,
    metrics: &GroupMetrics,
    assignment: &Assignment,
) -> Option<Step> {
    let new_voters = &assignment.replicas - &membership.voters;
    if let Some(node_id) = membership.learners.difference(&assignment.replicas).next() {
        return Some(Step::RemoveLearner(*node_id));
    }
    if let Some(node_id) = new_voters.difference(&membership.learners).next() {
        return Some(Step::AddLearner(*node_id));
    }
    let is_up_to_date = |node_id| {
        let matched_index = metrics.matched_indexes.get(node_id);
        matched_index.is_some_and(|index| index + MAX_PROMOTION_LAG >= metrics.last_log_index)
    };
    let needs_change = membership.is_joint || membership.voters != assignment.replicas;
    (needs_change && new_voters.iter().all(is_up_to_date)).then_some(Step::ChangeVoters)
}

/// Takes the next step, if `group` leads and one is due.
pub(crate) async fn advance_membership(
    group: &GroupHandle,
    assignment: &Assignment,
) -> Result<(), Error> {
    let status = group.get_status();
    if !status.is_serving || !status.membership.is_committed {
        return Ok(());
    }
    match select_step(&status.membership, &group.get_metrics(), assignment) {
        None => Ok(()),
        Some(Step::AddLearner(node_id)) => group.add_learner(node_id).await,
        Some(Step::RemoveLearner(node_id)) => group.remove_learner(node_id).await,
        Some(Step::ChangeVoters) => {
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
            if voters == status.membership.voters && !status.membership.is_joint {
                return Ok(());
            }
            group.change_voters(voters).await
        }
    }
}
