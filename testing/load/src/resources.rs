//! The CPU time and memory of processes, from `/proc`. Other systems report nothing.

use serde::{Deserialize, Serialize};

/// What one process has used.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ResourceUse {
    /// User and system time.
    pub cpu_s: f64,
    pub resident_bytes: u64,
    /// Since the process started.
    pub peak_resident_bytes: u64,
}

/// Returns the use of process `pid` and its descendants so far, or `None` if it is not running.
pub fn read_resource_use(pid: u32) -> Option<ResourceUse> {
    let mut total = read_process_use(pid)?;
    for child in list_child_pids(pid).into_iter().filter_map(read_resource_use) {
        total.cpu_s += child.cpu_s;
        total.resident_bytes += child.resident_bytes;
    }
    total.peak_resident_bytes = total.peak_resident_bytes.max(total.resident_bytes);
    Some(total)
}

/// Scans all processes, because `/proc/PID/task/TID/children` is an optional kernel feature.
fn list_child_pids(parent_pid: u32) -> Vec<u32> {
    let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    pids.filter(|pid| sum_stat_fields(*pid, 4..=4) == Some(parent_pid.into())).collect()
}

/// Adds fields of `/proc/PID/stat`, numbered as in proc_pid_stat(5).
fn sum_stat_fields(pid: u32, numbers: std::ops::RangeInclusive<usize>) -> Option<u64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // Field 2, the command name, may contain spaces.
    let fields = stat.rsplit_once(") ")?.1.split(' ').skip(numbers.start() - 3);
    fields.take(numbers.count()).map(|field| field.parse::<u64>().ok()).sum()
}

/// The CPU time includes that of children that have ended.
fn read_process_use(pid: u32) -> Option<ResourceUse> {
    /// The kernel's `USER_HZ`, which is 100 on every supported architecture.
    const TICKS_PER_S: f64 = 100.0;
    let tick_count = sum_stat_fields(pid, 14..=17)? as f64;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let read_bytes = |key: &str| {
        let value = status.lines().find_map(|line| line.strip_prefix(key))?;
        value.trim().strip_suffix(" kB")?.parse::<u64>().ok().map(|kibibytes| kibibytes * 1024)
    };
    Some(ResourceUse {
        cpu_s: tick_count / TICKS_PER_S,
        resident_bytes: read_bytes("VmRSS:")?,
        peak_resident_bytes: read_bytes("VmHWM:")?,
    })
}

/// Sums up samples of one server, across restarts.
#[derive(Clone, Debug, Default)]
pub struct ResourceTracker {
    last_sample: Option<(u32, f64)>,
    /// CPU time since the first sample.
    pub total: ResourceUse,
    /// The resident bytes at each sample.
    pub resident_bytes_series: Vec<u64>,
}

impl ResourceTracker {
    /// Adds a `sample` of the server's current process `pid`.
    pub fn add_sample(&mut self, pid: u32, sample: ResourceUse) {
        self.total.cpu_s += match self.last_sample {
            None => 0.0,
            Some((last_pid, last_cpu_s)) if last_pid == pid => sample.cpu_s - last_cpu_s,
            Some(_) => sample.cpu_s,
        };
        self.last_sample = Some((pid, sample.cpu_s));
        self.total.resident_bytes = sample.resident_bytes;
        self.total.peak_resident_bytes = self.total.peak_resident_bytes.max(sample.resident_bytes);
        self.resident_bytes_series.push(sample.resident_bytes);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Read;
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn cpu_time_includes_running_and_ended_children() {
        // The outer shell only waits. Its first child ends, and its second waits for input.
        let spin = "i=0; while [ $i -lt 100000 ]; do i=$((i + 1)); done";
        let mut shell = Command::new("sh")
            .args(["-c", &format!("({spin}); ({spin}; echo; read line); true")])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        shell.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
        let own_cpu_s = read_process_use(shell.id()).unwrap().cpu_s;
        assert!(own_cpu_s > 0.0 && read_resource_use(shell.id()).unwrap().cpu_s > own_cpu_s);
        shell.wait().unwrap();
    }
}
