//! A per-thread limit on SQLite's heap growth.
//!
//! SQLite's own limit covers the whole process, so one
//! script could make the transactions of other volumes fail.

use std::cell::Cell;

/// Far from overflow in both directions.
pub const UNLIMITED_BYTES: i64 = i64::MAX / 2;

thread_local! {
    static REMAINING_BYTES: Cell<i64> = const { Cell::new(UNLIMITED_BYTES) };
    static REFUSAL_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Returns how many of SQLite's allocations this thread has refused. SQLite tolerates some
/// refusals, which can leave its caches incomplete.
pub fn count_refusals() -> u64 {
    REFUSAL_COUNT.get()
}

/// Sets by how much SQLite's heap may grow on this thread, and returns the previous allowance.
pub fn replace_allowance(byte_count: i64) -> i64 {
    REMAINING_BYTES.replace(byte_count)
}

#[cfg(not(target_family = "wasm"))]
pub use native::install_allocator;

/// wasm32 shares its SQLite with the application, and runs no untrusted SQL.
#[cfg(target_family = "wasm")]
pub unsafe fn install_allocator() {}

/// Serves SQLite from Rust's global allocator. Each block starts with its size.
#[cfg(not(target_family = "wasm"))]
mod native {
    use std::alloc::{Layout, alloc, dealloc, realloc};
    use std::ffi::{c_int, c_void};

    use libsqlite3_sys::{SQLITE_CONFIG_GETMALLOC, SQLITE_CONFIG_MALLOC, sqlite3_mem_methods};

    use super::{REFUSAL_COUNT, REMAINING_BYTES};
    use crate::budget::abandon_short_run;
    use crate::ffi;
    use crate::stack::check_stack;

    /// Also the alignment that SQLite requires.
    const HEADER_BYTES: usize = 8;

    /// # Safety
    /// Called once, before any other use of SQLite.
    pub unsafe fn install_allocator() {
        // SAFETY: all-zero methods are valid, and both options take a pointer to them.
        unsafe {
            let mut methods: sqlite3_mem_methods = std::mem::zeroed();
            ffi::config(SQLITE_CONFIG_GETMALLOC, &raw mut methods);
            methods.xMalloc = Some(allocate_block);
            methods.xFree = Some(free_block);
            methods.xRealloc = Some(reallocate_block);
            methods.xSize = Some(get_block_size);
            ffi::config(SQLITE_CONFIG_MALLOC, &raw const methods);
        }
    }

    /// Counts a block's change of size against the allowance. Returns false if it exceeds a limit.
    fn charge_bytes(old_size: c_int, size: c_int) -> bool {
        let remaining = REMAINING_BYTES.get() - i64::from(size - old_size);
        let is_allowed = size <= old_size || (remaining >= 0 && check_stack());
        if is_allowed {
            REMAINING_BYTES.set(remaining);
        } else {
            REFUSAL_COUNT.set(REFUSAL_COUNT.get() + 1);
            abandon_short_run();
        }
        is_allowed
    }

    /// SQLite requests from 1 to 0x7FFF_FEFF bytes.
    fn create_layout(size: c_int) -> Layout {
        Layout::from_size_align(size as usize + HEADER_BYTES, HEADER_BYTES)
            .expect("SQLite's largest allocation fits an isize")
    }

    /// Writes the header, and returns the block after it.
    ///
    /// # Safety
    /// `start` is null, or was allocated with the layout for `size`.
    unsafe fn initialize_block(start: *mut u8, size: c_int) -> *mut c_void {
        if start.is_null() {
            return start.cast();
        }
        // SAFETY: guaranteed by the caller.
        unsafe {
            start.cast::<c_int>().write(size);
            start.add(HEADER_BYTES).cast()
        }
    }

    unsafe extern "C" fn get_block_size(block: *mut c_void) -> c_int {
        // SAFETY: SQLite passes a live block of this allocator.
        unsafe { block.byte_sub(HEADER_BYTES).cast::<c_int>().read() }
    }

    unsafe extern "C" fn allocate_block(size: c_int) -> *mut c_void {
        if !charge_bytes(0, size) {
            return std::ptr::null_mut();
        }
        // SAFETY: the layout is not empty.
        unsafe { initialize_block(alloc(create_layout(size)), size) }
    }

    unsafe extern "C" fn free_block(block: *mut c_void) {
        // SAFETY: SQLite passes a live block of this allocator.
        unsafe {
            let size = get_block_size(block);
            charge_bytes(size, 0);
            dealloc(block.byte_sub(HEADER_BYTES).cast(), create_layout(size));
        }
    }

    unsafe extern "C" fn reallocate_block(block: *mut c_void, size: c_int) -> *mut c_void {
        // SAFETY: SQLite passes a live block of this allocator.
        unsafe {
            let old_size = get_block_size(block);
            if !charge_bytes(old_size, size) {
                return std::ptr::null_mut();
            }
            let (start, layout) = (block.byte_sub(HEADER_BYTES).cast(), create_layout(old_size));
            initialize_block(realloc(start, layout, create_layout(size).size()), size)
        }
    }
}
