//! A limit on the stack that SQLite uses, on every connection.
//!
//! SQLite's own depth limits apply to each kind of nesting separately, so their product is unbounded.
//! Each kind allocates, and allocations fail below a floor, which makes the recursion unwind. The
//! rest of the thread's stack is for the page source, and for recursions over one expression, whose
//! depth `patches/recursion.patch` bounds.

use std::cell::Cell;
use std::ffi::c_int;

/// SQLite gets this much, but at most three quarters of the remaining stack. Outside the sandbox,
/// whose results must not depend on the stack's size, it gets at least one quarter.
const USABLE_BYTES: usize = 768 << 10;

thread_local! {
    static FLOOR_ADDRESS: Cell<usize> = const { Cell::new(0) };
    static IS_EXCEEDED: Cell<bool> = const { Cell::new(false) };
}

fn get_stack_address() -> usize {
    let marker = 0_u8;
    std::hint::black_box(&raw const marker).addr()
}

/// The result is `None` on a stack that is not the thread's own, such as a coroutine's.
#[cfg(not(target_family = "wasm"))]
fn find_remaining_bytes() -> Option<usize> {
    stacker::remaining_stack().filter(|byte_count| *byte_count > 0)
}

/// Rust's linker puts the stack at the start of the linear memory.
#[cfg(target_family = "wasm")]
fn find_remaining_bytes() -> Option<usize> {
    Some(get_stack_address())
}

/// Calls `operation`, and limits the stack that SQLite uses below the caller.
pub fn limit_stack<T>(is_sandboxed: bool, operation: impl FnOnce() -> T) -> T {
    let usable_bytes = find_remaining_bytes().map_or(usize::MAX, |remaining_bytes| {
        USABLE_BYTES.clamp(remaining_bytes / 4, remaining_bytes / 4 * 3)
    });
    let max_bytes = if is_sandboxed { USABLE_BYTES } else { usize::MAX };
    let floor_address = get_stack_address().saturating_sub(usable_bytes.min(max_bytes));
    let outer_address = FLOOR_ADDRESS.replace(floor_address);
    let result = operation();
    FLOOR_ADDRESS.set(outer_address);
    IS_EXCEEDED.set(false);
    result
}

/// Returns whether the caller's frame is within the limit.
pub fn check_stack() -> bool {
    let is_permitted = get_stack_address() >= FLOOR_ADDRESS.get();
    if !is_permitted {
        IS_EXCEEDED.set(true);
    }
    is_permitted
}

/// Returns whether [`check_stack`] has failed since the previous call.
pub fn take_failure() -> bool {
    IS_EXCEEDED.take()
}

/// For `recursion.patch`.
#[unsafe(no_mangle)]
extern "C" fn lazypage_sqlite3_check_stack() -> c_int {
    check_stack().into()
}
