//! Spreads the replica moves of busy nodes over time, so that they yield to requests.
//!
//! It performs no I/O, and the caller supplies the time. The limit is a rate and not a pause, so a
//! repair also finishes on a cluster that stays busy.

use std::collections::BTreeMap;
use std::time::Duration;

use lazypage_consensus::NodeId;
use tokio::time::Instant;

use crate::{METADATA_GROUP_ID, Topology};

/// The utilization from which a node's moves are paced. A move adds load to a node that has just
/// taken over the leaderships of a dead one.
const BUSY_UTILIZATION: f64 = 0.4;
/// The interval between the starts of two moves in which a busy node takes part.
const MAX_MOVE_INTERVAL: Duration = Duration::from_secs(4);
/// The interval is shorter if a node's replicas would otherwise take longer than this to move.
const MAX_REPAIR_DURATION: Duration = Duration::from_secs(120);

/// Remembers when each node last began to take part in a move.
#[derive(Default)]
pub(crate) struct MovePacer {
    start_times: BTreeMap<NodeId, Instant>,
}

impl MovePacer {
    /// Returns how many moves may start now on each busy node of `utilizations`.
    pub fn compute_start_limits(
        &self,
        topology: &Topology,
        utilizations: impl Iterator<Item = (NodeId, f64)>,
        now: Instant,
    ) -> BTreeMap<NodeId, usize> {
        let compute_limit = |node_id| {
            let mut groups = topology.groups.values().filter(|it| it.has_host(node_id));
            let replica_count = groups.clone().count();
            let interval = MAX_MOVE_INTERVAL.min(MAX_REPAIR_DURATION / replica_count.max(1) as u32);
            let elapsed = match self.start_times.get(&node_id) {
                Some(time) => now - *time,
                // An earlier controller has started this move, at an unknown time.
                None if groups.any(|it| it.moving_since.is_some()) => Duration::ZERO,
                None => interval,
            };
            elapsed.min(MAX_MOVE_INTERVAL).div_duration_f64(interval) as usize
        };
        let busy_nodes = utilizations.filter(|(_, utilization)| *utilization >= BUSY_UTILIZATION);
        busy_nodes.map(|(node_id, _)| (node_id, compute_limit(node_id))).collect()
    }

    /// Records the moves that the plan `next` starts.
    pub fn record_plan(&mut self, next: &Topology, now: Instant) {
        self.start_times.retain(|node_id, _| next.nodes.contains_key(node_id));
        for (_, assignment) in next.groups.range(..METADATA_GROUP_ID) {
            if assignment.moving_since > Some(next.version) {
                self.start_times.extend(assignment.list_hosts().into_iter().map(|id| (id, now)));
            }
        }
    }
}
