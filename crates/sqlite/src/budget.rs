//! The CPU time limit of a sandboxed transaction, and short runs.
//!
//! The limit is checked between SQLite's instructions, and one instruction can take hours. So
//! untrusted SQL also needs a process that can be killed.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lazypage_core::{Result, bail};
use web_time::Instant;

/// The thread's CPU clock needs a system call, so it is read at most this often.
const SAMPLING_INTERVAL: Duration = Duration::from_millis(2);
/// Without that clock, a longer time between two samples counts as this. The process may have been
/// suspended.
const MAX_SAMPLE_TIME: Duration = Duration::from_secs(1);

thread_local! {
    /// Set during a short run. It covers all transactions of the run.
    static SHORT_RUN_METER: Cell<Option<CpuMeter>> = const { Cell::new(None) };
    static IS_ABANDONED: Cell<bool> = const { Cell::new(false) };
}

/// Calls `operation`, during which SQLite gets `max_cpu_time` in all. Returns `None` if that or a
/// transaction's memory was used up: SQLite tolerates some such failures, so any result may be wrong.
pub fn attempt_short_run<T>(max_cpu_time: Duration, operation: impl FnOnce() -> T) -> Option<T> {
    struct Guard;
    impl Drop for Guard {
        fn drop(&mut self) {
            SHORT_RUN_METER.set(None);
            IS_ABANDONED.set(false);
        }
    }
    let previous = SHORT_RUN_METER.replace(Some(CpuMeter::start(max_cpu_time)));
    assert!(previous.is_none(), "short runs do not nest");
    let _guard = Guard;
    let result = operation();
    (!IS_ABANDONED.get()).then_some(result)
}

/// Marks this thread's short run, if any, as abandoned.
pub(crate) fn abandon_short_run() {
    IS_ABANDONED.set(SHORT_RUN_METER.get().is_some());
}

/// Measures the CPU time of the current thread, from its first sample on.
#[derive(Clone, Copy)]
pub struct CpuMeter {
    limit: Duration,
    /// The sum of the times between its samples.
    elapsed_time: Duration,
    sampled_at: Instant,
    initial_cpu_time: Option<Duration>,
}

impl CpuMeter {
    pub fn start(limit: Duration) -> Self {
        Self {
            limit,
            elapsed_time: Duration::ZERO,
            sampled_at: Instant::now(),
            initial_cpu_time: None,
        }
    }

    pub fn extend_limit(&mut self, time: Duration) {
        self.limit = self.limit.saturating_add(time);
    }

    /// Fails with `LimitExceeded` once the limit is used up. A short run's limit replaces it.
    pub fn check_limit(&mut self) -> Result<()> {
        let Some(mut meter) = SHORT_RUN_METER.get() else { return self.check_own_limit() };
        if IS_ABANDONED.get() || meter.check_own_limit().is_err() {
            abandon_short_run();
            bail!(LimitExceeded, "the transaction exceeds the limits of a short run");
        }
        SHORT_RUN_METER.set(Some(meter));
        Ok(())
    }

    fn check_own_limit(&mut self) -> Result<()> {
        let now = Instant::now();
        if now - self.sampled_at < SAMPLING_INTERVAL {
            return Ok(());
        }
        self.elapsed_time += (now - self.sampled_at).min(MAX_SAMPLE_TIME);
        self.sampled_at = now;
        let cpu_time = read_thread_cpu_time().unwrap_or(self.elapsed_time);
        if cpu_time.saturating_sub(*self.initial_cpu_time.get_or_insert(cpu_time)) > self.limit {
            bail!(LimitExceeded, "the transaction exceeds max_cpu_time of {:?}", self.limit);
        }
        Ok(())
    }
}

/// Sums the time of a transaction's page reads, which can wait for the network. Clones share the sum.
#[derive(Clone, Default)]
pub struct PageReadTimer(Arc<AtomicU64>);

impl PageReadTimer {
    pub fn measure_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let started_at = Instant::now();
        let result = read();
        self.0.fetch_add(started_at.elapsed().as_nanos() as u64, Ordering::Relaxed);
        result
    }

    /// Returns the time since the last call.
    pub fn take_time(&self) -> Duration {
        Duration::from_nanos(self.0.swap(0, Ordering::Relaxed))
    }
}

/// Returns the CPU time of the calling thread, if the system has such a clock.
#[cfg(unix)]
pub fn read_thread_cpu_time() -> Option<Duration> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is writable.
    let code = unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    (code == 0).then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// This system has no clock for a thread's CPU time.
#[cfg(not(unix))]
pub fn read_thread_cpu_time() -> Option<Duration> {
    None
}
