//! The JSON report of a run, and the table printed beside it.

use std::collections::BTreeMap;
use std::fmt::Write;

use serde::Serialize;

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

    fn format_cell(&self) -> String {
        match self.count {
            0 => "-".into(),
            _ => format!("{:.0} / {:.0} / {:.0}", self.p50, self.p99, self.max),
        }
    }
}

/// The results of one device group. A ratio with a denominator of 0 is `null`.
#[derive(Clone, Debug, Serialize)]
pub struct GroupReport {
    pub wake_to_first_ack_ms: Distribution,
    pub unrefused_wake_to_first_ack_ms: Distribution,
    pub wake_to_complete_ms: Distribution,
    pub commit_latency_ms: Distribution,
    pub read_latency_ms: Distribution,
    pub wake_completion_ratio: f64,
    pub write_completion_ratio: f64,
    pub min_device_completion_ratio: f32,
    pub commits_per_s: f64,
    pub attempts_per_commit: f64,
    /// The share of issued writes that had a conflict.
    pub conflict_rate: f64,
    pub retry_count: u64,
    pub bytes_down_per_wake: f64,
    pub bytes_up_per_wake: f64,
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
            commits_per_s: counters.acknowledged_write_count as f64 / duration_s,
            attempts_per_commit: compute_ratio(counters.write_attempt_count, commit_count),
            conflict_rate: compute_ratio(
                counters.conflicted_write_count,
                counters.issued_write_count,
            ),
            retry_count: counters.stale_count + counters.conflict_count + counters.blocked_count,
            bytes_down_per_wake: compute_ratio(counters.bytes_down, counters.wake_count),
            bytes_up_per_wake: compute_ratio(counters.bytes_up, counters.wake_count),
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
    pub commits_by_second: Vec<u32>,
    pub completed_wakes_by_second: Vec<u32>,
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

fn format_number(value: f64, precision: usize) -> String {
    if value.is_finite() { format!("{value:.precision$}") } else { "-".into() }
}

fn format_columns(rows: &[Vec<String>]) -> String {
    let get_width = |index: usize| rows.iter().map(|row| row[index].len()).max().unwrap_or(0);
    let format_row = |row: &Vec<String>| {
        let cells = row.iter().enumerate().map(|(index, cell)| match (index, get_width(index)) {
            (0, width) => format!("{cell:<width$}"),
            (_, width) => format!("  {cell:>width$}"),
        });
        cells.collect::<String>() + "\n"
    };
    rows.iter().map(format_row).collect()
}

impl Report {
    fn format_groups(&self) -> String {
        type Column = (&'static str, fn(&GroupReport) -> String);
        let columns: [Column; 12] = [
            ("devices", |group| group.counters.device_count.to_string()),
            ("wake_to_first_ack", |group| group.wake_to_first_ack_ms.format_cell()),
            ("wake_to_complete", |group| group.wake_to_complete_ms.format_cell()),
            ("commit_latency", |group| group.commit_latency_ms.format_cell()),
            ("wakes ok", |group| format_number(group.wake_completion_ratio, 4)),
            ("writes ok", |group| format_number(group.write_completion_ratio, 4)),
            ("worst", |group| format_number(group.min_device_completion_ratio.into(), 3)),
            ("attempts", |group| format_number(group.attempts_per_commit, 2)),
            ("conflicts", |group| format_number(group.conflict_rate, 3)),
            ("req/wake", |group| format_number(group.requests_per_wake, 1)),
            ("KB down", |group| format_number(group.bytes_down_per_wake / 1e3, 1)),
            ("KB up", |group| format_number(group.bytes_up_per_wake / 1e3, 1)),
        ];
        let header = ["group"].into_iter().chain(columns.map(|(title, _)| title));
        let groups = self.groups.iter().map(|(name, group)| (name.as_str(), group));
        let rows = groups.chain([("total", &self.total)]).map(|(name, group)| {
            let cells = columns.iter().map(|(_, format_cell)| format_cell(group));
            std::iter::once(name.to_owned()).chain(cells).collect()
        });
        let header = header.map(str::to_owned).collect();
        format_columns(&std::iter::once(header).chain(rows).collect::<Vec<_>>())
    }

    /// Returns the report for a terminal.
    pub fn format_table(&self) -> String {
        let mut text = String::new();
        // Writing to a `String` cannot fail.
        let _ = self.write_table(&mut text);
        text
    }

    fn write_table(&self, text: &mut String) -> std::fmt::Result {
        let Self { workload, mode, scale, duration_s, simulator, .. } = self;
        let variations = self.variations.join(" ");
        writeln!(text, "{workload}: {mode} mode, scale {scale}, {duration_s} s {variations}")?;
        writeln!(text, "Latencies are p50 / p99 / max in ms; KB are per wake.\n")?;
        writeln!(text, "{}", self.format_groups())?;
        let peak_rate = self.commits_by_second.iter().max().unwrap_or(&0);
        writeln!(text, "commits/s: {:.1} (best second: {peak_rate})", self.commits_per_s)?;
        writeln!(
            text,
            "simulator: {} workers, {:.1} CPU s, {} MB, scheduling lag {} ms",
            simulator.worker_count,
            simulator.cpu_s,
            simulator.peak_resident_bytes / 1_000_000,
            simulator.scheduling_lag_ms.format_cell()
        )?;
        for ServerReport { name, cpu_s, peak_resident_bytes, .. } in &self.servers {
            writeln!(text, "{name}: {cpu_s:.1} CPU s, {} MB", peak_resident_bytes / 1_000_000)?;
        }
        const MAX_PRINTED_COUNT: usize = 12;
        for fault in self.faults.iter().filter(|_| self.faults.len() <= MAX_PRINTED_COUNT) {
            let FaultReport { at_s, action, process, max_commit_gap_ms, .. } = fault;
            writeln!(text, "{at_s:.1} s: {action} {process}, commit gap {max_commit_gap_ms} ms")?;
        }
        let phases = self.phases_s.iter().map(|(name, time_s)| format!("{name} {time_s:.1} s"));
        writeln!(text, "phases: {}", phases.collect::<Vec<_>>().join(", "))?;
        for violation in self.violations.iter().take(MAX_PRINTED_COUNT) {
            writeln!(text, "violation: {violation}")?;
        }
        writeln!(
            text,
            "{}: {} operations, {} process faults, {} violations, {} unresolved writes",
            if self.passed { "PASSED" } else { "FAILED" },
            self.operation_count,
            self.faults.len(),
            self.violation_count,
            self.unresolved_write_count
        )
    }
}
