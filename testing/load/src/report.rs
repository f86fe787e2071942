//! The JSON report of a run.

mod phases;
mod table;

use std::collections::BTreeMap;

use serde::Serialize;

pub use self::phases::PhaseReport;
use crate::options::{Mode, RunOptions};
use crate::plan::Plan;
use crate::results::{Counters, GroupResults, LoadResults};

/// Nearest-rank percentiles. An infinite value is `null` in JSON, and so is every percentile of no
/// samples.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Distribution {
    pub count: usize,
    pub p50: f32,
    pub p90: f32,
    pub p99: f32,
    pub max: f32,
}

impl Distribution {
    /// Summarizes `samples`.
    pub fn from_samples(samples: &[f32]) -> Self {
        let mut sorted = samples.to_vec();
        sorted.sort_unstable_by(f32::total_cmp);
        let get_percentile = |percent: usize| {
            let rank = (sorted.len() * percent).div_ceil(100).max(1);
            sorted.get(rank - 1).map_or(f32::NAN, |value| (value * 10.0).round() / 10.0)
        };
        let [p50, p90, p99, max] = [50, 90, 99, 100].map(get_percentile);
        Self { count: sorted.len(), p50, p90, p99, max }
    }
}

/// The results of one device group. A ratio with a denominator of 0 is `null`.
#[derive(Clone, Debug, Serialize)]
pub struct GroupReport {
    pub wake_to_first_ack_ms: Distribution,
    pub unrefused_wake_to_first_ack_ms: Distribution,
    pub wake_phases: PhaseReport,
    pub wake_to_complete_ms: Distribution,
    pub commit_latency_ms: Distribution,
    pub read_latency_ms: Distribution,
    pub wake_completion_ratio: f64,
    pub write_completion_ratio: f64,
    pub min_device_completion_ratio: f32,
    pub device_stall_ms: Distribution,
    pub commits_per_s: f64,
    pub attempts_per_commit: f64,
    /// The share of issued writes that had a conflict.
    pub conflict_rate: f64,
    pub retry_count: u64,
    pub bytes_down_per_wake: f64,
    pub bytes_up_per_wake: f64,
    pub datagrams_down_per_wake: f64,
    pub datagrams_up_per_wake: f64,
    pub requests_per_wake: f64,
    #[serde(flatten)]
    pub counters: Counters,
}

fn compute_ratio(numerator: u64, denominator: u64) -> f64 {
    numerator as f64 / denominator as f64
}

impl GroupReport {
    /// Summarizes a group's `results` for a load of `duration_s`.
    pub fn new(results: &GroupResults, duration_s: f64) -> Self {
        let counters = results.counters;
        let commit_count = counters.acknowledged_write_count + counters.drained_write_count;
        let ratios = results.device_completion_ratios.iter().copied();
        Self {
            wake_to_first_ack_ms: Distribution::from_samples(&results.wake_to_first_ack_ms),
            unrefused_wake_to_first_ack_ms: Distribution::from_samples(
                &results.unrefused_wake_to_first_ack_ms,
            ),
            wake_phases: PhaseReport::new(results, 0.0),
            wake_to_complete_ms: Distribution::from_samples(&results.wake_to_complete_ms),
            commit_latency_ms: Distribution::from_samples(&results.commit_latency_ms),
            read_latency_ms: Distribution::from_samples(&results.read_latency_ms),
            wake_completion_ratio: compute_ratio(
                counters.completed_wake_count,
                counters.evaluated_wake_count,
            ),
            write_completion_ratio: compute_ratio(
                counters.acknowledged_write_count,
                counters.issued_write_count,
            ),
            min_device_completion_ratio: ratios.fold(f32::NAN, f32::min),
            device_stall_ms: Distribution::from_samples(&results.device_stall_ms),
            commits_per_s: counters.acknowledged_write_count as f64 / duration_s,
            attempts_per_commit: compute_ratio(counters.write_attempt_count, commit_count),
            conflict_rate: compute_ratio(
                counters.conflicted_write_count,
                counters.issued_write_count,
            ),
            retry_count: counters.stale_count + counters.conflict_count + counters.blocked_count,
            bytes_down_per_wake: compute_ratio(counters.bytes_down, counters.wake_count),
            bytes_up_per_wake: compute_ratio(counters.bytes_up, counters.wake_count),
            datagrams_down_per_wake: compute_ratio(counters.datagrams_down, counters.wake_count),
            datagrams_up_per_wake: compute_ratio(counters.datagrams_up, counters.wake_count),
            requests_per_wake: compute_ratio(counters.request_count, counters.wake_count),
            counters,
        }
    }
}

/// The simulator's own use of the machines, during load and drain.
#[derive(Clone, Debug, Serialize)]
pub struct SimulatorReport {
    pub machine_count: usize,
    pub worker_count: usize,
    pub cpu_s: f64,
    /// The sum of the workers' peaks.
    pub peak_resident_bytes: u64,
    pub scheduling_lag_ms: Distribution,
}

/// One server's use of the machine, during load and drain.
#[derive(Clone, Debug, Serialize)]
pub struct ServerReport {
    pub name: String,
    pub cpu_s: f64,
    pub peak_resident_bytes: u64,
    /// Sampled every 10 s.
    pub resident_bytes_series: Vec<u64>,
}

/// One fault that was injected.
#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    pub at_s: f64,
    pub duration_s: f64,
    pub action: String,
    pub process: String,
    /// The longest time without an acknowledged commit on the first database, of those that
    /// overlap the fault.
    pub max_commit_gap_ms: f32,
}

/// The report of `lazypage-sim run`.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub workload: String,
    pub mode: String,
    pub scale: f64,
    pub seed: u64,
    pub duration_s: f64,
    /// When the load began, for comparison with the servers' logs and metrics.
    pub load_start_unix_s: f64,
    /// The options that make this run differ from the workload as written, or from the defaults.
    pub variations: Vec<String>,
    pub passed: bool,
    pub violations: Vec<String>,
    pub violation_count: u64,
    pub unresolved_write_count: u64,
    pub commits_per_s: f64,
    /// Transactions issued during the load.
    pub operation_count: u64,
    pub groups: BTreeMap<String, GroupReport>,
    /// All groups together.
    pub total: GroupReport,
    /// For each group, its wakes at or above the p99 of all groups.
    pub slowest_wakes: BTreeMap<String, PhaseReport>,
    pub commits_by_second: Vec<u32>,
    pub completed_wakes_by_second: Vec<u32>,
    /// Of the wakes that began in each second.
    pub p99_wake_to_first_ack_ms_by_second: Vec<f32>,
    /// Of the writes that were issued in each second.
    pub p99_commit_latency_ms_by_second: Vec<f32>,
    pub faults: Vec<FaultReport>,
    /// What the history checker verified, if the run recorded a history.
    pub history: Option<serde_json::Value>,
    pub simulator: SimulatorReport,
    pub servers: Vec<ServerReport>,
    /// Each phase and its wall time in seconds.
    pub phases_s: Vec<(String, f64)>,
}

/// Counts `times_s` per second.
pub fn count_by_second(times_s: impl Iterator<Item = f32>) -> Vec<u32> {
    let mut counts = Vec::new();
    for second in times_s.map(|time_s| time_s as usize) {
        counts.resize(counts.len().max(second + 1), 0);
        counts[second] += 1;
    }
    counts
}

/// Returns the p99 of the `samples` whose `times_s` fall into each second.
pub fn compute_p99_by_second(times_s: &[f32], samples: &[f32]) -> Vec<f32> {
    let mut by_second: Vec<Vec<f32>> = Vec::new();
    for (time_s, sample) in times_s.iter().zip(samples) {
        let second = *time_s as usize;
        by_second.resize(by_second.len().max(second + 1), Vec::new());
        by_second[second].push(*sample);
    }
    by_second.iter().map(|samples| Distribution::from_samples(samples).p99).collect()
}

/// Returns the longest interval between consecutive `sorted_times_s` that overlaps `from_s..to_s`,
/// counted from no earlier than `from_s`. It is infinite if no time follows `to_s`.
pub fn compute_max_gap_ms(sorted_times_s: &[f32], from_s: f32, to_s: f32) -> f32 {
    let later_times_s = &sorted_times_s[sorted_times_s.partition_point(|time| *time < from_s)..];
    let starts_s = std::iter::once(&from_s).chain(later_times_s).take_while(|time| **time < to_s);
    let ends_s = later_times_s.iter().chain([&f32::INFINITY]);
    let gaps_s = starts_s.zip(ends_s).map(|(start_s, end_s)| end_s - start_s);
    (gaps_s.fold(0.0, f32::max) * 1000.0).round()
}

impl SimulatorReport {
    /// Summarizes the workers of `results`.
    pub fn new(results: &LoadResults, machine_count: usize) -> Self {
        Self {
            machine_count,
            worker_count: results.workers.len(),
            cpu_s: results.workers.iter().map(|worker| worker.cpu_s).sum(),
            peak_resident_bytes: results.workers.iter().map(|w| w.peak_resident_bytes).sum(),
            scheduling_lag_ms: Distribution::from_samples(&results.scheduling_lag_ms),
        }
    }
}

/// Everything that the phases of a run measured.
#[derive(Debug, Default)]
pub struct Measurements {
    pub load_start_unix_s: f64,
    pub load: LoadResults,
    pub faults: Vec<FaultReport>,
    pub servers: Vec<ServerReport>,
    pub history: Option<serde_json::Value>,
    pub phases_s: Vec<(String, f64)>,
    /// Runs that used the same databases before.
    pub earlier_run_count: u64,
}

impl Report {
    /// Summarizes a run.
    pub fn new(options: &RunOptions, plan: &Plan, measurements: &Measurements) -> Self {
        let (load, duration_s) = (&measurements.load, plan.workload.duration_s);
        let mut total = GroupResults::default();
        let mut groups = BTreeMap::new();
        for (group_index, results) in &load.groups {
            let name = plan.workload.devices[*group_index].name.clone();
            groups.insert(name, GroupReport::new(results, duration_s));
            total.merge_results(results.clone());
        }
        let p99_wake_to_first_ack_ms_by_second =
            compute_p99_by_second(&total.wake_start_times_s, &total.wake_to_first_ack_ms);
        let p99_commit_latency_ms_by_second =
            compute_p99_by_second(&total.write_issue_times_s, &total.commit_latency_ms);
        let total = GroupReport::new(&total, duration_s);
        let slowest_wakes = load.groups.iter().map(|(group_index, results)| {
            let name = plan.workload.devices[*group_index].name.clone();
            (name, PhaseReport::new(results, total.wake_to_first_ack_ms.p99))
        });
        let slowest_wakes = slowest_wakes.collect();
        let Counters { unresolved_write_count, issued_write_count, read_count, .. } =
            total.counters;
        let first_database_acks = load.acknowledgements.iter().filter(|(_, index)| *index == 0);
        let mut times_s: Vec<f32> = first_database_acks.map(|(time_s, _)| *time_s).collect();
        times_s.sort_unstable_by(f32::total_cmp);
        let mut faults = measurements.faults.clone();
        for fault in &mut faults {
            let end_s = (fault.at_s + fault.duration_s).min(duration_s);
            fault.max_commit_gap_ms = compute_max_gap_ms(&times_s, fault.at_s as f32, end_s as f32);
        }
        // `strict` writers of one database share a limit of one commit per round trip.
        let has_unexpected_backlog = |(name, group): (&String, &GroupReport)| {
            group.counters.unresolved_write_count > 0
                && options.get_group_mode(name) != Mode::Strict
                && !options.variations.overload_test
        };
        let mut variations = options.variations.list_in_use();
        if measurements.earlier_run_count > 0 {
            variations.push(format!("earlier_run_count={}", measurements.earlier_run_count));
        }
        Self {
            workload: options.workload.display().to_string(),
            mode: options.mode.get_name(),
            scale: options.scale,
            seed: plan.workload.seed,
            duration_s,
            load_start_unix_s: measurements.load_start_unix_s,
            variations,
            passed: load.violations.total_count == 0 && !groups.iter().any(has_unexpected_backlog),
            violations: load.violations.messages.clone(),
            violation_count: load.violations.total_count,
            unresolved_write_count,
            commits_per_s: total.commits_per_s,
            operation_count: issued_write_count + read_count + total.counters.skipped_count,
            groups,
            total,
            slowest_wakes,
            commits_by_second: count_by_second(load.acknowledgements.iter().map(|it| it.0)),
            completed_wakes_by_second: count_by_second(
                load.wake_completion_times_s.iter().copied(),
            ),
            p99_wake_to_first_ack_ms_by_second,
            p99_commit_latency_ms_by_second,
            faults,
            history: measurements.history.clone(),
            simulator: SimulatorReport::new(load, options.machines.machine_count),
            servers: measurements.servers.clone(),
            phases_s: measurements.phases_s.clone(),
        }
    }
}
