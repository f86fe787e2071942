//! Decides whether a membership with few voters may have been replaced without their knowledge.

use tokio::time::Instant;

use crate::NodeId;
use crate::context::Context;
use crate::entry::{LogId, StoredMembership};
use crate::era::{get_era_end, get_era_start};
use crate::markers::{MarkerRequest, Markers};

/// The number of heartbeat intervals for which one of two voters waits for the marker, if its log is
/// intact and the other voter is running.
const OPTIONAL_LOAD_INTERVALS: u32 = 5;

/// The search for the marker of one membership.
pub(super) struct MarkerCheck {
    log_id: LogId,
    /// One of two voters also looks for the marker of a force.
    loads: Vec<MarkerRequest<bool>>,
    optional_deadline: Instant,
    /// Starts with the first call of `denies_replacement_on_all_disks`.
    load_from_all_disks: Option<MarkerRequest<bool>>,
}

/// Returns the id of the marker that the voter `node_id` must look for under `membership`.
fn select_marker_id(membership: &StoredMembership, node_id: NodeId) -> Option<LogId> {
    let (log_id, configuration) = (membership.log_id?, &membership.configuration);
    if configuration.list_voters() == [node_id].into() {
        return Some(get_era_start(log_id.term));
    }
    configuration.needs_voter(node_id).then_some(log_id)
}

impl MarkerCheck {
    /// Makes `check` the search that `membership` needs, if any.
    pub fn follow_membership(
        check: &mut Option<Self>,
        context: &Context,
        markers: &Markers,
        membership: &StoredMembership,
    ) {
        let log_id = select_marker_id(membership, context.node_id);
        if check.as_ref().map(|it| it.log_id) != log_id {
            let optional_deadline =
                context.now + context.heartbeat_interval * OPTIONAL_LOAD_INTERVALS;
            *check = log_id.map(|log_id| Self {
                log_id,
                loads: ([log_id]
                    .into_iter()
                    .chain((log_id.index > 0).then(|| get_era_end(log_id.term))))
                .map(|id| markers.start_load(id))
                .collect(),
                optional_deadline,
                load_from_all_disks: None,
            });
        }
    }

    pub fn is_found(&self) -> bool {
        let mut loads = self.loads.iter().chain(&self.load_from_all_disks);
        loads.any(|load| load.get_result() == Some(&true))
    }

    /// Returns whether object storage has answered that neither of the two voters was replaced.
    pub fn denies_replacement(&self) -> bool {
        self.loads[0].get_result() == Some(&false)
    }

    /// Like [`Self::denies_replacement`], but a marker whose only copies are on a dead machine and on
    /// a disk that was rolled back is not missed.
    pub fn denies_replacement_on_all_disks(&mut self, markers: &Markers) -> bool {
        let start_load = || markers.start_load_from_all_disks(self.log_id);
        self.load_from_all_disks.get_or_insert_with(start_load).get_result() == Some(&false)
    }

    /// Returns whether the recovery must still wait for the result.
    pub fn is_pending(&self, now: Instant, is_required: bool) -> bool {
        !self.is_found()
            && self.loads.iter().any(|load| load.get_result().is_none())
            && (is_required || now < self.optional_deadline)
    }
}
