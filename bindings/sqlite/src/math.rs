//! Replaces the host's inexact math functions on each connection that has a volume.

use std::ffi::{CString, c_int, c_void};

use lazypage_vfs::{FCNTL_USES_PLATFORM_MATH, MATH_FUNCTIONS, MathFunction, MathLibrary};

use crate::HOST;
use crate::host_connection::HostConnection;

const SQLITE_OK: c_int = 0;
const SQLITE_IOERR: c_int = 10;
const SQLITE_INTEGER: c_int = 1;
const SQLITE_FLOAT: c_int = 2;
const SQLITE_UTF16BE: c_int = 3;
const SQLITE_DETERMINISTIC: c_int = 0x800;
const SQLITE_INNOCUOUS: c_int = 0x20_0000;

/// Adds the functions to `db`.
///
/// They take no text, so their encoding is arbitrary. With that of the built-in functions, SQLite would
/// refuse to add them during an ATTACH, and they would replace the application's own.
///
/// # Safety
/// `db` is open.
pub unsafe fn register_math_functions(db: *mut c_void) {
    let (flags, null) =
        (SQLITE_UTF16BE | SQLITE_DETERMINISTIC | SQLITE_INNOCUOUS, std::ptr::null());
    let create_function = HOST.wait().create_function;
    for function in MATH_FUNCTIONS {
        let name = CString::new(function.name).unwrap_or_default();
        let (count, data) = (function.argument_count as c_int, std::ptr::from_ref(function).cast());
        // SAFETY: `db` is open, and `function` is static. During a statement, SQLite refuses only to
        // add a function again.
        unsafe {
            create_function(db, name.as_ptr(), count, flags, data, call_function, null, null)
        };
    }
}

/// Returns whether a row of `PRAGMA function_list` is one of these functions.
pub fn is_math_function(name: &str, encoding: &str) -> bool {
    encoding == "utf16be" && MATH_FUNCTIONS.iter().any(|function| function.name == name)
}

/// Returns the library that the indexes of the connection's databases need, or an error code.
/// A function cannot tell for which database it is called, so one that is being written decides.
fn choose_library(connection: HostConnection) -> Result<MathLibrary, c_int> {
    let (mut library, mut highest_rank) = (MathLibrary::Platform, None);
    for schema in connection.list_schemas().iter().filter(|schema| schema.is_durable) {
        // Without a math index, the file control keeps this value.
        let mut uses_platform_math: c_int = -1;
        let argument = (&raw mut uses_platform_math).cast();
        // SAFETY: `argument` has the type that the file control requires. Another VFS ignores it.
        let code = unsafe { connection.control_file(schema, FCNTL_USES_PLATFORM_MATH, argument) };
        let (candidate, rank) = match (code & 0xFF, uses_platform_math) {
            (SQLITE_IOERR, _) => return Err(code),
            // The transaction may create the first math index.
            (SQLITE_OK, -1) if schema.has_write_lock => (MathLibrary::Portable, 2),
            (SQLITE_OK, -1) => (MathLibrary::Portable, 0),
            (SQLITE_OK, 0) => (MathLibrary::Portable, 2),
            (SQLITE_OK, _) => (MathLibrary::Platform, 2),
            // An ordinary file may have a math index.
            _ => (MathLibrary::Platform, 1),
        };
        if highest_rank < Some((schema.has_write_lock, rank)) {
            (library, highest_rank) = (candidate, Some((schema.has_write_lock, rank)));
        }
    }
    Ok(library)
}

unsafe extern "C" fn call_function(
    context: *mut c_void,
    argument_count: c_int,
    arguments: *mut *mut c_void,
) {
    let (host, mut values) = (HOST.wait(), [0.0; 2]);
    // SAFETY: SQLite passes a valid context, and `argument_count` values.
    unsafe {
        let arguments = std::slice::from_raw_parts(arguments, argument_count as usize);
        for (value, &argument) in values.iter_mut().zip(arguments) {
            if ![SQLITE_INTEGER, SQLITE_FLOAT].contains(&(host.value_numeric_type)(argument)) {
                return;
            }
            *value = (host.value_double)(argument);
        }
        let function: &MathFunction = &*(host.user_data)(context).cast();
        let compute_result =
            match choose_library(HostConnection::new((host.context_db_handle)(context))) {
                Ok(MathLibrary::Portable) => function.compute_portably,
                Ok(MathLibrary::Platform) => function.compute_on_platform,
                Err(code) => return (host.result_error_code)(context, code),
            };
        (host.result_double)(context, compute_result(values[0], values[1]));
    }
}
