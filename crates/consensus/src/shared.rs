//! The part of a replica that the driver shares with the group's handles.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::applied::{AppliedState, ErasedMachine};
use crate::markers::Markers;
use crate::proposal::ProposalQueue;
use crate::raft::FollowerStatus;
use crate::{DiskPressure, GroupId, GroupStatus, HostConfig, NodeId};

/// What the application sets.
#[derive(Default)]
pub(crate) struct Settings {
    pub seed_nodes: BTreeSet<NodeId>,
    pub preferred_leader: Option<NodeId>,
    /// See [`rank_leaders`].
    pub cluster_node_count: usize,
    /// Before this time, leadership is not transferred to the preferred leader.
    pub balancing_resumes_at: Option<Instant>,
    /// The nodes that an operator has declared lost, and when that declaration expires.
    pub lost_nodes: Option<(BTreeSet<NodeId>, Instant)>,
}

/// What changes too often to be part of the status.
#[derive(Default)]
pub(crate) struct Observations {
    pub last_contact_time: Option<Instant>,
    /// Present on the leader.
    pub followers: Option<Vec<FollowerStatus>>,
    pub disk_pressure: DiskPressure,
}

pub(crate) struct SharedReplica {
    pub group_id: GroupId,
    pub applied: AppliedState,
    pub proposals: ProposalQueue,
    pub status: watch::Sender<GroupStatus>,
    pub is_stopped: watch::Sender<bool>,
    pub settings: Mutex<Settings>,
    pub observations: Mutex<Observations>,
    pub markers: Mutex<Markers>,
}

impl SharedReplica {
    pub fn new(
        group_id: GroupId,
        machine: Arc<dyn ErasedMachine>,
        config: &HostConfig,
        application_runtime: Handle,
    ) -> Self {
        Self {
            group_id,
            applied: AppliedState::new(machine),
            proposals: ProposalQueue::new(config),
            status: watch::Sender::default(),
            is_stopped: watch::Sender::new(false),
            settings: Mutex::default(),
            observations: Mutex::default(),
            markers: Markers::new(group_id, config.marker_store.clone(), application_runtime)
                .into(),
        }
    }

    /// Returns the voters and learners in the order of preference for leadership.
    pub fn rank_members(&self) -> Vec<NodeId> {
        let Settings { preferred_leader, cluster_node_count, .. } = *self.settings.lock();
        let membership = &self.status.borrow().membership;
        let members = &membership.voters | &membership.learners;
        rank_leaders(self.group_id, &members, preferred_leader, cluster_node_count)
    }

    /// Returns the voters in that order, which stays the same when an absent voter is demoted.
    pub fn rank_voters(&self) -> Vec<NodeId> {
        let mut ranking = self.rank_members();
        let voters = &self.status.borrow().membership.voters;
        ranking.retain(|node_id| voters.contains(node_id));
        ranking
    }

    pub async fn wait_until_stopped(&self) {
        let _ = self.is_stopped.subscribe().wait_for(|is_stopped| *is_stopped).await;
    }
}

/// Returns `members` in the order in which they should lead a group. The first that is up to date
/// gets the leadership, so a client can know in advance who succeeds an absent leader.
///
/// The ids of the groups that one node leads are `cluster_node_count` apart, so their standbys alternate.
pub fn rank_leaders(
    group_id: GroupId,
    members: &BTreeSet<NodeId>,
    preferred: Option<NodeId>,
    cluster_node_count: usize,
) -> Vec<NodeId> {
    let mut ranking = Vec::from_iter(members.iter().copied());
    let (group_id, member_count) = (group_id as usize, ranking.len().max(1));
    let preferred_index = ranking.iter().position(|member| Some(*member) == preferred);
    ranking.rotate_left(preferred_index.unwrap_or(group_id % member_count));
    // The groups of an absent node are spread over the other members.
    if let [_, others @ ..] = &mut ranking[..] {
        let stride = member_count.max(cluster_node_count);
        others.rotate_left(group_id / stride % others.len().max(1));
    }
    ranking
}
