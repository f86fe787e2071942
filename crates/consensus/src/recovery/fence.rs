//! A leader's record of what each follower has acknowledged.
//!
//! The record is in memory, so no old disk affects it. Once a follower has restarted and read it,
//! no acknowledgement of the follower's previous process reaches Raft.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::NodeId;
use crate::raft::LogId;

#[derive(Default)]
struct Follower {
    /// The number of recovery queries from this follower.
    epoch: u64,
    acknowledged: Option<LogId>,
}

/// The highest acknowledgement from each follower since the local replica started.
#[derive(Default)]
pub(crate) struct AcknowledgementFence(Mutex<BTreeMap<NodeId, Follower>>);

impl AcknowledgementFence {
    /// Returns the epoch in which a request to `node_id` is sent.
    pub fn get_epoch(&self, node_id: NodeId) -> u64 {
        self.0.lock().entry(node_id).or_default().epoch
    }

    /// Records the reply to a request of `epoch`. Returns false if it must be treated as lost.
    pub fn admit_acknowledgement(&self, node_id: NodeId, epoch: u64, id: Option<LogId>) -> bool {
        let mut followers = self.0.lock();
        let follower = followers.entry(node_id).or_default();
        if follower.epoch == epoch {
            follower.acknowledged = follower.acknowledged.max(id);
        }
        follower.epoch == epoch
    }

    /// Invalidates the unanswered requests to `node_id`, and returns its highest acknowledgement.
    pub fn advance_epoch(&self, node_id: NodeId) -> Option<LogId> {
        let mut followers = self.0.lock();
        let follower = followers.entry(node_id).or_default();
        follower.epoch += 1;
        follower.acknowledged
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::build_log_id;

    #[test]
    fn acknowledgement_is_either_reported_or_refused() {
        let fence = AcknowledgementFence::default();
        let [first, second] = [1, 2].map(|index| Some(build_log_id(1, index)));
        let (epoch, other_epoch) = (fence.get_epoch(2), fence.get_epoch(3));
        assert!(fence.admit_acknowledgement(2, epoch, first));
        assert!(fence.admit_acknowledgement(2, epoch, None));
        assert_eq!(fence.advance_epoch(2), first);
        assert!(!fence.admit_acknowledgement(2, epoch, second));
        assert!(fence.admit_acknowledgement(3, other_epoch, second));
        assert_eq!(fence.advance_epoch(2), first);
        assert!(fence.admit_acknowledgement(2, fence.get_epoch(2), second));
    }
}
