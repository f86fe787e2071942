//! Returns a server's free memory to the kernel while the server is idle.
//!
//! mimalloc returns memory only in the course of further allocations, and on a node only whole huge
//! pages. Under load this thread only reads a clock. See `journal/decisions/idle-memory.md`.

use std::{
    io,
    ops::Range,
    sync::{Arc, Condvar, Mutex},
    thread,
    time::Duration,
};

use tokio::runtime::Handle;

use crate::{
    allocator::release_free_memory,
    memory_setup::{MemoryPages, purge_partial_huge_pages},
};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The process is idle in an interval if it has used less than this share of one core.
const MAX_IDLE_UTILIZATION: f64 = 0.1;
/// Memory is released after each such number of idle intervals, since the connections of devices
/// that have vanished end later than their load.
const IDLE_INTERVALS_PER_RELEASE: u32 = 15;
/// How long a worker waits for the others of its runtime, so that each takes one task.
const RENDEZVOUS_TIMEOUT: Duration = Duration::from_millis(2);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

pub fn start_release_thread(runtime: Handle, pages: MemoryPages) -> io::Result<()> {
    let builder = thread::Builder::new().name("lazypage-memory".into());
    builder.spawn(move || release_memory_while_idle(&runtime, pages)).map(drop)
}

fn release_memory_while_idle(runtime: &Handle, pages: MemoryPages) {
    let (mut idle_count, mut split_ranges) = (0, Vec::new());
    loop {
        let start_time = read_cpu_time();
        thread::sleep(CHECK_INTERVAL);
        if read_cpu_time().saturating_sub(start_time) > CHECK_INTERVAL.mul_f64(MAX_IDLE_UTILIZATION)
        {
            idle_count = 0;
            split_ranges.drain(..).for_each(|range| advise_range(&range, libc::MADV_HUGEPAGE));
            continue;
        }
        idle_count = (idle_count + 1) % IDLE_INTERVALS_PER_RELEASE;
        if idle_count > 0 {
            continue;
        }
        release_worker_memory(runtime);
        if let MemoryPages::Huge = pages {
            lazypage_node::list_side_runtimes().iter().for_each(release_worker_memory);
            // Otherwise `khugepaged` would fill the returned parts of huge pages again.
            for range in list_huge_page_ranges() {
                advise_range(&range, libc::MADV_NOHUGEPAGE);
                split_ranges.push(range);
            }
            purge_partial_huge_pages(release_free_memory);
        }
        // SQLite and zstd use the C library's allocator.
        // SAFETY: this takes only an integer.
        #[cfg(target_env = "gnu")]
        unsafe {
            libc::malloc_trim(0)
        };
    }
}

fn read_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for writing.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Only its owner can free a page of mimalloc. A worker that is missed has its turn at a later release.
fn release_worker_memory(runtime: &Handle) {
    let worker_count = runtime.metrics().num_workers();
    let rendezvous = Arc::new((Mutex::new(worker_count), Condvar::new()));
    let wait_for_workers = |(count, condition): &(Mutex<usize>, Condvar), timeout| {
        drop(
            count
                .lock()
                .map(|count| condition.wait_timeout_while(count, timeout, |count| *count > 0)),
        );
    };
    for _ in 0..worker_count {
        let rendezvous = rendezvous.clone();
        runtime.spawn(async move {
            release_free_memory();
            if let Ok(mut count) = rendezvous.0.lock() {
                *count -= 1;
                if *count == 0 {
                    rendezvous.1.notify_all();
                }
            }
            wait_for_workers(&rendezvous, RENDEZVOUS_TIMEOUT);
        });
    }
    wait_for_workers(&rendezvous, RELEASE_TIMEOUT);
}

/// Lists the anonymous private mappings for which huge pages are requested, which are mimalloc's.
fn list_huge_page_ranges() -> Vec<Range<usize>> {
    let text = std::fs::read_to_string("/proc/self/smaps").unwrap_or_default();
    let parse_header = |line: &str| {
        let mut fields = line.split(' ');
        let (start, end) = fields.next()?.split_once('-')?;
        let [start, end] = [start, end].map(|digits| usize::from_str_radix(digits, 16).ok());
        (fields.next()? == "rw-p" && fields.nth(2)? == "0").then_some(start?..end?)
    };
    let (mut ranges, mut current_range) = (Vec::new(), None);
    for line in text.lines() {
        match line.strip_prefix("VmFlags:") {
            Some(flags) => ranges.extend(current_range.take().filter(|_| flags.contains(" hg"))),
            None => current_range = current_range.or_else(|| parse_header(line)),
        }
    }
    ranges
}

/// `advice` only chooses the size of pages.
fn advise_range(range: &Range<usize>, advice: libc::c_int) {
    // SAFETY: such advice changes no content, and is harmless if the range is no longer mapped.
    unsafe { libc::madvise(range.start as *mut _, range.len(), advice) };
}
