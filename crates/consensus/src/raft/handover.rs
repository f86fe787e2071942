//! A leader that cannot serve passes its leadership to a voter that can.
//!
//! The rule compares the leader with each follower, so an outage that all share moves nothing: the
//! follower must have been healthy during the whole of the leader's last [`HANDOVER_TICKS`] of failure.
//! Nodes notice a shared outage, and its end, within less time of each other
//! (`journal/decisions/leader-handover.md`).

use super::progress::Progress;
use super::state::Raft;
use crate::context::Context;
use crate::{Health, NodeId};

const HANDOVER_TICKS: u32 = 25;
/// The duration of one fsync, in ticks, from which a follower is degraded.
const DEGRADED_STALL_TICKS: u32 = 5;
/// The same from which a leader has failed. A disk whose fsyncs take up to 3 s is only slow.
const FAILED_STALL_TICKS: u32 = 8;
/// The number of ticks without a reply from which a follower's last report is outdated.
const REPORT_TIMEOUT_TICKS: u32 = 5;

impl Progress {
    /// Returns whether the follower answers, and could store a vote.
    fn can_vote(&self) -> bool {
        self.silent_ticks < REPORT_TIMEOUT_TICKS && self.stalled_ticks == 0
    }
}

impl Raft {
    /// Returns the health that this follower reports to its leader.
    pub(super) fn compute_reported_health(&self, context: &Context) -> Health {
        let may_lead = self.may_campaign(context)
            && !context.is_releasing_leadership
            && context.count_stalled_ticks() < DEGRADED_STALL_TICKS;
        if may_lead { context.health } else { context.health.max(Health::Degraded) }
    }

    /// Counts a tick, and starts a transfer to the first of `list_targets` that would serve better.
    pub fn check_handover(
        &mut self,
        context: &Context,
        list_targets: impl FnOnce() -> Vec<NodeId>,
    ) {
        self.has_handed_over &= context.health == Health::Failed;
        let Some(leader) = &mut self.leader else { return };
        let is_follower_quorum = |predicate: &dyn Fn(&Progress) -> bool| {
            let is_counted = |node_id| leader.followers.get(&node_id).is_some_and(predicate);
            self.membership.configuration.is_quorum(is_counted)
        };
        // A leader with either of these faults cannot vote for its successor.
        let is_disk_stalled = context.count_stalled_ticks() >= FAILED_STALL_TICKS
            && is_follower_quorum(&Progress::can_vote);
        let is_unreachable = is_follower_quorum(&|it| it.can_vote() && it.is_leader_unreachable);
        let has_failed = context.health == Health::Failed || is_disk_stalled || is_unreachable;
        for progress in leader.followers.values_mut() {
            let is_healthier =
                has_failed && progress.can_vote() && progress.health == Health::Healthy;
            progress.healthier_ticks =
                if is_healthier { progress.healthier_ticks.saturating_add(1) } else { 0 };
        }
        let is_due = |progress: &Progress| progress.healthier_ticks >= HANDOVER_TICKS;
        if !leader.followers.values().any(is_due) {
            return;
        }
        let mut targets = list_targets();
        targets.retain(|node_id| leader.followers.get(node_id).is_some_and(is_due));
        if let Some(target) = targets.into_iter().find(|it| self.start_draining(*it)) {
            tracing::warn!(
                group_id = context.group_id,
                target,
                health = ?context.health,
                is_disk_stalled,
                is_unreachable,
                "this node cannot serve; transferring leadership"
            );
            self.has_handed_over = context.health == Health::Failed;
            // After a failed transfer, writes continue for a whole period.
            let followers = self.leader.iter_mut().flat_map(|it| it.followers.values_mut());
            followers.for_each(|progress| progress.healthier_ticks = 0);
        }
    }

    /// Returns whether the follower `node_id` reports that it could not serve as the leader.
    pub fn has_failed_follower(&self, node_id: NodeId) -> bool {
        let follower = self.leader.as_ref().and_then(|leader| leader.followers.get(&node_id));
        follower.is_some_and(|progress| progress.health == Health::Failed)
    }
}
