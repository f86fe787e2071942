//! The Rust side of `patches/partial_keys.c`, `patches/partial_vdbe.c` and `patches/speculation.c`.

use std::ffi::c_int;

use lazypage_core::{Result, bail};
use lazypage_vfs::with_environment;
use libsqlite3_sys::SQLITE_OK;

use crate::{Handle, ffi};

unsafe extern "C" {
    fn lazypage_forget_written_trees(db: *mut ffi::sqlite3, sql: *const u8, length: c_int)
    -> c_int;
    fn lazypage_sqlite3_skip_missing_pages(db: *mut ffi::sqlite3, is_enabled: c_int);
    fn lazypage_sqlite3_set_speculative(db: *mut ffi::sqlite3, is_speculative: c_int);
    fn lazypage_sqlite3_has_assumptions(db: *mut ffi::sqlite3, root_page: u32) -> c_int;
}

impl Handle {
    /// Makes every b-tree that the statement `sql` can write unknown, without running it.
    pub fn forget_written_trees(&self, sql: &str) -> Result<()> {
        let length = c_int::try_from(sql.len()).unwrap_or(c_int::MAX);
        // SAFETY: the connection is open, and `sql` has at least `length` bytes.
        let code = unsafe { lazypage_forget_written_trees(self.raw, sql.as_ptr(), length) };
        let callback_error = self.callbacks.error.take();
        with_environment(|environment| environment.error.take())
            .or(callback_error)
            .map_or(Ok(()), Err)?;
        if code != SQLITE_OK {
            bail!(NotResident, "cannot determine the tables that a statement writes");
        }
        Ok(())
    }

    /// Calls `operation`, during which a scan skips the pages that the source lacks.
    pub fn skip_missing_pages<T>(&self, operation: impl FnOnce() -> T) -> T {
        // SAFETY: the connection is open.
        unsafe { lazypage_sqlite3_skip_missing_pages(self.raw, 1) };
        let result = operation();
        // SAFETY: the connection is open.
        unsafe { lazypage_sqlite3_skip_missing_pages(self.raw, 0) };
        result
    }

    /// Calls `operation`, whose statements write nothing and continue after a missing page.
    pub fn run_speculatively<T>(&self, operation: impl FnOnce() -> T) -> T {
        // SAFETY: the connection is open.
        unsafe { lazypage_sqlite3_set_speculative(self.raw, 1) };
        let result = operation();
        // SAFETY: the connection is open.
        unsafe { lazypage_sqlite3_set_speculative(self.raw, 0) };
        result
    }

    /// Returns whether a partial write has assumed a key of the b-tree `root_page` to be unused.
    ///
    /// # Safety
    /// A statement has begun the connection's read transaction, which is still open.
    pub unsafe fn has_assumptions(&self, root_page: u32) -> bool {
        // SAFETY: guaranteed by the caller.
        unsafe { lazypage_sqlite3_has_assumptions(self.raw, root_page) != 0 }
    }
}
