//! Runs each blocking call of the client as a coroutine, through `js/coroutines.js`.
//!
//! The client is written for threads, and holds no lock while it waits. So a call that waits for
//! the network is suspended there, and other calls run meanwhile.

use std::time::Duration;

use lazypage_vfs::with_environment;

// These are not wrapped by wasm-bindgen, since a JavaScript frame cannot be suspended.
#[link(wasm_import_module = "../js/coroutines.js")]
unsafe extern "C" {
    /// Saves the stack, and returns its handle once the coroutine is woken or the timeout is over.
    #[link_name = "suspendCoroutine"]
    fn suspend_coroutine(timeout_ms: f64) -> u32;
    #[link_name = "restoreStack"]
    fn restore_stack(handle: u32);
    #[link_name = "wakeCoroutines"]
    pub safe fn wake_coroutines();
}

/// Must have no frame on the stack in memory, which is invalid between its two calls.
#[inline(never)]
fn switch_coroutine(timeout_ms: f64) {
    // SAFETY: the stack is restored to the same addresses, and no other coroutine points into it.
    unsafe { restore_stack(suspend_coroutine(timeout_ms)) }
}

/// Lets other coroutines run until [`wake_coroutines`] is called, for at most `timeout`.
pub fn wait_for_wakeup(timeout: Duration) {
    let environment = with_environment(std::mem::take);
    switch_coroutine(timeout.as_secs_f64() * 1000.0);
    with_environment(|current| *current = environment);
}

/// Returns the address of `byte_count` bytes that are never freed.
#[unsafe(export_name = "allocateBuffer")]
extern "C" fn allocate_buffer(byte_count: usize) -> *mut u64 {
    vec![0; byte_count.div_ceil(8)].leak().as_mut_ptr()
}
