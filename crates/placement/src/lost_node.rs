//! The checks of the operator's recovery without lost nodes. They perform no I/O.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_consensus::{GroupId, GroupStatus, NodeId, RecoveryBlocker};
use serde::{Deserialize, Serialize};

use crate::{Assignment, Error, METADATA_GROUP_ID, Topology};

/// An operator's request for [`crate::Placement::recover_without_nodes`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LostNodes {
    /// The process names of the nodes.
    pub lost_node_names: Vec<String>,
}

/// The replicas of each node that answered.
pub(crate) type Answers = BTreeMap<NodeId, BTreeMap<GroupId, GroupStatus>>;

fn has_any_host(assignment: &Assignment, node_ids: &BTreeSet<NodeId>) -> bool {
    node_ids.iter().any(|node_id| assignment.has_host(*node_id))
}

/// Lists the other nodes that share a group with `lost_nodes`.
pub(crate) fn list_survivors(
    topology: &Topology,
    lost_nodes: &BTreeSet<NodeId>,
) -> Result<BTreeSet<NodeId>, Error> {
    if topology.version == 0 {
        return Err(Error::Unavailable("this node has not learnt the topology".into()));
    }
    let groups = topology.groups.values().filter(|assignment| has_any_host(assignment, lost_nodes));
    Ok(groups
        .flat_map(|it| it.list_hosts())
        .filter(|node_id| !lost_nodes.contains(node_id))
        .collect())
}

/// Checks that every survivor answered, and that `lost_nodes` did not.
pub(crate) fn check_answers(
    survivors: &BTreeSet<NodeId>,
    lost_nodes: &BTreeSet<NodeId>,
    answers: &Answers,
) -> Result<(), Error> {
    if let Some(lost_node) = lost_nodes.iter().find(|node_id| answers.contains_key(node_id)) {
        return Err(Error::Refused(format!("node {lost_node} is running, so it is not lost")));
    }
    match survivors.iter().find(|node_id| !answers.contains_key(node_id)) {
        Some(node_id) => Err(Error::Unavailable(format!(
            "node {node_id} shares a group with a lost node and does not answer; start it, or \
             declare it lost too"
        ))),
        None => Ok(()),
    }
}

/// Checks that each group of `lost_nodes` serves, has recovered and does not need those nodes.
pub(crate) fn check_completion(
    topology: &Topology,
    lost_nodes: &BTreeSet<NodeId>,
    answers: &Answers,
) -> Result<(), Error> {
    for (group_id, assignment) in
        topology.groups.iter().filter(|(_, assignment)| has_any_host(assignment, lost_nodes))
    {
        let replicas = assignment.replicas.iter().filter_map(|id| answers.get(id)?.get(group_id));
        let all_replicas = || answers.values().filter_map(|replicas| replicas.get(group_id));
        let is_independent = |status: &GroupStatus| {
            status.is_serving
                && status.membership.is_committed
                && status.membership.voters.is_disjoint(lost_nodes)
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
            "{name} has not recovered without nodes {lost_nodes:?}{reason}"
        )));
    }
    Ok(())
}
