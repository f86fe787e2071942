//! Makes every clock of this process show the simulated time.
//!
//! `std::time` and SQLite's CPU limit read the C library's `clock_gettime`, so this program defines
//! that function. Until [`start_clock`] or [`remove_cpu_limits`] it returns the real time.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

/// The Unix time at which a run starts.
pub const START_UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);

static START_TIME: OnceLock<Instant> = OnceLock::new();
static EVENT_COUNT: AtomicU64 = AtomicU64::new(0);
static ELAPSED_NS: AtomicU64 = AtomicU64::new(0);

/// Must be called on the paused runtime.
pub fn start_clock() {
    START_TIME.get_or_init(Instant::now);
}

/// Stops the clocks of a SQL worker and blocks its timer's signal, so that no result depends on the
/// machine's speed. Must be called before any other thread exists.
pub fn remove_cpu_limits() {
    start_clock();
    // SAFETY: `signals` is initialized before it is read.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        libc::sigaddset(&mut signals, libc::SIGPROF);
        libc::sigprocmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
    }
}

/// Follows the runtime's clock, which advances only while the runtime is parked.
pub fn follow_runtime_clock() {
    let elapsed = START_TIME.get().map(Instant::elapsed).unwrap_or_default();
    ELAPSED_NS.store(elapsed.as_nanos() as u64, Relaxed);
}

pub fn get_elapsed_time() -> Duration {
    Duration::from_nanos(ELAPSED_NS.load(Relaxed))
}

/// The history's clock also advances by 1 ns with each call, which orders the events of one instant.
/// No other clock does, so a run does not depend on how often SQLite checks its CPU limit.
///
/// # Safety
/// `output` must be valid for a write.
#[cfg(target_os = "linux")]
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(
    clock_id: libc::clockid_t,
    output: *mut libc::timespec,
) -> libc::c_int {
    if START_TIME.get().is_none() {
        // SAFETY: the caller's arguments are passed on.
        return unsafe { libc::syscall(libc::SYS_clock_gettime, clock_id, output) } as libc::c_int;
    }
    // Simulated time passes only while every thread waits, which uses no CPU time.
    let is_cpu_clock = clock_id == libc::CLOCK_THREAD_CPUTIME_ID;
    let mut time = if is_cpu_clock { Duration::ZERO } else { START_UNIX_TIME + get_elapsed_time() };
    if clock_id == libc::CLOCK_MONOTONIC_RAW {
        time += Duration::from_nanos(EVENT_COUNT.fetch_add(1, Relaxed));
    }
    let time = libc::timespec { tv_sec: time.as_secs() as _, tv_nsec: time.subsec_nanos() as _ };
    // SAFETY: the caller guarantees it.
    unsafe { output.write(time) };
    0
}
