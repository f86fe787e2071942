//! A limit on a worker's whole heap, which also covers what the runner allocates beside SQLite.

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::{AtomicBool, AtomicIsize, Ordering::Relaxed};

/// The exit code of a process whose heap has exceeded its limit.
pub const HEAP_LIMIT_EXIT_CODE: i32 = 70;
/// The exit code of a worker whose machine has no memory for an allocation within that limit.
const ALLOCATION_FAILURE_EXIT_CODE: i32 = 71;

/// False in every process but a worker, whose allocations then write to no shared memory.
static IS_COUNTED: AtomicBool = AtomicBool::new(false);
static USED_BYTES: AtomicIsize = AtomicIsize::new(0);
static MAX_USED_BYTES: AtomicIsize = AtomicIsize::new(isize::MAX);

/// Calls `operation`, and ends the process if its heap grows by more than `max_bytes` meanwhile.
pub fn limit_heap<T>(max_bytes: usize, operation: impl FnOnce() -> T) -> T {
    MAX_USED_BYTES.store(get_heap_growth().saturating_add_unsigned(max_bytes), Relaxed);
    IS_COUNTED.store(true, Relaxed);
    let result = operation();
    MAX_USED_BYTES.store(isize::MAX, Relaxed);
    result
}

/// Returns by how many bytes the heap has grown since the first [`limit_heap`] began.
pub fn get_heap_growth() -> isize {
    USED_BYTES.load(Relaxed)
}

#[inline]
fn count_growth(byte_count: isize) {
    if IS_COUNTED.load(Relaxed) {
        // A worker allocates on one thread at a time, so this needs no locked instruction.
        let used_bytes = USED_BYTES.load(Relaxed).saturating_add(byte_count);
        USED_BYTES.store(used_bytes, Relaxed);
        if used_bytes > MAX_USED_BYTES.load(Relaxed) {
            exit_process(HEAP_LIMIT_EXIT_CODE);
        }
    }
}

#[inline]
fn check_allocation(block: *mut u8) -> *mut u8 {
    if block.is_null() && IS_COUNTED.load(Relaxed) {
        exit_process(ALLOCATION_FAILURE_EXIT_CODE);
    }
    block
}

fn exit_process(code: i32) -> ! {
    // SAFETY: `_exit` runs no handler, so it is safe inside the allocator.
    unsafe { libc::_exit(code) }
}

/// The global allocator of an executable that runs [`run_sql_worker`](super::run_sql_worker).
pub struct LimitedAllocator<A>(pub A);

// SAFETY: every call is passed on unchanged.
unsafe impl<A: GlobalAlloc> GlobalAlloc for LimitedAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_growth(layout.size() as isize);
        // SAFETY: guaranteed by the caller.
        check_allocation(unsafe { self.0.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_growth(layout.size() as isize);
        // SAFETY: guaranteed by the caller.
        check_allocation(unsafe { self.0.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count_growth(-(layout.size() as isize));
        // SAFETY: guaranteed by the caller.
        unsafe { self.0.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count_growth(new_size as isize - layout.size() as isize);
        // SAFETY: guaranteed by the caller.
        check_allocation(unsafe { self.0.realloc(block, layout, new_size) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_growth_above_the_limit_ends_the_process() {
        const VARIABLE: &str = "LAZYPAGE_TEST_BLOCK_BYTES";
        if let Ok(block_bytes) = std::env::var(VARIABLE) {
            let layout = Layout::array::<u8>(block_bytes.parse().unwrap()).unwrap();
            let allocator = LimitedAllocator(std::alloc::System);
            // SAFETY: the block is freed with its layout, which is not empty.
            let allocate_and_free =
                |_| unsafe { allocator.dealloc(allocator.alloc(layout), layout) };
            return limit_heap(1000, || (0..3).for_each(allocate_and_free));
        }
        for (block_bytes, expected) in [("1000", 0), ("1001", HEAP_LIMIT_EXIT_CODE)] {
            let mut command = std::process::Command::new(std::env::current_exe().unwrap());
            let output = command.arg("only_growth_above").env(VARIABLE, block_bytes).output();
            assert_eq!(output.unwrap().status.code(), Some(expected));
        }
    }
}
