//! Reads how long the processors that this process may use have been busy.
//!
//! The time includes other processes, the kernel and the hypervisor, since they all delay the node.
//! Under a container's CPU quota, the used share of that quota counts if it is higher.

use std::time::Duration;

use parking_lot::Mutex;

/// The columns user, nice, system, irq, softirq and steal of `/proc/stat`.
const BUSY_COLUMNS: [usize; 6] = [0, 1, 2, 5, 6, STEAL_COLUMN];
const STEAL_COLUMN: usize = 7;

/// Cumulative counters at one instant.
#[derive(Clone, Copy, Default)]
struct Sample {
    processor_time: Duration,
    /// The CPU time of the process's control group, and its quota in processors.
    quota_usage: Option<(Duration, f64)>,
}

impl Sample {
    fn compute_busy_time_since(&self, previous: &Self) -> Duration {
        let quota_time = (self.quota_usage.zip(previous.quota_usage))
            .map(|((usage, quota), (earlier, _))| usage.saturating_sub(earlier).div_f64(quota));
        let processor_time = self.processor_time.saturating_sub(previous.processor_time);
        processor_time.max(quota_time.unwrap_or_default())
    }
}

/// Returns the busy time since a fixed instant. It is constant if unknown.
pub fn read_busy_time() -> Duration {
    static STATE: Mutex<Option<(Sample, Duration)>> = Mutex::new(None);
    let mut state = STATE.lock();
    let sample = Sample {
        processor_time: read_processor_time(&BUSY_COLUMNS),
        quota_usage: read_quota_usage(),
    };
    let (previous, total) = state.unwrap_or((sample, Duration::ZERO));
    state.insert((sample, total + sample.compute_busy_time_since(&previous))).1
}

/// Returns the part of the busy time that the hypervisor has withheld, since a fixed instant.
pub fn read_withheld_time() -> Duration {
    read_processor_time(&[STEAL_COLUMN])
}

/// Reads the process's control group of version 2, if that has a quota.
fn read_quota_usage() -> Option<(Duration, f64)> {
    let groups = std::fs::read_to_string("/proc/self/cgroup").ok()?;
    let path = groups.lines().find_map(|line| line.strip_prefix("0::"))?;
    let read_file = |name| std::fs::read_to_string(format!("/sys/fs/cgroup{path}/{name}")).ok();
    parse_quota_usage(&read_file("cpu.max")?, &read_file("cpu.stat")?)
}

fn parse_quota_usage(cpu_max: &str, cpu_stat: &str) -> Option<(Duration, f64)> {
    let (quota_us, period_us) = cpu_max.trim().split_once(' ')?;
    let quota = quota_us.parse::<u32>().ok()? as f64 / period_us.parse::<u32>().ok()? as f64;
    let usage_us = cpu_stat.lines().find_map(|line| line.strip_prefix("usage_usec "))?;
    quota.is_normal().then_some((Duration::from_micros(usage_us.parse().ok()?), quota))
}

/// Returns the time in `column_indexes` since boot, averaged over the allowed processors. It is 0 if unknown.
#[cfg(target_os = "linux")]
fn read_processor_time(column_indexes: &[usize]) -> Duration {
    use rustix::thread::{CpuSet, sched_getaffinity};

    let (Ok(text), Ok(allowed)) = (std::fs::read_to_string("/proc/stat"), sched_getaffinity(None))
    else {
        return Duration::ZERO;
    };
    let ticks = average_busy_ticks(&text, column_indexes, |index| {
        index < CpuSet::MAX_CPU && allowed.is_set(index)
    });
    Duration::from_secs_f64(ticks / rustix::param::clock_ticks_per_second().max(1) as f64)
}

/// Returns 0, so that leadership never moves for load.
#[cfg(not(target_os = "linux"))]
fn read_processor_time(_column_indexes: &[usize]) -> Duration {
    Duration::ZERO
}

/// Parses the `cpuN` lines of `/proc/stat`.
#[cfg(target_os = "linux")]
fn average_busy_ticks(
    text: &str,
    column_indexes: &[usize],
    is_allowed: impl Fn(usize) -> bool,
) -> f64 {
    let parse_line = |line: &str| -> Option<f64> {
        let (index, columns) = line.strip_prefix("cpu")?.split_once(' ')?;
        let columns: Vec<_> =
            is_allowed(index.parse().ok()?).then(|| columns.split(' ').collect())?;
        column_indexes
            .iter()
            .map(|index| Some(columns.get(*index)?.parse::<u64>().ok()? as f64))
            .sum()
    };
    let ticks: Vec<_> = text.lines().filter_map(parse_line).collect();
    ticks.iter().sum::<f64>() / ticks.len().max(1) as f64
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn used_share_of_a_quota_counts_if_it_is_higher() {
        let build_sample = |processor_ms, cpu_max, usage_us: u64| Sample {
            processor_time: Duration::from_millis(processor_ms),
            quota_usage: parse_quota_usage(
                cpu_max,
                &format!("usage_usec {usage_us}\nuser_usec 1\n"),
            ),
        };
        for (cpu_max, expected_ms) in
            [("200000 100000\n", 900), ("800000 100000\n", 450), ("max 100000\n", 450)]
        {
            let previous = build_sample(50, cpu_max, 200_000);
            let busy_time =
                build_sample(500, cpu_max, 2_000_000).compute_busy_time_since(&previous);
            assert_eq!(busy_time, Duration::from_millis(expected_ms));
        }
    }

    #[test]
    fn only_busy_columns_of_allowed_processors_count() {
        let text = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 1 2 4 900 900 8 16 32 900 900\n\
                    cpu1 7 7 7 7 7 7 7 7 7 7\ncpu2 1 0 0 0 0 0 0 0 0 0\ncpu3 1\nintr 5\n";
        assert_eq!(average_busy_ticks(text, &BUSY_COLUMNS, |index| index != 1), 32.0);
        assert_eq!(average_busy_ticks(text, &[STEAL_COLUMN], |index| index != 1), 16.0);
        assert_eq!(average_busy_ticks("", &BUSY_COLUMNS, |_| true), 0.0);
    }
}
