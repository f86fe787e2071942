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

/// Returns the use of process `pid` so far, or `None` if it is not running.
pub fn read_resource_use(pid: u32) -> Option<ResourceUse> {
    /// The kernel's `USER_HZ`, which is 100 on every supported architecture.
    const TICKS_PER_S: f64 = 100.0;
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // Fields 14 and 15 of proc_pid_stat(5). Field 2, the command name, may contain spaces.
    let tick_fields = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let tick_count: f64 = tick_fields.map(|field| field.parse::<f64>().ok()).sum::<Option<_>>()?;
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
