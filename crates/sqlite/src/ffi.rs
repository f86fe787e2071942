//! Declarations for the private copy of SQLite that `build.rs` compiles.

use std::borrow::Cow;
use std::ffi::{CStr, c_char, c_int, c_void};

pub use libsqlite3_sys::{sqlite3, sqlite3_context, sqlite3_stmt, sqlite3_value};

/// Makes SQLite copy a string or blob.
pub const TRANSIENT: isize = -1;
/// Makes SQLite borrow a string or blob.
pub const STATIC: isize = 0;

pub type Authorizer = unsafe extern "C" fn(
    *mut c_void,
    c_int,
    *const c_char,
    *const c_char,
    *const c_char,
    *const c_char,
) -> c_int;
pub type PreupdateHook =
    unsafe extern "C" fn(*mut c_void, *mut sqlite3, c_int, *const c_char, *const c_char, i64, i64);
pub type ProgressHandler = unsafe extern "C" fn(*mut c_void) -> c_int;
pub type ScalarFunction =
    unsafe extern "C" fn(*mut sqlite3_context, c_int, *mut *mut sqlite3_value);

/// Declares each `name` as the symbol `sqlite3_name`, with the prefix of the private copy.
macro_rules! declare_functions {
    ($($(#[$attribute:meta])* fn $name:ident($($parameters:tt)*) $(-> $result:ty)?;)*) => {
        unsafe extern "C" {$(
            $(#[$attribute])*
            #[link_name = concat!(env!("LAZYPAGE_SQLITE_PREFIX"), "sqlite3_", stringify!($name))]
            pub fn $name($($parameters)*) $(-> $result)?;
        )*}
    };
}

declare_functions! {
    #[cfg(not(target_family = "wasm"))]
    fn config(option: c_int, ...) -> c_int;
    fn initialize() -> c_int;
    fn malloc(size: c_int) -> *mut c_void;
    fn vfs_register(vfs: *mut c_void, is_default: c_int) -> c_int;
    fn vfs_find(name: *const c_char) -> *mut c_void;
    fn uri_parameter(name: *const c_char, key: *const c_char) -> *const c_char;

    fn open_v2(name: *const c_char, db: *mut *mut sqlite3, flags: c_int, vfs: *const c_char) -> c_int;
    fn close_v2(db: *mut sqlite3) -> c_int;
    fn db_config(db: *mut sqlite3, option: c_int, ...) -> c_int;
    fn limit(db: *mut sqlite3, category: c_int, value: c_int) -> c_int;
    fn errmsg(db: *mut sqlite3) -> *const c_char;
    fn extended_errcode(db: *mut sqlite3) -> c_int;
    fn get_autocommit(db: *mut sqlite3) -> c_int;
    fn changes64(db: *mut sqlite3) -> i64;
    fn total_changes64(db: *mut sqlite3) -> i64;
    fn last_insert_rowid(db: *mut sqlite3) -> i64;
    fn set_last_insert_rowid(db: *mut sqlite3, rowid: i64);

    fn set_authorizer(db: *mut sqlite3, callback: Authorizer, data: *mut c_void) -> c_int;
    fn progress_handler(db: *mut sqlite3, period: c_int, callback: ProgressHandler, data: *mut c_void);
    fn preupdate_hook(db: *mut sqlite3, callback: PreupdateHook, data: *mut c_void) -> *mut c_void;
    fn preupdate_depth(db: *mut sqlite3) -> c_int;
    fn preupdate_old(db: *mut sqlite3, column: c_int, value: *mut *mut sqlite3_value) -> c_int;
    fn preupdate_new(db: *mut sqlite3, column: c_int, value: *mut *mut sqlite3_value) -> c_int;

    fn create_function(
        db: *mut sqlite3,
        name: *const c_char,
        argument_count: c_int,
        flags: c_int,
        data: *mut c_void,
        function: ScalarFunction,
        step: *const c_void,
        finalize: *const c_void
    ) -> c_int;
    fn user_data(context: *mut sqlite3_context) -> *mut c_void;
    fn context_db_handle(context: *mut sqlite3_context) -> *mut sqlite3;
    fn result_int64(context: *mut sqlite3_context, value: i64);
    fn result_blob64(context: *mut sqlite3_context, bytes: *const u8, length: u64, mode: isize);
    fn result_error_toobig(context: *mut sqlite3_context);
    fn result_error(context: *mut sqlite3_context, message: *const u8, length: c_int);
    fn result_double(context: *mut sqlite3_context, value: f64);
    fn result_text64(
        context: *mut sqlite3_context,
        text: *const u8,
        length: u64,
        mode: isize,
        encoding: u8
    );
    fn aggregate_context(context: *mut sqlite3_context, size: c_int) -> *mut c_void;
    fn create_function_v2(
        db: *mut sqlite3,
        name: *const c_char,
        argument_count: c_int,
        flags: c_int,
        data: *mut c_void,
        function: Option<ScalarFunction>,
        step: Option<ScalarFunction>,
        finalize: Option<unsafe extern "C" fn(*mut sqlite3_context)>,
        destroy: unsafe extern "C" fn(*mut c_void)
    ) -> c_int;
    fn create_collation_v2(
        db: *mut sqlite3,
        name: *const c_char,
        encoding: c_int,
        data: *mut c_void,
        compare: unsafe extern "C" fn(*mut c_void, c_int, *const u8, c_int, *const u8) -> c_int,
        destroy: unsafe extern "C" fn(*mut c_void)
    ) -> c_int;

    fn prepare_v2(
        db: *mut sqlite3,
        sql: *const u8,
        length: c_int,
        statement: *mut *mut sqlite3_stmt,
        tail: *mut *const u8
    ) -> c_int;
    fn finalize(statement: *mut sqlite3_stmt) -> c_int;
    fn reset(statement: *mut sqlite3_stmt) -> c_int;
    fn step(statement: *mut sqlite3_stmt) -> c_int;
    fn stmt_readonly(statement: *mut sqlite3_stmt) -> c_int;
    fn stmt_isexplain(statement: *mut sqlite3_stmt) -> c_int;
    fn stmt_status(statement: *mut sqlite3_stmt, counter: c_int, reset: c_int) -> c_int;
    fn sql(statement: *mut sqlite3_stmt) -> *const u8;
    fn bind_parameter_count(statement: *mut sqlite3_stmt) -> c_int;
    fn bind_parameter_name(statement: *mut sqlite3_stmt, position: c_int) -> *const c_char;
    fn bind_null(statement: *mut sqlite3_stmt, position: c_int) -> c_int;
    fn bind_int64(statement: *mut sqlite3_stmt, position: c_int, value: i64) -> c_int;
    fn bind_double(statement: *mut sqlite3_stmt, position: c_int, value: f64) -> c_int;
    fn bind_blob64(
        statement: *mut sqlite3_stmt,
        position: c_int,
        bytes: *const u8,
        length: u64,
        mode: isize
    ) -> c_int;
    fn bind_text64(
        statement: *mut sqlite3_stmt,
        position: c_int,
        text: *const u8,
        length: u64,
        mode: isize,
        encoding: u8
    ) -> c_int;
    fn column_count(statement: *mut sqlite3_stmt) -> c_int;
    fn column_name(statement: *mut sqlite3_stmt, column: c_int) -> *const c_char;
    fn column_decltype(statement: *mut sqlite3_stmt, column: c_int) -> *const c_char;
    fn column_table_name(statement: *mut sqlite3_stmt, column: c_int) -> *const c_char;
    fn column_origin_name(statement: *mut sqlite3_stmt, column: c_int) -> *const c_char;
    fn column_value(statement: *mut sqlite3_stmt, column: c_int) -> *mut sqlite3_value;

    fn value_type(value: *mut sqlite3_value) -> c_int;
    fn value_int64(value: *mut sqlite3_value) -> i64;
    fn value_double(value: *mut sqlite3_value) -> f64;
    fn value_text(value: *mut sqlite3_value) -> *const u8;
    fn value_blob(value: *mut sqlite3_value) -> *const u8;
    fn value_bytes(value: *mut sqlite3_value) -> c_int;
}

/// # Safety
/// `text` is null, or NUL-terminated and valid for `'a`.
pub unsafe fn read_c_string<'a>(text: *const c_char) -> Option<Cow<'a, str>> {
    // SAFETY: guaranteed by the caller.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_string_lossy())
}
