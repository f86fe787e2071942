//! Incarnations, which keep two processes with one node id from both taking part in a group.
//!
//! A replica draws an incarnation before it recovers, and each of its messages carries it. A peer
//! stores the highest one that it has seen before it reports, and refuses all lower ones. So once a
//! recovery is complete, no voter counts a vote or an acknowledgement of an earlier process. If that
//! process still runs, the refusal makes it recover again.
//!
//! A replica that has lost these values, or joins later, gets them with the reports of its recovery,
//! and from the leader with each membership.

use std::collections::BTreeMap;

use crate::NodeId;
use crate::context::Context;
use crate::wal::Record;

/// A count of recoveries in the high half, and a random value in the low half.
pub(crate) type Incarnation = u64;
pub(crate) type Incarnations = BTreeMap<NodeId, Incarnation>;

impl Context<'_> {
    /// Returns the highest known incarnation of a peer, or the current one of this node.
    pub fn get_incarnation(&self, node_id: NodeId) -> Incarnation {
        self.read_log(|log| log.incarnations.get(&node_id).copied().unwrap_or(0))
    }

    /// Returns whether the log holds everything that this replica's incarnation has acknowledged, and
    /// that incarnation has completed its recovery.
    pub fn has_current_log(&self) -> bool {
        let incarnation = self.get_incarnation(self.node_id);
        self.read_log(|log| {
            log.state.is_trusted
                && incarnation != 0
                && log.state.recovered_incarnation == incarnation
        })
    }

    /// Fences the previous process of a replica that resumes. The new incarnation stays below every
    /// drawn one that has superseded the old, so the voters that know such a one still refuse it.
    pub fn advance_incarnation(&self) {
        let incarnation = self.get_incarnation(self.node_id).saturating_add(1);
        self.write_records([Record::Incarnations([(self.node_id, incarnation)].into())]);
    }

    /// Gives this replica an incarnation above both its last one and `superseding`.
    #[allow(clippy::disallowed_methods, reason = "the simulation seeds it")]
    pub fn draw_incarnation(&self, superseding: Incarnation) {
        let previous = self.get_incarnation(self.node_id).max(superseding);
        let incarnation =
            (previous | u64::from(u32::MAX)).saturating_add(1 + u64::from(rand::random::<u32>()));
        self.write_records([Record::Incarnations([(self.node_id, incarnation)].into())]);
    }

    /// Stores those of `incarnations` that belong to peers and exceed the known ones.
    pub fn merge_incarnations(&self, mut incarnations: Incarnations) {
        incarnations.retain(|&id, value| id != self.node_id && *value > self.get_incarnation(id));
        if !incarnations.is_empty() {
            self.write_records([Record::Incarnations(incarnations)]);
        }
    }
}
