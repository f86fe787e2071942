//! The CPU time limit of a sandboxed transaction.

use std::time::{Duration, Instant};

use lazypage_core::{Result, bail};

/// The thread's CPU clock needs a system call, so it is read at most this often.
const SAMPLING_INTERVAL: Duration = Duration::from_millis(2);

/// Measures the CPU time of the current thread, from its first sample on.
pub struct CpuMeter {
    limit: Duration,
    started_at: Instant,
    sampled_at: Instant,
    initial_cpu_time: Option<Duration>,
}

impl CpuMeter {
    pub fn start(limit: Duration) -> Self {
        let now = Instant::now();
        Self { limit, started_at: now, sampled_at: now, initial_cpu_time: None }
    }

    /// Fails with `LimitExceeded` once the limit is used up.
    pub fn check_limit(&mut self) -> Result<()> {
        let now = Instant::now();
        if now - self.sampled_at < SAMPLING_INTERVAL {
            return Ok(());
        }
        self.sampled_at = now;
        let cpu_time = read_thread_cpu_time().unwrap_or(now - self.started_at);
        if cpu_time.saturating_sub(*self.initial_cpu_time.get_or_insert(cpu_time)) > self.limit {
            bail!(LimitExceeded, "the transaction exceeds max_cpu_time of {:?}", self.limit);
        }
        Ok(())
    }
}

#[cfg(unix)]
fn read_thread_cpu_time() -> Option<Duration> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is writable.
    let code = unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    (code == 0).then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

#[cfg(not(unix))]
fn read_thread_cpu_time() -> Option<Duration> {
    None
}
