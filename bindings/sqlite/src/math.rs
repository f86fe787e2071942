//! Replaces the host's inexact math functions on each connection that has a volume.

mod backup;
mod library_choice;
mod programs;

use std::ffi::{CString, c_int, c_void};

use lazypage_core::{Error, Result};
use lazypage_vfs::{MATH_FUNCTIONS, MathFunction, MathLibrary};

pub use self::backup::rebuild_copied_indexes;
use self::library_choice::choose_library;
pub use self::library_choice::{UntracedWriteCheck, check_index_access, check_starting_statement};
use crate::HOST;
use crate::host_connection::HostConnection;

/// All function calls of a statement share the auxiliary data of a negative argument index.
const LIBRARY_SLOT: c_int = -0x4C_5A82;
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

/// Returns the library of the statement that is calling a function. It is chosen once for each run.
///
/// # Safety
/// `context` is that of the running function.
unsafe fn get_statement_library(context: *mut c_void) -> Result<MathLibrary> {
    let host = HOST.wait();
    // SAFETY: guaranteed by the caller. The data of `LIBRARY_SLOT` is static.
    unsafe {
        if let Some(library) =
            (host.get_auxdata)(context, LIBRARY_SLOT).cast::<MathLibrary>().as_ref()
        {
            return Ok(*library);
        }
        let library: &'static MathLibrary =
            match choose_library(HostConnection::new((host.context_db_handle)(context)))? {
                MathLibrary::Portable => &MathLibrary::Portable,
                MathLibrary::Platform => &MathLibrary::Platform,
            };
        let data = std::ptr::from_ref(library).cast();
        (host.set_auxdata)(context, LIBRARY_SLOT, data, std::ptr::null());
        Ok(*library)
    }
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
        let compute_result = match get_statement_library(context) {
            Ok(MathLibrary::Portable) => function.compute_portably,
            Ok(MathLibrary::Platform) => function.compute_on_platform,
            Err(Error { message, .. }) => {
                return (host.result_error)(context, message.as_ptr(), message.len() as c_int);
            }
        };
        (host.result_double)(context, compute_result(values[0], values[1]));
    }
}
