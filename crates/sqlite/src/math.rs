//! The portable math functions, for `patches/math.c`.

use std::ffi::{CStr, c_char, c_int};

use lazypage_vfs::MATH_FUNCTIONS;

/// Sets `result` and returns 1, unless the function `name` is exact in the C library too.
///
/// # Safety
/// `name` is NUL-terminated.
#[unsafe(no_mangle)]
unsafe extern "C" fn lazypage_sqlite3_compute_math(
    name: *const c_char,
    argument_count: c_int,
    first_argument: f64,
    second_argument: f64,
    result: &mut f64,
) -> c_int {
    // SAFETY: guaranteed by the caller.
    let name = unsafe { CStr::from_ptr(name) }.to_bytes();
    let Some(function) = MATH_FUNCTIONS.iter().find(|function| {
        function.name.as_bytes() == name && function.argument_count == argument_count as usize
    }) else {
        return 0;
    };
    *result = (function.compute_portably)(first_argument, second_argument);
    1
}
