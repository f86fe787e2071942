//! Notices a blob handle that the application opens between two steps of a cursor, or in its function.
//!
//! Only the progress handler runs within `sqlite3_blob_open`. It is set when a connection opens, so that
//! one of the application replaces it.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::HOST;
use crate::host_connection::{HostConnection, RunningStatement};
use crate::page_inspections::is_running_refused_inspection;
use crate::trace::{record_nested_handle, record_untraced_read};

/// `sqlite3_blob_open` runs at least this many instructions, also if the row is absent.
const INSTRUCTION_INTERVAL: c_int = 6;
/// It has at least [`INSTRUCTION_INTERVAL`] instructions.
const PROBE_SQL: &str = "SELECT 1, 2, 3, 4, 5, 6";

thread_local! {
    static HAS_RUN: Cell<bool> = const { Cell::new(false) };
}

/// # Safety
/// `db` is open.
pub unsafe fn install_progress_handler(db: *mut c_void) {
    // A build with SQLITE_OMIT_PROGRESS_CALLBACK lacks it.
    let Some(progress_handler) = HOST.wait().progress_handler else { return };
    // SAFETY: guaranteed by the caller.
    unsafe { progress_handler(db, INSTRUCTION_INTERVAL, handle_progress, db) };
}

/// Returns whether the application has replaced the progress handler of `connection`.
pub fn is_progress_handler_replaced(connection: HostConnection) -> bool {
    HAS_RUN.set(false);
    HOST.wait().progress_handler.is_some()
        && (connection.query_text(PROBE_SQL).is_err() || !HAS_RUN.get())
}

fn record_opening_handle(db: *mut c_void, connection: HostConnection) {
    // A statement that loads a schema has no SQL either.
    let is_handle = |it: RunningStatement| it.is_blob_handle() && !it.has_result_columns();
    if !connection.find_newest_statement().is_some_and(|it| is_handle(it) && it.is_in_first_step())
    {
        return;
    }
    // FTS and R*Tree open handles within a step, during which their statement may have no row.
    let others =
        Vec::from_iter(connection.iterate_running_statements().filter(|it| !is_handle(*it)));
    if others.iter().all(|it| it.has_row()) {
        if !others.is_empty() && !connection.is_autocommit() {
            record_untraced_read(db);
        }
    } else if !connection.is_autocommit() || others.iter().any(|it| !it.is_read_only()) {
        record_nested_handle(db);
    }
}

unsafe extern "C" fn handle_progress(db: *mut c_void) -> c_int {
    HAS_RUN.set(true);
    // SAFETY: SQLite is running a statement of `db` on this thread.
    let connection = unsafe { HostConnection::new(db) };
    let result = catch_unwind(AssertUnwindSafe(|| {
        record_opening_handle(db, connection);
        is_running_refused_inspection(db, connection)
    }));
    result.unwrap_or(false).into()
}
