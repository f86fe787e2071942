//! The checks of the operator's recovery without one lost node. They perform no I/O.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_consensus::{GroupId, GroupStatus, NodeId, RecoveryBlocker};
use serde::{Deserialize, Serialize};

use crate::{Error, METADATA_GROUP_ID, Topology};

/// An operator's request for [`crate::Placement::recover_without_node`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LostNode {
    /// The process name of the node.
    pub lost_node_name: String,
}

/// The replicas of each node that answered.
pub(crate) type Answers = BTreeMap<NodeId, BTreeMap<GroupId, GroupStatus>>;

/// Lists the other nodes that share a group with `lost_node`.
pub(crate) fn list_survivors(
    topology: &Topology,
    lost_node: NodeId,
) -> Result<BTreeSet<NodeId>, Error> {
    if topology.version == 0 {
        return Err(Error::Unavailable("this node has not learnt the topology".into()));
    }
    let groups = topology.groups.values().filter(|assignment| assignment.has_host(lost_node));
    Ok(groups.flat_map(|it| it.list_hosts()).filter(|node_id| *node_id != lost_node).collect())
}

/// Checks that every survivor answered, and that `lost_node` did not.
pub(crate) fn check_answers(
    survivors: &BTreeSet<NodeId>,
    lost_node: NodeId,
    answers: &Answers,
) -> Result<(), Error> {
    if answers.contains_key(&lost_node) {
        return Err(Error::Refused(format!("node {lost_node} is running, so it is not lost")));
    }
    match survivors.iter().find(|node_id| !answers.contains_key(node_id)) {
        Some(node_id) => Err(Error::Unavailable(format!(
            "node {node_id} shares a group with node {lost_node} and does not answer; start it"
        ))),
        None => Ok(()),
    }
}

/// Checks that each group of `lost_node` serves, has recovered and does not need that node.
pub(crate) fn check_completion(
    topology: &Topology,
    lost_node: NodeId,
    answers: &Answers,
) -> Result<(), Error> {
    for (group_id, assignment) in topology.groups.iter().filter(|(_, it)| it.has_host(lost_node)) {
        let replicas = assignment.replicas.iter().filter_map(|id| answers.get(id)?.get(group_id));
        let all_replicas = || answers.values().filter_map(|replicas| replicas.get(group_id));
        let is_independent = |status: &GroupStatus| {
            status.is_serving
                && status.membership.is_committed
                && !status.membership.voters.contains(&lost_node)
        };
        if all_replicas().any(is_independent) && replicas.clone().all(|it| it.is_recovered) {
            continue;
        }
        let name = match *group_id {
            METADATA_GROUP_ID => "the metadata group".to_owned(),
            shard_id => format!("shard {shard_id}"),
        };
        let blocker = all_replicas().find_map(|status| status.recovery_blocker.as_ref());
        let reason = match blocker {
            None => String::new(),
            // The blocker's own text recommends the command that has just failed.
            Some(RecoveryBlocker::MissingVoters(_)) => {
                ": another replica may have lost its log too; if so, use `lazypage cluster force`"
                    .to_owned()
            }
            Some(blocker) => format!(": {blocker}"),
        };
        return Err(Error::Unavailable(format!(
            "{name} has not recovered without node {lost_node}{reason}"
        )));
    }
    Ok(())
}
