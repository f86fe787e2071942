//! Measures a node's load for its heartbeats.

use std::collections::BTreeMap;
use std::time::Duration;

use lazypage_consensus::{GroupId, SyncStatistics};
use lazypage_core::format::Optional;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// The utilization from which a node builds larger entries and may give up leaderships.
pub(crate) const HIGH_UTILIZATION: f64 = 0.6;
/// The time constant of the moving averages.
const SMOOTHING_TIME: Duration = Duration::from_millis(1500);
/// The ratio of all CPU time that a shard's requests cause to the measured part. The rest is in
/// QUIC, Raft, flushes and the kernel.
const REQUEST_OVERHEAD_FACTOR: f64 = 1.5;

/// Moving averages of a node's load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeLoad {
    /// The busy fraction of the node's processors, from 0 to 1.
    pub utilization: f64,
    /// Whether requests wait for the processors. Background work alone can also keep them busy.
    pub is_saturated: bool,
    /// The duration of an fsync of the node's log, in seconds. It tends to 0 without writes.
    pub sync_seconds: f64,
    /// The commands per second that each local shard replica applies. A controller of 0.4.0 needs it.
    pub command_rates: BTreeMap<GroupId, f64>,
    /// The part of `utilization` that the requests of each local shard replica cause.
    #[serde(default, with = "Optional::<4>")]
    pub shard_utilizations: BTreeMap<GroupId, f64>,
    /// The number of the node's processors. It is 0 for a node of 0.4.0.
    #[serde(default, with = "Optional::<5>")]
    pub processor_count: u32,
    /// The part of `utilization` that a hypervisor withholds.
    #[serde(default, with = "Optional::<6>")]
    pub withheld_utilization: f64,
    /// Whether the node could not serve as a leader, whatever its load.
    #[serde(default, with = "Optional::<7>")]
    pub has_failed: bool,
}

/// The CPU time that a node has spent on requests, since any fixed instant.
#[derive(Clone, Debug, Default)]
pub struct RequestCpuTimes {
    /// For each local shard replica. It includes the time of SQL workers.
    pub by_shard: BTreeMap<GroupId, Duration>,
    /// The time that a hypervisor has withheld from them, averaged over the processors.
    pub withheld_time: Duration,
    /// The number of processors that share this time.
    pub processor_count: u32,
}

/// Cumulative counters at one instant.
pub(crate) struct LoadSample {
    pub time: Instant,
    pub busy_time: Duration,
    pub is_saturated: bool,
    pub syncs: SyncStatistics,
    pub command_counts: BTreeMap<GroupId, u64>,
    pub cpu_times: RequestCpuTimes,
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
            let processor_count = sample.cpu_times.processor_count;
            let shard_seconds = sample.cpu_times.by_shard.iter().map(|(id, time)| {
                let previous_time = previous.cpu_times.by_shard.get(id).unwrap_or(time);
                (*id, time.saturating_sub(*previous_time).as_secs_f64())
            });
            // The shards together cause at most the node's busy time.
            let total_seconds: f64 = shard_seconds.clone().map(|(_, seconds)| seconds).sum();
            let factor = (REQUEST_OVERHEAD_FACTOR / f64::from(processor_count.max(1)))
                .min(busy_seconds / total_seconds.max(f64::MIN_POSITIVE));
            let shard_utilizations = shard_seconds.map(|(id, seconds)| {
                let average = self.load.shard_utilizations.get(&id).copied().unwrap_or(0.0);
                (id, smooth_rate(average, factor * seconds))
            });
            let withheld_time =
                sample.cpu_times.withheld_time.saturating_sub(previous.cpu_times.withheld_time);
            let withheld_seconds = withheld_time.as_secs_f64().min(busy_seconds);
            let sync_time = sample.syncs.sync_time.saturating_sub(previous.syncs.sync_time);
            let sync_count = sample.syncs.sync_count - previous.syncs.sync_count;
            let sync_seconds = sync_time.as_secs_f64() / sync_count.max(1) as f64;
            self.load = NodeLoad {
                is_saturated: sample.is_saturated,
                sync_seconds: self.load.sync_seconds
                    + weight * (sync_seconds - self.load.sync_seconds),
                utilization: smooth_rate(self.load.utilization, busy_seconds).min(1.0),
                command_rates: command_rates.collect(),
                shard_utilizations: shard_utilizations.collect(),
                processor_count,
                withheld_utilization: smooth_rate(self.load.withheld_utilization, withheld_seconds),
                has_failed: false,
            };
        }
        self.previous = Some(sample);
        self.load.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the utilizations of two shards that use 0.4 and 2 of 8 processors.
    fn measure_shards(utilization: f64) -> Vec<f64> {
        let (mut meter, start_time) = (LoadMeter::default(), Instant::now());
        let record_sample = |seconds| {
            let elapsed = Duration::from_secs(seconds);
            let by_shard = [(0, elapsed.mul_f64(0.4)), (1, 2 * elapsed)].into();
            meter.record_sample(LoadSample {
                time: start_time + elapsed,
                busy_time: elapsed.mul_f64(utilization),
                is_saturated: false,
                syncs: SyncStatistics::default(),
                command_counts: BTreeMap::new(),
                cpu_times: RequestCpuTimes { by_shard, processor_count: 8, ..Default::default() },
            })
        };
        let loads = Vec::from_iter((0..60).map(record_sample));
        loads[59].shard_utilizations.values().map(|it| (it * 1000.0).round() / 1000.0).collect()
    }

    #[test]
    fn shards_get_their_cpu_time_with_its_overhead_up_to_the_utilization() {
        assert_eq!(measure_shards(0.9), [0.075, 0.375]);
        assert_eq!(measure_shards(0.36), [0.06, 0.3]);
        assert_eq!(measure_shards(0.0), [0.0, 0.0]);
    }
}
