//! A per-thread limit on SQLite's heap growth and stack depth.
//!
//! SQLite's own limit covers the whole process, so one
//! script could make the transactions of other volumes fail.

use std::cell::Cell;

/// Far from overflow in both directions.
pub const UNLIMITED_BYTES: i64 = i64::MAX / 2;
/// Leaves room for the page source on a default stack of 2 MiB. SQLite's own depth limits apply to
/// each kind of nesting separately, and 1,000 nested triggers alone take over 1.4 MB.
const MAX_STACK_BYTES: usize = 768 << 10;

thread_local! {
    static REMAINING_BYTES: Cell<i64> = const { Cell::new(UNLIMITED_BYTES) };
    /// Allocations fail in frames below this address, which makes SQLite's recursion unwind.
    static STACK_FLOOR: Cell<usize> = const { Cell::new(0) };
}

fn get_stack_address() -> usize {
    let marker = 0_u8;
    (&raw const marker).addr()
}

/// Sets by how much SQLite's heap may grow on this thread, and returns the previous allowance.
/// A limited allowance also limits the stack depth below the caller.
pub fn replace_allowance(byte_count: i64) -> i64 {
    let is_limited = byte_count < UNLIMITED_BYTES / 2;
    STACK_FLOOR.set(if is_limited {
        get_stack_address().saturating_sub(MAX_STACK_BYTES)
    } else {
        0
    });
    REMAINING_BYTES.replace(byte_count)
}

#[cfg(not(target_family = "wasm"))]
pub use native::install_allocator;

/// wasm32 shares its SQLite with the application, and runs no untrusted SQL.
#[cfg(target_family = "wasm")]
pub unsafe fn install_allocator() {}

#[cfg(not(target_family = "wasm"))]
mod native {
    use std::ffi::{c_int, c_void};
    use std::sync::OnceLock;

    use libsqlite3_sys::{SQLITE_CONFIG_GETMALLOC, SQLITE_CONFIG_MALLOC, sqlite3_mem_methods};

    use super::{REMAINING_BYTES, STACK_FLOOR, get_stack_address};
    use crate::sqlite::ffi;

    struct SystemAllocator {
        allocate: unsafe extern "C" fn(c_int) -> *mut c_void,
        free: unsafe extern "C" fn(*mut c_void),
        reallocate: unsafe extern "C" fn(*mut c_void, c_int) -> *mut c_void,
        get_size: unsafe extern "C" fn(*mut c_void) -> c_int,
    }

    static SYSTEM_ALLOCATOR: OnceLock<SystemAllocator> = OnceLock::new();

    /// Wraps SQLite's default allocator.
    ///
    /// # Safety
    /// Called once, before any other use of SQLite.
    pub unsafe fn install_allocator() {
        // SAFETY: all-zero methods are valid, and both options take a pointer to them.
        unsafe {
            let mut methods: sqlite3_mem_methods = std::mem::zeroed();
            ffi::config(SQLITE_CONFIG_GETMALLOC, &raw mut methods);
            if let (Some(allocate), Some(free), Some(reallocate), Some(get_size)) =
                (methods.xMalloc, methods.xFree, methods.xRealloc, methods.xSize)
            {
                SYSTEM_ALLOCATOR.get_or_init(|| SystemAllocator {
                    allocate,
                    free,
                    reallocate,
                    get_size,
                });
                methods.xMalloc = Some(allocate_block);
                methods.xFree = Some(free_block);
                methods.xRealloc = Some(reallocate_block);
                ffi::config(SQLITE_CONFIG_MALLOC, &raw const methods);
            }
        }
    }

    /// Counts `growth` bytes against the allowance. Returns false if they exceed it.
    fn charge_bytes(growth: c_int) -> bool {
        let remaining = REMAINING_BYTES.get() - i64::from(growth);
        let is_allowed =
            growth <= 0 || (remaining >= 0 && get_stack_address() >= STACK_FLOOR.get());
        if is_allowed {
            REMAINING_BYTES.set(remaining);
        }
        is_allowed
    }

    unsafe extern "C" fn allocate_block(size: c_int) -> *mut c_void {
        if !charge_bytes(size) {
            return std::ptr::null_mut();
        }
        // SAFETY: the argument is forwarded.
        unsafe { (SYSTEM_ALLOCATOR.wait().allocate)(size) }
    }

    unsafe extern "C" fn free_block(block: *mut c_void) {
        let system = SYSTEM_ALLOCATOR.wait();
        // SAFETY: SQLite passes a live block of this allocator.
        unsafe {
            charge_bytes(-(system.get_size)(block));
            (system.free)(block);
        }
    }

    unsafe extern "C" fn reallocate_block(block: *mut c_void, size: c_int) -> *mut c_void {
        let system = SYSTEM_ALLOCATOR.wait();
        // SAFETY: SQLite passes a live block of this allocator.
        unsafe {
            if !charge_bytes(size - (system.get_size)(block)) {
                return std::ptr::null_mut();
            }
            (system.reallocate)(block, size)
        }
    }
}
