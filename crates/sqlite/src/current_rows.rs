//! The Rust side of `patches/current_rows.c`.

use std::ffi::{CString, c_char, c_void};

use crate::ffi::read_c_string;
use crate::{Handle, ffi};

/// The root page of a table or of one of its indexes, and a rowid of that table.
pub type CursorRow = (u32, i64);

unsafe extern "C" {
    fn lazypage_sqlite3_find_table_name(db: *mut ffi::sqlite3, root_page: u32) -> *const c_char;
    fn lazypage_sqlite3_find_table_with_rowid(
        db: *mut ffi::sqlite3,
        table: *const c_char,
        column: *const c_char,
    ) -> *const c_char;
    fn lazypage_sqlite3_visit_current_rows(
        db: *mut ffi::sqlite3,
        visit: unsafe extern "C" fn(*mut c_void, u32, i64),
        context: *mut c_void,
    );
}

/// Returns the current row of each read cursor of the statement whose change is being reported.
///
/// # Safety
/// The preupdate hook of `db` is running.
pub(crate) unsafe fn list_current_rows(db: *mut ffi::sqlite3) -> Vec<CursorRow> {
    unsafe extern "C" fn add_row(rows: *mut c_void, root_page: u32, rowid: i64) {
        // SAFETY: `rows` is the vector below.
        unsafe { (*rows.cast::<Vec<CursorRow>>()).push((root_page, rowid)) }
    }
    let mut rows = Vec::<CursorRow>::new();
    // SAFETY: guaranteed by the caller.
    unsafe { lazypage_sqlite3_visit_current_rows(db, add_row, (&raw mut rows).cast()) };
    rows
}

/// Returns the table that has the b-tree `root_page`, if its rowid is its only key.
///
/// # Safety
/// `db` is open.
pub(crate) unsafe fn find_table_name(db: *mut ffi::sqlite3, root_page: u32) -> Option<String> {
    // SAFETY: the result is null or NUL-terminated.
    unsafe { read_c_string(lazypage_sqlite3_find_table_name(db, root_page)).map(Into::into) }
}

impl Handle {
    /// Returns the declared name of `table`, if `column` is its rowid and its only key.
    pub fn find_table_with_rowid(&self, table: &str, column: &str) -> Option<String> {
        let (table, column) = (CString::new(table).ok()?, CString::new(column).ok()?);
        // SAFETY: the connection is open, and the names are NUL-terminated. So is the result, or null.
        unsafe {
            let name =
                lazypage_sqlite3_find_table_with_rowid(self.raw, table.as_ptr(), column.as_ptr());
            read_c_string(name).map(Into::into)
        }
    }
}
