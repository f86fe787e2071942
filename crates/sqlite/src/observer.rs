//! The interface through which row changes leave SQLite.

use std::ffi::c_int;

use lazypage_core::script::InsertOrigin;
use lazypage_core::{Result, TableAction};
use libsqlite3_sys::{SQLITE_IOERR, SQLITE_OK};

use crate::current_rows::{CursorRow, find_table_name, list_current_rows};
use crate::{ValueRef, ffi};

unsafe extern "C" {
    fn lazypage_sqlite3_describe_insert(db: *mut ffi::sqlite3, source: *mut InsertSource);
}

/// Receives the changes of a connection's main database, and supplies what a new row depends on.
///
/// SQLite calls it during a statement, so a method must not use the connection. An error fails that
/// statement.
pub trait RowObserver {
    /// Precedes each insert, update and delete in a b-tree, also those of triggers and cascades.
    fn observe_change(&mut self, change: &PendingChange<'_>) -> Result<()>;

    /// Precedes each write to a virtual table. The changes of its shadow tables follow.
    fn observe_virtual_update(&mut self, update: VirtualUpdate<'_>) -> Result<()>;

    /// Precedes the resolution of `conflict`.
    fn check_overridden_conflict(&self, conflict: &OverriddenConflict<'_>) -> Result<()>;

    /// Receives a `rowid` that SQLite's own rule has chosen in the table at `root_page`.
    fn observe_native_rowid(&mut self, root_page: u32, rowid: i64);

    /// Returns the rowid of a new row in the table at `root_page`, or `None` for SQLite's own rule.
    /// `is_direct` is false in a trigger. `is_taken` looks a rowid up in that table.
    fn choose_rowid(
        &mut self,
        root_page: u32,
        origin: InsertOrigin,
        is_direct: bool,
        is_taken: &mut dyn FnMut(i64) -> Result<bool>,
    ) -> Result<Option<i64>>;

    /// Returns whether `integer` stands for a rowid that is assigned only at commit.
    fn is_undecided_number(&self, integer: i64) -> bool;

    /// Receives the next `number` of the generator, and returns the one that the SQL gets.
    fn draw_random_number(&mut self, number: u64) -> u64;
}

/// A call of a virtual table's `xUpdate`.
pub struct VirtualUpdate<'a> {
    pub table: &'a str,
    /// The old rowid, and unless it is a delete, the new rowid and each column.
    pub arguments: Vec<ValueRef<'a>>,
    pub is_direct: bool,
    pub is_replace: bool,
}

/// Where the values of an inserted row come from. See `patches/insert_source.c`.
#[derive(Default)]
#[repr(C)]
pub struct InsertSource {
    pub key_hash: u64,
    pub trigger_hash: u64,
    pub values_index: u64,
    pub unique_columns: u64,
    pub lacks_keys: c_int,
    pub has_values_clause: c_int,
    pub skips_loops: c_int,
}

/// What the inherited clause does about a conflict.
#[derive(Clone, Copy)]
pub enum Resolution {
    /// IGNORE skips the write, or REPLACE stores a default instead of NULL.
    AlterWrite,
    /// REPLACE deletes a row. `virtual_rowid` is its rowid, if the table is virtual.
    DeleteRow { virtual_rowid: Option<i64> },
    /// FAIL keeps the earlier changes, and skips the remaining steps of all triggers.
    EndStatement,
}

/// A conflict in a trigger that the statement's clause resolves otherwise than the schema does.
pub struct OverriddenConflict<'a> {
    pub table: &'a str,
    /// The action of the trigger's step.
    pub action: TableAction,
    pub resolution: Resolution,
}

/// Why the values of a changed row cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadFailure {
    /// The page source has not supplied an overflow page.
    MissingPage,
    /// A value exceeds a limit of the connection.
    LimitExceeded,
}

/// A change that SQLite is about to make. It exists only during the preupdate hook.
pub struct PendingChange<'a> {
    pub(crate) db: *mut ffi::sqlite3,
    /// The table that stores the row, which can be a shadow table.
    pub table: &'a str,
    /// `None` for an insert. Meaningless in a WITHOUT ROWID table.
    pub old_rowid: Option<i64>,
    /// `None` for a delete. Meaningless in a WITHOUT ROWID table.
    pub new_rowid: Option<i64>,
    /// The number of triggers and cascades between the statement and the change.
    pub depth: c_int,
}

type ValueAccessor =
    unsafe extern "C" fn(*mut ffi::sqlite3, c_int, *mut *mut ffi::sqlite3_value) -> c_int;

impl PendingChange<'_> {
    /// Returns the value of the column at `position` before an update or delete.
    pub fn read_old_value(&self, position: c_int) -> Result<ValueRef<'_>, ReadFailure> {
        self.read_value(ffi::preupdate_old, position)
    }

    /// Returns the value of the column at `position` after an insert or update.
    pub fn read_new_value(&self, position: c_int) -> Result<ValueRef<'_>, ReadFailure> {
        self.read_value(ffi::preupdate_new, position)
    }

    fn read_value(
        &self,
        accessor: ValueAccessor,
        position: c_int,
    ) -> Result<ValueRef<'_>, ReadFailure> {
        let mut value = std::ptr::null_mut();
        // SAFETY: the hook is running, and SQLite checks `position`.
        match unsafe { accessor(self.db, position, &mut value) } {
            SQLITE_OK if !value.is_null() => {
                // SAFETY: the value is valid until the hook returns.
                unsafe { ValueRef::from_raw(value) }.ok_or(ReadFailure::LimitExceeded)
            }
            code if code & 0xFF == SQLITE_IOERR => Err(ReadFailure::MissingPage),
            _ => Err(ReadFailure::LimitExceeded),
        }
    }

    /// Fills in `source` for an insert.
    pub fn describe_insert(&self, source: &mut InsertSource) {
        // SAFETY: the hook is running.
        unsafe { lazypage_sqlite3_describe_insert(self.db, source) }
    }

    /// Returns the current row of each read cursor of the running statement.
    pub fn list_current_rows(&self) -> Vec<CursorRow> {
        // SAFETY: the hook is running.
        unsafe { list_current_rows(self.db) }
    }

    /// Returns the table that has the b-tree `root_page`, if its rowid is its only key.
    pub fn find_table_name(&self, root_page: u32) -> Option<String> {
        // SAFETY: the connection is open.
        unsafe { find_table_name(self.db, root_page) }
    }
}
