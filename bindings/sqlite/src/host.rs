//! The functions of the SQLite library that loads the extension.

use std::ffi::{c_char, c_int, c_uint, c_void};

use lazypage_vfs::SqliteFunctions;

pub type EntryPoint =
    unsafe extern "C" fn(*mut c_void, *mut *mut c_char, *const *const c_void) -> c_int;
pub type ScalarFunction = unsafe extern "C" fn(*mut c_void, c_int, *mut *mut c_void);
pub type TraceCallback =
    unsafe extern "C" fn(c_uint, *mut c_void, *mut c_void, *mut c_void) -> c_int;
pub type UpdateHook = unsafe extern "C" fn(*mut c_void, c_int, *const c_char, *const c_char, i64);

/// Declares [`Host`], with each function's index in `sqlite3_api_routines`. SQLite only appends to
/// that table.
macro_rules! declare_host {
    ($($name:ident @ $index:literal: $signature:ty;)*) => {
        /// Each field is the function `sqlite3_NAME`.
        #[derive(Clone, Copy)]
        pub struct Host {
            $(pub $name: $signature,)*
        }

        impl Host {
            /// # Safety
            /// `routines` is the table that SQLite passes to an extension's entry point.
            pub unsafe fn load(routines: *const *const c_void) -> Self {
                // SAFETY: guaranteed by the caller.
                unsafe { Self { $($name: *routines.add($index).cast::<$signature>(),)* } }
            }
        }
    };
}

declare_host! {
    auto_extension @ 192: unsafe extern "C" fn(EntryPoint) -> c_int;
    changes64 @ 253: unsafe extern "C" fn(*mut c_void) -> i64;
    column_count @ 22: unsafe extern "C" fn(*mut c_void) -> c_int;
    column_text @ 36: unsafe extern "C" fn(*mut c_void, c_int) -> *const c_char;
    context_db_handle @ 149: unsafe extern "C" fn(*mut c_void) -> *mut c_void;
    create_function @ 45: unsafe extern "C" fn(
        *mut c_void, *const c_char, c_int, c_int, *const c_void, ScalarFunction,
        *const c_void, *const c_void
    ) -> c_int;
    data_count @ 48: unsafe extern "C" fn(*mut c_void) -> c_int;
    db_config @ 163: unsafe extern "C" fn(*mut c_void, c_int, ...) -> c_int;
    db_filename @ 180: unsafe extern "C" fn(*mut c_void, *const c_char) -> *const c_char;
    db_handle @ 49: unsafe extern "C" fn(*mut c_void) -> *mut c_void;
    db_name @ 264: unsafe extern "C" fn(*mut c_void, c_int) -> *const c_char;
    db_readonly @ 181: unsafe extern "C" fn(*mut c_void, *const c_char) -> c_int;
    db_status @ 165: unsafe extern "C" fn(*mut c_void, c_int, *mut c_int, *mut c_int, c_int) -> c_int;
    errmsg @ 53: unsafe extern "C" fn(*mut c_void) -> *const c_char;
    expanded_sql @ 215: unsafe extern "C" fn(*mut c_void) -> *mut c_char;
    file_control @ 127: unsafe extern "C" fn(*mut c_void, *const c_char, c_int, *mut c_void) -> c_int;
    finalize @ 57: unsafe extern "C" fn(*mut c_void) -> c_int;
    free @ 58: unsafe extern "C" fn(*mut c_void);
    get_auxdata @ 61: unsafe extern "C" fn(*mut c_void, c_int) -> *const c_void;
    get_autocommit @ 60: unsafe extern "C" fn(*mut c_void) -> c_int;
    interrupt @ 64: unsafe extern "C" fn(*mut c_void);
    last_insert_rowid @ 65: unsafe extern "C" fn(*mut c_void) -> i64;
    libversion_number @ 67: unsafe extern "C" fn() -> c_int;
    malloc @ 68: unsafe extern "C" fn(c_int) -> *mut c_void;
    mprintf @ 69: unsafe extern "C" fn(*const c_char, ...) -> *mut c_char;
    next_stmt @ 152: unsafe extern "C" fn(*mut c_void, *mut c_void) -> *mut c_void;
    prepare_v2 @ 116: unsafe extern "C" fn(
        *mut c_void, *const c_char, c_int, *mut *mut c_void, *mut *const c_char
    ) -> c_int;
    result_double @ 79: unsafe extern "C" fn(*mut c_void, f64);
    result_error @ 80: unsafe extern "C" fn(*mut c_void, *const u8, c_int);
    result_text @ 85: unsafe extern "C" fn(*mut c_void, *const u8, c_int, isize);
    set_auxdata @ 92: unsafe extern "C" fn(*mut c_void, c_int, *const c_void, *const c_void);
    set_last_insert_rowid @ 216: unsafe extern "C" fn(*mut c_void, i64);
    sql @ 153: unsafe extern "C" fn(*mut c_void) -> *const c_char;
    step @ 94: unsafe extern "C" fn(*mut c_void) -> c_int;
    stmt_busy @ 184: unsafe extern "C" fn(*mut c_void) -> c_int;
    stmt_readonly @ 185: unsafe extern "C" fn(*mut c_void) -> c_int;
    stmt_status @ 170: unsafe extern "C" fn(*mut c_void, c_int, c_int) -> c_int;
    total_changes64 @ 254: unsafe extern "C" fn(*mut c_void) -> i64;
    trace_v2 @ 214: Option<unsafe extern "C" fn(*mut c_void, c_uint, TraceCallback, *mut c_void) -> c_int>;
    txn_state @ 252: unsafe extern "C" fn(*mut c_void, *const c_char) -> c_int;
    update_hook @ 100: unsafe extern "C" fn(*mut c_void, UpdateHook, *mut c_void) -> *mut c_void;
    uri_parameter @ 189: unsafe extern "C" fn(*const c_char, *const c_char) -> *const c_char;
    user_data @ 101: unsafe extern "C" fn(*mut c_void) -> *const c_void;
    value_bytes @ 103: unsafe extern "C" fn(*mut c_void) -> c_int;
    value_double @ 105: unsafe extern "C" fn(*mut c_void) -> f64;
    value_numeric_type @ 108: unsafe extern "C" fn(*mut c_void) -> c_int;
    value_text @ 109: unsafe extern "C" fn(*mut c_void) -> *const u8;
    vfs_find @ 141: unsafe extern "C" fn(*const c_char) -> *mut c_void;
    vfs_register @ 142: unsafe extern "C" fn(*mut c_void, c_int) -> c_int;
}

impl Host {
    pub fn get_vfs_functions(&self) -> SqliteFunctions {
        let Self { vfs_register, vfs_find, malloc, uri_parameter, .. } = *self;
        SqliteFunctions { vfs_register, vfs_find, malloc, uri_parameter }
    }
}
