//! Tells the consensus host whether this node could serve as a leader.
//!
//! A leader compares its health with that of its followers. So a fault counts here only if a follower
//! would notice it too, or has been shown not to share it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use lazypage_consensus::Health;
use tokio::time::{Instant, sleep};

use super::{Location, get_ownership, put_faults::run_put_monitor};
use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Object storage is unreachable once the probe has had no answer for this long.
const MAX_PROBE_DELAY: Duration = Duration::from_millis(500);
/// A saturated node may itself delay the answers, and its shards would overload the next leader. A
/// recurring outage may be random failures that all nodes share. In both cases, a node fails only after
/// object storage has been unreachable for this long.
const TOLERATED_OUTAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// An outage is recurring if it starts within this time of the end of the previous one.
const RECURRENCE_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
struct OutageHistory {
    has_reached_storage: bool,
    /// That of the current outage.
    start_time: Option<Instant>,
    /// That of the previous outage. The wait for the first answer after a start is none.
    end_time: Option<Instant>,
}

impl OutageHistory {
    fn record_sample(&mut self, reaches_storage: bool, now: Instant) {
        if !reaches_storage {
            self.start_time.get_or_insert(now);
        } else if self.start_time.take().is_some() && self.has_reached_storage {
            self.end_time = Some(now);
        }
        self.has_reached_storage |= reaches_storage;
    }

    fn is_recurring(&self) -> bool {
        let times = self.start_time.zip(self.end_time);
        times.is_some_and(|(start_time, end_time)| start_time < end_time + RECURRENCE_INTERVAL)
    }
}

/// `outage_duration` is for how long object storage has been unreachable, if it is.
/// `is_usable` is false if the node cannot load its token keys, or only its own puts fail.
fn compute_health(
    is_usable: bool,
    outage_duration: Option<Duration>,
    is_tolerated: bool,
) -> Health {
    match outage_duration {
        _ if !is_usable => Health::Failed,
        None => Health::Healthy,
        Some(duration) if is_tolerated && duration < TOLERATED_OUTAGE_TIMEOUT => Health::Degraded,
        Some(_) => Health::Failed,
    }
}

/// Runs until it is dropped.
pub async fn run_health_monitor(node: &Node, location: &Location) {
    let has_put_fault = AtomicBool::new(false);
    tokio::join!(
        biased;
        run_report_loop(node, location, &has_put_fault),
        run_put_monitor(node, &has_put_fault)
    );
}

async fn run_report_loop(node: &Node, location: &Location, has_put_fault: &AtomicBool) {
    let mut outages = OutageHistory::default();
    loop {
        let reaches_storage = get_ownership(node).get_probe_delay() < MAX_PROBE_DELAY
            && location.reaches_enough_stores();
        outages.record_sample(reaches_storage, Instant::now());
        node.topology.local.host.set_health(compute_health(
            !node.token_verifier.has_failed_reload() && !has_put_fault.load(Relaxed),
            outages.start_time.map(|time| time.elapsed()),
            node.admission.is_saturated() || outages.is_recurring(),
        ));
        sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outage_is_recurring_only_soon_after_another() {
        let (mut outages, start_time) = (OutageHistory::default(), Instant::now());
        for (seconds, reaches_storage, expected) in [
            (0, false, false),
            (1, true, false),
            (2, false, false),
            (3, true, false),
            (62, false, true),
            (70, false, true),
            (71, true, false),
            (131, false, false),
        ] {
            outages.record_sample(reaches_storage, start_time + Duration::from_secs(seconds));
            assert_eq!(outages.is_recurring(), expected, "{seconds} s");
        }
    }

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
