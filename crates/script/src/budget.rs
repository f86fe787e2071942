//! The CPU time limit of a sandboxed transaction, and short runs.
//!
//! The limit is checked between SQLite's instructions, and one instruction can take hours. A short
//! run refuses every instruction that may be long, so the limit holds for it within milliseconds.
//! Any other run needs a process that can be killed.

use std::cell::Cell;
use std::time::{Duration, Instant};

use lazypage_core::{Result, bail};

/// The thread's CPU clock needs a system call, so it is read at most this often.
const SAMPLING_INTERVAL: Duration = Duration::from_millis(2);

thread_local! {
    /// The largest block that SQLite gets on this thread.
    static MAX_BLOCK_BYTES: Cell<usize> = const { Cell::new(usize::MAX) };
    /// Set during a short run. It covers all transactions of the run.
    static SHORT_RUN_METER: Cell<Option<CpuMeter>> = const { Cell::new(None) };
    static IS_ABANDONED: Cell<bool> = const { Cell::new(false) };
}

/// Calls `operation`, during which SQLite gets `max_cpu_time` in all and no block above
/// `max_block_bytes`, and starts no function call that may be long. Returns `None` if one of these
/// was refused, or a transaction's memory was used up: SQLite tolerates some such failures, so any
/// result may be wrong.
pub fn attempt_short_run<T>(
    max_cpu_time: Duration,
    max_block_bytes: usize,
    operation: impl FnOnce() -> T,
) -> Option<T> {
    struct Guard;
    impl Drop for Guard {
        fn drop(&mut self) {
            MAX_BLOCK_BYTES.set(usize::MAX);
            SHORT_RUN_METER.set(None);
            IS_ABANDONED.set(false);
        }
    }
    let previous = SHORT_RUN_METER.replace(Some(CpuMeter::start(max_cpu_time)));
    assert!(previous.is_none(), "short runs do not nest");
    let _guard = Guard;
    MAX_BLOCK_BYTES.set(max_block_bytes);
    let result = operation();
    (!IS_ABANDONED.get()).then_some(result)
}

/// Returns whether this thread is in a short run, and if so marks that run as abandoned.
pub(crate) fn abandon_short_run() -> bool {
    IS_ABANDONED.set(SHORT_RUN_METER.get().is_some());
    IS_ABANDONED.get()
}

/// Returns whether this thread's short run, if any, permits a block of `byte_count`.
#[cfg(not(target_family = "wasm"))]
pub(crate) fn permits_block(byte_count: usize) -> bool {
    byte_count <= MAX_BLOCK_BYTES.get()
}

/// For `call_guard.c`.
#[unsafe(no_mangle)]
extern "C" fn lazypage_sqlite3_abandon_short_run() -> std::ffi::c_int {
    abandon_short_run().into()
}

/// Measures the CPU time of the current thread, from its first sample on.
#[derive(Clone, Copy)]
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
