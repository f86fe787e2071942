//! The members of a group, and the steps by which they change.
//!
//! Every change of voters is joint, even that of a single voter. A replica with an empty disk asks
//! only the voters of the newest membership that it learns of, so one of those must know of the next
//! membership. A direct step from voters {1, 2} to {1, 2, 3} could commit without node 1.

use std::collections::BTreeSet;

use crate::{Error, NodeId};

/// The number of voters below which none is demoted, so that every commit is on two disks.
pub const MIN_VOTER_COUNT: usize = 2;

/// A requested change of the members.
#[derive(Clone, Debug)]
pub(crate) enum MembershipChange {
    AddLearner(NodeId),
    RemoveLearner(NodeId),
    /// The former voter stays as a learner.
    DemoteVoter(NodeId),
    /// The former voters leave.
    ChangeVoters(BTreeSet<NodeId>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Configuration {
    /// A quorum is a majority of each set. There are two during a joint change.
    pub voter_sets: Vec<BTreeSet<NodeId>>,
    /// The voters and the learners.
    pub nodes: BTreeSet<NodeId>,
}

impl Configuration {
    pub fn list_voters(&self) -> BTreeSet<NodeId> {
        self.voter_sets.iter().flatten().copied().collect()
    }

    /// Returns the configuration that `leader` commits next, or `None` if `change` is complete.
    pub fn select_next(
        &self,
        change: &MembershipChange,
        leader: NodeId,
    ) -> Result<Option<Self>, Error> {
        let (mut next, voters) = (self.clone(), self.list_voters());
        match change {
            MembershipChange::AddLearner(node_id) => _ = next.nodes.insert(*node_id),
            MembershipChange::RemoveLearner(node_id) if voters.contains(node_id) => {
                return Err(Error::Refused(format!("node {node_id} is a voter")));
            }
            MembershipChange::RemoveLearner(node_id) => _ = next.nodes.remove(node_id),
            MembershipChange::DemoteVoter(node_id) => {
                let target = &voters - &[*node_id].into();
                if target.len() < MIN_VOTER_COUNT {
                    return Err(Error::Refused(format!(
                        "without node {node_id}, fewer than {MIN_VOTER_COUNT} voters would remain"
                    )));
                }
                next.voter_sets = self.select_voter_sets(&target, leader)?;
            }
            MembershipChange::ChangeVoters(target) => {
                next.voter_sets = self.select_voter_sets(target, leader)?;
                next.nodes = &self.nodes - &(&voters - &next.list_voters());
            }
        }
        Ok((next != *self).then_some(next))
    }

    fn select_voter_sets(
        &self,
        target: &BTreeSet<NodeId>,
        leader: NodeId,
    ) -> Result<Vec<BTreeSet<NodeId>>, Error> {
        if !target.contains(&leader) || !target.is_subset(&self.nodes) {
            return Err(Error::Refused(format!(
                "voters {target:?} must include the leader, and be among the members {:?}",
                self.nodes
            )));
        }
        let retained = self.voter_sets.last().filter(|_| !self.voter_sets.contains(target));
        Ok(retained.into_iter().chain([target]).cloned().collect())
    }
}
