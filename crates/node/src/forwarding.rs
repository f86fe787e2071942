//! What a node records about forwarded requests: their causes, and the handshakes that follow them.

use std::{
    collections::HashSet,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use parking_lot::Mutex;

use crate::topology::Topology;

/// The limit on handshakes that bypass admission in a row.
const MAX_CONTINUATION_CREDIT: u32 = 256;

#[derive(Default)]
pub struct ForwardingRecords {
    /// The shards that this process has led.
    led_shard_ids: Mutex<HashSet<u32>>,
    /// The number of handshakes that may still continue an admitted wake.
    continuation_credit: AtomicU32,
}

impl ForwardingRecords {
    /// Notes the shards that this node leads now.
    pub fn record_leaderships(&self, topology: &Topology) {
        let shards = topology.list_shards().into_iter().filter(|it| it.get_status().is_serving);
        self.led_shard_ids.lock().extend(shards.map(|it| it.get_group().get_group_id()));
    }

    /// Counts a request that node `node_id` forwards to `leader_id`, by the probable cause.
    pub fn count_cause(&self, topology: &Topology, shard_id: u32, node_id: u64, leader_id: u64) {
        let placement = topology.directory.get_topology();
        let default_leader = placement.groups.get(&shard_id).and_then(|it| it.default_leader);
        if default_leader == Some(node_id) || self.led_shard_ids.lock().contains(&shard_id) {
            metrics::counter!("lazypage_outdated_leader_forwards_total").increment(1);
        } else if placement.find_standby(shard_id, leader_id) == Some(node_id) {
            metrics::counter!("lazypage_standby_forwards_total").increment(1);
        } else {
            metrics::counter!("lazypage_other_forwards_total").increment(1);
        }
    }

    /// Lets one more device connect, after this node has admitted its forwarded request.
    pub fn add_continuation_credit(&self) {
        let increment = |credit| (credit < MAX_CONTINUATION_CREDIT).then_some(credit + 1);
        _ = self.continuation_credit.fetch_update(Relaxed, Relaxed, increment);
    }

    /// Returns whether a handshake that claims to continue a wake is admitted as one. The claim is
    /// not authenticated, so the forwarded requests bound their number.
    pub fn take_continuation_credit(&self) -> bool {
        self.continuation_credit.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn continuations_are_bounded_by_the_forwarded_requests() {
        let records = ForwardingRecords::default();
        for (request_count, expected_count) in [(0, 0), (3, 3), (1000, MAX_CONTINUATION_CREDIT)] {
            (0..request_count).for_each(|_| records.add_continuation_credit());
            let admitted = (0..2000).filter(|_| records.take_continuation_credit());
            assert_eq!(admitted.count() as u32, expected_count);
        }
    }
}
