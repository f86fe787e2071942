//! The Rust side of `patches/current_rows.c`.

use std::ffi::{CString, c_char, c_void};

use crate::ffi::read_c_string;
use crate::{Handle, ffi};

/// The root page of a table or of one of its indexes, and a rowid of that table.
pub type CursorRow = (u32, i64);

unsafe extern "C" {
    fn lazypage_sqlite3_find_table_name(db: *mut ffi::sqlite3, root_page: u32) -> *const c_char;
    fn lazypage_sqlite3_find_rowid_root(
        db: *mut ffi::sqlite3,
        table: *const c_char,
        column: *const c_char,
    ) -> u32;
    fn lazypage_sqlite3_visit_current_rows(
        db: *mut ffi::sqlite3,
        statement: *mut ffi::sqlite3_stmt,
        visit: unsafe extern "C" fn(*mut c_void, u32, i64),
        context: *mut c_void,
    );
}

/// Returns the current row of each read cursor of `statement`.
///
/// # Safety
/// `statement` has just returned a row, or it is null and the preupdate hook of `db` is running.
pub(crate) unsafe fn list_current_rows(
    db: *mut ffi::sqlite3,
    statement: *mut ffi::sqlite3_stmt,
) -> Vec<CursorRow> {
    unsafe extern "C" fn add_row(rows: *mut c_void, root_page: u32, rowid: i64) {
        // SAFETY: `rows` is the vector below.
        unsafe { (*rows.cast::<Vec<CursorRow>>()).push((root_page, rowid)) }
    }
    let mut rows = Vec::<CursorRow>::new();
    // SAFETY: guaranteed by the caller.
    unsafe { lazypage_sqlite3_visit_current_rows(db, statement, add_row, (&raw mut rows).cast()) };
    rows
}

/// See [`Handle::find_table_name`].
///
/// # Safety
/// `db` is open.
pub(crate) unsafe fn find_table_name(db: *mut ffi::sqlite3, root_page: u32) -> Option<String> {
    // SAFETY: the result is null or NUL-terminated.
    unsafe { read_c_string(lazypage_sqlite3_find_table_name(db, root_page)).map(Into::into) }
}

impl Handle {
    /// Returns the rows from which the running query has made the row that is being visited.
    pub fn list_source_rows(&self) -> Vec<CursorRow> {
        let statement = self.callbacks.visited_statement.get();
        // SAFETY: it is set only while the row of that statement is visited.
        statement
            .map_or_else(Vec::new, |statement| unsafe { list_current_rows(self.raw, statement) })
    }

    /// Returns the table that has the b-tree `root_page`, if its rowid is its only key.
    pub fn find_table_name(&self, root_page: u32) -> Option<String> {
        // SAFETY: the connection is open.
        unsafe { find_table_name(self.raw, root_page) }
    }

    /// Returns the root page of `table`, if `column` is its rowid and its only key.
    pub fn find_rowid_root(&self, table: &str, column: &str) -> Option<u32> {
        let (table, column) = (CString::new(table).ok()?, CString::new(column).ok()?);
        // SAFETY: the connection is open, and the names are NUL-terminated.
        let root_page =
            unsafe { lazypage_sqlite3_find_rowid_root(self.raw, table.as_ptr(), column.as_ptr()) };
        (root_page != 0).then_some(root_page)
    }
}
