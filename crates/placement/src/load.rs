//! Measures a node's load for its heartbeats.

use std::collections::BTreeMap;
use std::time::Duration;

use lazypage_consensus::{GroupId, SyncStatistics};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// The utilization from which a node builds larger entries and may give up leaderships.
pub(crate) const HIGH_UTILIZATION: f64 = 0.6;
/// The time constant of the moving averages.
const SMOOTHING_TIME: Duration = Duration::from_millis(1500);

/// Moving averages of a node's load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeLoad {
    /// The busy fraction of the node's processors, from 0 to 1.
    pub utilization: f64,
    /// Whether requests wait for the processors. Background work alone can also keep them busy.
    pub is_saturated: bool,
    /// The duration of an fsync of the node's log, in seconds. It tends to 0 without writes.
    pub sync_seconds: f64,
    /// The commands per second that each local shard replica applies.
    pub command_rates: BTreeMap<GroupId, f64>,
}

/// Cumulative counters at one instant.
pub(crate) struct LoadSample {
    pub time: Instant,
    pub busy_time: Duration,
    pub is_saturated: bool,
    pub syncs: SyncStatistics,
    pub command_counts: BTreeMap<GroupId, u64>,
}

#[derive(Default)]
pub(crate) struct LoadMeter {
    previous: Option<LoadSample>,
    load: NodeLoad,
}

impl LoadMeter {
    /// Includes the interval that `sample` ends in the averages, and returns them.
    pub fn record_sample(&mut self, sample: LoadSample) -> NodeLoad {
        if let Some(previous) = self.previous.take().filter(|it| it.time < sample.time) {
            let elapsed = sample.time - previous.time;
            let weight = 1.0 - (-elapsed.div_duration_f64(SMOOTHING_TIME)).exp();
            let smooth_rate = |average: f64, increase: f64| {
                average + weight * (increase / elapsed.as_secs_f64() - average)
            };
            let busy_seconds = sample.busy_time.saturating_sub(previous.busy_time).as_secs_f64();
            let command_rates = sample.command_counts.iter().map(|(id, count)| {
                let increase =
                    previous.command_counts.get(id).map_or(0, |it| count.saturating_sub(*it));
                let average = self.load.command_rates.get(id).copied().unwrap_or(0.0);
                (*id, smooth_rate(average, increase as f64))
            });
            let sync_time = sample.syncs.sync_time.saturating_sub(previous.syncs.sync_time);
            let sync_count = sample.syncs.sync_count - previous.syncs.sync_count;
            let sync_seconds = sync_time.as_secs_f64() / sync_count.max(1) as f64;
            self.load = NodeLoad {
                is_saturated: sample.is_saturated,
                sync_seconds: self.load.sync_seconds
                    + weight * (sync_seconds - self.load.sync_seconds),
                utilization: smooth_rate(self.load.utilization, busy_seconds).min(1.0),
                command_rates: command_rates.collect(),
            };
        }
        self.previous = Some(sample);
        self.load.clone()
    }
}
