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

#[derive(Clone, Copy)]
struct ShortRun {
    max_block_bytes: usize,
    is_abandoned: bool,
}

thread_local! {
    static SHORT_RUN: Cell<Option<ShortRun>> = const { Cell::new(None) };
}

/// Calls `operation`, during which SQLite gets no block above `max_block_bytes`, and starts no
/// function call that may be long. Returns `None` if either was refused, or the transaction's memory
/// was used up: SQLite tolerates some such failures, so any result may be wrong.
pub fn attempt_short_run<T>(max_block_bytes: usize, operation: impl FnOnce() -> T) -> Option<T> {
    struct Guard;
    impl Drop for Guard {
        fn drop(&mut self) {
            SHORT_RUN.set(None);
        }
    }
    let previous = SHORT_RUN.replace(Some(ShortRun { max_block_bytes, is_abandoned: false }));
    assert!(previous.is_none(), "short runs do not nest");
    let _guard = Guard;
    let result = operation();
    SHORT_RUN.get().is_some_and(|run| !run.is_abandoned).then_some(result)
}

/// Returns whether this thread is in a short run, and if so marks that run as abandoned.
pub(crate) fn abandon_short_run() -> bool {
    let run = SHORT_RUN.get().map(|run| ShortRun { is_abandoned: true, ..run });
    SHORT_RUN.set(run);
    run.is_some()
}

/// Returns whether this thread's short run, if any, permits a block of `byte_count`.
#[cfg(not(target_family = "wasm"))]
pub(crate) fn permits_block(byte_count: usize) -> bool {
    SHORT_RUN.get().is_none_or(|run| byte_count <= run.max_block_bytes)
}

/// For `call_guard.c`.
#[unsafe(no_mangle)]
extern "C" fn lazypage_sqlite3_abandon_short_run() -> std::ffi::c_int {
    abandon_short_run().into()
}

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
