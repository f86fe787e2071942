//! Tells the consensus host whether this node could serve as a leader.
//!
//! Only faults that a follower notices too count here, since a leader compares its health with theirs.

use std::time::Duration;

use lazypage_consensus::Health;
use tokio::time::{Instant, sleep};

use super::{Location, get_ownership};
use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Object storage is unreachable once the probe has had no answer for this long.
const MAX_PROBE_DELAY: Duration = Duration::from_millis(500);
/// A saturated node may itself delay the answers, and its shards would overload the next leader. So
/// it fails only after object storage has been unreachable for this long.
const SATURATED_OUTAGE_TIMEOUT: Duration = Duration::from_secs(10);

/// `outage_duration` is for how long object storage has been unreachable, if it is.
fn compute_health(has_keys: bool, outage_duration: Option<Duration>, is_saturated: bool) -> Health {
    match outage_duration {
        _ if !has_keys => Health::Failed,
        None => Health::Healthy,
        Some(duration) if is_saturated && duration < SATURATED_OUTAGE_TIMEOUT => Health::Degraded,
        Some(_) => Health::Failed,
    }
}

/// Runs until it is dropped.
pub async fn run_health_monitor(node: &Node, location: &Location) {
    let mut outage_start_time = None;
    loop {
        let reaches_storage = get_ownership(node).get_probe_delay() < MAX_PROBE_DELAY
            && location.reaches_enough_stores();
        outage_start_time = (!reaches_storage).then(|| outage_start_time.unwrap_or(Instant::now()));
        node.topology.local.host.set_health(compute_health(
            !node.token_verifier.has_failed_reload(),
            outage_start_time.map(|time| time.elapsed()),
            node.admission.is_saturated(),
        ));
        sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saturated_node_fails_only_after_a_long_outage() {
        for (outage_seconds, is_saturated, expected) in [
            (None, true, Health::Healthy),
            (Some(0), false, Health::Failed),
            (Some(9), true, Health::Degraded),
            (Some(10), true, Health::Failed),
        ] {
            let duration = outage_seconds.map(Duration::from_secs);
            assert_eq!(compute_health(true, duration, is_saturated), expected, "{duration:?}");
            assert_eq!(compute_health(false, duration, is_saturated), Health::Failed);
        }
    }
}
