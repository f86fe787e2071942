//! Detects that object storage refuses the puts of this node, and accepts those of another.
//!
//! Followers store nothing, so they probe only when a leader that cannot flush asks them to. If their
//! puts fail too, no shard moves (`journal/bugs/bug-k856-leader-with-denied-puts.md`).

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use lazypage_consensus::NodeId;
use tokio::time::{sleep, timeout};

use super::get_ownership;
use crate::node::Node;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// On slow storage, a probe may wait behind the node's other puts.
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);
/// The number of consecutive rounds in which only this node's probe must fail. Random failures that
/// all nodes share rarely cause that many.
const MIN_FAILED_ROUND_COUNT: u32 = 3;

/// Lists the other voters of one shard that this node leads and cannot store, if there is one.
fn list_successors(node: &Node) -> Option<BTreeSet<NodeId>> {
    let shard = node.topology.list_shards().into_iter().find(|shard| {
        let is_put_step = |step: &str| matches!(step, "put" | "flush" | "checkpoint");
        shard.get_status().is_serving
            && shard.list_storage_faults().iter().any(|fault| is_put_step(&fault.step))
    })?;
    Some(shard.get_status().membership.voters.into_iter().filter(|id| *id != node.id).collect())
}

async fn probe_local_put(node: &Node) -> bool {
    matches!(timeout(PROBE_TIMEOUT, get_ownership(node).probe_put()).await, Ok(Ok(())))
}

/// Returns whether this node cannot store a shard, and its probe fails while that of a voter succeeds.
async fn run_probe_round(node: &Node) -> bool {
    let Some(node_ids) = list_successors(node) else { return false };
    // The local probe is the later one, so the end of a shared outage does not look like a local fault.
    node.topology.placement.probe_remote_puts(node_ids).await && !probe_local_put(node).await
}

/// Keeps `has_put_fault` set from the detection until a local probe succeeds. Runs until it is dropped.
pub(super) async fn run_put_monitor(node: &Node, has_put_fault: &AtomicBool) {
    loop {
        let mut failed_round_count = 0;
        while failed_round_count < MIN_FAILED_ROUND_COUNT {
            sleep(PROBE_INTERVAL).await;
            failed_round_count =
                if run_probe_round(node).await { failed_round_count + 1 } else { 0 };
        }
        tracing::error!("object storage accepts puts from another node, but not from this one");
        has_put_fault.store(true, Relaxed);
        while !probe_local_put(node).await {
            sleep(PROBE_INTERVAL).await;
        }
        tracing::info!("object storage accepts this node's puts again");
        has_put_fault.store(false, Relaxed);
    }
}
