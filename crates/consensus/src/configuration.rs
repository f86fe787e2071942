//! The members of a group, and the steps by which they change.
//!
//! Every change of voters is joint, even that of a single voter. A replica with an empty disk asks
//! only the voters of the newest membership that it learns of, so one of those must know of the next
//! membership. A direct step from voters {1, 2} to {1, 2, 3} could commit without node 1.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Error, Membership, NodeId};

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

/// Its encoding is part of the write-ahead log's stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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

    pub fn from_voters(voters: BTreeSet<NodeId>) -> Self {
        Self { nodes: voters.clone(), voter_sets: vec![voters] }
    }

    pub fn is_voter(&self, node_id: NodeId) -> bool {
        self.voter_sets.iter().any(|voters| voters.contains(&node_id))
    }

    /// Returns whether the nodes that satisfy `predicate` form a quorum.
    pub fn is_quorum(&self, predicate: impl Fn(NodeId) -> bool) -> bool {
        self.compute_quorum_value(|node_id| predicate(node_id).into()) > 0
    }

    /// Returns the highest value that the values of a quorum reach.
    pub fn compute_quorum_value(&self, get_value: impl Fn(NodeId) -> u64) -> u64 {
        let compute_majority_value = |voters: &BTreeSet<NodeId>| {
            let values = || voters.iter().map(|node_id| get_value(*node_id));
            let is_reached =
                |value: &u64| 2 * values().filter(|it| it >= value).count() > voters.len();
            values().filter(is_reached).max().unwrap_or(0)
        };
        self.voter_sets.iter().map(compute_majority_value).min().unwrap_or(0)
    }

    /// Returns whether `node_id` is one of only two voters, so that no quorum lacks it.
    pub fn needs_voter(&self, node_id: NodeId) -> bool {
        self.voter_sets.iter().any(|voters| voters.len() == 2 && voters.contains(&node_id))
    }

    /// Replaces `lost_node` with `substitute` wherever it is one of two voters. The other voter is
    /// in every quorum before and after, so the step needs no joint change.
    pub fn replace_voter(&self, lost_node: NodeId, substitute: NodeId) -> Option<Self> {
        let mut next = self.clone();
        for voters in &mut next.voter_sets {
            if voters.len() == 2 && voters.remove(&lost_node) && !voters.insert(substitute) {
                return None;
            }
        }
        (next != *self && self.nodes.contains(&substitute)).then_some(next)
    }

    pub fn describe(&self, is_committed: bool) -> Membership {
        let voters = self.list_voters();
        Membership {
            changing_voters: match &self.voter_sets[..] {
                [old, new] => old ^ new,
                _ => BTreeSet::new(),
            },
            learners: &self.nodes - &voters,
            voters,
            is_joint: self.voter_sets.len() > 1,
            is_committed,
        }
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
