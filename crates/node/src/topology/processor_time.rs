//! Reads how long the processors that this process may use have been busy.
//!
//! The time includes other processes, the kernel and the hypervisor, since they all delay the node.

use std::time::Duration;

/// Returns the busy time since boot, averaged over the allowed processors. It is 0 if unknown.
#[cfg(target_os = "linux")]
pub fn read_busy_time() -> Duration {
    use rustix::thread::{CpuSet, sched_getaffinity};

    let (Ok(text), Ok(allowed)) = (std::fs::read_to_string("/proc/stat"), sched_getaffinity(None))
    else {
        return Duration::ZERO;
    };
    let ticks = average_busy_ticks(&text, |index| index < CpuSet::MAX_CPU && allowed.is_set(index));
    Duration::from_secs_f64(ticks / rustix::param::clock_ticks_per_second().max(1) as f64)
}

/// Returns 0, so that leadership never moves for load.
#[cfg(not(target_os = "linux"))]
pub fn read_busy_time() -> Duration {
    Duration::ZERO
}

/// Parses the `cpuN` lines of `/proc/stat`.
#[cfg(target_os = "linux")]
fn average_busy_ticks(text: &str, is_allowed: impl Fn(usize) -> bool) -> f64 {
    /// The columns user, nice, system, irq, softirq and steal.
    const BUSY_COLUMNS: [usize; 6] = [0, 1, 2, 5, 6, 7];
    let parse_line = |line: &str| -> Option<f64> {
        let (index, columns) = line.strip_prefix("cpu")?.split_once(' ')?;
        let columns: Vec<_> =
            is_allowed(index.parse().ok()?).then(|| columns.split(' ').collect())?;
        BUSY_COLUMNS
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
    fn only_busy_columns_of_allowed_processors_count() {
        let text = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 1 2 4 900 900 8 16 32 900 900\n\
                    cpu1 7 7 7 7 7 7 7 7 7 7\ncpu2 1 0 0 0 0 0 0 0 0 0\ncpu3 1\nintr 5\n";
        assert_eq!(average_busy_ticks(text, |index| index != 1), 32.0);
        assert_eq!(average_busy_ticks("", |_| true), 0.0);
    }
}
